package store

import (
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/image"
)

// A loadedFile is what a Disk has of a file that it has read.
type loadedFile struct {
	image.Mapped
	// watched is nil for a file that is in memory, and on a Disk with no guard.
	watched *watchedFile
	// free gives up its memory and its descriptor.
	free func()
}

func newLoadedFile(data []byte, free func()) *loadedFile {
	return &loadedFile{Mapped: image.Mapped{Bytes: data, Keeper: new(image.Keeper)}, free: free}
}

// A chunk is a mapping that has the copies of some files. It goes with the last of them.
type chunk struct {
	mapping []byte
	users   atomic.Int64
}

func (c *chunk) leave() {
	if c.users.Add(-1) == 0 {
		_ = unix.Munmap(c.mapping) // a failure only wastes room
	}
}

// Forget lets go of the files that no kernel names any more, and returns them. It will not put those back, and would read them anew.
// Each stays mapped until its Keeper has been collected.
func (d *Disk) Forget(unneeded func(image.Hash) bool) (forgotten []image.Hash) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for h, f := range d.contents {
		if unneeded(h) {
			forgotten = append(forgotten, h)
			runtime.AddCleanup(f.Keeper, func(free func()) { free() }, f.free)
			delete(d.contents, h)
			delete(d.trees, h)
			d.spoilt.Delete(h)
		}
	}
	d.used = slices.DeleteFunc(d.used, func(u use) bool { return unneeded(u.file) })
	return forgotten
}
