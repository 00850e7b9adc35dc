package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// Linux gives a process only so many mappings. So a Disk keeps to the store's share,
// with half of that for large files, and copies any others into chunks. Those are files with no name, which Linux
// can evict from memory, for as long as the store's disk or that of temporary files has plenty of room.
const (
	smallFile  = 64 << 10
	hugeFile   = 4 << 20
	firstChunk = 1 << 20
	chunkSize  = 64 << 20
	plenty     = 4 << 30
)

// processMappings counts those of all the process's Disks.
var processMappings atomic.Int64

// Disk is a store as kernels see it. It opens nothing until asked, and is safe for concurrent use.
type Disk struct {
	// Fetch, if it is set before the first use, is asked for a file that the store cannot give. It may take long.
	Fetch func(h image.Hash, into Receiver) error
	// GivesUp, likewise, is for one who can do without any file: Content and Tree then panic where they would wait.
	GivesUp bool
	// WaitsForLost, likewise, has them wait even for a file of which no copy is left, since the user may bring it back.
	WaitsForLost bool
	// Private, likewise, has more files, which are never copied to the store: see Store.Private.
	Private Store

	store  Store
	guard  *guard   // see Guard
	missed sync.Map // has the files whose loss has been logged
	lost   sync.Map // has the error of each file that WaitsForLost waits for
	spoilt sync.Map // has those that cannot be put back (putback.go)

	mu       sync.RWMutex
	contents map[image.Hash]*loadedFile
	unused   map[image.Hash][]byte // see Hold
	used     []use                 // has those of contents and unused, in the order in which they were read
	uses     int                   // ever
	trees    map[image.Hash]*image.Tree
	mappings *atomic.Int64
	newest   *chunk
	spare    []byte // the unused end of that
	// chunk is the file that that shows, unless it is memory. spareAt is where spare starts in it.
	chunk       *os.File
	spareAt     int64
	chunkGrowth int // the least size of the newest
}

// Disk returns a new view of the store. What it maps stays until Forget.
func (s Store) Disk() *Disk {
	return &Disk{store: s, mappings: &processMappings, contents: map[image.Hash]*loadedFile{}, unused: map[image.Hash][]byte{},
		trees: map[image.Hash]*image.Tree{}}
}

// Content implements image.Disk.
func (d *Disk) Content(h image.Hash) []byte {
	f := insist(d, d.load, h)
	f.watched.watchForever()
	return f.Bytes
}

// ErrNotYet is in the error of a Fetch that may succeed later.
var ErrNotYet = errors.New("it has yet to be put back")

// insist is for a kernel that has no way to do without a file. It waits while there is hope, and otherwise panics.
func insist[T any](d *Disk, get func(image.Hash) (T, error), h image.Hash) T {
	for tries := 0; ; tries++ {
		got, err := get(h)
		if err == nil {
			if tries > 0 {
				d.lost.Delete(h)
			}
			return got
		}
		lost := !errors.Is(err, ErrNotYet) && !errors.Is(err, ErrUnreadable)
		if d.GivesUp || lost && !d.WaitsForLost {
			panic(err)
		}
		if lost {
			d.lost.Store(h, err)
		}
		if tries%60 == 0 {
			log.Printf("waiting, since %v", err)
		}
		time.Sleep(time.Second)
	}
}

// Lost describes a file that a kernel waits for, and of which no copy is left. It is nil if there is none.
func (d *Disk) Lost() error {
	for h, err := range d.lost.Range {
		if !d.store.Has(h.(image.Hash)) {
			return err.(error)
		}
	}
	return nil
}

// readPatience is how long a file may be unreadable before the calls that want it fail. Only tests change it.
var readPatience = 15 * time.Second

// CanGive implements image.Disk.
func (d *Disk) CanGive(h image.Hash) bool {
	_, err := d.Read(h)
	for began := time.Now(); errors.Is(err, ErrUnreadable) && time.Since(began) < readPatience; _, err = d.Read(h) {
		if _, waited := d.missed.Load(h); waited {
			break
		}
		time.Sleep(readPatience / 50)
	}
	if err != nil {
		if _, told := d.missed.Swap(h, true); !told {
			log.Print(err) // the guest learns only that its call has failed
		}
	}
	return err == nil
}

// Read is Content for callers that can handle an error. Vouch does not cover what is read from its result.
func (d *Disk) Read(h image.Hash) ([]byte, error) {
	f, err := d.load(h)
	if err != nil {
		return nil, err
	}
	return f.Bytes, nil
}

func (d *Disk) load(h image.Hash) (*loadedFile, error) {
	d.mu.RLock()
	f := d.contents[h]
	d.mu.RUnlock()
	if f != nil {
		return f, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.loadLocked(h)
}

// CopyOut fills an empty file with the content h. It is for a Disk without a guard, whose mappings show what another program writes
// to the store, so it checks the very bytes that it writes. If they are wrong, it looks for the content once more.
func (d *Disk) CopyOut(to *os.File, h image.Hash) error {
	for range 2 {
		data, err := d.Read(h)
		if err != nil {
			return err
		}
		sum := sha256.New()
		_, err = hostfile.CopySparse(to, io.TeeReader(mapping{bytes.NewReader(data)}, sum))
		if err == nil && image.Hash(sum.Sum(nil)) == h || err != nil && !errors.Is(err, errCameWrong) {
			return err
		}
		d.mu.Lock()
		delete(d.contents, h)
		d.mu.Unlock()
		if err := to.Truncate(0); err != nil {
			return err
		}
	}
	return fmt.Errorf("%s: %w", d.store.object(h), errChanged)
}

// Tree implements image.Disk.
func (d *Disk) Tree(h image.Hash) *image.Tree { return insist(d, d.OpenTree, h) }

// OpenTree is Tree for callers that can handle an error.
func (d *Disk) OpenTree(h image.Hash) (*image.Tree, error) {
	d.mu.RLock()
	t := d.trees[h]
	d.mu.RUnlock()
	if t != nil {
		return t, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	t = image.Empty()
	if h != (image.Hash{}) {
		f, err := d.loadLocked(h)
		if err != nil {
			return nil, err
		}
		index := f.Bytes
		if d.guard == nil { // a client goes by a folder's index when the job has ended, which may be days later
			mapped := index
			if index = make([]byte, len(mapped)); !copyIfWhole(index, mapped, h) {
				return nil, fmt.Errorf("%s: %w", d.store.object(h), errChanged)
			}
		}
		f.watched.watchForever()
		if t, err = image.Open(index); err != nil {
			return nil, fmt.Errorf("%s: %w", d.store.object(h), err)
		}
		t.Keeper = f.Keeper
	}
	d.trees[h] = t
	return t, nil
}

func (d *Disk) loadLocked(h image.Hash) (*loadedFile, error) {
	if f := d.contents[h]; f != nil {
		return f, nil
	}
	f, err := d.readLocked(h)
	if err != nil && d.unused[h] != nil {
		if data := make([]byte, len(d.unused[h])); copyIfWhole(data, d.unused[h], h) {
			f, err = newLoadedFile(data, func() {}), nil
		}
	}
	delete(d.unused, h)
	if err != nil && d.Fetch != nil {
		here := err
		if f, err = d.fetchLocked(h); err != nil {
			err = fmt.Errorf("%w; %w", here, err)
		}
	}
	if errors.Is(err, ErrUnreadable) {
		return nil, fmt.Errorf("the store %s cannot give file %v: %w", d.store, h, err)
	} else if err != nil {
		return nil, fmt.Errorf("the store %s cannot give file %v (%w): import the image or folder that held it again",
			d.store, h, err)
	}
	d.contents[h] = f
	d.noteUseLocked(h)
	d.spoilt.Delete(h) // that was what it held before
	return f, nil
}

// fetchLocked keeps the file in memory if the store cannot, since a kernel has no way to do without.
func (d *Disk) fetchLocked(h image.Hash) (f *loadedFile, err error) {
	fetch := func(into Receiver) error {
		d.mu.Unlock() // other kernels want other files
		defer d.mu.Lock()
		return d.Fetch(h, into)
	}
	switch err = fetch(d.store); {
	case d.contents[h] != nil:
		return d.contents[h], nil
	case err == nil:
		if f, err = d.readLocked(h); err == nil {
			return f, nil
		}
	case !errors.Is(err, ErrCannotKeep):
		return nil, err
	}
	var held heldFile
	if err := fetch(&held); err != nil || d.contents[h] != nil {
		return d.contents[h], err
	}
	if held.data == nil { // the store had it a moment ago, and so may whoever put it there
		return nil, ErrNotYet
	}
	return newLoadedFile(held.data, func() { _ = unix.Munmap(held.data[:cap(held.data)]) }), nil // a failure only wastes room
}

var errDamaged = errors.New("it was damaged, and has been put aside")

// holder is the store to read a file from.
func (d *Disk) holder(h image.Hash) Store {
	if d.Private != "" && d.Private.Has(h) {
		return d.Private
	}
	return d.store
}

func (d *Disk) readLocked(h image.Hash) (*loadedFile, error) {
	from := d.holder(h)
	fd, err := unix.Open(from.object(h), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if isGone(err) {
		return nil, err
	} else if err != nil {
		return nil, unreadable(err)
	}
	leased := d.guard != nil && lease(fd) // first, so that what stat says stays true
	var st unix.Stat_t
	var data []byte
	var mapped bool
	var sums hostfile.Sums
	switch err = unix.Fstat(fd, &st); {
	case err != nil || st.Size == 0:
	case (leased || d.guard == nil) && d.mayMap(st.Size):
		if data, err = d.mapFile(fd, int(st.Size)); err == nil {
			mapped, err = true, hostfile.UnlessItFaults(func() { sums = from.check(h, &st, data) })
		}
	default:
		if data, err = d.copyLocked(fd, int(st.Size)); err == nil {
			err = hostfile.UnlessItFaults(func() { sums = from.checkCopy(h, data) })
		}
		if sums != nil { // or else each new try would take more room
			d.spare, d.spareAt = d.spare[cap(data):], d.spareAt+int64(cap(data))
		}
	}
	intact := sums != nil
	if !leased || !mapped || !intact {
		defer unix.Close(fd)
	}
	if mapped && !intact {
		d.unmap(data) // which would keep the lease
	}
	if err != nil {
		return nil, unreadable(err)
	} else if !intact {
		from.removeIfDamaged(h)
		return nil, errDamaged
	}
	f := newLoadedFile(data, func() { d.unmap(data) })
	if !mapped {
		d.newest.users.Add(1)
		f.free = d.newest.leave
	}
	if d.guard != nil && (mapped || d.chunk != nil) {
		d.watch(f, h, sums)
	}
	if leased && mapped {
		d.guard.keep(fd, h, &f.watched.watch)
	}
	return f, nil
}

func (d *Disk) unmap(data []byte) {
	_ = unix.Munmap(data[:cap(data)]) // a failure only wastes room
	d.mappings.Add(-1)
}

func (d *Disk) mayMap(size int64) bool {
	used, share := d.mappings.Load(), hostfile.Mappings().Store
	if d.guard != nil {
		leases := mostLeases()
		if size < hugeFile && used >= leases-leases/4 { // they may be few, and a copy of a compiler for each instance would fill the host
			return false
		}
		share = min(share, leases)
	}
	return used < share/2 || size > smallFile && used < share
}

func wholePages(size int) int { return (size + image.PageSize - 1) &^ (image.PageSize - 1) }

func (d *Disk) mapFile(fd, size int) ([]byte, error) {
	data, err := unix.Mmap(fd, 0, wholePages(size), unix.PROT_READ, unix.MAP_SHARED) // so that the core can map it again
	if err != nil {
		return nil, err
	}
	d.mappings.Add(1)
	return data[:size], nil
}

// copyLocked puts a file at the start of d.spare, where one that was not kept may have left bytes.
func (d *Disk) copyLocked(fd, size int) ([]byte, error) {
	room := wholePages(size)
	if room > len(d.spare) {
		d.chunkGrowth = min(max(2*d.chunkGrowth, firstChunk), chunkSize)
		if err := d.newChunkLocked(max(room, d.chunkGrowth)); err != nil {
			return nil, err
		}
	}
	data := d.spare[:size:room]
	from := io.MultiReader(io.LimitReader(contentOf(fd), int64(size)), bytes.NewReader(zeros[:room-size]))
	if d.chunk == nil {
		_, err := io.ReadFull(from, data[:room])
		return data, err
	}
	copied, err := io.Copy(io.NewOffsetWriter(d.chunk, d.spareAt), from)
	if err == nil && copied < int64(room) {
		err = io.ErrUnexpectedEOF
	}
	return data, err
}

var zeros [image.PageSize]byte

// contentOf reads an open file from its start.
func contentOf(fd int) io.Reader { return &descriptor{fd: fd} }

type descriptor struct {
	fd int
	at int64
}

func (d *descriptor) Read(b []byte) (int, error) {
	n, err := unix.Pread(d.fd, b, d.at)
	if n <= 0 {
		return 0, cmp.Or(err, io.EOF)
	}
	d.at += int64(n)
	return n, nil
}

func (d *Disk) newChunkLocked(size int) (err error) {
	if d.chunk != nil {
		d.chunk.Close() // its mapping keeps it
	}
	if d.newest != nil {
		d.newest.leave()
	}
	d.spareAt = 0
	if d.chunk = d.store.namelessFile(int64(size)); d.chunk != nil {
		d.spare, err = unix.Mmap(int(d.chunk.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	} else {
		d.spare, err = unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	}
	d.newest = &chunk{mapping: d.spare}
	d.newest.users.Add(1)
	return err
}

// namelessFile has all its blocks, so that no write to it fails for want of room. It is nil if that cannot be had.
func (s Store) namelessFile(size int64) *os.File {
	if f := namelessFileIn(s.Scratch(), size); f != nil {
		return f
	}
	return namelessFileIn(os.TempDir(), size) // NFS has none
}

func namelessFileIn(dir string, size int64) *os.File {
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) != nil || disk.Type == unix.TMPFS_MAGIC || int64(hostfile.Free(&disk)) < plenty+size {
		return nil
	}
	f, err := os.OpenFile(dir, os.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil
	}
	if unix.Fallocate(int(f.Fd()), 0, 0, size) != nil {
		f.Close()
		return nil
	}
	return f
}
