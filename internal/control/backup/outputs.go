package backup

import (
	"fmt"
	"io"
	"slices"

	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
)

// This file carries a job's stdout and stderr, which the job may have taken for files.

// editKinds is indexed by the archive's.
var editKinds = []message.EditKind{
	archive.OutputEdit_WRITE_AT: message.WriteAt, archive.OutputEdit_APPEND: message.Append, archive.OutputEdit_SEEK: message.Seek,
	archive.OutputEdit_TRUNCATE: message.Truncate, archive.OutputEdit_ALLOCATE: message.Allocate, archive.OutputEdit_RESERVE: message.Reserve,
	archive.OutputEdit_PUNCH_HOLE: message.PunchHole, archive.OutputEdit_SYNC: message.Sync,
	archive.OutputEdit_SET_MODE: message.SetMode, archive.OutputEdit_SET_ATIME: message.SetAtime, archive.OutputEdit_SET_MTIME: message.SetMtime,
	archive.OutputEdit_APPEND_AND_MOVE: message.AppendAndMove,
}

// putOutputFiles leaves out an output whose beginning the chip no longer has. `attach` takes that for a plain stream too.
func putOutputFiles(greeting message.Attached, sink archive.Sink) error {
	for stream, f := range greeting.Start.OutputFiles {
		if f == nil || greeting.Output[stream] > 0 {
			continue
		}
		err := sink.Put(&archive.OutputFile{
			Stderr: message.Stream(stream) == message.Stderr, Both: greeting.Start.OneOutput, Offset: f.Offset, Size: f.Size, Appends: f.Appends,
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func putOutput(d message.Data, sink archive.Sink) error {
	stderr := d.Stream == message.Stderr
	if d.Edit.Kind == message.NoEdit {
		return sink.Put(&archive.Output{Stderr: stderr, Bytes: d.Bytes})
	}
	kind := slices.Index(editKinds, d.Edit.Kind)
	if kind < 0 {
		return fmt.Errorf("an archive cannot hold what it did to its output file (edit %d): first collect it with `rookery attach`", d.Edit.Kind)
	}
	return sink.Put(&archive.OutputEdit{Stderr: stderr, Kind: archive.OutputEdit_Kind(kind), Position: d.Edit.Position, Length: d.Edit.Length, Bytes: d.Bytes})
}

// outputs gives the records of a job's output to the client that collects it.
type outputs struct {
	job     client.Job
	start   message.Start
	writers [message.Streams]func(message.Edit, []byte) error
}

func streamOf(stderr bool) message.Stream {
	if stderr {
		return message.Stderr
	}
	return message.Stdout
}

func (o *outputs) describe(f *archive.OutputFile) {
	o.start.OneOutput = f.Both
	o.start.OutputFiles[streamOf(f.Stderr)] = &message.OutputFile{Offset: f.Offset, Size: f.Size, Appends: f.Appends}
}

func (o *outputs) edit(e *archive.OutputEdit) error {
	return o.write(e.Stderr, message.Edit{Kind: editKinds[e.Kind], Position: e.Position, Length: e.Length}, e.Bytes)
}

func (o *outputs) write(stderr bool, e message.Edit, data []byte) error {
	stream := streamOf(stderr)
	if o.writers[stream] == nil {
		to := o.job.Stdout
		if stderr && !o.job.OneOutput {
			to = o.job.Stderr
		}
		if to == nil {
			to, o.start.OutputFiles[stream] = io.Discard, nil
		}
		o.writers[stream] = client.CarriedOutput(o.job, o.start, stream, to)
	}
	if err := o.writers[stream](e, data); err != nil {
		return fmt.Errorf("writing the job's output: %w", err)
	}
	return nil
}
