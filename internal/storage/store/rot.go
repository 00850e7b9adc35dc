package store

import (
	"log"
	"os"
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

// noteMappingLocked is for a file that has just been found right.
func (d *Disk) noteMappingLocked(h image.Hash, data []byte, sums hostfile.Sums) {
	f := new(watchedFile)
	f.watch = hostfile.Watch{Mapping: data, Sums: sums, InUse: f.inUse, Damaged: func() { d.endForRot(h) }}
	d.watched[h] = f
}

func (f *watchedFile) inUse() bool { return f.forever.Load() || f.users.Any() }

// watchedFile returns nil for a file that is in memory, and on a Disk with no guard.
func (d *Disk) watchedFile(h image.Hash) *watchedFile {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.watched[h]
}

func (f *watchedFile) watchForever() {
	if f != nil {
		f.forever.Store(true)
		f.watch.Start()
	}
}

// Map implements image.Disk.
func (d *Disk) Map(h image.Hash) *image.Mapped {
	data := insist(d, d.Read, h)
	f := d.watchedFile(h)
	if f == nil {
		return &image.Mapped{Bytes: data}
	}
	mapped := f.users.Join(image.Mapped{Bytes: data})
	f.watch.Start()
	return mapped
}

// ReadAt implements image.Disk.
func (d *Disk) ReadAt(h image.Hash, to []byte, offset int64) int {
	data := insist(d, d.Read, h)
	start := int(min(offset, int64(len(data))))
	end := min(start+len(to), len(data))
	f := d.watchedFile(h)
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
	for _, f := range d.watched {
		if address(part)-address(f.watch.Mapping) < uintptr(len(f.watch.Mapping)) {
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
