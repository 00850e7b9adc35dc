package syscalls

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/proc"
)

func init() {
	codec.Register(setDumpable(false))
	declare(
		Syscall{Name: "capget", Run: sysCapget},
		Syscall{Name: "capset", Run: sysCapset, Gap: "guests have all of Linux's capabilities, and cannot give one up"},
		Syscall{Name: "chroot", Run: sysChroot, Gap: fixedMachine},
	)
	for _, name := range []string{"clock_settime", "settimeofday", "sethostname", "setdomainname", "mount", "umount2", "reboot"} {
		declare(Syscall{Name: name, Run: func(*Call) (uint64, error) { return 0, abi.EPERM }, Gap: fixedMachine})
	}
}

const fixedMachine = "no guest may change the machine: EPERM"

// sysChroot looks for the directory first, as Linux does for a caller who will be refused.
func sysChroot(c *Call) (uint64, error) {
	p, err := byPath.path(c)
	if err == nil {
		_, err = p.Directory(c.Task)
	}
	return 0, cmp.Or(err, error(abi.EPERM))
}

// rootCapabilities are the effective, permitted and inheritable sets: first their low words, then the high.
var rootCapabilities = [...]uint32{0xffffffff, 0xffffffff, 0, 0x1ff, 0x1ff, 0}

// capabilityHeader returns how much of rootCapabilities the caller's version of the interface has, and whose are meant.
func capabilityHeader(c *Call) (words int, tid proc.PID, err error) {
	const version1, version2, version3 = 0x19980330, 0x20071026, 0x20080522
	var header struct{ Version, TID int32 }
	switch err := c.Load(c.Args[0], &header); {
	case err != nil:
		return 0, 0, err
	case header.Version == version1:
		words = len(rootCapabilities) / 2
	case header.Version == version2 || header.Version == version3:
		words = len(rootCapabilities)
	default:
		c.Store(c.Args[0], int32(version3))
		return 0, 0, abi.EINVAL
	}
	return words, cmp.Or(header.TID, c.Thread.TID), nil
}

var capabilityWords = stateOf[int]()

func sysCapget(c *Call) (_ uint64, err error) {
	var tid proc.PID
	words := capabilityWords(c)
	if !c.Ask.Begun() {
		switch *words, tid, err = capabilityHeader(c); {
		case c.Args[1] == 0 && (err == nil || err == abi.EINVAL):
			return 0, nil // it only asks for the version
		case err != nil:
			return 0, err
		case tid < 0:
			return 0, abi.EINVAL
		}
	}
	if err = c.Ask.Do(c.Task, c.Node.ID, proc.Tune{TID: tid}); err == nil {
		c.Store(c.Args[1], rootCapabilities[:*words])
	}
	return 0, err
}

func sysCapset(c *Call) (uint64, error) {
	wanted := rootCapabilities
	words, tid, err := capabilityHeader(c)
	if err == nil && tid == c.Thread.TID {
		err = c.Load(c.Args[1], wanted[:words])
	}
	if err == nil && (tid != c.Thread.TID || wanted != rootCapabilities) {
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
