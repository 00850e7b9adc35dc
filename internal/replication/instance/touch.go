package instance

import (
	"cmp"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// Large files cannot be read back at each status, but a write by another program leaves a trace that is cheap to look for.
//
// Invariant: between its writes, a file of the instance is dated to a whole millisecond, and its ctime is no later than the last of
// them, unless another has written to it. Neither would do alone: a program can put a date back, and Linux gives the same ctime to
// all writes of some milliseconds, of which a log has many in that time.

// touches is what a disk knows of that.
type touches struct {
	mu sync.Mutex
	// shows says that the file system dates files as this needs, and at no great cost.
	shows bool
	// By name: the instance's own writes that are under way, and the files that one of those found touched.
	writing map[string]int
	found   map[string]bool
	// dated has when each file was last dated. Those that are not in it were read whole after the disk was opened.
	dated  map[string]int64
	opened int64
}

func newTouches(dir int) *touches {
	var system unix.Statfs_t
	local := unix.Fstatfs(dir, &system) == nil && (hostfile.KeepsTimes(&system) || uint32(system.Type) == unix.TMPFS_MAGIC)
	return &touches{shows: local, writing: map[string]int{}, found: map[string]bool{}, dated: map[string]int64{}, opened: time.Now().UnixNano()}
}

// isTouched is called with the lock held.
func (t *touches) isTouched(name string, st *unix.Stat_t) bool {
	return st.Size > 0 && (st.Mtim.Nano()%int64(time.Millisecond) != 0 || st.Ctim.Nano() > cmp.Or(t.dated[name], t.opened))
}

// ownDate is rounded up, since a program that makes backups may pass over a file that is no later than its copy.
func ownDate() []unix.Timespec {
	return []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec((time.Now().UnixMilli() + 1) * int64(time.Millisecond))}
}

// around has write change an open file. The calls are raw, as the write mostly is.
func (t *touches) around(fd int, name string, write func()) {
	var st unix.Stat_t
	t.mu.Lock()
	shows := t.shows
	if t.writing[name]++; shows && t.writing[name] == 1 {
		if _, _, errno := unix.RawSyscall(unix.SYS_FSTAT, uintptr(fd), uintptr(unsafe.Pointer(&st)), 0); errno == 0 && t.isTouched(name, &st) {
			t.found[name] = true
		}
	}
	t.mu.Unlock()
	if write(); shows {
		unix.RawSyscall6(unix.SYS_UTIMENSAT, uintptr(fd), 0, uintptr(unsafe.Pointer(&ownDate()[0])), 0, 0, 0) // or it is read back in vain
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dated[name] = time.Now().UnixNano()
	if t.writing[name]--; t.writing[name] == 0 {
		delete(t.writing, name)
	}
}

func (t *touches) forget(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.found, name)
	delete(t.dated, name)
}

// touched is replica.Config's Touched.
func (d *disk) touched(name string, size int64) bool {
	t, dir := d.touches, int(d.dir.Fd())
	t.mu.Lock()
	defer t.mu.Unlock()
	found := t.found[name]
	delete(t.found, name)
	var st unix.Stat_t
	if unix.Fstatat(dir, name, &st, 0) != nil {
		return found
	}
	if t.shows && t.writing[name] == 0 && t.isTouched(name, &st) {
		// A file that cannot be dated would be read back without end.
		found, t.shows = true, unix.UtimesNanoAt(dir, name, ownDate(), 0) == nil
		t.dated[name] = time.Now().UnixNano()
	}
	return found || st.Size < size
}
