package client

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
)

// A programPipe is one that the program reads or writes.
type programPipe struct {
	ours *os.File
	// input says that the program reads it. Otherwise taken counts what has been read from ours.
	input bool
	mu    sync.Mutex
	taken int64
	// trace, unless it is nil, leads to the pipe without being an end of it. So its readers can be counted after their input has ended.
	trace *os.File
}

// read returns no bytes at the end.
func (pipe *programPipe) read() (data []byte, err error) {
	raw, err := pipe.ours.SyscallConn()
	if err != nil {
		return nil, err
	}
	data = make([]byte, message.PipeCapacity)
	var count int
	failure := raw.Read(func(fd uintptr) bool {
		pipe.mu.Lock()
		defer pipe.mu.Unlock()
		count, err = unix.Read(int(fd), data)
		pipe.taken += int64(max(count, 0))
		return err != unix.EAGAIN
	})
	return data[:max(count, 0)], errors.Join(failure, err)
}

// written counts what has gone into each of the pipes that the program writes.
func (p *hostProgram) written() map[int]int64 {
	counts := map[int]int64{}
	for number, pipe := range p.pipes {
		raw, err := pipe.ours.SyscallConn()
		if pipe.input || err != nil {
			continue
		}
		_ = raw.Control(func(fd uintptr) { // if it is closed, nothing more is to come
			pipe.mu.Lock()
			defer pipe.mu.Unlock()
			waiting, _ := unix.IoctlGetInt(int(fd), unix.TIOCINQ)
			counts[number] = pipe.taken + int64(waiting)
		})
	}
	return counts
}

// deserted lists the pipes of the program's input that have no reader.
func (p *hostProgram) deserted() (numbers []int) {
	for number, pipe := range p.pipes {
		if pipe.input && !pipe.hasReaders() {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

func (pipe *programPipe) hasReaders() bool {
	if pipe.trace == nil {
		return pipe.use(checkReaders) == nil
	}
	return useFile(pipe.trace, func(trace int) error {
		fd, err := unix.Open("/proc/self/fd/"+strconv.Itoa(trace), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		return checkReaders(fd)
	}) == nil
}

// outwaitReaders returns at once if there is no trace.
func (pipe *programPipe) outwaitReaders(wait context.Context) {
	if pipe.trace != nil {
		for pause := (backoff{}); pipe.hasReaders() && pause.wait(wait); {
		}
		pipe.trace.Close()
	}
}

func checkReaders(fd int) error {
	if pollEvents(fd, 0, 0)&unix.POLLERR != 0 {
		return unix.EPIPE
	}
	return nil
}

// use fails if this end has been closed.
func (pipe *programPipe) use(do func(fd int) error) error { return useFile(pipe.ours, do) }

func useFile(file *os.File, do func(fd int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	failure := raw.Control(func(fd uintptr) { err = do(int(fd)) })
	return cmp.Or(failure, err)
}

// awaitDesertion returns once the pipe has no reader, or this end is closed.
func (pipe *programPipe) awaitDesertion() error {
	raw, err := pipe.ours.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Write(func(fd uintptr) bool { return checkReaders(int(fd)) != nil })
}

// lend offers bytes until the program has read them all, has read some and stopped, or has gone, or until wait ends. It returns how many it has read.
//
// Invariant: the pipe is empty before and after.
func (pipe *programPipe) lend(wait context.Context, data []byte) (taken int, _ error) {
	var lent, left int
	if err := pipe.use(func(fd int) (err error) { lent, err = unix.Write(fd, data); return err }); err != nil {
		return 0, err
	}
	var pause backoff
	for before, settled := lent, false; !settled; before = left {
		goesOn := pause.wait(wait)
		err := pipe.use(func(fd int) (err error) {
			if left, err = unix.IoctlGetInt(fd, unix.TIOCINQ); err != nil || left == 0 {
				settled = true
			} else if !goesOn || checkReaders(fd) != nil || left < lent && left == before && pause.pause == mostBackoff {
				left, settled = takeBack(fd, left)
			}
			return err
		})
		if err != nil {
			return 0, err
		} else if !goesOn && !settled { // there was no descriptor to spare
			time.Sleep(mostBackoff)
		}
	}
	return lent - left, nil
}

// takeBack empties a pipe that holds at most so many bytes, in one call, which no other read can come between.
// It opens the other end only for that long, or the pipe would always have a reader.
func takeBack(fd, most int) (left int, done bool) {
	reader, err := unix.Open("/proc/self/fd/"+strconv.Itoa(fd), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return most, false
	}
	defer unix.Close(reader)
	left, _ = unix.Read(reader, make([]byte, most)) // which fails only if it is empty
	return max(left, 0), true
}
