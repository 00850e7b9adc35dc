package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/parallel"
	"rookery/internal/storage/hostfile"
)

// Linux tells of a failed write-back once, to the descriptors that were open then. Afterwards the pages count as clean, and a sync
// succeeds. So bytes are on the disk only if fsync has succeeded on a descriptor that is older than their write. syncfs never stands
// in for that: it reaches no FUSE server, and may miss a failure below overlayfs. After a failure the changes are made again.

// A dirtySet is what has been changed and not yet synced.
type dirtySet struct {
	// files are synced one by one, which does not wait for what other programs have written.
	files map[inode]*os.File
	// systems, by device, are synced whole as well, for the names and attributes of what cannot be opened.
	systems map[uint64]*os.File
	// room is how many files it may have beyond the first.
	room int
	// failure is the first of any part that was synced early, or cannot be synced.
	failure error
	// newest is the latest time, by this machine's clock, that the chip's clock has given to any.
	newest int64
	// evidence is the path of the ledger's log, if only that can show after a loss of power that some append was the job's. It goes first.
	evidence string
}

func newDirtySet() *dirtySet {
	return &dirtySet{files: map[inode]*os.File{}, systems: map[uint64]*os.File{}}
}

// add is for a change of a file's attributes, or of a directory. It ignores links, FIFOs and sockets, which are synced with their directories.
func (d *dirtySet) add(f file) {
	if !f.isRegular() && !f.isDir() || d.files[f.inode()] != nil {
		return
	}
	d.makeRoom()
	open, err := f.reopen(unix.O_RDONLY)
	if err != nil {
		d.addSystem(f)
		return
	}
	d.files[f.inode()] = open
}

// addWritten comes before a change of a file's bytes, which must not be made if it fails.
func (d *dirtySet) addWritten(f file) error {
	if d.files[f.inode()] != nil {
		return nil
	}
	d.makeRoom()
	open, err := reopenAsOwner(f, unix.O_RDONLY)
	if err == unix.EACCES { // only now, since a program that is open for writing cannot be run
		open, err = f.reopen(unix.O_WRONLY)
	}
	if err == nil {
		d.files[f.inode()] = open
	}
	return err
}

// addSystem has the whole file system of a file synced.
func (d *dirtySet) addSystem(f file) {
	if d.systems[f.device] != nil {
		return
	}
	open, err := openSystem(f)
	if err != nil {
		d.failure = cmp.Or(d.failure, fmt.Errorf("%s could not be written to the disk: %w", printable(shownPath(f)), cause(err)))
		return
	}
	d.systems[f.device] = open
}

// openSystem opens a file, or else anything on its file system.
func openSystem(f file) (*os.File, error) {
	if open, err := f.reopen(unix.O_RDONLY); err == nil {
		return open, nil
	}
	for dir := shownPath(f); dir != filepath.Dir(dir); {
		dir = filepath.Dir(dir)
		open, err := os.OpenFile(dir, unix.O_RDONLY|unix.O_DIRECTORY, 0)
		if err != nil {
			continue
		}
		if st, err := statAt(int(open.Fd()), ""); err == nil && st.device == f.device {
			return open, nil
		}
		open.Close()
	}
	if open, err := os.OpenFile(pathOf(f.fd), unix.O_WRONLY|unix.O_TMPFILE, 0); err == nil {
		return open, nil
	}
	return reopenAsOwner(f, unix.O_RDONLY)
}

// makeRoom syncs the files that are open, if no more may be.
func (d *dirtySet) makeRoom() {
	switch {
	case len(d.files) <= d.room:
	case len(d.files) < descriptorShare() && forBatches.take(1):
		d.room++
	default:
		d.syncFiles(slices.Collect(maps.Keys(d.files))...)
	}
}

// syncFiles syncs and closes some of the files now.
func (d *dirtySet) syncFiles(due ...inode) {
	const atOnce = 32 // so that they share the commits of the file system's journal
	d.failure = cmp.Or(d.failure, parallel.Each(len(due), atOnce, func(i int) error { return syncFile(d.files[due[i]]) }))
	for _, i := range due {
		d.files[i].Close()
		delete(d.files, i)
	}
}

func syncFile(f *os.File) error {
	err := f.Sync()
	if err == nil || errors.Is(err, unix.EINVAL) { // its file system has no sync
		return nil
	}
	if (errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ENOENT)) && isRemoved(f) {
		return nil
	}
	return syncError("", f, err)
}

// isRemoved tells a file that its file server has removed from one whose whole export has gone: a directory above it still answers.
func isRemoved(f *os.File) bool {
	var own unix.Statx_t
	path, err := os.Readlink(pathOf(int(f.Fd())))
	if err != nil || unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &own) != nil {
		return false
	}
	for path != filepath.Dir(path) {
		path = filepath.Dir(path)
		if above, err := statAt(unix.AT_FDCWD, path); err == nil {
			return above.device == unix.Mkdev(own.Dev_major, own.Dev_minor)
		}
	}
	return false
}

// remove is for a file that is losing its last name.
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
	giveBack(d.room)
	d.room = 0
}

func (d *dirtySet) sync() error {
	defer d.close()
	if d.evidence != "" {
		if log, err := os.Open(d.evidence); err == nil {
			_ = hostfile.SyncAndClose([]*os.File{log}) // or else a replay is left in doubt, and says so
		}
	}
	for _, f := range d.systems {
		if err := retry(func() error { return unix.Syncfs(int(f.Fd())) }); err != nil {
			return syncError("the file system of ", f, err)
		}
	}
	d.syncFiles(slices.Collect(maps.Keys(d.files))...)
	awaitFileClock(d.newest)
	return d.failure
}

// syncAgain is for a change that an earlier server has made, and may not have synced. That one's descriptors are gone. But Linux keeps
// a failure both for the file and for its file system, each until somebody has been told.
func (s *server) syncAgain(c foldermsg.Change) {
	s.dirty.addSystem(s.top)
	for _, t := range []foldermsg.Target{c.File, c.To} {
		if p, err := s.locate(t.Path); err == nil {
			s.dirty.addSystem(p.dir)
			s.dirty.add(p.dir)
			p.close()
		}
		if f, _, err := s.find(t); err == nil {
			s.dirty.add(f)
			f.close()
		}
	}
	if d := s.ledger.diverted[c.File.Handle]; d.Path != nil {
		if f, err := s.systems.open(unix.AT_FDCWD, string(d.Path)); err == nil {
			s.dirty.addSystem(f)
			s.dirty.add(f)
			f.close()
		}
	}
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
		err = DiskError{errors.Join(o.err, s.ledger.noteUnsynced())}
		_ = s.send(ctx, foldermsg.Unsynced{Errno: errnoOf(o.err)}) // or else the chip takes the folder to be out of reach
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
