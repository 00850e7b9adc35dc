package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"rookery/internal/hostfile"
	"rookery/internal/image"
	"rookery/internal/kernel/job/message"
)

// A job's changes come back in two stages: all are collected (staging.go), and then put in place (install.go).

// stageChange begins on the next thing that the job changed.
func (s *session) stageChange(ctx context.Context, c message.Change) error {
	if s.filling == nil {
		s.copied = s.job.Waiting("copying the job's files back")
	}
	if s.filling = s.folders[c.Volume]; s.filling.staging == nil {
		if err := s.beginStaging(s.filling, c.Volume); err != nil {
			return s.cannotStage(ctx, s.filling, err)
		}
	}
	return s.stage(ctx, c.Cost(), func(st *staging) error { return st.add(c) })
}

func (s *session) beginStaging(f *folder, volume message.Volume) (err error) {
	job := fmt.Sprintf("%d-%d-%v", s.id, volume, f.taken) // another chip may have a job with the same id
	if s.stranger {
		s.result.Notes = append(s.result.Notes, removeAbandoned(f.dir, job, f.base, s.limits())...)
	}
	if f.staging, err = newClaimedStaging(f.dir, s.disk, job); err == nil {
		f.staging.refuge = func() (string, error) { return s.chip.Store.PlaceForDisplaced(f.dir, f.taken) }
	}
	return err
}

// stage keeps part of what the job changed, and returns the credit that it took.
func (s *session) stage(ctx context.Context, cost int, keep func(*staging) error) error {
	if err := keep(s.filling.staging); err != nil {
		return s.cannotStage(ctx, s.filling, err)
	}
	if s.owed += cost; s.owed >= message.Window/4 {
		s.link.send(ctx, message.Credit{Stream: message.Files, Bytes: s.owed})
		s.owed = 0
	}
	return nil
}

// dropStaging forgets what has been collected and is not in place.
func (s *session) dropStaging() {
	s.copied()
	for _, f := range s.folders {
		f.staging.discard()
		f.staging = nil
	}
	s.filling, s.owed, s.copied = nil, 0, func() {}
}

// changedFolders are those of the host for which something has been collected.
func (s *session) changedFolders() (changed []*folder) {
	for volume, f := range s.folders {
		if f.staging != nil && message.Volume(volume) != message.RootLayer {
			changed = append(changed, f)
		}
	}
	return changed
}

// finish changes no folder until all that the job changed in any is on the disk.
func (s *session) finish(ctx context.Context, m message.Done) (failures error) {
	s.result.Counters.Counters, s.lastWords = m.Counters, m.Notes
	if m.Failure != "" {
		return fmt.Errorf("copying the job's files back: %s; nothing was changed", m.Failure)
	}
	for _, f := range s.changedFolders() {
		err := s.retime(f, m.Time)
		if err == nil {
			err = cmp.Or(f.staging.sync(), f.staging.listStaged(f.base))
		}
		if err != nil {
			return s.cannotStage(ctx, f, err)
		}
	}
	var unsaved error
	if s.start.SaveImage != "" {
		unsaved = s.saveImage(ctx)
	}
	if unsaved != nil {
		unsaved = fmt.Errorf("saving the image %s: %w", s.start.SaveImage, unsaved)
		if s.kept() != "" { // the next try has all the rest to do too
			return unsaved
		}
	}
	s.withHistory(m.Time, func() {
		for _, f := range s.changedFolders() {
			failures = errors.Join(failures, s.install(f))
		}
	})
	failures = errors.Join(failures, unsaved)
	s.installed = failures == nil
	return cmp.Or(failures, errOver)
}

func (s *session) install(f *folder) error {
	notes, err := f.staging.installWithin(s.limits(), f.base)
	s.result.Notes = slices.Concat(s.result.Notes, notes, f.staging.xattrNotes())
	if err != nil {
		return f.copyError(err, "the job's files that are not in place yet are in "+f.staging.keep())
	}
	return nil
}

// cannotStage ends the session, and the chip keeps the files for another try. But a temporary chip is about to end. So if
// a folder's disk is full, the files are asked for again and put in a new folder elsewhere.
func (s *session) cannotStage(ctx context.Context, full *folder, cause error) error {
	failure := full.copyError(cause, "nothing there was changed")
	if !s.start.Lasting || !s.chip.IsTemporary() || !hostfile.IsFull(cause) {
		return failure
	}
	if s.dropStaging(); s.diverted != nil {
		return errors.Join(s.diverted, failure, os.RemoveAll(s.refuge))
	}
	if err := s.divert(); err != nil {
		return errors.Join(failure, err)
	}
	s.diverted = failure
	s.redial(ctx)
	return nil
}

// divert has all the job's files go to a new folder: with its own paths, if it has other folders than /job.
func (s *session) divert() (err error) {
	if s.refuge, err = os.MkdirTemp("", "rookery-results-"); err != nil {
		return err
	}
	if s.refuge, _, err = hostfile.Resolve(s.refuge); err != nil {
		return err
	}
	for _, f := range s.folders {
		f.dir, f.base = s.refuge, image.Empty()
		if len(s.job.Mounts) > 0 {
			f.dir = filepath.Join(s.refuge, f.guest)
			err = cmp.Or(err, os.MkdirAll(f.dir, 0o700))
		}
	}
	return err
}

func (f *folder) copyError(err error, outcome string) error {
	return fmt.Errorf("copying the job's files back to %s: %w; %s", f.dir, err, outcome)
}
