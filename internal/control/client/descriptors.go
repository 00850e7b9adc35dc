package client

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/job/message"
)

// A descriptor is an inherited regular file or pipe. The job's calls are made on that very description, since other programs share its offset and its locks.
type descriptor struct {
	mu sync.Mutex
	// numbers are its own and those of its copies. There are none once it is closed.
	numbers []int
	first   int  // is set for one that an OpenCall has made, and needs no lock
	appends bool // the description has O_APPEND
	flags   sharedFlags
	pipe    bool
	fifo    message.PipeID // is zero unless it is a pipe or a FIFO indeed, and needs no lock
	use     *fifoUse       // needs no lock either
	looks   uint64
	seen    unix.Stat_t // after the last call
	polls   polls
}

func sharedDescriptors(all []message.Descriptor) map[int]*descriptor {
	shared := map[int]*descriptor{}
	for _, d := range all {
		if d.Shared || d.Pipe != nil {
			shared[d.Number] = &descriptor{numbers: []int{d.Number}, appends: d.Flags&unix.O_APPEND != 0, pipe: d.Pipe != nil, fifo: fifoID(d.Number)}
		} else if original := shared[d.Of]; d.IsCopy() && original != nil {
			original.numbers = append(original.numbers, d.Number)
		}
	}
	return shared
}

// callDescriptor answers on a goroutine of its own, since a disk may be slow.
func (s *session) callDescriptor(ctx context.Context, m message.DescriptorCall) {
	asker, programs := s.link.Load(), s.hostPrograms
	if m.Kind == message.CancelCall {
		programs.cancel(m.Serial)
		return
	}
	wait, done := programs.begin(ctx, m.Serial)
	d := s.descriptorFor(m)
	if m.Start != nil {
		s.findClients(m.Start.Descriptors)
	}
	go func() {
		defer done()
		result := message.DescriptorResult{Serial: m.Serial, Errno: abi.EBADF}
		if m.Kind == message.OrphansCall {
			result.Errno = errnoOf(programs.signalOrphans(m.ProcessGroup, syscall.Signal(m.Size)))
		} else if m.Program != 0 {
			result.Errno = errnoOf(programs.call(wait, m, &result))
			if m.Start != nil {
				s.input.solitude.noteStart(m.Start)
			}
		} else if m.Kind == message.OpenCall {
			result.Errno = errnoOf(programs.open(wait, m, &result))
			d = programs.findOpened(m.Descriptor)
		} else if d != nil {
			if m.Kind == message.PollCall {
				d.awaitEvents(ctx, uint32(m.Size))
			}
			result.Errno = errnoOf(d.call(m, &result))
		}
		if m.Program == 0 && d != nil && d.pipe {
			result.Looks = s.lookAtEnds(m.Descriptor, d)
			result.Private = d.isPrivate(result.Looks) && slices.Contains([]message.CallKind{message.ReadCall, message.WriteCall, message.PollCall}, m.Kind)
		}
		asker.send(ctx, result)
	}()
}

// descriptorFor returns nil if the call is for none that this process has.
func (s *session) descriptorFor(m message.DescriptorCall) *descriptor {
	d := s.descriptor(m.Descriptor)
	if m.Kind == message.CloseCall && m.Program == 0 {
		s.hostPrograms.forgetOpened(m.Descriptor)
	}
	return d
}

func (s *session) descriptor(number int) *descriptor {
	if number >= message.FirstOpened {
		return s.hostPrograms.findOpened(number)
	}
	return s.descriptors[number]
}

// findClients gives each CopyOfClients of a file that has been opened for the job this process's own number, or -1. The job keeps them open until the program has ended.
func (s *session) findClients(all []message.HostDescriptor) {
	for i, given := range all {
		if given.Kind != message.CopyOfClients || given.Of < message.FirstOpened {
			continue
		}
		all[i].Of = -1
		if d := s.descriptor(given.Of); d != nil {
			all[i].Of = d.first
		}
	}
}

// errnoOf is what a guest is told of an error of the host's.
func errnoOf(err error) abi.Errno {
	if errno, is := errors.AsType[syscall.Errno](err); is {
		return abi.Errno(errno)
	} else if err != nil {
		return abi.EIO
	}
	return 0
}

func (d *descriptor) call(m message.DescriptorCall, result *message.DescriptorResult) (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.numbers) == 0 {
		return unix.EBADF
	}
	fd := d.numbers[0]
	if d.pipe && m.Kind != message.CloseCall && m.Kind != message.LockCall {
		return callPipe(fd, d.use, m, result)
	}
	switch m.Kind {
	case message.ReadCall:
		data := make([]byte, min(m.Size, message.PieceSize))
		var count int
		if m.At != nil {
			count, err = unix.Pread(fd, data, *m.At)
		} else {
			count, err = unix.Read(fd, data)
		}
		result.Bytes = data[:max(0, count)]
	case message.WriteCall:
		result.Count, err = d.write(fd, m)
	case message.SeekCall:
		result.Offset, err = unix.Seek(fd, m.Size, m.Whence)
	case message.TruncateCall:
		err = unix.Ftruncate(fd, m.Size)
	case message.AloneCall:
		if !hasAlone(fd) {
			return unix.EBUSY
		}
		d.seen = unix.Stat_t{} // so that the folder is checked
	case message.SyncCall:
		err = unix.Fsync(fd)
	case message.LockCall:
		result.Obstacle, err = lockDescription(uintptr(fd), m.Lock)
		if d.pipe {
			return err
		}
	case message.CloseCall:
		d.polls.end()
		for _, fd := range d.numbers {
			err = errors.Join(err, unix.Close(fd))
		}
		d.numbers = nil
		return err
	}
	if err == nil && m.Kind != message.SeekCall {
		result.Offset, err = unix.Seek(fd, 0, io.SeekCurrent)
	}
	if before := d.seen; err == nil {
		err = unix.Fstat(fd, &d.seen)
		result.Changed = d.seen.Size != before.Size || d.seen.Ctim != before.Ctim
		result.Size, result.Mtime = d.seen.Size, d.seen.Mtim.Nano()
	}
	if m.At != nil && m.Appends {
		result.Offset = result.Size
	} else if m.At != nil {
		result.Offset = *m.At + int64(len(result.Bytes)+result.Count)
	}
	return err
}

// write returns 0 if the job's limit lets it write nothing.
func (d *descriptor) write(fd int, m message.DescriptorCall) (int, error) {
	position, err := unix.Seek(fd, 0, io.SeekCurrent)
	flags, at := 0, int64(atOffset)
	if m.At != nil {
		position, at = *m.At, *m.At
	}
	if m.Appends {
		var stat unix.Stat_t
		err = unix.Fstat(fd, &stat)
		position, flags = stat.Size, unix.RWF_APPEND
	}
	if err != nil || position >= m.Size {
		return 0, err
	}
	data := m.Bytes[:min(int64(len(m.Bytes)), m.Size-position)]
	if d.appends && !m.Appends {
		count, err := writeWithoutAppending(fd, data, position)
		if m.At == nil {
			_, errSeek := unix.Seek(fd, int64(count), io.SeekCurrent)
			err = errors.Join(err, errSeek)
		}
		return count, err
	}
	return unix.Pwritev2(fd, [][]byte{data}, at, flags)
}

// writeWithoutAppending is for a call that was made without O_APPEND, which the host's description has.
func writeWithoutAppending(fd int, data []byte, position int64) (int, error) {
	file, err := os.OpenFile("/proc/self/fd/"+strconv.Itoa(fd), os.O_WRONLY, 0)
	if err != nil {
		return 0, err
	}
	count, err := file.WriteAt(data, position)
	return count, errors.Join(err, file.Close())
}
