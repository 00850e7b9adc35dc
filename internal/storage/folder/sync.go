package folder

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/parallel"
)

// A dirtySet is what has been changed and not yet synced.
type dirtySet struct {
	// files are synced one by one, which does not wait for what other programs have written.
	files map[inode]*os.File
	// systems, by device, are synced whole: too many of their files have changed, or one that cannot be opened.
	systems map[uint64]*os.File
	// unopened has the devices of the files that could not be opened.
	unopened map[uint64]bool
	// newest is the latest time, by this machine's clock, that the chip's clock has given to any.
	newest int64
}

func newDirtySet() *dirtySet {
	return &dirtySet{files: map[inode]*os.File{}, systems: map[uint64]*os.File{}, unopened: map[uint64]bool{}}
}

// add ignores links, FIFOs and sockets, which are synced with their directories.
func (d *dirtySet) add(f file) {
	if !f.isRegular() && !f.isDir() || d.files[f.inode()] != nil || d.systems[f.device] != nil {
		return
	}
	if len(d.files) >= descriptorShare() {
		d.addSystem(f)
		return
	}
	open, err := f.reopen(unix.O_RDONLY)
	if err != nil {
		d.unopened[f.device] = true
		return
	}
	d.files[f.inode()] = open
}

func (d *dirtySet) addSystem(f file) {
	if d.systems[f.device] != nil {
		return
	}
	open, err := f.reopen(unix.O_RDONLY)
	if err != nil {
		d.unopened[f.device] = true
		return
	}
	d.systems[f.device] = open
}

// remove is for a file that has gone, or whose bytes its file server took when it was closed.
func (d *dirtySet) remove(st status) {
	d.files[st.inode()].Close()
	delete(d.files, st.inode())
}

func (d *dirtySet) close() {
	for _, f := range d.files {
		f.Close()
	}
	for _, f := range d.systems {
		f.Close()
	}
}

func (d *dirtySet) sync() error {
	const atOnce = 32 // so that they share the commits of the file system's journal
	defer d.close()
	for i, f := range d.files {
		if d.unopened[i.Device] && d.systems[i.Device] == nil {
			d.systems[i.Device] = f
		}
	}
	maps.DeleteFunc(d.unopened, func(device uint64, _ bool) bool { return d.systems[device] != nil })
	if len(d.unopened) > 0 {
		unix.Sync()
	}
	for _, f := range d.systems {
		if err := retry(func() error { return unix.Syncfs(int(f.Fd())) }); err != nil {
			return syncError("the file system of ", f, err)
		}
	}
	due := slices.DeleteFunc(slices.Collect(maps.Keys(d.files)), func(i inode) bool { return d.systems[i.Device] != nil })
	err := parallel.Each(len(due), atOnce, func(i int) error {
		err := d.files[due[i]].Sync()
		if err == nil || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ENOENT) { // it has no sync, or has been removed
			return nil
		}
		return syncError("", d.files[due[i]], err)
	})
	awaitFileClock(d.newest)
	return err
}

func syncError(what string, f *os.File, err error) error {
	path, _ := os.Readlink(pathOf(int(f.Fd()))) // it is only for the user
	return fmt.Errorf("%s%s could not be written to the disk: %w", what, printable(path), cause(err))
}

// A syncOutcome ends a sync of the changes up to a number.
type syncOutcome struct {
	through uint64
	err     error
}

// startSync syncs the changes that have been made, while the server goes on. One sync runs at a time.
func (s *server) startSync() {
	if s.syncStarted > s.synced || s.applied <= s.synced {
		return
	}
	dirty, through, done := s.dirty, s.applied, s.syncDone
	s.dirty, s.syncStarted = newDirtySet(), through
	s.syncing.Go(func() { done <- syncOutcome{through, dirty.sync()} })
}

// endSync tells the chip. It does not wait for the ledger to reach the disk: after a loss of power that record could only spare
// the changes from being made again, and they are made again only if the chip has not heard this either.
func (s *server) endSync(ctx context.Context, o syncOutcome) error {
	if err := s.ledger.lock(ctx); err != nil {
		return err
	}
	var err error
	if o.err != nil {
		err = errors.Join(o.err, s.ledger.noteUnsynced())
	} else {
		err = s.ledger.noteSynced(o.through, s.syncHeard)
	}
	s.ledger.unlock()
	if err != nil {
		return err
	}
	s.synced = o.through
	if s.syncWanted > s.synced {
		s.startSync()
	}
	if err := s.send(ctx, foldermsg.Synced{Through: o.through}); err != nil {
		return err
	}
	const mostResults = 4096
	if s.synced-s.syncHeard > mostResults { // an answer shows that the chip has heard
		return s.askDate(ctx, nil)
	}
	return nil
}
