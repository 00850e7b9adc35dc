package wal

import (
	"cmp"
	"errors"
	"sync"

	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wire"
)

// A File is an open log or segment, which may be synced beside its writes.
type File struct {
	diskio.File
	// tail has at least all that is not synced, if entries are synced later. After a failed write-back the cache may drop that,
	// and yet other kernels have acted on it. kept is its bytes.
	tail Tail
	kept []byte
	// synced is how far it is known to be on the disk, and owed where the last write ends that a sync is to cover.
	synced, owed int64
	// syncs counts those under way, which put off its closing.
	syncs  int
	closed bool
	// spares are more descriptors of it, for syncs that overlap.
	spares []diskio.File

	mu      sync.Mutex
	failure error
}

// A Tail is the end of a log or segment.
type Tail struct {
	File string
	diskio.Extent
}

func (t *Tail) Code(c *wire.Coder) {
	c.String(&t.File)
	wire.Number(c, &t.From)
	wire.Number(c, &t.To)
	wire.Number(c, &t.Sum)
}

func openFile(disk diskio.Disk, name string) *File {
	f, err := disk.Open(name)
	diskio.Must(err)
	return &File{File: f, tail: Tail{File: name}}
}

// Sync may be called from any goroutine. Linux reports a failure to one caller only, so this remembers it for the others.
func (f *File) Sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.failure == nil {
		f.failure = f.File.Sync()
	}
	return f.failure
}

// Close takes effect when the syncs under way have ended.
func (f *File) Close() error {
	if f.closed = true; f.syncs > 0 {
		return nil
	}
	return errors.Join(f.File.Close(), f.closeSpares())
}

// closeSpares leaves those that are borrowed until the file is closed.
func (f *File) closeSpares() (err error) {
	for _, spare := range f.spares {
		err = errors.Join(err, spare.Close())
	}
	f.spares = nil
	return err
}

// openSpares comes before the first write. Linux then tells each of them of every failure.
func (f *File) openSpares(disk diskio.Disk, count int) {
	for range count {
		spare, err := disk.Open(f.tail.File)
		diskio.Must(err)
		f.spares = append(f.spares, spare)
	}
}

// borrow returns a spare, and puts the closing off until giveBack.
func (f *File) borrow() (spare diskio.File) {
	spare, f.spares = f.spares[len(f.spares)-1], f.spares[:len(f.spares)-1]
	f.syncs++
	return spare
}

func (f *File) giveBack(spare diskio.File) {
	f.spares = append(f.spares, spare)
	f.endSync()
}

func (f *File) endSync() {
	if f.syncs--; f.closed {
		diskio.Must(f.Close())
	}
}

// syncThrough is Sync by a spare, and waits for no other before it begins.
func (f *File) syncThrough(spare diskio.File) error {
	err := spare.Sync()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failure = cmp.Or(f.failure, err)
	return f.failure
}

func (f *File) unsynced() int64 { return max(0, f.owed-f.synced) }

// keep follows each write of a record that is to be synced later.
func (f *File) keep(data []byte) {
	t := &f.tail
	if f.synced > t.From {
		rest := f.kept[f.synced-t.From:]
		f.kept = append(wire.Reuse(f.kept), rest...)
		t.From, t.Sum = f.synced, wire.Checksum(0, f.kept)
	}
	f.kept, t.To, t.Sum = append(f.kept, data...), t.To+int64(len(data)), wire.Checksum(t.Sum, data)
}

// WriteTailAgain is for a process whose disk has failed, as it makes way for the next. That then reads all that this one has acknowledged.
func (f *File) WriteTailAgain() error {
	if f.closed || f.unsynced() == 0 || len(f.kept) == 0 {
		return nil
	}
	_, err := f.WriteAt(f.kept, f.tail.From)
	return err
}
