package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"rookery/internal/hostfile"
	"rookery/internal/image"
	"rookery/internal/kernel/job/message"
)

// A job's changes come back in two stages: all are collected (staging.go), and then put in place (install.go).

// stage keeps part of what the job changed, and returns the credit that it took.
func (s *session) stage(ctx context.Context, cost int, keep func(*staging) error) (err error) {
	if s.staging == nil {
		s.copied = s.job.Waiting("copying the job's files back")
		job := fmt.Sprintf("%d-%v", s.id, s.start.Taken) // another chip may have a job with the same id
		if s.stranger {
			s.result.Notes = append(s.result.Notes, removeAbandoned(s.job.Dir, job, s.folder)...)
		}
		if s.staging, err = newClaimedStaging(s.job.Dir, s.disk, job); err == nil {
			s.staging.refuge = func() (string, error) { return s.chip.Store.PlaceForDisplaced(s.job.Dir, s.start.Taken) }
		}
	}
	if err == nil {
		err = keep(s.staging)
	}
	if err != nil {
		return s.cannotStage(ctx, err)
	}
	if s.staging.owed += cost; s.staging.owed >= message.Window/4 {
		s.link.send(ctx, message.Credit{Stream: message.Files, Bytes: s.staging.owed})
		s.staging.owed = 0
	}
	return nil
}

// dropStaging forgets what has been collected and is not in place.
func (s *session) dropStaging() {
	s.copied()
	s.staging.discard()
	s.staging, s.copied = nil, func() {}
}

func (s *session) finish(ctx context.Context, m message.Done) error {
	s.result.Counters.Counters, s.lastWords = m.Counters, m.Notes
	if m.Failure != "" {
		return s.copyError(errors.New(m.Failure), "nothing there was changed")
	}
	if s.installed = s.staging == nil; s.installed {
		return errOver
	}
	outputs, err := s.retime(m.Time)
	if err == nil {
		err = cmp.Or(s.staging.sync(), s.staging.listStaged(s.folder))
	}
	if err != nil {
		return s.cannotStage(ctx, err)
	}
	notes, err := s.staging.install(s.folder)
	s.result.Notes = slices.Concat(s.result.Notes, notes, s.staging.xattrNotes())
	if err != nil {
		return s.copyError(err, "the job's files that are not in place yet are in "+s.staging.keep())
	}
	if s.diverted == nil {
		s.noteOutputs(outputs)
	}
	s.installed = true
	return errOver
}

// cannotStage ends the session, and the chip keeps the files for another try. But a temporary chip is about to end. So if
// the folder's disk is full, the files are asked for again and put in a new folder elsewhere.
func (s *session) cannotStage(ctx context.Context, cause error) error {
	failure := s.copyError(cause, "nothing there was changed")
	if !s.start.Lasting || !s.chip.IsTemporary() || !hostfile.IsFull(cause) {
		return failure
	}
	if s.dropStaging(); s.diverted != nil {
		return errors.Join(s.diverted, failure, os.Remove(s.job.Dir))
	}
	refuge, err := os.MkdirTemp("", "rookery-results-")
	if err != nil {
		return errors.Join(failure, err)
	}
	s.diverted, s.job.Dir, s.folder = failure, refuge, image.Empty()
	s.redial(ctx)
	return nil
}

func (s *session) copyError(err error, outcome string) error {
	return fmt.Errorf("copying the job's files back to %s: %w; %s", s.job.Dir, err, outcome)
}
