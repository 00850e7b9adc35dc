package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

func init() {
	declare(
		Syscall{Name: "tee", Run: sysTee},
		Syscall{Name: "vmsplice", Run: sysVmsplice, Gap: "copies the bytes, so a later store to them does not show in the pipe"},
	)
}

// spliceStatus turns the flags of splice into status flags.
func spliceStatus(flags int) (uint32, error) {
	if flags&^abi.SPLICE_F_ALL != 0 {
		return 0, abi.EINVAL
	}
	return abi.O_NONBLOCK * uint32(truth(flags&abi.SPLICE_F_NONBLOCK != 0)), nil
}

func sysTee(c *Call) (uint64, error) {
	flags, err := spliceStatus(c.Int(3))
	if err != nil || c.Args[2] == 0 {
		return 0, err
	}
	return copyBetween(c, copyArguments{in: c.Int(0), out: c.Int(1), size: c.Args[2], flags: flags, keep: true}, func(in, out *copyEnd) error {
		switch {
		case !permitted(in, out):
			return abi.EBADF
		case !in.is(abi.S_IFIFO) || in.positioned() || !out.is(abi.S_IFIFO) || in.stat == out.stat:
			return abi.EINVAL
		}
		return nil
	})
}

type vmspliceState struct {
	pipe   copyEnd
	loaded bool
	transfer
}

var vmspliceOf = stateOf[vmspliceState]()

// sysVmsplice waits for some room or some bytes, and not for all.
func sysVmsplice(c *Call) (_ uint64, err error) {
	s := vmspliceOf(c)
	if !s.loaded {
		if s.flags, err = spliceStatus(c.Int(3)); err != nil {
			return 0, err
		} else if err = s.pipe.open(c, c.Int(0), 0); err != nil {
			return 0, err
		} else if s.left, err = c.loadBuffers(c.Args[1], c.Args[2]); err != nil || len(s.left) == 0 {
			return 0, err
		} else if !s.pipe.is(abi.S_IFIFO) {
			return 0, abi.EBADF
		}
		s.cap, s.loaded = s.pipe.cap, true
	}
	if !s.cap.Rights.Has(caps.MayWrite) {
		return s.read(c)
	}
	if !c.Ask.Begun() {
		if err := s.left.gather(c, &s.data, caps.MaxTransfer); err == node.ErrWait || err != nil && len(s.data) == 0 {
			return 0, err
		}
	}
	count, err := writeTo(c, &c.Ask, s.cap, &caps.Write{Bytes: s.data, Flags: s.flags, Once: true})
	return uint64(count), err
}

// read takes one chunk. A job's stdin may have an offset, which that can leave with a series.
func (s *vmspliceState) read(c *Call) (uint64, error) {
	if !s.reading.ended {
		count, _, err := readChunk(c, &s.transfer)
		if err == node.ErrWait || !s.reading.holdsOffset {
			return partial(count, err)
		}
		s.done, s.reading.ended = count, true
	}
	return s.releaseOffset(c, s.reading.id, abi.EFAULT)
}
