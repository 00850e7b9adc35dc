package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/instance"
)

// FindJob returns the id that a user means by an id or a name.
func FindJob(ctx context.Context, c *chip.Chip, given string) (message.JobID, error) {
	if id, err := strconv.ParseUint(given, 10, 64); err == nil {
		return message.JobID(id), nil
	}
	if message.CheckJobName(given) != nil {
		return 0, fmt.Errorf("%q is not the id or the name of a job: see `rookery jobs`", given)
	}
	return inquire[message.JobID](ctx, c, message.FindJob{Name: given})
}

// A Log copies a job's output, and leaves the job and its client as they are.
type Log struct {
	message.ReadLog
	Stdout, Stderr io.Writer
	// Missed is told of bytes of a stream that the chip no longer has.
	Missed func(stream message.Stream, bytes int64)
	// Blocked is called if the job or its changes come to wait for a client.
	Blocked func(message.LogBlocked)
}

// Copy outlasts any loss of touch with the chip.
func (log Log) Copy(ctx context.Context, c *chip.Chip) error {
	if err := c.CheckUsable(); err != nil {
		return err
	}
	for {
		l, err := attachTo(ctx, c, log.Job.Anchor(c.Kernels()), nil)
		if err != nil {
			return err
		}
		err = log.copyFrom(ctx, l)
		if l.Close(); !errors.Is(err, instance.ErrExpired) {
			return err
		}
	}
}

func (log *Log) copyFrom(ctx context.Context, l link) error {
	l.send(ctx, log.ReadLog)
	writers := [message.Streams]io.Writer{message.Stdout: log.Stdout, message.Stderr: log.Stderr}
	for owed := 0; ; {
		m, err := l.receive(ctx)
		switch m := m.(type) {
		case message.Refused:
			return errors.New(m.Reason)
		case message.LogBlocked:
			log.Blocked(m)
		case message.LogEnded:
			log.skipTo(message.Stdout, m.Length[message.Stdout])
			log.skipTo(message.Stderr, m.Length[message.Stderr])
			return nil
		case message.Data:
			if log.skipTo(m.Stream, m.Offset); m.Edit.Writes() {
				err = writeAll(writers[m.Stream], m.Bytes)
			}
			log.From[m.Stream] += int64(len(m.Bytes))
			if owed += len(m.Bytes); owed >= message.LeastCredit {
				l.send(ctx, message.Credit{Bytes: owed})
				owed = 0
			}
		}
		if err != nil {
			return err
		}
	}
}

func (log *Log) skipTo(stream message.Stream, offset int64) {
	if offset > log.From[stream] {
		log.Missed(stream, offset-log.From[stream])
		log.From[stream] = offset
	}
}

// prepareVisit is prepare for a job that has another's files. The chip fills in the rest.
func (s *session) prepareVisit(ctx context.Context) (err error) {
	s.job.Anchor = new(s.job.In.Anchor(s.chip.Kernels()))
	s.start.In, s.start.Copies, s.start.Drafts = s.job.In, s.job.Copies, s.job.Drafts
	if s.start.Env, err = overlay(nil, s.job.Env); err != nil {
		return err
	}
	if s.start.Carried, err = s.carry(); err != nil {
		return err
	}
	return s.chip.Files().Secure(ctx, s.start.Carried)
}
