package syscalls

import (
	"cmp"
	"math"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// The calls that look into another process of the job.

func init() {
	declare(
		Syscall{Name: "kcmp", Run: sysKcmp, Gap: "not of contexts of I/O, undo lists or an epoll's files"},
		Syscall{Name: "pidfd_getfd", Run: sysPidfdGetfd, Changes: true},
	)
}

var inspecting = stateOf[[2]node.Ask]()

func (c *Call) inspect(ask *node.Ask, pid proc.PID, fd int) (proc.Inspected, error) {
	r := &proc.Inspect{PID: pid, FD: fd, Job: c.Thread.Process.Job, Caller: c.Thread.Process.PID, By: c.Thread.Credentials}
	return node.Do[proc.Inspected](c.Task, ask, c.Node.ID, r)
}

func sysPidfdGetfd(c *Call) (uint64, error) {
	if c.Int(2) != 0 {
		return 0, abi.EINVAL
	}
	asks := inspecting(c)
	named, err := namedPID(c, &asks[0], c.Int(0), abi.ESRCH)
	if err != nil {
		return 0, err
	} else if c.Int(1) < 0 {
		return 0, abi.EBADF
	}
	found, err := c.inspect(&asks[1], named.PID, c.Int(1))
	if err != nil {
		return 0, err
	}
	return c.InstallOne(&c.Ask, abi.O_CLOEXEC, found.Ticket)
}

// sysKcmp holds the first ticket while it gets the second, so that neither open file moves and takes another name.
func sysKcmp(c *Call) (uint64, error) {
	const file, memory, handlers = 0, 1, 4 // those between are the descriptors and the working directory
	var found [2]proc.Inspected
	var errs [2]error
	kind, asks := c.Int(2), inspecting(c)
	for i := range found {
		fd := -1
		if kind == file {
			fd = int(min(uint32(c.Args[3+i]), math.MaxInt32))
		}
		if found[i], errs[i] = c.inspect(&asks[i], proc.PID(c.Int(i)), fd); errs[i] == node.ErrWait {
			return 0, node.ErrWait
		}
	}
	var names [2]node.Name
	for i, f := range found {
		names[i] = node.Name{Serial: uint64(f.PID)}
		if kind == memory {
			names[i] = f.Space
		} else if kind == file && errs[i] == nil {
			names[i] = node.Name{Home: f.Ticket.Cap.Home, Serial: f.Ticket.Cap.Serial}
			f.Ticket.Drop(c.Node)
		}
	}
	if err := cmp.Or(errs[:]...); err != nil {
		return 0, err
	} else if kind < file || kind > handlers {
		return 0, abi.EINVAL
	}
	order := cmp.Or(cmp.Compare(names[0].Home, names[1].Home), cmp.Compare(names[0].Serial, names[1].Serial))
	return truth(order < 0) + 2*truth(order > 0), nil
}
