package client

import (
	"cmp"
	"context"
	"io"
	"time"

	"golang.org/x/sys/unix"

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
	result.Events, result.Changed = pollEvents(fd, pipeEvents, 0), true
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

// openForJob never waits in Linux's open, which nothing could cancel. So it also cannot hang on a FIFO that has taken a file's name.
func openForJob(wait context.Context, o *message.HostOpen) (int, error) {
	const passedOn = unix.O_ACCMODE | unix.O_APPEND | unix.O_NONBLOCK | unix.O_SYNC | unix.O_PATH
	flags := int(o.Flags & passedOn)
	waitsForPeer := o.Type == unix.S_IFIFO && flags&unix.O_NONBLOCK == 0
	var pause backoff
	for {
		fd, err := unix.Open(o.Path, flags|unix.O_NONBLOCK|unix.O_NOFOLLOW|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
		if err == nil {
			if err = settleOpen(fd, flags, o); err == nil && waitsForPeer && flags&unix.O_ACCMODE == unix.O_RDONLY {
				err = awaitWriter(wait, fd)
			}
			if err != nil {
				unix.Close(fd)
			}
			return fd, err
		}
		if err != unix.EWOULDBLOCK && !(err == unix.ENXIO && waitsForPeer) { // the first is for a lease, which is now being broken
			return -1, err
		} else if !pause.wait(wait) {
			return -1, unix.EINTR
		}
	}
}

// settleOpen checks what has been opened, and gives it the job's flags and offset.
func settleOpen(fd, flags int, o *message.HostOpen) error {
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil || o.Type != 0 && stat.Mode&unix.S_IFMT != o.Type {
		return cmp.Or(err, error(unix.ESTALE))
	} else if flags&unix.O_PATH != 0 {
		return nil
	}
	_, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags)
	if err == nil && o.Type == unix.S_IFREG {
		_, err = unix.Seek(fd, o.Offset, io.SeekStart)
	}
	return err
}

// awaitWriter returns nil once a FIFO has a writer, or has had one since it was opened.
func awaitWriter(wait context.Context, fd int) error {
	var scratch [2]int
	if err := unix.Pipe2(scratch[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	defer unix.Close(scratch[0])
	defer unix.Close(scratch[1])
	for pause := (backoff{}); ; {
		goesOn := pause.wait(wait)
		if count, err := unix.Tee(fd, scratch[1], 1, unix.SPLICE_F_NONBLOCK); count > 0 || err == unix.EAGAIN || pollEvents(fd, unix.POLLIN, 0) != 0 {
			return nil
		} else if !goesOn {
			return unix.EINTR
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
