package hostfile

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// On overlayfs a lease overlooks a writable mapping whose descriptor has been closed, so a leased file there is still exposed
// to stores. But once its pages are clean, the first store to each moves the file's mtime before it lands. So a Watch
// of such a file looks at that time at each check, and reads the file again if it has moved.

// An exposure is the part of a Watch that does so.
type exposure struct {
	file  atomic.Pointer[int] // its descriptor, or nil if the file is not exposed
	mtime unix.Timespec
	// settled says that any store since the file was last read has moved its mtime.
	settled bool
}

// clockTick bounds how long the clock that dates files stands still.
const clockTick = 20 * time.Millisecond

// SetFile says which leased file Mapping shows from now on. It must stay open until the next call, or until the Watch has stopped for good.
// It comes before Start, and takes no lock.
func (w *Watch) SetFile(fd int) {
	var system unix.Statfs_t
	if unix.Fstatfs(fd, &system) == nil && system.Type == unix.OVERLAYFS_SUPER_MAGIC {
		w.exposure.file.Store(&fd)
	} else {
		w.exposure.file.Store(nil)
	}
}

// ForgetFile says that Mapping now shows a private copy.
func (w *Watch) ForgetFile() { w.exposure.file.Store(nil) }

// hasMoved reports whether the file must be read again. If so, any later store will show.
func (e *exposure) hasMoved() bool {
	fd := e.file.Load()
	var now unix.Stat_t
	if fd == nil || rawStat(*fd, &now) && e.settled && now.Mtim == e.mtime {
		return false
	}
	// The time is taken first: a page that is stored to after it has been cleaned must move it again.
	e.mtime, e.settled = now.Mtim, time.Since(time.Unix(now.Mtim.Unix())).Abs() > clockTick && WriteBack(*fd)
	return true
}

// rawStat is raw for the reason that paging.go gives.
func rawStat(fd int, st *unix.Stat_t) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_FSTAT, uintptr(fd), uintptr(unsafe.Pointer(st)), 0)
	return errno == 0
}

// checkStores is called with watched locked.
func (w *Watch) checkStores() {
	if w.exposure.hasMoved() {
		w.compare(w.Mapping, 0)
	}
}

// checkExposed checks the files that are exposed. A store needs neither a page fault of this process nor a read from a disk.
func checkExposed() {
	if !watched.anyExposed.Load() {
		return
	}
	watched.Lock()
	defer watched.Unlock()
	for w := range watched.exposed {
		if w.InUse != nil && !w.InUse() { // first, or a last read could come after the last check
			w.idleLooks++
		}
		if w.checkStores(); w.idleLooks > mostIdleLooks {
			w.check()
			w.remove()
		}
	}
}

// mostIdleLooks is about how many looks at a file's time cost as much as to start watching it again.
const mostIdleLooks = 1024
