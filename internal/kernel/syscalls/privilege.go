package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/proc"
)

func init() {
	const niceGap = "the value is kept for each process, and the scheduler takes no notice of it"
	codec.Register(setNice(0), setDumpable(false))
	declare(
		Syscall{Name: "capget", Run: sysCapget},
		Syscall{Name: "capset", Run: sysCapset, Gap: "guests have all of Linux's capabilities, and cannot give one up"},
		Syscall{Name: "getpriority", Run: sysGetpriority, Gap: niceGap},
		Syscall{Name: "setpriority", Run: sysSetpriority, Gap: niceGap},
	)
	for _, name := range []string{"clock_settime", "settimeofday", "sethostname", "setdomainname", "mount", "umount2", "chroot", "reboot"} {
		declare(Syscall{Name: name, Run: func(*Call) (uint64, error) { return 0, abi.EPERM }, Gap: "no guest may change the machine: EPERM"})
	}
}

// rootCapabilities are the effective, permitted and inheritable sets: first their low words, then the high.
var rootCapabilities = [...]uint32{0xffffffff, 0xffffffff, 0, 0x1ff, 0x1ff, 0}

// capabilityWords is how much of rootCapabilities the caller's version of the interface has.
func capabilityWords(c *Call) (int, error) {
	const version1, version2, version3 = 0x19980330, 0x20071026, 0x20080522
	var header struct{ Version, PID int32 }
	switch err := c.Load(c.Args[0], &header); {
	case err != nil:
		return 0, err
	case header.Version != version1 && header.Version != version2 && header.Version != version3:
		c.Store(c.Args[0], int32(version3))
		return 0, abi.EINVAL
	case header.PID < 0:
		return 0, abi.EINVAL
	case header.Version == version1:
		return len(rootCapabilities) / 2, nil
	}
	return len(rootCapabilities), nil
}

func sysCapget(c *Call) (uint64, error) {
	words, err := capabilityWords(c)
	if c.Args[1] == 0 && (err == nil || err == abi.EINVAL) {
		return 0, nil // it only asks for the version
	}
	if err == nil {
		c.Store(c.Args[1], rootCapabilities[:words])
	}
	return 0, err
}

func sysCapset(c *Call) (uint64, error) {
	wanted := rootCapabilities
	words, err := capabilityWords(c)
	if err == nil {
		err = c.Load(c.Args[1], wanted[:words])
	}
	if err == nil && wanted != rootCapabilities {
		err = abi.EPERM
	}
	return 0, err
}

// setDumpable is the Edit of PR_SET_DUMPABLE.
type setDumpable bool

func (dumpable setDumpable) Apply(a *proc.Attributes) (uint64, error) {
	a.Undumpable = !bool(dumpable)
	return 0, nil
}

// setNice is the Edit of setpriority.
type setNice int8

func (nice setNice) Apply(a *proc.Attributes) (uint64, error) {
	a.Nice = int8(nice)
	return 0, nil
}

// niceOwner is the process whose nice value is meant. A thread of the caller's stands for its process.
func niceOwner(c *Call) (proc.PID, error) {
	const process = 0
	switch {
	case c.Int(0) != process:
		return 0, abi.EINVAL
	case c.tid(1) == c.Thread.TID:
		return c.Thread.Process.PID, nil
	}
	return c.pid(1), nil
}

func sysGetpriority(c *Call) (uint64, error) {
	pid, err := niceOwner(c)
	if err != nil {
		return 0, err
	}
	d, err := proc.Describe(c.Task, &c.Ask, pid)
	return uint64(20 - d.Attributes.Nice), err
}

func sysSetpriority(c *Call) (uint64, error) {
	pid, err := niceOwner(c)
	if err != nil {
		return 0, err
	}
	return proc.Change(c.Task, &c.Ask, pid, setNice(max(-20, min(c.Int(2), 19))))
}
