package rawio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Call makes a system call on a descriptor and a buffer that is not empty.
func Call(call uintptr, fd int, data []byte, arg int64) (int, unix.Errno) {
	for {
		n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(arg), 0, 0)
		if errno != unix.EINTR {
			return int(n), errno
		}
	}
}

// SendBoth sends as much as it can of two buffers that are not empty, and returns how much.
func SendBoth(fd int, first, second []byte) int {
	parts := [2]unix.Iovec{{Base: &first[0]}, {Base: &second[0]}}
	parts[0].SetLen(len(first))
	parts[1].SetLen(len(second))
	message := unix.Msghdr{Iov: &parts[0], Iovlen: 2}
	n, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(fd), uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// rawEvents returns how many events an epoll has. With a timeout of -1 it waits for one, or for a signal.
func rawEvents(epoll int, events []unix.EpollEvent, timeout int) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(timeout), 0, 0)
	switch errno {
	case 0:
		return int(n)
	case unix.EINTR: // never without a wait
		return 0
	}
	panic(errno)
}

func Connect(fd int, path string) error {
	address := unix.RawSockaddrUnix{Family: unix.AF_UNIX}
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&address.Path)), len(address.Path)-1), path)
	if _, _, errno := unix.RawSyscall(unix.SYS_CONNECT, uintptr(fd), uintptr(unsafe.Pointer(&address)), unix.SizeofSockaddrUnix); errno != 0 {
		return errno
	}
	return nil
}

func Accept(listener int) (int, error) {
	fd, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(listener), 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(fd), nil
}

func SendBuffer(fd int, size int32) {
	unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, uintptr(unsafe.Pointer(&size)), 4, 0)
}

// SetTimer has a timer go off once, after so many nanoseconds. With 0 it stops it.
func SetTimer(timer int, after int64) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(after)}
	unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(timer), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}

func Statfs(fd int, st *unix.Statfs_t) unix.Errno {
	_, _, errno := unix.RawSyscall(unix.SYS_FSTATFS, uintptr(fd), uintptr(unsafe.Pointer(st)), 0)
	return errno
}

func Close(fd int) { unix.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0) }
