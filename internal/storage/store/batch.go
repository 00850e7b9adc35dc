package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// wholeInMemory is the size up to which a file is read once, into memory.
const wholeInMemory = 4 << 20

// batch is files on their way into the store, which share the wait for the disk.
// It is safe for concurrent use.
type batch struct {
	store   Store
	mu      sync.Mutex
	pending map[image.Hash]string // temporary names
	// open has the descriptors through which the latest were written. Every file is synced through that one, and a failure sticks.
	open    []*os.File
	failure error
	// reserved is the room that it must leave on the disk.
	reserved uint64
	// wary has it read a file that the store has already, before it does without its own copy.
	wary bool
	// unsynced is ForFolders'.
	unsynced bool
	// hold is given each file before that is looked for or named.
	hold *Hold
	// read, if it is set, is shown each file that has been read into memory, once that is held.
	read func(image.Hash, []byte)
}

// inBatch calls fill, syncs what it has put, and only then gives those files their names.
func (s Store) inBatch(fill func(*batch) error) error {
	b := &batch{store: s, pending: map[image.Hash]string{}}
	err := fill(b)
	if err == nil {
		err = b.commit()
	}
	for _, f := range b.open {
		f.Close()
	}
	for _, tmp := range b.pending {
		os.Remove(tmp)
	}
	return s.writeError(err)
}

// inHeldBatch is inBatch for files that are to stay until this process ends.
func (s Store) inHeldBatch(fill func(*batch) error) error {
	hold := s.HoldForProcess()
	defer hold.Release()
	err := s.inBatch(func(b *batch) error {
		b.hold = hold
		return fill(b)
	})
	if err != nil && hold.path != "" {
		os.Remove(hold.path)
	}
	return err
}

// sync syncs and closes the open files, if there are at least so many. It returns the first failure that there has been.
func (b *batch) sync(least int) error {
	b.mu.Lock() // so the other writers wait, and open no more
	defer b.mu.Unlock()
	if len(b.open) >= least {
		b.failure, b.open = cmp.Or(b.failure, hostfile.SyncAndClose(b.open)), nil
	}
	return b.failure
}

func (b *batch) commit() error {
	if err := b.sync(0); err != nil {
		return err
	}
	b.hold.Files(slices.Collect(maps.Keys(b.pending))...)
	if len(b.pending) == 0 {
		return nil
	}
	lock, _ := lockFolder(b.store.path("objects"), unix.LOCK_SH) // where it cannot be had, putAside cannot have its own
	defer lock.Close()
	for h, tmp := range b.pending {
		if err := os.Rename(tmp, b.store.object(h)); err != nil {
			return err
		}
		delete(b.pending, h)
	}
	return nil
}

func (b *batch) has(h image.Hash) bool {
	b.mu.Lock()
	_, ok := b.pending[h]
	b.mu.Unlock()
	if b.hold.Files(h); !ok && b.wary {
		sound, _ := b.store.areSound(h) // one that cannot be read is replaced too
		return sound
	}
	return ok || b.store.Has(h)
}

func (b *batch) put(data []byte) (image.Hash, error) {
	if h := image.Sum(data); b.has(h) {
		return h, nil
	}
	h, _, err := b.copyIn(bytes.NewReader(data))
	return h, err
}

// putReader keeps all that r holds, which is expected to be size bytes.
func (b *batch) putReader(r io.Reader, size int64) (image.Hash, int64, error) {
	if size > wholeInMemory {
		return b.copyIn(r)
	}
	buf := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	if _, err := buf.ReadFrom(r); err != nil {
		return image.Hash{}, 0, err
	}
	h := image.Sum(buf.Bytes())
	return h, int64(buf.Len()), b.putNamed(h, buf.Bytes())
}

// putNamed is put for bytes that cannot change, and whose name is known.
func (b *batch) putNamed(h image.Hash, data []byte) error {
	had := b.has(h)
	if b.read != nil && len(data) > 0 {
		b.read(h, data)
	}
	if had {
		return nil
	}
	if b.reserved > 0 && b.store.Room() < b.reserved+uint64(len(data)) {
		return unix.ENOSPC
	}
	_, _, err := b.write(bytes.NewReader(data), func() image.Hash { return h })
	return err
}

// CheckHoles fails for a file of some size and number of blocks that is not to be read. A file is named by all its bytes,
// and holes cost nothing to make, so a job could leave one that would take hours to name.
func CheckHoles(size, blocks int64) error {
	const mostHoles, blockSize = 64 << 30, 512
	if size-blocks*blockSize > mostHoles {
		return fmt.Errorf("it has more than %d GiB of holes, which would take too long to read", mostHoles>>30)
	}
	return nil
}

func (b *batch) putFile(path string) (e image.Entry, err error) {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return e, err
	}
	defer f.Close()
	return b.putOpen(f)
}

func (b *batch) putOpen(f *os.File) (e image.Entry, _ error) {
	info, err := f.Stat()
	if err != nil {
		return e, err
	}
	if !info.Mode().IsRegular() {
		return e, fmt.Errorf("%s is not a regular file", f.Name())
	}
	if err := CheckHoles(info.Size(), info.Sys().(*syscall.Stat_t).Blocks); err != nil {
		return e, fmt.Errorf("%s: %w: remove it, or move it out of the folder", f.Name(), err)
	}
	mtime := info.ModTime().Sub(time.Unix(0, 0)) // which stops at the ends of its range
	e = image.Entry{Mode: image.Regular | image.Mode(info.Mode().Perm()), Mtime: mtime.Nanoseconds()}
	if info.Size() > wholeInMemory && !b.unsynced { // reading it twice is cheaper than a copy that was not needed
		if e.Content, e.Size, err = Sum(io.NewSectionReader(f, 0, 1<<62)); err != nil || b.has(e.Content) {
			return e, err
		}
	}
	e.Content, e.Size, err = b.putReader(f, info.Size())
	return e, err
}

// copyIn names the copy, not the source, so a source that changes cannot break the store's invariant.
func (b *batch) copyIn(r io.Reader) (image.Hash, int64, error) {
	if b.reserved > 0 {
		r = &watchedReader{Reader: r, store: b.store, floor: b.reserved}
	}
	sum := sha256.New()
	return b.write(io.TeeReader(r, sum), func() image.Hash { return image.Hash(sum.Sum(nil)) })
}

// write adds a pending file, and asks for its name afterwards.
func (b *batch) write(r io.Reader, name func() image.Hash) (h image.Hash, _ int64, _ error) {
	tmp, err := os.CreateTemp(b.store.path("tmp"), "")
	if err != nil {
		return h, 0, err
	}
	size, err := hostfile.CopySparse(tmp, r)
	if size > 0 {
		h = name()
	}
	if err = errors.Join(err, tmp.Chmod(0o444)); err == nil && size > 0 && b.unsynced {
		err = tmp.Close()
	}
	if err != nil || size == 0 || !b.add(h, tmp) {
		tmp.Close()
		os.Remove(tmp.Name())
		return h, size, err
	}
	return h, size, b.sync(hostfile.SyncedAtOnce())
}

// add makes a file pending, unless another with its name is.
func (b *batch) add(h image.Hash, tmp *os.File) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, twice := b.pending[h]; twice {
		return false
	}
	if b.pending[h] = tmp.Name(); !b.unsynced {
		b.open = append(b.open, tmp)
	}
	return true
}
