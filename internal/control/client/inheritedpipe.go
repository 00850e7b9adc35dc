package client

import (
	"context"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
)

const pipeEvents = unix.POLLIN | unix.POLLOUT

func pollEvents(fd int, events int16, waitMilliseconds int) uint32 {
	fds := []unix.PollFd{{Fd: int32(fd), Events: events}}
	_, _ = unix.Poll(fds, waitMilliseconds) // only a signal fails it
	return uint32(fds[0].Revents)
}

// polls are the waits on one descriptor. Each keeps its file open, and so its pipe's end, so a close must end them first.
type polls struct {
	running sync.WaitGroup
	// stop is an eventfd, which is made for the first. It is 0 until then, as the streams have that number.
	stop int
}

// end is called once, with the descriptor's lock.
func (p *polls) end() {
	if p.stop > 0 {
		_, _ = unix.Write(p.stop, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // the counter cannot fill up
	}
	if p.running.Wait(); p.stop > 0 {
		unix.Close(p.stop)
	}
}

// awaitEvents is the wait of a PollCall. It also ends when the descriptor has been closed.
func (d *descriptor) awaitEvents(ctx context.Context, known uint32) {
	for ctx.Err() == nil && d.pollOnce(known) {
	}
}

// pollOnce reports whether the descriptor was open, and had the known events.
func (d *descriptor) pollOnce(known uint32) bool {
	const lookEveryMilliseconds = 50 // no poll tells that an event has ceased
	d.mu.Lock()
	if len(d.numbers) == 0 || pollEvents(d.numbers[0], pipeEvents, 0) != known {
		d.mu.Unlock()
		return false
	}
	if d.polls.stop <= 0 {
		d.polls.stop, _ = unix.Eventfd(0, unix.EFD_CLOEXEC) // or else a close waits for the poll to time out
	}
	fds := []unix.PollFd{{Fd: int32(d.polls.stop), Events: unix.POLLIN}}
	if known&^pipeEvents == 0 { // any other would end a poll at once
		fds = append(fds, unix.PollFd{Fd: int32(d.numbers[0]), Events: int16(pipeEvents &^ known)})
	}
	d.polls.running.Add(1)
	defer d.polls.running.Done()
	d.mu.Unlock()
	_, _ = unix.Poll(fds, lookEveryMilliseconds) // only a signal fails it
	return true
}

// fifoID is zero for any other kind of file.
func fifoID(fd int) message.PipeID {
	var stat unix.Stat_t
	if unix.Fstat(fd, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFIFO {
		return message.PipeID{}
	}
	return message.PipeID{Device: stat.Dev, Inode: stat.Ino}
}

// lookAtEnds follows a call on a pipe, which may have changed what any of the job's ends of it is ready for.
func (s *session) lookAtEnds(number int, d *descriptor) []message.Look {
	looks := d.look(nil, number)
	visit := func(number, other any) bool {
		if end := other.(*descriptor); end != d && end.fifo == d.fifo && d.fifo != (message.PipeID{}) {
			looks = end.look(looks, number.(int))
		}
		return true
	}
	for number, end := range s.descriptors {
		visit(number, end)
	}
	if s.hostPrograms != nil {
		s.hostPrograms.opened.Range(visit)
	}
	return looks
}

// look adds nothing for one that is closed.
func (d *descriptor) look(looks []message.Look, number int) []message.Look {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.numbers) == 0 {
		return looks
	}
	d.looks++
	return append(looks, message.Look{Descriptor: number, Serial: d.looks, Events: pollEvents(d.numbers[0], pipeEvents, 0)})
}

// peekAtPipe is a read that neither takes nor waits.
func peekAtPipe(fd int, data []byte) (int, error) {
	var scratch [2]int
	if err := unix.Pipe2(scratch[:], unix.O_CLOEXEC); err != nil {
		return 0, err
	}
	defer unix.Close(scratch[0])
	defer unix.Close(scratch[1])
	if count, err := unix.Tee(fd, scratch[1], len(data), unix.SPLICE_F_NONBLOCK); count <= 0 {
		return 0, err
	}
	return unix.Read(scratch[0], data)
}

// callPipe makes a call on a message.Pipe.
func callPipe(fd int, use *fifoUse, m message.DescriptorCall, result *message.DescriptorResult) (err error) {
	switch m.Kind {
	case message.ReadCall, message.PeekCall:
		data := make([]byte, min(m.Size, message.PieceSize))
		var count int
		if m.Kind == message.PeekCall {
			count, err = peekAtPipe(fd, data)
		} else {
			count, err = transferAtOnce(fd, use, data, false)
		}
		result.Bytes = data[:max(0, count)]
	case message.WriteCall:
		result.Count, err = transferAtOnce(fd, use, m.Bytes, true)
	case message.UnreadCall:
		result.Count, err = unix.IoctlGetInt(fd, unix.TIOCINQ)
	case message.PipeSizeCall:
		command := unix.F_SETPIPE_SZ
		if m.Size < 0 {
			command = unix.F_GETPIPE_SZ
		}
		result.Count, err = unix.FcntlInt(uintptr(fd), command, int(m.Size))
	}
	result.Changed = true
	return err
}

// transferAtOnce reads or writes as with O_NONBLOCK, which it cannot set, since other programs share the description.
func transferAtOnce(fd int, use *fifoUse, data []byte, writes bool) (int, error) {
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
			return use.transfer(writes, func() (int, error) { return transfer(own, data) })
		}
	}
	if pollEvents(fd, event, 0) == 0 { // of a device, or another user's pipe. The call may still wait, if another program is quicker
		return 0, unix.EAGAIN
	}
	return transfer(fd, data)
}
