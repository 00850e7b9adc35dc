package folder

import (
	"errors"
	"path"
	"strconv"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
)

// retry repeats a call that a signal has interrupted, which NFS and FUSE allow for any call.
func retry(call func() error) error {
	for {
		err := call()
		if err != unix.EINTR {
			return err
		}
	}
}

// retryFor is retry for a call with a result.
func retryFor[T any](call func() (T, error)) (result T, err error) {
	err = retry(func() error {
		result, err = call()
		return err
	})
	return result, err
}

// openAt follows no link, waits for no FIFO and takes no terminal.
func openAt(dir int, name string, flags int, perm uint32) (int, error) {
	if flags&unix.O_PATH == 0 {
		flags |= unix.O_NONBLOCK | unix.O_NOCTTY
	}
	return retryFor(func() (int, error) { return unix.Openat(dir, name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, perm) })
}

// pathOf names exactly the file that a descriptor has open, for calls that take no descriptor opened with O_PATH.
func pathOf(fd int) string { return "/proc/self/fd/" + strconv.Itoa(fd) }

// errnoOf returns 0 for nil, and EIO for an error that has no number. Hosts and guests number errors alike.
func errnoOf(err error) abi.Errno {
	if err == nil {
		return 0
	}
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		return abi.Errno(errno)
	}
	return abi.EIO
}

// split is path.Split without the slash. The directory of a name in the top is ".".
func split(name string) (dir, last string) { return path.Dir(name), path.Base(name) }
