package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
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
	if c.Volume == message.JobFolder && c.Path == "" && s.filling.dir == s.refuge {
		c.Mode = image.Dir | 0o700 // it is in a folder that all can enter
	}
	return s.stage(ctx, c.Cost(), func(st *staging) error { return st.add(c) })
}

// claimFor names the job in a claim. Another chip may have a job with the same id and input.
func (s *session) claimFor(volume message.Volume) string {
	return fmt.Sprintf("%d-%d-%x", s.id, volume, s.start.Nonce)
}

func (s *session) beginStaging(f *folder, volume message.Volume) (err error) {
	job := s.claimFor(volume)
	if s.stranger {
		s.result.Notes = append(s.result.Notes, removeAbandoned(f.dir, job, f.base, s.limits())...)
	}
	if f.staging, err = newClaimedStaging(f.dir, s.disk, job); err == nil {
		f.staging.refuge = func() (string, error) { return s.chip.Store.PlaceForDisplaced(f.dir, f.taken) }
		f.staging.originals = sync.OnceValue(func() map[image.Hash][]string { return pathsByContent(f.base) })
		f.staging.lastResort = s.diverted != nil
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
		err := f.staging.closeFile()
		if err == nil {
			err = cmp.Or(f.staging.takeAccess(f.base), f.staging.sync(), f.staging.listStaged(f.base))
		}
		if err == nil && s.chip.IsTemporary() { // now, since the directories that are yet to be made may take the last of the room
			if unlisted := f.staging.writeNames(); s.mayDivert() {
				err = unlisted
			}
		}
		if err != nil {
			return s.cannotStage(ctx, f, err)
		}
	}
	var unsaved error
	if s.start.SaveImage != "" && (m.Partial || s.droppedAny()) {
		unsaved = errPartial
	} else if s.start.SaveImage != "" {
		unsaved = s.saveImage(ctx)
	}
	if unsaved != nil {
		unsaved = fmt.Errorf("saving the image %s: %w", s.start.SaveImage, unsaved)
		if s.kept() != "" { // the next try has all the rest to do too
			return unsaved
		}
	}
	if s.stranger && !m.Partial && !s.droppedAny() {
		s.clearAfterFailed()
	}
	stranded, failures := s.install(m)
	if failures = errors.Join(failures, s.syncTops()); stranded && s.mayDivert() {
		return s.askAgain(ctx, failures)
	}
	failures = errors.Join(failures, unsaved)
	s.installed = failures == nil
	return cmp.Or(failures, errOver)
}

// clearAfterFailed comes before anything is put in place, since a hidden name would pass for a change of the host's.
func (s *session) clearAfterFailed() {
	for _, f := range s.changedFolders() {
		job := s.claimFor(message.Volume(slices.Index(s.folders, f)))
		for _, note := range removeHandedOver(f.dir, job, f.base, s.limits()) {
			if !slices.Contains(s.result.Notes, note) { // removeAbandoned may have failed in the same way
				s.result.Notes = append(s.result.Notes, note)
			}
		}
	}
}

var errPartial = errors.New("some of the job's files could not be copied back")

func (s *session) droppedAny() bool {
	return slices.ContainsFunc(s.folders, func(f *folder) bool { return f.staging != nil && len(f.staging.dropped) > 0 })
}

// install puts all that has been collected in place. stranded says that some of it is not.
func (s *session) install(m message.Done) (stranded bool, failures error) {
	folders, limits := s.changedFolders(), s.limits()
	var all []*installer
	for _, f := range folders {
		in, err := newInstaller(f.staging, f.base, limits)
		if err != nil {
			for _, in := range all {
				in.dirs.close()
			}
			return true, f.copyError(err, "nothing there was changed")
		}
		in.partial, in.again = m.Partial, m.Again
		all = append(all, in)
	}
	installAll(all)
	for i, f := range folders {
		in := all[i]
		s.result.Notes = slices.Concat(s.result.Notes, in.notes, in.xattrNotes(), in.copyNotes())
		switch err := errors.Join(in.failures...); {
		case err != nil && in.folder != nil:
			stranded = true
			failures = errors.Join(failures, f.copyError(err, "the job's files that are not in place yet are in "+in.keep(s.outlivesClient() && !m.Partial)))
		case err != nil:
			failures = errors.Join(failures, f.copyError(err, "the job's files are in place, but not all modes and times may be"))
		case len(in.dropped) > 0:
			failures = errors.Join(failures, f.copyError(in.dropped[0], fmt.Sprintf("files that are lost: %d", len(in.dropped))))
		}
	}
	if m.Partial {
		failures = errors.Join(failures, fmt.Errorf("%w, so nothing that it removed was removed on the host", errPartial))
	}
	if failures != nil && s.diverted != nil {
		failures = errors.Join(s.diverted, failures, fmt.Errorf("the other files that the job made or changed are in %s", s.refuge))
	}
	return stranded, failures
}

// syncTops comes last: the staging folders are gone, and the chip is about to forget the job.
func (s *session) syncTops() (failures error) {
	for _, f := range s.changedFolders() {
		top, err := openFolder(f.dir)
		if errors.Is(err, fs.ErrPermission) { // the job has closed it to the user, so it was synced then
			continue
		} else if err == nil {
			err = errors.Join(top.Sync(), top.Close())
		}
		if err != nil {
			failures = errors.Join(failures, f.copyError(err, "the job's files may not all be on the disk"))
		}
	}
	return failures
}

// mayDivert reports whether files that their folder refuses are to go elsewhere, since the chip is about to end.
func (s *session) mayDivert() bool {
	return s.start.Lasting && s.chip.IsTemporary() && s.diverted == nil
}

// cannotStage ends the session, unless the files may be diverted. A chip that lasts keeps them for another try.
func (s *session) cannotStage(ctx context.Context, full *folder, cause error) error {
	failure := full.copyError(cause, "nothing there was changed")
	switch {
	case s.mayDivert():
		return s.askAgain(ctx, failure)
	case s.diverted != nil:
		s.dropStaging()
		return errors.Join(s.diverted, failure, os.RemoveAll(s.refuge))
	}
	return failure
}

// askAgain has the chip send all the job's files once more, for a new folder elsewhere.
func (s *session) askAgain(ctx context.Context, failure error) error {
	s.dropStaging()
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
