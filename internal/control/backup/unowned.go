package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/parallel"
	"rookery/internal/storage/archive"
)

// A chip may keep changes to a live folder that none of its jobs has: those of a process that outlived its job, or of a job that
// was collected while they waited for another's. In an archive each such folder gets a finished job of its own.

// Backlogs implements Source. It looks twice, since a folder that it does not list is not looked at again.
func (s *thisRelease) Backlogs(ctx context.Context) ([]foldermsg.Behind, error) {
	first, err := s.listBacklogs(ctx)
	if err != nil {
		return nil, err
	}
	second, err := s.listBacklogs(ctx)
	s.behind, s.changed = map[foldermsg.Folder]foldermsg.Behind{}, map[string]bool{}
	clear(s.carried)
	for _, f := range second {
		s.behind[f.Folder] = f
		if !f.Served && !slices.ContainsFunc(first, func(was foldermsg.Behind) bool { return was.Folder == f.Folder && was.Last == f.Last }) {
			s.changed[f.Path] = true
		}
	}
	return second, err
}

// ChangedFolders implements Source.
func (s *thisRelease) ChangedFolders() []string { return slices.Sorted(maps.Keys(s.changed)) }

func (s *thisRelease) listBacklogs(ctx context.Context) ([]foldermsg.Behind, error) {
	byKernel := make([][]foldermsg.Behind, s.chip.Kernels())
	err := parallel.Each(len(byKernel), 64, func(kernel int) error {
		l, err := dial(ctx, s.chip, kernel)
		if err != nil {
			return err
		}
		defer l.Close()
		l.send(ctx, foldermsg.ListBacklogs{})
		answer, err := expect[foldermsg.Backlogs](ctx, l)
		byKernel[kernel] = answer.Folders
		return err
	})
	return slices.Concat(byKernel...), err
}

// HasCarried implements Source.
func (s *thisRelease) HasCarried(f foldermsg.Folder) bool { return s.carried[f] }

// readUnowned comes after all jobs. The folders' ids follow lastID, in order.
func (e *Exporter) readUnowned(ctx context.Context, folders []foldermsg.Behind, lastID uint64, sink archive.Sink) error {
	for i, f := range folders {
		// The server of a final copy's folder has gone, whether or not the copy has noticed.
		if e.Source.HasCarried(f.Folder) || f.Served && !e.Final {
			continue
		}
		id, path := lastID+uint64(i)+1, []byte(f.Path)
		if err := sink.Put(&archive.Job{Id: id, Args: AsBytes([]string{"(changes that have not reached this folder)"}), Dir: path}); err != nil {
			return err
		}
		if err := sink.Put(&archive.Folder{GuestPath: path, HostPath: path}); err != nil {
			return err
		}
		if err := e.Source.ReadBacklog(ctx, message.Mount{Guest: f.Path, Dir: f.Path, Live: f.Folder}, sink); err != nil {
			return fmt.Errorf("reading the changes to %s: %w", f.Path, err)
		}
		if err := sink.Put(&archive.Outcome{}); err != nil {
			return err
		}
		e.Say(fmt.Sprintf("some changes have not reached %s, and belong to no job: on the new chip, `rookery attach %d` makes them", f.Path, id))
	}
	return nil
}
