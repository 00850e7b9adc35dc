package client

import (
	"context"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
)

const pipeEvents = unix.POLLIN | unix.POLLOUT

func pollEvents(fd int, events int16, waitMilliseconds int) uint32 {
	fds := []unix.PollFd{{Fd: int32(fd), Events: events}}
	_, _ = unix.Poll(fds, waitMilliseconds) // only a signal fails it
	return uint32(fds[0].Revents)
}

// awaitEvents is the wait of a PollCall. It also ends when the descriptor has been closed.
func (d *descriptor) awaitEvents(ctx context.Context, known uint32) {
	const lookEveryMilliseconds = 50 // no poll tells that an event has ceased, and each keeps its file open
	for ctx.Err() == nil {
		d.mu.Lock()
		numbers := d.numbers
		d.mu.Unlock()
		if len(numbers) == 0 || pollEvents(numbers[0], pipeEvents, 0) != known {
			return
		}
		if known&^pipeEvents != 0 { // which would end a poll at once
			time.Sleep(lookEveryMilliseconds * time.Millisecond)
		} else {
			pollEvents(numbers[0], int16(pipeEvents&^known), lookEveryMilliseconds)
		}
	}
}

// callPipe makes a call on a message.Pipe.
func callPipe(fd int, m message.DescriptorCall, result *message.DescriptorResult) (err error) {
	switch m.Kind {
	case message.ReadCall:
		data := make([]byte, min(m.Size, message.PieceSize))
		var count int
		count, err = transferAtOnce(fd, data, false)
		result.Bytes = data[:max(0, count)]
	case message.WriteCall:
		result.Count, err = transferAtOnce(fd, m.Bytes, true)
	}
	result.Events, result.Changed = pollEvents(fd, pipeEvents, 0), true
	return err
}

// transferAtOnce reads or writes as with O_NONBLOCK, which it cannot set, since other programs share the description.
func transferAtOnce(fd int, data []byte, writes bool) (int, error) {
	transfer, mode, event := unix.Read, unix.O_RDONLY, int16(unix.POLLIN)
	if writes {
		transfer, mode, event = unix.Write, unix.O_WRONLY, unix.POLLOUT
	}
	var stat unix.Stat_t
	switch err := unix.Fstat(fd, &stat); {
	case err != nil:
		return 0, err
	case stat.Mode&unix.S_IFMT == unix.S_IFSOCK && writes:
		return unix.SendmsgN(fd, data, nil, nil, unix.MSG_DONTWAIT)
	case stat.Mode&unix.S_IFMT == unix.S_IFSOCK:
		count, _, err := unix.Recvfrom(fd, data, unix.MSG_DONTWAIT)
		return count, err
	case stat.Mode&unix.S_IFMT == unix.S_IFIFO:
		if own, err := unix.Open("/proc/self/fd/"+strconv.Itoa(fd), mode|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
			defer unix.Close(own)
			return transfer(own, data)
		}
	}
	if pollEvents(fd, event, 0) == 0 { // of a device, or another user's pipe. The call may still wait, if another program is quicker
		return 0, unix.EAGAIN
	}
	return transfer(fd, data)
}
