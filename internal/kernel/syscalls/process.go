package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/proc"
)

func init() {
	declare(
		Syscall{Name: "exit", Run: sysExit, Changes: true},
		Syscall{Name: "exit_group", Run: sysExitGroup, Changes: true},
		Syscall{Name: "set_tid_address", Run: sysSetTIDAddress},
		Syscall{Name: "getpid", Run: func(c *Call) (uint64, error) { return uint64(c.Thread.Own().PID), nil }},
		Syscall{Name: "gettid", Run: func(c *Call) (uint64, error) { return uint64(c.Thread.Own().TID), nil }},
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
	return uint64(c.Thread.Own().TID), nil
}

func sysGetppid(c *Call) (uint64, error) {
	a, err := c.Attributes()
	if err != nil {
		return 0, err
	}
	return c.showPID(a.Parent, nil)
}

// membershipOf returns that of the process that the first argument names.
func membershipOf(c *Call) (proc.Membership, error) {
	if c.pid(0) != c.Thread.Process.PID {
		return proc.MembershipOf(c.Task, &c.Ask, c.pid(0))
	}
	a, err := c.Attributes()
	if err != nil {
		return proc.Membership{}, err
	}
	return a.Membership(), nil
}

func sysGetpgid(c *Call) (uint64, error) {
	m, err := membershipOf(c)
	return c.showPID(m.Group, err)
}

func sysGetsid(c *Call) (uint64, error) {
	m, err := membershipOf(c)
	return c.showPID(m.Session, err)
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
	return uint64(c.Thread.Own().PID), c.Ask.Do(c.Task, c.Node.ID, &proc.SetGroup{PID: pid, Group: pid, NewSession: true})
}
