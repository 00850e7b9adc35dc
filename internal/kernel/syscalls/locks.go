package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

func init() {
	declare(Syscall{Name: "flock", Run: sysFlock})
	declareFcntl(descriptorFirst(fcntlLock), abi.F_GETLK, abi.F_SETLK, abi.F_SETLKW, abi.F_OFD_GETLK, abi.F_OFD_SETLK, abi.F_OFD_SETLKW)
}

func sysFlock(c *Call) (uint64, error) {
	op := &fs.Flock{Wait: c.Int(1)&abi.LOCK_NB == 0, PID: c.Thread.Process.PID, Job: c.Thread.Process.Job}
	switch c.Int(1) &^ abi.LOCK_NB {
	case abi.LOCK_SH:
		op.Type = abi.F_RDLCK
	case abi.LOCK_EX:
		op.Type = abi.F_WRLCK
	case abi.LOCK_UN:
		op.Type = abi.F_UNLCK
	default:
		return 0, abi.EINVAL
	}
	_, err := apply[any](c, op)
	return 0, err
}

type lockState struct {
	lock   abi.Flock
	loaded bool
	own    node.Ask
}

var locking = stateOf[lockState]()

func fcntlLock(c *Call) (uint64, error) {
	s, command := locking(c), c.Int(1)
	if !s.loaded {
		if err := c.Load(c.Args[2], &s.lock); err != nil {
			return 0, err
		}
		s.loaded = true
	}
	op := &fs.RecordLock{
		Lock: s.lock,
		Job:  c.Thread.Process.Job,
		Test: command == abi.F_GETLK || command == abi.F_OFD_GETLK,
		Wait: command == abi.F_SETLKW || command == abi.F_OFD_SETLKW,
	}
	if command < abi.F_OFD_GETLK {
		op.PID = int32(c.Thread.Process.PID)
	} else if s.lock.PID != 0 {
		return 0, abi.EINVAL
	}
	if op.PID != 0 && !op.Test {
		if err := c.Files().OwnLocks(c.Task, &s.own, op.PID); err != nil {
			return 0, err
		}
	}
	found, err := apply[abi.Flock](c, op)
	if err == nil && found.PID > 0 {
		err = c.Thread.ShowPIDs(&found.PID)
	}
	if err == nil && op.Test {
		if s.lock.Type = found.Type; found.Type != abi.F_UNLCK {
			s.lock = found
		}
		c.Store(c.Args[2], &s.lock)
	}
	return 0, err
}
