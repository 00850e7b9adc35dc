package syscalls

import (
	"encoding/binary"
	"math"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() {
	declare(
		Syscall{Name: "wait4", Run: sysWait4},
		Syscall{Name: "waitid", Run: sysWaitid},
	)
}

// wait asks the home. A group of -1 means the caller's.
func wait(c *Call, child, group proc.PID, options uint32) (proc.Waited, error) {
	if group == -1 && !c.Ask.Begun() {
		a, err := c.Attributes()
		if err != nil {
			return proc.Waited{}, err
		}
		group = a.Group
	}
	p := c.Thread.Process
	found, err := node.Do[proc.Waited](c.Task, &c.Ask, p.Home, &proc.Wait{Parent: p.PID, Thread: c.Thread.TID, Child: child, Group: group, Options: options})
	c.Changed = found.PID != 0 && options&abi.WNOWAIT == 0
	if err == nil {
		err = c.Thread.ShowPIDs(&found.PID)
	}
	return found, err
}

func sysWait4(c *Call) (uint64, error) {
	var child, group proc.PID
	switch pid := proc.PID(c.Int(0)); {
	case uint32(c.Args[2])&^(abi.WNOHANG|abi.WSTOPPED|abi.WCONTINUED|abi.WTHREADS) != 0:
		return 0, abi.EINVAL
	case pid == math.MinInt32: // it has no negative
		return 0, abi.ESRCH
	case pid > 0:
		child = pid
	case pid == 0:
		group = -1
	case pid < -1:
		group = -pid
	}
	found, err := wait(c, child, group, uint32(c.Args[2])|abi.WEXITED)
	if err == nil && found.PID != 0 && c.Args[1] != 0 {
		c.Mem.Write(c.Args[1], binary.LittleEndian.AppendUint32(nil, uint32(found.Status)))
	}
	if err == nil {
		storeUsage(c, c.Args[3], found)
	}
	return uint64(found.PID), err
}

// sysWaitid fills in a part of the siginfo_t, and does so even if it fails.
func sysWaitid(c *Call) (uint64, error) {
	const firstFields, childFields, end = 12, 16, 28
	found, err := waitByID(c)
	if errno, failed := err.(abi.Errno); c.Args[2] == 0 || err != nil && (!failed || errno.Restarts()) {
		return 0, err
	}
	info := make([]byte, end)
	if found.PID != 0 && err == nil {
		info = c.users().ShowSignal(found.Info()).Bytes()
	}
	c.Mem.Write(c.Args[2], info[:firstFields])
	c.Mem.Write(c.Args[2]+childFields, info[childFields:end])
	return 0, err
}

func waitByID(c *Call) (found proc.Waited, err error) {
	const events = abi.WEXITED | abi.WSTOPPED | abi.WCONTINUED
	var child, group proc.PID
	id, options := proc.PID(c.Int(1)), uint32(c.Args[3])
	switch kind := c.Int(0); {
	case options&events == 0 || options&^(events|abi.WNOHANG|abi.WNOWAIT|abi.WTHREADS) != 0:
		return found, abi.EINVAL
	case kind == abi.P_PID && id > 0:
		child = id
	case kind == abi.P_PGID && id > 0:
		group = id
	case kind == abi.P_PGID && id == 0:
		group = -1
	case kind == abi.P_PIDFD && id >= 0:
		named, err := namedPID(c, secondAsk(c), c.Int(1), abi.ECHILD)
		if err != nil {
			return found, err
		}
		if err := c.guard(named.Cap); err != nil {
			return found, err
		}
		if child = named.PID; named.Nonblocking {
			options |= abi.WNOHANG
		}
	case kind != abi.P_ALL:
		return found, abi.EINVAL
	}
	found, err = wait(c, child, group, options)
	if err == nil && found.PID == 0 && c.Args[3]&abi.WNOHANG == 0 {
		return found, abi.EAGAIN
	} else if err == nil {
		storeUsage(c, c.Args[4], found)
	}
	return found, err
}

func storeUsage(c *Call, addr uint64, found proc.Waited) {
	if found.PID != 0 && addr != 0 {
		c.Store(addr, rusage(proc.Usage{Own: found.Cost.Times(c.Node), Peak: found.Peak}))
	}
}
