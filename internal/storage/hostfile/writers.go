package hostfile

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Writers is what Linux says of whether any program has a file open, or mapped, for writing.
type Writers uint8

const (
	// CannotTell is the answer where no lease is to be had, as of another user's file, and where another machine could be the writer.
	CannotTell Writers = iota
	// SomeWriter and NoWriter are certain.
	SomeWriter
	NoWriter
	// MaybeMapped is the best that overlayfs says: it overlooks a mapping whose descriptor has been closed.
	MaybeMapped
)

// Lease asks for a read lease on a file that is open for reading, which Linux refuses while it has a writer. If there
// is none, the lease lasts until the file is closed. Meanwhile a writer has to wait, and this process gets SIGIO.
func Lease(fd int) Writers { return writersBy(takeLease, fd) }

// AskWriters is Lease, but leaves none, and disturbs no writer where Linux lets this process use fanotify.
// Elsewhere it has a lease for an instant, in which an open for writing that will not wait fails with EAGAIN.
func AskWriters(fd int) Writers {
	return writersBy(func(fd int) error {
		if err := tryMark(fd, ""); err == nil || err == unix.EAGAIN {
			return err
		}
		defer unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_UNLCK) // which fails if there is none
		return takeLease(fd)
	}, fd)
}

// AskWritersAt is AskWriters for a name in an open directory. It opens nothing, so it causes no event, and cannot tell without fanotify.
func AskWritersAt(dir int, name string) Writers {
	return writersBy(func(dir int) error { return tryMark(dir, name) }, dir)
}

func takeLease(fd int) error {
	_, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK)
	return err
}

var (
	// markGroup is of the kind that needs no privilege. It gets no events.
	markGroup = sync.OnceValues(func() (int, error) { return unix.FanotifyInit(unix.FAN_REPORT_FID|unix.FAN_CLOEXEC, unix.O_RDONLY) })
	marking   sync.Mutex
)

// tryMark fails with EAGAIN if a file has a writer. Linux then drops a mark that would last only until the next write, and says
// nothing. But it cannot remove that one.
func tryMark(fd int, name string) error {
	const flags = unix.FAN_MARK_IGNORED_MASK | unix.FAN_MARK_DONT_FOLLOW
	group, err := markGroup()
	if err != nil {
		return err
	}
	marking.Lock()
	defer marking.Unlock()
	if err := unix.FanotifyMark(group, unix.FAN_MARK_ADD|flags, unix.FAN_OPEN, fd, name); err != nil {
		return err
	}
	err = unix.FanotifyMark(group, unix.FAN_MARK_REMOVE|flags, unix.FAN_OPEN, fd, name)
	if err == unix.ENOENT {
		return unix.EAGAIN
	}
	return err
}

// writersBy interprets a call that fails with EAGAIN if a file has a writer.
func writersBy(try func(fd int) error, fd int) Writers {
	var system unix.Statfs_t
	if unix.Fstatfs(fd, &system) != nil {
		return CannotTell
	}
	switch uint32(system.Type) {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC:
		return CannotTell // they refuse for other reasons too
	}
	switch err := try(fd); {
	case err == unix.EAGAIN:
		return SomeWriter
	case err != nil || !IsLocal(&system):
		return CannotTell
	case system.Type == unix.OVERLAYFS_SUPER_MAGIC:
		return MaybeMapped
	}
	return NoWriter
}

// AllowWatch reports whether each write to a file for which Lease has given this answer must first break the lease, or move its times.
func (w Writers) AllowWatch(fd int) bool { return w == NoWriter || w == MaybeMapped && WriteBack(fd) }

// IsLocal reports whether a file system is known to have no writers but those that this host's Linux sees.
func IsLocal(system *unix.Statfs_t) bool {
	switch uint32(system.Type) {
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC:
		return true
	}
	return KeepsTimes(system)
}

// LeaseTrust is how long a lease is sure to keep writers out, from a time when none was waiting. It is far less than Linux lets one
// wait, and as long as that allows: to ask about a lease takes a walk over those of every process that has the file.
func LeaseTrust() time.Duration {
	text, _ := os.ReadFile("/proc/sys/fs/lease-break-time")
	seconds, _ := strconv.Atoi(strings.TrimSpace(string(text))) // what cannot be read gives the least
	return time.Duration(min(max(seconds/4, 1), 10)) * time.Second
}
