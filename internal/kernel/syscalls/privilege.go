package syscalls

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() {
	codec.Register(setDumpable(false), offerDescriptors(false))
	declare(
		Syscall{Name: "capget", Run: sysCapget},
		Syscall{Name: "capset", Run: sysCapset},
		Syscall{Name: "chroot", Run: sysChroot},
	)
	for _, name := range []string{"settimeofday", "reboot"} {
		declare(Syscall{Name: name, Run: func(*Call) (uint64, error) { return 0, abi.EPERM }, Gap: fixedMachine})
	}
}

const fixedMachine = "no guest may change the machine: EPERM"

func sysChroot(c *Call) (uint64, error) {
	p, err := byPath.path(c)
	if err != nil {
		return 0, err
	}
	if _, err := p.Directory(c.Task); err != nil {
		return 0, err
	} else if !c.Thread.Credentials.CapableWithin(abi.CAP_SYS_CHROOT) {
		return 0, abi.EPERM
	}
	dir, err := p.Enter(c.Task)
	if err != nil {
		return 0, err
	}
	return 0, c.Thread.Process.ChangeDirectory(c.Task, &c.Ask, dir, true)
}

// capabilityData is the effective, permitted and inheritable sets: first their low words, then the high.
type capabilityData [6]uint32

func (d *capabilityData) set(i int) cred.Set {
	return (cred.Set(d[i]) | cred.Set(d[i+3])<<32) & cred.All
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
	err = c.Thread.TakePIDs(&header.TID)
	return words, cmp.Or(header.TID, c.Thread.TID), err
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
	p := thread.Credentials.Get()
	for i, set := range []cred.Set{p.Effective, p.Permitted, p.Inheritable} {
		data[i], data[i+3] = uint32(set), uint32(set>>32)
	}
	c.Store(c.Args[1], data[:*words])
	return 0, nil
}

func sysCapset(c *Call) (uint64, error) {
	next := newCredentials(c)
	if c.Ask.Begun() {
		return c.become(*next, nil)
	}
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
	*next, err = c.Thread.Credentials.WithSets(data.set(0), data.set(1), data.set(2))
	return c.become(*next, err)
}

// controlCapabilities is prctl, for the options that concern them.
func controlCapabilities(c *Call) (uint64, error) {
	switch own, argument := c.Thread.Credentials, c.Args[1]; c.Int(0) {
	case abi.PR_SET_KEEPCAPS:
		if argument <= 1 {
			return c.become(own.WithKeepCaps(argument == 1))
		}
	case abi.PR_GET_KEEPCAPS:
		return truth(own.Get().Securebits&abi.SECBIT_KEEP_CAPS != 0), nil
	case abi.PR_SET_SECUREBITS:
		return c.become(own.WithSecurebits(argument))
	case abi.PR_GET_SECUREBITS:
		return uint64(own.Get().Securebits), nil
	case abi.PR_CAPBSET_READ:
		if argument <= abi.CAP_LAST_CAP {
			return truth(own.Get().Bounding.Has(int(argument))), nil
		}
	case abi.PR_CAPBSET_DROP:
		return c.become(own.WithoutBound(argument))
	case abi.PR_CAP_AMBIENT:
		return controlAmbient(c)
	}
	return 0, abi.EINVAL
}

func controlAmbient(c *Call) (uint64, error) {
	const isSet, raise, lower, clearAll = 1, 2, 3, 4
	switch own, capability := c.Thread.Credentials, c.Args[2]; {
	case capability > abi.CAP_LAST_CAP || c.Args[3]|c.Args[4] != 0:
	case c.Args[1] == isSet:
		return truth(own.Get().Ambient.Has(int(capability))), nil
	case c.Args[1] == raise:
		return c.become(own.WithAmbient(1<<capability, 0))
	case c.Args[1] == lower:
		return c.become(own.WithAmbient(0, 1<<capability))
	case c.Args[1] == clearAll && capability == 0:
		return c.become(own.WithAmbient(0, cred.All))
	}
	return 0, abi.EINVAL
}

// setDumpable is the Edit of PR_SET_DUMPABLE.
type setDumpable bool

func (dumpable setDumpable) Apply(a *proc.Attributes) (uint64, error) {
	a.Undumpable = !bool(dumpable)
	return 0, nil
}

// offerDescriptors is the Edit of PR_OFFER_DESCRIPTORS.
type offerDescriptors bool

func (offer offerDescriptors) Apply(a *proc.Attributes) (uint64, error) {
	a.OffersDescriptors = bool(offer)
	return 0, nil
}
