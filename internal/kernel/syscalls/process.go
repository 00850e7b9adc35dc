package syscalls

import (
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/proc"
)

func init() {
	const cloneGap = "makes threads, forks and vforks; no namespaces, pidfds or other mixes of sharing"
	declare(
		Syscall{Name: "clone", Run: sysClone, Changes: true, Gap: cloneGap},
		Syscall{Name: "clone3", Run: sysClone3, Changes: true, Gap: cloneGap},
		Syscall{Name: "exit", Run: sysExit, Changes: true},
		Syscall{Name: "exit_group", Run: sysExitGroup, Changes: true},
		Syscall{Name: "set_tid_address", Run: sysSetTIDAddress},
		Syscall{Name: "getpid", Run: func(c *Call) (uint64, error) { return uint64(c.Thread.Process.PID), nil }},
		Syscall{Name: "gettid", Run: func(c *Call) (uint64, error) { return uint64(c.Thread.TID), nil }},
		Syscall{Name: "getppid", Run: sysGetppid},
		Syscall{Name: "getpgid", Run: sysGetpgid},
		Syscall{Name: "getsid", Run: sysGetsid},
		Syscall{Name: "setpgid", Run: sysSetpgid, Changes: true},
		Syscall{Name: "setsid", Run: sysSetsid, Changes: true},
	)
}

// pid is argument i as a process, where 0 means the caller's.
func (c *Call) pid(i int) proc.PID {
	if c.Int(i) == 0 {
		return c.Thread.Process.PID
	}
	return proc.PID(c.Int(i))
}

// tid is argument i as a thread, where 0 means the caller.
func (c *Call) tid(i int) proc.PID {
	if c.Int(i) == 0 {
		return c.Thread.TID
	}
	return proc.PID(c.Int(i))
}

var cloneOf = stateOf[proc.Clone]()

func sysClone(c *Call) (uint64, error) {
	s := cloneOf(c)
	s.Flags, s.Stack, s.ParentTIDAddr, s.TLS, s.ChildTIDAddr = uint64(uint32(c.Args[0])), c.Args[1], c.Args[2], c.Args[3], c.Args[4]
	return clone(c, s)
}

type clone3State struct {
	proc.Clone
	read bool
}

var clone3Of = stateOf[clone3State]()

func sysClone3(c *Call) (uint64, error) {
	s := clone3Of(c)
	if !s.read {
		var args struct{ Flags, PidFD, ChildTID, ParentTID, Signal, Stack, StackSize, TLS uint64 }
		if c.Args[1] < uint64(binary.Size(args)) {
			return 0, abi.EINVAL
		}
		if err := c.Load(c.Args[0], &args); err != nil {
			return 0, err
		}
		if args.Flags&abi.CSIGNAL != 0 || args.Signal > abi.CSIGNAL {
			return 0, abi.EINVAL
		}
		s.Flags, s.Stack, s.TLS = args.Flags|args.Signal, args.Stack+args.StackSize, args.TLS
		s.ParentTIDAddr, s.ChildTIDAddr, s.read = args.ParentTID, args.ChildTID, true
	}
	return clone(c, &s.Clone)
}

func clone(c *Call, s *proc.Clone) (uint64, error) {
	const (
		thread = abi.CLONE_THREAD | abi.CLONE_VM | abi.CLONE_FS | abi.CLONE_FILES | abi.CLONE_SIGHAND
		extras = abi.CSIGNAL | abi.CLONE_SYSVSEM | abi.CLONE_SETTLS | abi.CLONE_PARENT_SETTID | abi.CLONE_CHILD_SETTID |
			abi.CLONE_CHILD_CLEARTID | abi.CLONE_DETACHED | abi.CLONE_UNTRACED | abi.CLONE_IO
	)
	switch kind := s.Flags &^ extras; {
	case kind == thread:
	case kind&^(abi.CLONE_VM|abi.CLONE_VFORK|abi.CLONE_CLEAR_SIGHAND) != 0 || s.Flags&abi.CSIGNAL > uint64(abi.MaxSignal):
		return 0, abi.EINVAL
	case c.needHome() != nil:
		return 0, ErrGoHome
	}
	tid, err := s.Step(c.Thread)
	return uint64(tid), err
}

func sysExit(c *Call) (uint64, error) {
	c.Thread.Exit(abi.StatusExited(c.Int(0)))
	return 0, nil
}

func sysExitGroup(c *Call) (uint64, error) {
	c.Thread.ExitGroup(abi.StatusExited(c.Int(0)))
	return 0, nil
}

func sysSetTIDAddress(c *Call) (uint64, error) {
	c.Thread.ClearTID = c.Args[0]
	return uint64(c.Thread.TID), nil
}

func sysGetppid(c *Call) (uint64, error) {
	a, err := c.Attributes()
	if err != nil {
		return 0, err
	}
	return uint64(a.Parent), nil
}

// attributesOf returns the attributes of the process that the first argument names.
func attributesOf(c *Call) (*proc.Attributes, error) {
	if c.pid(0) == c.Thread.Process.PID {
		return c.Attributes()
	}
	d, err := proc.Describe(c.Task, &c.Ask, c.pid(0))
	return &d.Attributes, err
}

func sysGetpgid(c *Call) (uint64, error) {
	a, err := attributesOf(c)
	if err != nil {
		return 0, err
	}
	return uint64(a.Group), nil
}

func sysGetsid(c *Call) (uint64, error) {
	a, err := attributesOf(c)
	if err != nil {
		return 0, err
	}
	return uint64(a.Session), nil
}

func sysSetpgid(c *Call) (uint64, error) {
	r := &proc.SetGroup{PID: c.pid(0), Group: proc.PID(c.Int(1)), Caller: c.Thread.Process.PID}
	if r.Group < 0 {
		return 0, abi.EINVAL
	} else if r.Group == 0 {
		r.Group = r.PID
	}
	if !c.Ask.Begun() {
		a, err := c.Attributes()
		if err != nil {
			return 0, err
		}
		r.CallerSession = a.Session
	}
	return 0, c.Ask.Do(c.Task, c.Node.ID, r)
}

func sysSetsid(c *Call) (uint64, error) {
	pid := c.Thread.Process.PID
	return uint64(pid), c.Ask.Do(c.Task, c.Node.ID, &proc.SetGroup{PID: pid, Group: pid, NewSession: true})
}
