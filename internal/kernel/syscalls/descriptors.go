package syscalls

import (
	"cmp"
	"math"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
)

func init() {
	declare(
		Syscall{Name: "close", Run: sysClose, Changes: true},
		Syscall{Name: "close_range", Run: sysCloseRange, Changes: true, Gap: "CLOSE_RANGE_UNSHARE only in a process with one thread: EINVAL"},
		Syscall{Name: "dup", Run: sysDup, Changes: true},
		Syscall{Name: "dup3", Run: sysDup3, Changes: true},
		Syscall{Name: "fstat", Run: sysFstat},
		Syscall{Name: "lseek", Run: sysLseek},
	)
}

// apply has op served for the descriptor in argument 0, with the call's own Ask.
func apply[Answer any](c *Call, op caps.Operation) (Answer, error) {
	return caps.Do[Answer](c.Task, &c.Ask, c.Files(), c.Int(0), op)
}

// applyAny is apply for the few calls that take a descriptor that O_PATH made.
func applyAny[Answer any](c *Call, op caps.Operation) (Answer, error) {
	return caps.DoAny[Answer](c.Task, &c.Ask, c.Files(), c.Int(0), op)
}

// requireOpen is usable, and refuses a descriptor that O_PATH made.
func (c *Call) requireOpen(fd int) error {
	named, err := c.usable(fd)
	if named.PathOnly {
		return abi.EBADF
	}
	return err
}

// refuseOpen returns the refusal, unless the descriptor in argument 0 is not open, which Linux notices first.
func (c *Call) refuseOpen(refusal abi.Errno) error {
	return cmp.Or[error](c.requireOpen(c.Int(0)), refusal)
}

// descriptorFirst is for a handler that looks at its other arguments before the descriptor in argument 0, as Linux does not.
func descriptorFirst(h handler) handler {
	return func(c *Call) (uint64, error) {
		result, err := h(c)
		if err == abi.EINVAL || err == abi.EFAULT {
			err = c.refuseOpen(err.(abi.Errno))
		}
		return result, err
	}
}

// usable returns what a descriptor names, unless that has been revoked. It is for calls that do not
// go to the capability's home. Once the call's Ask has begun, it checks nothing.
func (c *Call) usable(fd int) (caps.Cap, error) {
	if c.Ask.Begun() {
		return caps.Cap{}, nil
	}
	named, err := c.Files().LookupAny(c.Task, fd)
	if err != nil {
		return named, err
	}
	return named, named.Check(c.Node, c.Task)
}

// summon goes before a use of the descriptor in argument 0: see caps.Table.Summon.
func (c *Call) summon() error {
	if c.Ask.Begun() || !c.Thread.Process.Solitary() {
		return nil
	}
	return c.Files().Summon(c.Task, c.Int(0))
}

func sysClose(c *Call) (uint64, error) {
	fd := c.Int(0)
	if fd < 0 {
		return 0, abi.EBADF
	}
	count, err := c.Files().Close(c.Task, &c.Ask, fd, fd)
	if err == nil && count == 0 {
		return 0, abi.EBADF
	}
	return 0, err
}

func sysCloseRange(c *Call) (uint64, error) {
	first, last, flags := uint32(c.Args[0]), uint32(c.Args[1]), uint32(c.Args[2])
	if first > last || flags&^(abi.CLOSE_RANGE_UNSHARE|abi.CLOSE_RANGE_CLOEXEC) != 0 {
		return 0, abi.EINVAL
	}
	if flags&abi.CLOSE_RANGE_UNSHARE != 0 && !c.Ask.Begun() {
		if err := c.requireAlone(); err != nil {
			return 0, err
		}
	}
	from, to := int(min(first, math.MaxInt32)), int(min(last, math.MaxInt32))
	if flags&abi.CLOSE_RANGE_CLOEXEC != 0 {
		return 0, c.Files().Mark(c.Task, &c.Ask, from, to, true)
	}
	_, err := c.Files().Close(c.Task, &c.Ask, from, to)
	return 0, err
}

func sysDup(c *Call) (uint64, error) { return duplicate(c, 0, false, false, abi.EMFILE) }

func sysDup3(c *Call) (uint64, error) {
	flags := c.Int(2)
	if flags&^abi.O_CLOEXEC != 0 || c.Int(0) == c.Int(1) {
		return 0, abi.EINVAL
	}
	return duplicate(c, c.Int(1), true, flags != 0, abi.EBADF)
}

// duplicate copies the descriptor in argument 0. outOfRange is the error for a target past the limit.
func duplicate(c *Call, target int, exact, closeOnExec bool, outOfRange abi.Errno) (uint64, error) {
	if _, err := c.usable(c.Int(0)); err != nil {
		return 0, err
	}
	limit, err := c.descriptorLimit(&c.Ask)
	if err != nil {
		return 0, err
	}
	if uint64(target) >= limit {
		return 0, outOfRange
	}
	fd, err := c.Files().Duplicate(c.Task, &c.Ask, c.Int(0), target, exact, closeOnExec, limit)
	return uint64(fd), err
}

func sysFstat(c *Call) (uint64, error) {
	stat, err := applyAny[abi.Stat](c, new(caps.Stat))
	if err == nil {
		c.Thread.ShowStat(&stat)
		c.Mem.Write(c.Args[1], stat.Bytes())
	}
	return 0, err
}

func sysLseek(c *Call) (uint64, error) {
	offset, err := apply[int64](c, &caps.Seek{Offset: int64(c.Args[1]), Whence: c.Int(2)})
	return uint64(offset), err
}
