package hostfile

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// On overlayfs a lease overlooks a writable mapping whose descriptor has been closed, so a leased file there is still exposed
// to stores. But once its pages are clean, the first store to each moves the file's mtime before it lands. So a Watch
// of such a file looks at that time at each check. If it has moved the file counts as damaged, whatever it holds by then,
// since a store may have been read and undone.

// An exposure is the part of a Watch that does so.
type exposure struct {
	mu   sync.Mutex
	file *exposedFile // nil if the file is not exposed
}

type exposedFile struct {
	fd int
	// mtime and ctime are those of the last look, if dated is set.
	mtime, ctime unix.Timespec
	dated        bool
	// clean says that any store since the last look has moved them.
	clean bool
}

// SetFile says which leased file Mapping shows from now on. It must stay open until the next call, or until the Watch has stopped for good.
// The first call comes before Start.
func (w *Watch) SetFile(fd int) {
	var system unix.Statfs_t
	if unix.Fstatfs(fd, &system) == nil && system.Type == unix.OVERLAYFS_SUPER_MAGIC {
		w.expose(&exposedFile{fd: fd})
	} else {
		w.expose(nil)
	}
}

// ForgetFile says that Mapping now shows a private copy.
func (w *Watch) ForgetFile() { w.expose(nil) }

// expose takes a last look at the file that Mapping has shown until now.
func (w *Watch) expose(next *exposedFile) {
	e := &w.exposure
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.file != nil && e.file.dated {
		w.lookAt(e.file)
		if next != nil { // it is being read already
			w.lookAt(next)
		}
	}
	e.file = next
}

// lookAt notes a file's times, and reports damage if it may have been stored to.
func (w *Watch) lookAt(f *exposedFile) {
	var now unix.Stat_t
	if !rawStat(f.fd, &now) || f.dated && now.Mtim != f.mtime {
		if w.Retire != nil {
			w.Retire(f.fd)
		}
		w.Damaged()
	}
	// A rename moves only the ctime. So does a store whose mtime has been put back.
	f.clean = f.clean && now.Ctim == f.ctime
	f.mtime, f.ctime, f.dated = now.Mtim, now.Ctim, true
}

// lookForStores reports whether the file is exposed, and whether it must be read again. Any later store will show.
func (w *Watch) lookForStores() (exposed, doubtful bool) {
	w.exposure.mu.Lock()
	defer w.exposure.mu.Unlock()
	f := w.exposure.file
	if f == nil {
		return false, false
	}
	if w.lookAt(f); f.clean {
		return true, false
	}
	// The times are taken first: a page that is stored to after it has been cleaned must move them again.
	awaitTickAfter(f.ctime)
	f.clean = WriteBack(f.fd)
	return true, true
}

// awaitTickAfter returns once the clock that dates files can no longer give a time.
func awaitTickAfter(t unix.Timespec) {
	const longestTick = 20 * time.Millisecond
	for {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // it fails only for bad arguments
		if ahead := time.Duration(t.Nano() - now.Nano()); ahead < 0 || ahead > longestTick {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// rawStat is raw for the reason that paging.go gives.
func rawStat(fd int, st *unix.Stat_t) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_FSTAT, uintptr(fd), uintptr(unsafe.Pointer(st)), 0)
	return errno == 0
}

// checkStores is called with watched locked.
func (w *Watch) checkStores() {
	if _, doubtful := w.lookForStores(); doubtful {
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
