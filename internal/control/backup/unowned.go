package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/parallel"
	"rookery/internal/storage/archive"
)

// A chip may keep changes to a live folder that none of its jobs has: those of a process that outlived its job. In the archive
// of an upgrade each such folder gets a finished job of its own.

// Backlogs implements Source.
func (s *thisRelease) Backlogs(ctx context.Context, final bool) ([]foldermsg.Behind, error) {
	folders, err := s.listBacklogs(ctx)
	s.behind, s.final = map[foldermsg.Folder]foldermsg.Behind{}, final
	clear(s.carried)
	for _, f := range folders {
		s.behind[f.Folder] = f
	}
	return folders, err
}

// backlogs lists the folders whose changes the archive may have to have. Any export but a Final one waits for their servers instead.
func (e *Exporter) backlogs(ctx context.Context) ([]foldermsg.Behind, error) {
	const patience = 30 * time.Second // a chip that has just been started has no server yet
	for began := time.Now(); ; {
		folders, err := e.Source.Backlogs(ctx, e.Final)
		away := slices.IndexFunc(folders, func(f foldermsg.Behind) bool { return !f.Served })
		switch {
		case err != nil || e.Final:
			return folders, err
		case away < 0:
			return nil, nil
		case time.Since(began) > patience:
			return nil, unsyncedError(folders[away].Path)
		}
		if err := pause(ctx); err != nil {
			return nil, err
		}
	}
}

func unsyncedError(folder string) error {
	return fmt.Errorf("%s is out of reach, and lacks some of the chip's changes: attach to its job (see `rookery jobs`), "+
		"or take them out with `rookery cp` and discard the job", folder)
}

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
		if e.Source.HasCarried(f.Folder) {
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
