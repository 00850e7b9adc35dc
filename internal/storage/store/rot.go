package store

import (
	"log"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// What a Disk has checked and mapped may be evicted, rot on the host's disk, and be read again. So a guarded Disk checks each
// part that it copies for a kernel, and watches each file that a kernel reads in place (hostfile.Watch).

// A watchedFile is what a guarded Disk keeps beside the mapping of a file.
type watchedFile struct {
	watch hostfile.Watch
	// forever is set once the bytes have been given to a caller that does not say when it has done with them.
	forever atomic.Bool
	users   hostfile.Users[image.Mapped]
}

// watch is for a file that has just been found right.
func (d *Disk) watch(loaded *loadedFile, h image.Hash, sums hostfile.Sums) {
	f, free := new(watchedFile), loaded.free
	f.watch = hostfile.Watch{Mapping: loaded.Bytes, Sums: sums, InUse: f.inUse, Damaged: func() { d.endForRot(h) }}
	loaded.watched, loaded.free = f, func() { d.guard.drop(&f.watch, free) }
}

func (f *watchedFile) inUse() bool { return f.forever.Load() || f.users.Any() }

func (f *watchedFile) watchForever() {
	if f != nil {
		f.forever.Store(true)
		f.watch.Start()
	}
}

// Map implements image.Disk.
func (d *Disk) Map(h image.Hash) *image.Mapped {
	loaded := insist(d, d.load, h)
	f := loaded.watched
	if f == nil {
		return &loaded.Mapped
	}
	mapped := f.users.Join(loaded.Mapped)
	f.watch.Start()
	return mapped
}

// ReadAt implements image.Disk.
func (d *Disk) ReadAt(h image.Hash, to []byte, offset int64) int {
	loaded := insist(d, d.load, h)
	defer runtime.KeepAlive(loaded)
	data, f := loaded.Bytes, loaded.watched
	start := int(min(offset, int64(len(data))))
	end := min(start+len(to), len(data))
	if f == nil {
		return copy(to, data[start:end])
	}
	right := false
	_ = hostfile.UnlessItFaults(func() { // what cannot be read is not right
		copy(to, data[start:end])
		right = start == end || f.watch.Sums.MatchCopy(to[:end-start], data, start)
	})
	if !right {
		d.endForRot(h)
	}
	return end - start
}

// VouchFor is Vouch for a caller that has read a part of a file in place, perhaps after the last kernel had done with it.
// Bytes that are not the Disk's are taken to be right.
func (d *Disk) VouchFor(part []byte) {
	address := func(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }
	d.mu.RLock()
	for _, loaded := range d.contents {
		if f := loaded.watched; f != nil && address(part)-address(f.watch.Mapping) < uintptr(len(f.watch.Mapping)) {
			f.watch.Start()
		}
	}
	d.mu.RUnlock()
	d.Vouch()
}

// endForRot ends the process, since its kernels may have seen wrong bytes. They are replayed from their logs, with another copy of the file.
func (d *Disk) endForRot(h image.Hash) {
	os.Remove(d.holder(h).receipt(h))
	d.holder(h).removeIfDamaged(h)
	log.Fatalf("%s has been damaged or changed on the disk, and what was read of it cannot be trusted any more", d.holder(h).object(h))
}
