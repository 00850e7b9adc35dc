package client

import (
	"cmp"
	"context"
	"io"
	"runtime"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/job/message"
)

// The files that this process opens for an emulated job: see kernel/job/hostopen.go.

// open refuses a job that is not emulated, whose hostPrograms is nil.
func (all *hostPrograms) open(wait context.Context, m message.DescriptorCall, result *message.DescriptorResult) error {
	if all == nil || m.Open == nil || m.Descriptor < message.FirstOpened {
		return unix.EPERM
	}
	fd, err := openForJob(wait, m.Open)
	if err != nil {
		return err
	}
	d := &descriptor{numbers: []int{fd}, first: fd, appends: m.Open.Flags&unix.O_APPEND != 0, pipe: m.Open.Type == unix.S_IFIFO}
	if result.Changed = true; d.pipe {
		d.fifo, d.use = fifoID(fd), all.fifos.watch(fd)
	}
	all.opened.Store(m.Descriptor, d)
	return nil
}

// findOpened returns nil if there is none.
func (all *hostPrograms) findOpened(number int) *descriptor {
	if all == nil {
		return nil
	}
	found, _ := all.opened.Load(number)
	d, _ := found.(*descriptor)
	return d
}

func (all *hostPrograms) forgetOpened(number int) {
	if all != nil {
		all.opened.Delete(number)
	}
}

// openForJob looks the name up once, and opens nothing until it knows that this has led to the right file.
func openForJob(wait context.Context, o *message.HostOpen) (int, error) {
	const passedOn = unix.O_ACCMODE | unix.O_APPEND | unix.O_NONBLOCK | unix.O_SYNC
	named, err := unix.Open(o.Path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	var stat unix.Stat_t
	err = unix.Fstat(named, &stat)
	if o.Type != 0 && stat.Mode&unix.S_IFMT != o.Type || o.Type != unix.S_IFIFO && (stat.Dev != o.Device || stat.Ino != o.Inode) {
		err = cmp.Or(err, error(unix.ESTALE))
	} else if o.Flags&unix.O_PATH != 0 {
		return named, nil
	}
	defer unix.Close(named)
	if err != nil {
		return -1, err
	}
	flags := int(o.Flags & passedOn)
	if o.Type != unix.S_IFREG {
		return reopen(wait, named, flags)
	}
	fd, err := reopen(wait, named, flags&^unix.O_NONBLOCK) // which outwaits a lease
	if err != nil {
		return -1, err
	}
	if _, err = unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags); err == nil {
		_, err = unix.Seek(fd, o.Offset, io.SeekStart)
	}
	if err != nil {
		unix.Close(fd)
	}
	return fd, err
}

// reopen waits in Linux's own open, since only so does a FIFO's other end see it. It fails with EINTR once wait has ended.
//
// Every handler of Go's has the call begin again, and that reads the path anew. So it is ended by emptying the path, and then sending a signal.
func reopen(wait context.Context, named, flags int) (int, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var others, before unix.Sigset_t // while a handler runs, the FIFO lacks this end
	others.Val[0] = ^uint64(abi.SIGURG.Set())
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &others, &before); err != nil {
		return -1, err
	}
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) }() // as it has just worked
	path, thread := []byte("/proc/self/fd/"+strconv.Itoa(named)+"\x00"), unix.Gettid()
	defer context.AfterFunc(wait, func() {
		path[0] = 0
		_ = unix.Tgkill(unix.Getpid(), thread, unix.SIGURG) // which does no harm if it comes late
	})()
	for {
		fd, _, errno := unix.Syscall6(unix.SYS_OPENAT, 0, uintptr(unsafe.Pointer(&path[0])), uintptr(flags|unix.O_NOCTTY|unix.O_CLOEXEC), 0, 0, 0)
		switch {
		case errno == 0:
			return int(fd), nil
		case wait.Err() != nil:
			return -1, unix.EINTR
		case errno != unix.EINTR:
			return -1, errno
		}
	}
}

// A backoff spaces the looks at something of which Linux tells nobody.
type backoff struct{ pause time.Duration }

const leastBackoff, mostBackoff = 50 * time.Microsecond, 10 * time.Millisecond

// wait reports whether ctx goes on.
func (b *backoff) wait(ctx context.Context) bool {
	if b.pause = min(max(2*b.pause, leastBackoff), mostBackoff); b.pause < time.Millisecond { // Go's timers take at least that
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(b.pause))), nil) // a signal only shortens it
	} else {
		select {
		case <-time.After(b.pause):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
