package jit

import (
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// An image is made whole before the cache gets it, and a compiler's is more than a small host can spare even for some seconds.
// That is made in a file with no name on the cache's disk, which the host can page out. A cache on tmpfs is itself memory, and so has a
// bound. There such an image is made only if it can be kept.

// Each limit is zero if there is none.
var scratchLimit, tmpfsLimit atomic.Int64

// LimitScratch says how large an image may be made in memory.
func LimitScratch(bytes int64) { scratchLimit.Store(bytes) }

// LimitCacheOnTmpfs says up to what size this process adds to such a cache.
func LimitCacheOnTmpfs(bytes int64) { tmpfsLimit.Store(bytes) }

// scratchFor returns the room in which to make the image of src, or nil.
func scratchFor(src *source, entry cacheEntry) (room []byte, inMemory bool) {
	size := imageBound(len(src.text))
	if limit := scratchLimit.Load(); limit != 0 && int64(src.likelySize()) > limit {
		const ample = 3
		if !entry.isOnTmpfs() {
			return entry.scratch(min(size, ample*src.likelySize()+len(src.text))), false // the index covers what is no code too
		} else if !entry.makeRoom(src.likelySize()) {
			return nil, false
		}
	}
	room, _ = mapAnonymous(size, writable)
	_ = unix.Madvise(room[min(len(room), hugePage):], unix.MADV_HUGEPAGE) // only advice
	return room, true
}

// isOnTmpfs reports that a file would take more memory than the image, since it is allocated whole.
func (e cacheEntry) isOnTmpfs() bool {
	var disk unix.Statfs_t
	return unix.Statfs(filepath.Dir(string(e)), &disk) == nil && disk.Type == unix.TMPFS_MAGIC
}

// scratch allocates all of the file first, so that no store to it can fail.
func (e cacheEntry) scratch(size int) []byte {
	if !e.makeRoom(size) {
		return nil
	}
	file, err := os.CreateTemp(filepath.Dir(string(e)), filepath.Base(string(e))+".new")
	if err != nil {
		return nil
	}
	defer file.Close()
	if os.Remove(file.Name()) != nil || unix.Fallocate(int(file.Fd()), 0, 0, int64(size)) != nil {
		return nil
	}
	room, _ := mapCode(int(file.Fd()), size, writable, unix.MAP_SHARED)
	return room
}
