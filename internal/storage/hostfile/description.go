package hostfile

import (
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// ShareOffset reports whether a regular file that is open for writing and another descriptor of that file are one open
// description, as after dup. Only then does a lock of the first not bar the second. Containers refuse kcmp(2), which would say so too.
// If the file cannot be locked, the answer is false.
func ShareOffset(writable, other *os.File) bool {
	held := unix.Flock_t{Type: unix.F_WRLCK, Start: math.MaxInt64 - int64(os.Getpid()), Len: 1} // other clients may be asking too
	tested := held
	if unix.FcntlFlock(writable.Fd(), unix.F_OFD_SETLK, &held) != nil {
		return false
	}
	err := unix.FcntlFlock(other.Fd(), unix.F_OFD_GETLK, &tested)
	held.Type = unix.F_UNLCK
	_ = unix.FcntlFlock(writable.Fd(), unix.F_OFD_SETLK, &held) // no file reaches that byte
	return err == nil && tested.Type == unix.F_UNLCK
}
