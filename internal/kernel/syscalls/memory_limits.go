package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// memoryLimits holds a call to RLIMIT_AS, RLIMIT_DATA and RLIMIT_MEMLOCK. The space is measured only if one of them is set.
// The call then has the turn among such calls, until it returns through end.
type memoryLimits struct {
	loaded, limited    bool
	size, data, locked uint64
	locks              bool     // the call locks pages, and must say so before load
	marks              vm.Marks // for a new mapping
	used               vm.Measured
	measuring          node.Ask
}

// load may be called in every step. [start, end) is the range for used.Within.
func (l *memoryLimits) load(c *Call, start, end uint64) (err error) {
	if !l.loaded {
		a, err := c.Attributes()
		if err != nil {
			return err
		}
		l.loaded, l.size, l.data, l.marks = true, a.Limits[abi.RLIMIT_AS].Cur, a.DataLimit(), a.NewMarks
		if l.locked = abi.RLIM_INFINITY; (l.locks || l.marks&vm.Locked != 0) && !c.Thread.Capable(abi.CAP_IPC_LOCK) {
			l.locked = a.Limits[abi.RLIMIT_MEMLOCK].Cur
		}
	}
	if min(l.size, l.data, l.locked) != abi.RLIM_INFINITY {
		l.limited = true
		l.used, err = c.Mem.Space.MeasureToChange(c.Task, &l.measuring, start, end)
	}
	return err
}

// end returns the call's error, and gives the turn up unless that is ErrWait.
func (l *memoryLimits) end(c *Call, err error) error {
	if l.limited && err != node.ErrWait {
		c.Mem.Space.EndLimitedChange()
	}
	return err
}

func (l *memoryLimits) dataRoom() uint64 { return l.data - min(l.data, l.used.All.Data) }

func (l *memoryLimits) lockedRoom() uint64 { return l.locked - min(l.locked, l.used.All.Locked) }

// room is how many more bytes may be mapped. Data is what is private and writable.
func (l *memoryLimits) room(data bool) uint64 {
	room := l.size - min(l.size, l.used.All.Size)
	if data {
		return min(room, l.dataRoom())
	}
	return room
}

// admit checks a new mapping, and gives it its marks.
func (l *memoryLimits) admit(c *Call, change *vm.Change) error {
	var start, end uint64
	if change.Action == vm.Replace {
		start, end = change.Start, change.End
	}
	if err := l.load(c, start, end); err != nil {
		return err
	}
	if change.End-change.Start-l.used.Within.Size > l.room(!change.Shared && change.Prot&riscv.Write != 0) {
		return abi.ENOMEM
	}
	if l.locked == 0 && l.locks {
		return abi.EPERM
	} else if l.used.All.Locked+change.End-change.Start > l.locked {
		return abi.EAGAIN
	}
	change.Marks = l.marks
	return nil
}

// admitLocking checks that a range may be locked. With all, only what is mapped of it counts.
func (l *memoryLimits) admitLocking(c *Call, start, end uint64, all bool) error {
	l.locks = true
	if err := l.load(c, start, end); err != nil {
		return err
	}
	size := end - start
	if all {
		size = l.used.Within.Size
	}
	switch {
	case l.locked == 0:
		return abi.EPERM
	case l.used.All.Locked-l.used.Within.Locked+size > l.locked:
		return abi.ENOMEM
	}
	return nil
}

// admitWriting checks that a range may be made writable.
func (l *memoryLimits) admitWriting(c *Call, start, end uint64) error {
	if err := l.load(c, start, end); err != nil {
		return err
	}
	if l.used.Within.Private-l.used.Within.Data > l.dataRoom() {
		return abi.ENOMEM
	}
	return nil
}
