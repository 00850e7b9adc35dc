package syscalls

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() {
	codec.Register(setDumpable(false), setRoot{})
	declare(
		Syscall{Name: "capget", Run: sysCapget},
		Syscall{Name: "capset", Run: sysCapset, Gap: "only DAC_OVERRIDE, DAC_READ_SEARCH, CHOWN, MKNOD, SETPCAP, SYS_ADMIN, SYS_CHROOT, SYS_NICE and SYS_RESOURCE are ever asked for"},
		Syscall{Name: "chroot", Run: sysChroot, Gap: "/dev, /proc and /tmp cannot be mounted in the new root"},
	)
	for _, name := range []string{"clock_settime", "settimeofday", "sethostname", "setdomainname", "mount", "umount2", "reboot"} {
		declare(Syscall{Name: name, Run: func(*Call) (uint64, error) { return 0, abi.EPERM }, Gap: fixedMachine})
	}
}

const fixedMachine = "no guest may change the machine: EPERM"

func sysChroot(c *Call) (uint64, error) {
	p, err := byPath.path(c)
	if err != nil {
		return 0, err
	}
	dir, err := p.Directory(c.Task)
	if err != nil {
		return 0, err
	} else if !c.Thread.Capable(abi.CAP_SYS_CHROOT) {
		return 0, abi.EPERM
	}
	return c.Edit(&c.Ask, setRoot{dir})
}

type setRoot struct{ dir fs.Ref }

func (e setRoot) Apply(a *proc.Attributes) (uint64, error) {
	a.FS.Root = new(e.dir)
	return 0, nil
}

// capabilityData is the effective, permitted and inheritable sets: first their low words, then the high.
type capabilityData [6]uint32

func (d *capabilityData) set(i int) uint64 {
	return (uint64(d[i]) | uint64(d[i+3])<<32) & proc.AllPrivileges
}

// capabilityHeader returns how much of capabilityData the caller's version of the interface has, and whose are meant.
func capabilityHeader(c *Call) (words int, tid proc.PID, err error) {
	const version1, version2, version3 = 0x19980330, 0x20071026, 0x20080522
	var header struct{ Version, TID int32 }
	switch err := c.Load(c.Args[0], &header); {
	case err != nil:
		return 0, 0, err
	case header.Version == version1:
		words = len(capabilityData{}) / 2
	case header.Version == version2 || header.Version == version3:
		words = len(capabilityData{})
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
	thread, err := node.Do[proc.Tuned](c.Task, &c.Ask, c.Node.ID, proc.Tune{TID: tid})
	if err != nil {
		return 0, err
	}
	var data capabilityData
	p := thread.Privileges()
	for i, set := range []uint64{p.Effective, p.Permitted, p.Inheritable} {
		data[i], data[i+3] = uint32(set), uint32(set>>32)
	}
	c.Store(c.Args[1], data[:*words])
	return 0, nil
}

func sysCapset(c *Call) (uint64, error) {
	words, tid, err := capabilityHeader(c)
	if err != nil {
		return 0, err
	} else if tid != c.Thread.TID {
		return 0, abi.EPERM
	}
	var data capabilityData
	if err := c.Load(c.Args[1], data[:words]); err != nil {
		return 0, err
	}
	old := c.Thread.Privileges()
	next := proc.Privileges{Effective: data.set(0), Permitted: data.set(1), Inheritable: data.set(2), Bounding: old.Bounding}
	inheritable := old.Bounding
	if !c.Thread.Capable(abi.CAP_SETPCAP) {
		inheritable &= old.Permitted
	}
	if next.Permitted&^old.Permitted|next.Effective&^next.Permitted|next.Inheritable&^(old.Inheritable|inheritable) != 0 {
		return 0, abi.EPERM
	}
	c.Thread.SetPrivileges(next)
	return 0, nil
}

// dropBound is PR_CAPBSET_DROP.
func dropBound(t *proc.Thread, capability uint64) error {
	if !t.Capable(abi.CAP_SETPCAP) {
		return abi.EPERM
	} else if capability > abi.CAP_LAST_CAP {
		return abi.EINVAL
	}
	p := t.Privileges()
	p.Bounding &^= 1 << capability
	t.SetPrivileges(p)
	return nil
}

// setDumpable is the Edit of PR_SET_DUMPABLE.
type setDumpable bool

func (dumpable setDumpable) Apply(a *proc.Attributes) (uint64, error) {
	a.Undumpable = !bool(dumpable)
	return 0, nil
}
