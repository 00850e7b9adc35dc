package backup

import (
	"context"
	"io"

	"google.golang.org/protobuf/proto"

	"rookery/internal/control/chip"
	"rookery/internal/control/chipfiles"
	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
)

// WithJobFiles runs the system call proxy among the files of a job, as its user, for as long as use takes.
// If that has gone well, it returns what the chip has to tell the user, such as that a folder was out of reach. drafts is as in message.Start.
func WithJobFiles(ctx context.Context, c *chip.Chip, id message.JobID, drafts string, use func(*chipfiles.Proxy) error) (notes []string, _ error) {
	err := RunProxy(c, nil, use, func(program string, stdin io.Reader, stdout io.Writer) (err error) {
		notes, err = runForNotes(ctx, c, client.Job{Args: []string{program}, In: id, Copies: true, Drafts: drafts, Cwd: "/", Stdin: stdin, Stdout: stdout})
		return err
	})
	return notes, err
}

// CopyLog is log.Copy for a job that IsImported.
func CopyLog(ctx context.Context, c *chip.Chip, log client.Log) error {
	return peekAtImported(ctx, c, log.Job, logSink(log))
}

// peekAtImported gives a sink a job's records, and leaves its client alone.
func peekAtImported(ctx context.Context, c *chip.Chip, id message.JobID, sink archive.Sink) error {
	l, err := dial(ctx, c, id.Anchor(c.Kernels()))
	if err != nil {
		return err
	}
	defer l.Close()
	_, err = readImported(readRecords(ctx, l, message.ReadRecords{Job: id, Peek: true}), sink)
	return err
}

type logSink client.Log

func (s logSink) Put(record proto.Message) (err error) {
	writers := [message.Streams]io.Writer{message.Stdout: s.Stdout, message.Stderr: s.Stderr}
	switch r := record.(type) {
	case *archive.Output:
		_, err = writers[streamOf(r.Stderr)].Write(r.Bytes)
	case *archive.OutputEdit:
		if (message.Edit{Kind: editKinds[r.Kind]}).Writes() {
			_, err = writers[streamOf(r.Stderr)].Write(r.Bytes)
		}
	}
	return err
}
