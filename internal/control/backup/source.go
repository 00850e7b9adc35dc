package backup

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"rookery/internal/codec"
	"rookery/internal/control/chip"
	"rookery/internal/control/client"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/image"
)

// ThisRelease is the Source for a chip of this program's own version.
func ThisRelease(c *chip.Chip) Source {
	return &thisRelease{chip: c, carried: map[foldermsg.Folder]bool{}}
}

type thisRelease struct {
	chip    *chip.Chip
	carried map[foldermsg.Folder]bool
	// behind is what Backlogs has last listed, and final is what it was given.
	behind map[foldermsg.Folder]foldermsg.Behind
	final  bool
}

func (s *thisRelease) Chip() *chip.Chip { return s.chip }

func (s *thisRelease) Jobs(ctx context.Context) ([]message.Job, error) {
	return client.Jobs(ctx, s.chip)
}

func (s *thisRelease) Volumes(ctx context.Context) ([]message.Volume, error) {
	return client.Volumes(ctx, s.chip)
}

func (s *thisRelease) Users(ctx context.Context) ([]message.User, error) {
	return client.Users(ctx, s.chip)
}

func (s *thisRelease) Processes(ctx context.Context) ([]message.Process, error) {
	return client.Processes(ctx, s.chip)
}

func (s *thisRelease) Kill(ctx context.Context, id message.JobID) error {
	_, err := client.Kill(ctx, s.chip, id, false)
	return err
}

func (s *thisRelease) Exec(ctx context.Context, program string, kernel int, volumes []client.VolumeMount, stdin io.Reader, stdout io.Writer) error {
	bare, err := bareImage(s.chip)
	if err != nil {
		return err
	}
	return runToSuccess(ctx, s.chip, client.Job{Args: []string{program}, Image: bare, Anchor: &kernel, Volumes: volumes, Stdin: stdin, Stdout: stdout})
}

// bareImage is that of a chip with none. Any other may hide some of the chip's files.
func bareImage(c *chip.Chip) (image.Hash, error) { return c.Store.Resolve("") }

func runToSuccess(ctx context.Context, c *chip.Chip, job client.Job) error {
	_, err := runForNotes(ctx, c, job)
	return err
}

// runForNotes puts the notes of a job that fails in its error.
func runForNotes(ctx context.Context, c *chip.Chip, job client.Job) ([]string, error) {
	job.Chore = true
	result, err := client.Run(ctx, c, job)
	if err != nil {
		return nil, err
	} else if result.Status != 0 {
		return nil, fmt.Errorf("status %d: %s", result.Status, strings.Join(result.Notes, "; "))
	}
	return result.Notes, nil
}

// UnusedJobID makes a new attachment, since a job's id comes from its own.
func (s *thisRelease) UnusedJobID(ctx context.Context, kernel int) (message.JobID, error) {
	l, err := dial(ctx, s.chip, kernel)
	if err != nil {
		return 0, err
	}
	defer l.Close()
	return message.JobOf(l.Peer(), kernel, s.chip.Kernels()), nil
}

func (s *thisRelease) ReadJob(ctx context.Context, id message.JobID, sink archive.Sink) (*archive.Outcome, error) {
	l, err := dial(ctx, s.chip, id.Anchor(s.chip.Kernels()))
	if err != nil {
		return nil, err
	}
	defer l.Close()
	if IsImported(s.chip, id) {
		return readImported(readRecords(ctx, l, message.ReadRecords{Job: id, Peek: true}), &ProgressSink{Sink: sink, Job: uint64(id), Find: func(name message.ProgressKey, _ *archive.Folder) (*archive.Progress, error) {
			record, progress, err := askProgress(ctx, s.chip, message.GetProgress{Key: name, Peek: true})
			if err == nil {
				record.Close()
			}
			return progress, err
		}})
	}
	l.send(ctx, message.Attach{Job: id, InOrder: true, Peek: true})
	r := JobRecorder{Chip: s.chip, Sink: sink}
	var mounts []message.Mount
	for {
		m, err := l.receive(ctx)
		switch m := m.(type) {
		case message.Attached:
			mounts = m.Start.Mounts
			r.Begin(describeJob(m))
			err = putOutputFiles(m, sink)
		case message.Data:
			if m.Stream == message.Files {
				l.send(ctx, message.Credit{Stream: m.Stream, Bytes: m.Cost()})
				err = r.Data(m.Offset, m.Bytes)
			} else { // with no Offset, the credit does not let the chip drop any output
				l.send(ctx, message.Credit{Stream: m.Stream, Bytes: len(m.Bytes)})
				err = putOutput(m, sink)
			}
		case message.Exited:
			err = r.Exited(m.TimedOut, m.Status() == 0)
		case message.Change:
			l.send(ctx, message.Credit{Stream: message.Files, Bytes: m.Cost()})
			err = r.Change(Change{
				Path: m.Path, Link: m.Link, Mode: m.Mode, Mtime: m.Mtime, Size: m.Size,
				UID: m.UID, GID: m.GID, Xattrs: m.Xattrs, Target: m.Target, Content: m.Content,
			})
		case message.Withdrawn:
			err = ErrWithdrawn
		case message.Done:
			if err := s.readFolders(ctx, mounts, sink); err != nil {
				return nil, err
			}
			if len(m.Problems) > 0 {
				r.failure = strings.Join(m.Problems, "\n")
			}
			return r.Done(m.Notes, m.Failure, m.Partial)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (s *thisRelease) readFolders(ctx context.Context, mounts []message.Mount, sink archive.Sink) error {
	for _, m := range mounts {
		if m.Dir == "" || m.ReadOnly {
			continue
		}
		s.carried[m.Live] = true
		if err := s.ReadBacklog(ctx, m, sink); err != nil {
			return err
		}
	}
	return nil
}

func describeJob(m message.Attached) JobFacts {
	start := m.Start
	facts := JobFacts{
		Timeout: time.Duration(start.Timeout), InputFailure: m.InputFailure,
		DroppedStdout: m.Output[message.Stdout], DroppedStderr: m.Output[message.Stderr],
		Volumes: []Volume{{Guest: "/", SaveImage: start.SaveImage, Shown: start.Root, Image: start.Image}},
	}
	for _, mount := range start.Mounts {
		facts.Volumes = append(facts.Volumes, Volume{Guest: mount.Guest, Host: mount.Dir})
	}
	return facts
}

// A link is an attachment to a kernel.
type link struct{ *instance.Attachment }

func dial(ctx context.Context, c *chip.Chip, kernel int) (link, error) {
	a, err := instance.Attach(ctx, c.Instances(), kernel, instance.AnyInstance)
	return link{a}, err
}

// send drops its error: whatever fails a send also fails the next receive.
func (l link) send(ctx context.Context, m any) { _ = l.Send(ctx, codec.Append(nil, m)) }

// A Refusal is a kernel's reason for not serving a request, as when another client has taken the job.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func (l link) receive(ctx context.Context) (any, error) {
	m, err := node.ReadAsClient(func() ([]byte, error) { return l.Recv(ctx) })
	if refused, isRefusal := m.(message.Refused); isRefusal {
		return nil, Refusal(refused.Reason)
	}
	return m, err
}

// expect receives a message of one type.
func expect[M any](ctx context.Context, l link) (M, error) {
	m, err := l.receive(ctx)
	answer, isExpected := m.(M)
	if err == nil && !isExpected {
		err = fmt.Errorf("the kernel answered with %T", m)
	}
	return answer, err
}
