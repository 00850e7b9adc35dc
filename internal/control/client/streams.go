package client

import (
	"context"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
)

// awaitReady follows an EAGAIN. That is no failure: the job, or another program that shares the stream, has made it non-blocking.
func awaitReady(stream any, event int16) {
	const longest = 5 * time.Millisecond
	if f, isFile := stream.(*os.File); isFile {
		pollEvents(int(f.Fd()), event, int(longest.Milliseconds()))
	} else {
		time.Sleep(longest)
	}
}

// startStreams starts the goroutines that carry the job's streams.
func (s *session) startStreams(ctx context.Context, greeting *message.Attached) {
	s.input = &input{link: &s.link, tenure: s.tenure, granted: make(chan struct{}, 1), interrupted: make(chan struct{}, 1), detached: s.start.Detached}
	sameFile := greeting == nil
	if greeting != nil {
		sameFile = s.input.inherit(s.start.Input, greeting)
	}
	if !s.job.Detach { // whose job's input waits for the next client
		s.startInput(ctx, greeting, sameFile)
	}
	s.broken = make(chan struct{}, 1)
	w := s.writerFor(message.Stdout, s.job.Stdout, greeting)
	if s.paired {
		w = &outputPair{writers: [message.Streams]io.Writer{message.Stdout: w, message.Stderr: s.writerFor(message.Stderr, s.job.Stderr, greeting)}}
	}
	s.outputs[message.Stdout] = s.startOutput(ctx, message.Stdout, w)
	s.outputs[message.Stderr] = s.outputs[message.Stdout]
	if !s.inOrder() {
		s.outputs[message.Stderr] = s.startOutput(ctx, message.Stderr, s.writerFor(message.Stderr, s.job.Stderr, greeting))
	}
}

// describeOutputs tells a new job which of its outputs are files, and the names of all its streams that are.
func (s *session) describeOutputs() {
	s.start.OneOutput, s.start.OpenedTwice = s.job.OneOutput && !s.paired, s.paired
	s.start.OutputFiles[message.Stdout] = describeOutput(s.job.Stdout, s.job.Stdin)
	if !s.start.OneOutput {
		s.start.OutputFiles[message.Stderr] = describeOutput(s.job.Stderr, s.job.Stdin)
	}
	for stream, w := range [...]io.Writer{message.Stdout: s.job.Stdout, message.Stderr: s.job.Stderr} {
		if file := s.start.OutputFiles[stream]; file != nil {
			file.FileName = s.nameFile(w.(*os.File))
		} else if s.start.Emulated != nil {
			s.start.Emulated.Piped[stream] = hasType(w, os.ModeNamedPipe|os.ModeSocket)
		}
	}
	var stat unix.Stat_t
	if f, _ := s.job.Stdin.(*os.File); s.start.Input.Regular && unix.Fstat(int(f.Fd()), &stat) == nil {
		s.start.InputFile = message.InputFile{FileName: s.nameFile(f), Permissions: stat.Mode & 0o777}
	}
}

func (s *session) nameFile(f *os.File) message.FileName {
	var stat unix.Stat_t
	_ = unix.Fstat(int(f.Fd()), &stat) // it has just succeeded
	return message.FileName{Path: s.nameInJob(f), Device: stat.Dev, Inode: stat.Ino}
}

// nameInJob is the path of an open file in one of the job's folders. Any other file has no path on the chip, and so is
// called by the host's, as deleted: a program that opened that one would get another file.
func (s *session) nameInJob(f *os.File) string {
	name, err := os.Readlink(descriptorPath(f))
	if err != nil {
		return ""
	}
	for _, m := range slices.Backward(s.start.Mounts) {
		if m.Dir != "" && hostfile.Within(name, m.Dir) {
			return path.Join(m.Guest, strings.TrimPrefix(name, m.Dir))
		}
	}
	return strings.TrimSuffix(name, message.Deleted) + message.Deleted
}

func (s *session) startInput(ctx context.Context, greeting *message.Attached, sameFile bool) {
	s.onInput = s.tenure.over(message.Stdin, s.job.Stdin)
	if f, isFile := s.job.Stdin.(*os.File); isFile {
		s.input.solitude.fd = int(f.Fd())
	}
	switch source := describeInput(s.job.Stdin); {
	case source.Regular:
		s.inputFile = newInputFile(s.job.Stdin.(*os.File), s.start.Input, greeting, sameFile)
		if s.start.SharesInput() {
			s.descriptors[0], s.inputFile.offset = &descriptor{numbers: []int{int(s.inputFile.file.Fd())}}, nil
			return
		}
		if s.outlivesClient() {
			s.inputFile.slip = newOffsetSlip(s.chip, s.id, source.File)
			s.inputFile.noteOffset(s.nonce)
		}
		go s.input.run(ctx, s.inputFile, false)
	case source.Pipe != message.PipeID{}:
		peeker, err := newPeeker(s.job.Stdin.(*os.File))
		if err != nil {
			s.input.end(ctx, err, false)
			return
		}
		s.inputPipe = &inputPipe{in: s.input, peeker: peeker}
		if s.outlivesClient() {
			s.inputPipe.bookmark = newBookmark(s.chip, s.id, s.start.Nonce, source.Pipe)
			s.inputPipe.doubt = s.inputPipe.bookmark.last.Doubt
		}
		if greeting != nil {
			earlier := greeting.Lookahead
			s.inputPipe.position = earlier.End
			if earlier.Marks[0].Position < earlier.End {
				s.inputPipe.inherited = &earlier
			}
		}
		go s.inputPipe.run(ctx)
	case canGiveBack(s.job.Stdin):
		s.seekable = &seekableInput{file: s.job.Stdin.(*os.File)}
		if greeting != nil {
			s.seekable.earlier, s.seekable.sent = greeting.Lookahead.End, greeting.Lookahead.End
		}
		go s.input.run(ctx, s.seekable, false)
	default:
		s.input.typed = source.Typed && s.start.Terminal == nil
		go s.input.run(ctx, s.job.Stdin, false)
	}
}

// resumeInput goes on after what the kernel has had.
func (s *session) resumeInput(ctx context.Context, m message.Attached) {
	if s.inputPipe != nil {
		s.inputPipe.resume(ctx, m)
	} else {
		s.input.resume(ctx, m.Input)
	}
	s.input.tellIfSole(ctx)
}

// inOrder reports whether this client must keep the order between stdout and stderr. One that starts a job has the kernel join them, if that will do.
func (s *session) inOrder() bool { return s.paired || s.stranger && s.job.OneOutput }

func nudge(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
