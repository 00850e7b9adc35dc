package client

import (
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
)

// A peeker looks into a pipe or a stream socket without consuming it. Only wait blocks. It changes no flag of the
// descriptor, which other commands share.
type peeker struct {
	fd     int
	socket bool
	// A pipe is copied into the scratch pipe by tee(2), and read from there. What is not wanted goes to null.
	scratch [2]int
	null    int
	// epoll reports each write to fd, and to wakeup.
	epoll, wakeup int
	buffer        []byte
	widened       bool
}

// pipeID is zero for a file that a peeker cannot look into.
func pipeID(f *os.File) message.PipeID {
	var stat unix.Stat_t
	fd := int(f.Fd())
	if unix.Fstat(fd, &stat) != nil {
		return message.PipeID{}
	}
	kind, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE) // 0 if it is no socket
	if stat.Mode&unix.S_IFMT != unix.S_IFIFO && kind != unix.SOCK_STREAM {
		return message.PipeID{}
	}
	return message.PipeID{Device: stat.Dev, Inode: stat.Ino}
}

func newPeeker(f *os.File) (*peeker, error) {
	p := &peeker{fd: int(f.Fd()), scratch: [2]int{-1, -1}}
	_, err := unix.FcntlInt(uintptr(p.fd), unix.F_GETPIPE_SZ, 0)
	p.socket = err != nil
	var errs [6]error
	errs[0] = unix.Pipe2(p.scratch[:], unix.O_CLOEXEC|unix.O_NONBLOCK)
	p.null, errs[1] = unix.Open(os.DevNull, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	p.wakeup, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p.epoll, errs[3] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	edges := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET}
	errs[4] = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, p.fd, edges)
	errs[5] = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, p.wakeup, edges)
	if err := errors.Join(errs[:]...); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *peeker) close() {
	p.setLock(holderByte, unix.F_UNLCK)
	p.setLock(waiterByte, unix.F_UNLCK)
	for _, fd := range []int{p.scratch[0], p.scratch[1], p.null, p.wakeup, p.epoll} {
		unix.Close(fd)
	}
}

// wait returns after a write, a hang-up, a call of wake, or the timeout, if that is positive. It may return early.
func (p *peeker) wait(timeout time.Duration) {
	milliseconds := -1
	if timeout > 0 {
		milliseconds = int(timeout.Milliseconds()) + 1
	}
	_, _ = unix.EpollWait(p.epoll, make([]unix.EpollEvent, 2), milliseconds) // only a signal fails it
}

func (p *peeker) wake() {
	_, _ = unix.Write(p.wakeup, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // the counter cannot fill up
}

// unread counts the bytes that wait.
func (p *peeker) unread() int {
	size, _ := unix.IoctlGetUint32(p.fd, unix.TIOCINQ) // a socket that listens has none
	return max(0, int(int32(size)))                    // a file of /proc has its offset beyond its size
}

// endsAfter reports whether so many bytes wait, and the writers have left in good order.
func (p *peeker) endsAfter(size int) bool {
	// The writers are looked at first, or the last one could write and leave in between.
	fds := []unix.PollFd{{Fd: int32(p.fd), Events: unix.POLLRDHUP}}
	_, err := unix.Poll(fds, 0)
	events := fds[0].Revents
	return err == nil && events&(unix.POLLHUP|unix.POLLRDHUP) != 0 && events&unix.POLLERR == 0 && p.unread() == size
}

// peek returns up to size bytes that follow the first skip. They are good until the next peek or consume.
// If nothing at all waits, it fails with EAGAIN or io.EOF.
func (p *peeker) peek(skip, size int) ([]byte, error) {
	if p.socket {
		data, err := p.receive(skip+size, unix.MSG_PEEK)
		return data[min(skip, len(data)):], err
	}
	copied, err := unix.Tee(p.fd, p.scratch[1], skip+size, unix.SPLICE_F_NONBLOCK)
	if err != nil {
		return nil, err
	}
	return p.emptyScratch(int(copied), skip)
}

// consume is peek from the start, and removes what it returns.
func (p *peeker) consume(size int) ([]byte, error) {
	if p.socket {
		return p.receive(size, 0)
	}
	moved, err := unix.Splice(p.fd, nil, p.scratch[1], nil, size, unix.SPLICE_F_NONBLOCK)
	if err != nil {
		return nil, err
	}
	return p.emptyScratch(int(moved), 0)
}

func (p *peeker) room(size int) []byte {
	if len(p.buffer) < size {
		p.buffer = make([]byte, max(size, 2*len(p.buffer)))
	}
	return p.buffer[:size]
}

func (p *peeker) receive(size, flags int) ([]byte, error) {
	data := p.room(size)
	count, _, err := unix.Recvfrom(p.fd, data, flags|unix.MSG_DONTWAIT)
	switch {
	case err != nil:
		return nil, err
	case count == 0:
		return nil, io.EOF
	}
	return data[:count], nil
}

// emptyScratch returns the size bytes that the scratch pipe holds, without the first skip.
func (p *peeker) emptyScratch(size, skip int) ([]byte, error) {
	if size == 0 {
		return nil, io.EOF
	}
	skip = min(skip, size)
	data := p.room(size - skip)
	for skip > 0 {
		count, err := unix.Splice(p.scratch[0], nil, p.null, nil, skip, 0)
		if err == nil {
			skip -= int(count)
		} else if err != unix.EINTR {
			return nil, err
		}
	}
	for rest := data; len(rest) > 0; {
		count, err := unix.Read(p.scratch[0], rest)
		if err != nil {
			return nil, err
		}
		rest = rest[count:]
	}
	return data, nil
}

// widen lets a pipe hold a whole window, since no more can be sent ahead than it holds. A refusal costs only speed.
func (p *peeker) widen() {
	if p.widened || p.socket {
		return
	}
	p.widened = true
	for _, fd := range []int{p.scratch[1], p.fd} {
		if size, _ := unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0); size < message.Window {
			_, _ = unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, message.Window)
		}
	}
}

// Clients that share a pipe take turns, or two jobs would be sent the same bytes. They find each other by record locks on
// the pipe, which end with their process. Those are read locks, since the descriptor is open only for reading.
const (
	holderByte = iota
	waiterByte
)

// takeTurn reports whether this process now has the turn. If not, it counts as waiting.
func (p *peeker) takeTurn() bool {
	p.setLock(holderByte, unix.F_RDLCK)
	if p.lockedByAnother(holderByte) {
		p.endTurn()
		p.setLock(waiterByte, unix.F_RDLCK)
		return false
	}
	p.setLock(waiterByte, unix.F_UNLCK)
	return true
}

func (p *peeker) endTurn() { p.setLock(holderByte, unix.F_UNLCK) }

func (p *peeker) setLock(at int64, kind int16) {
	_ = unix.FcntlFlock(uintptr(p.fd), unix.F_SETLK, &unix.Flock_t{Type: kind, Start: at, Len: 1}) // read locks never conflict
}

func (p *peeker) lockedByAnother(at int64) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1}
	err := unix.FcntlFlock(uintptr(p.fd), unix.F_GETLK, &lock)
	return err == nil && lock.Type != unix.F_UNLCK
}
