package syscalls

import (
	"strings"

	"rookery/internal/abi"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/sysctl"
)

func init() {
	const gap = "each job begins in a UTS namespace of its own"
	declare(
		Syscall{Name: "uname", Run: sysUname},
		Syscall{Name: "sethostname", Run: setMachineName(sysctl.Hostname), Gap: gap},
		Syscall{Name: "setdomainname", Run: setMachineName(sysctl.Domainname), Gap: gap},
	)
}

// settings returns those of the caller's job. It may have to wait, but not once the call's Ask has begun, when they no longer matter.
func (c *Call) settings() (*sysctl.Values, error) {
	if values := sysctl.Unchanged(c.Node); values != nil {
		return values, nil
	} else if c.Ask.Begun() {
		return sysctl.Of(c.Node, node.Name{}), nil
	}
	a, err := c.Attributes()
	if err != nil {
		return nil, err
	}
	return sysctl.Of(c.Node, a.FS.Job.Name()), nil
}

func sysUname(c *Call) (uint64, error) {
	if failpoint.On(failpoint.PanicInUname) && c.Node.ID == 2 {
		panic("planted in uname")
	}
	values, err := c.settings()
	if err != nil {
		return 0, err
	}
	names := namespace.MachineNames(values.Texts[:])
	if id := c.Thread.Credentials.Namespace(cred.UTSKind).ID; id != 0 {
		if names, err = namespace.Value[namespace.MachineNames](c.Task, id); err != nil {
			return 0, err
		}
	}
	var fields [6][abi.HOST_NAME_MAX + 1]byte
	release := values.Texts[sysctl.Release]
	if c.Thread.Personality&abi.UNAME26 != 0 {
		release = abi.OldKernelRelease
	}
	for i, text := range []string{"Linux", names[sysctl.Hostname], release, abi.KernelVersion, "riscv64", names[sysctl.Domainname]} {
		copy(fields[i][:], text)
	}
	c.Store(c.Args[0], &fields)
	return 0, nil
}

func setMachineName(which sysctl.Text) handler {
	return func(c *Call) (uint64, error) {
		if c.Ask.Begun() {
			return 0, c.Ask.Do(c.Task, 0, nil)
		} else if !c.Thread.Credentials.Administers(cred.UTSKind) {
			return 0, abi.EPERM
		} else if uint32(c.Args[1]) > abi.HOST_NAME_MAX {
			return 0, abi.EINVAL
		}
		a, err := c.Attributes()
		b := make([]byte, uint32(c.Args[1]))
		if err == nil {
			err = c.Mem.Read(c.Args[0], b)
		}
		if err != nil {
			return 0, err
		}
		name, _, _ := strings.Cut(string(b), "\x00")
		return 0, namespace.SetName(c.Task, &c.Ask, a.FS.Job.Name(), c.Thread.Credentials, which, name)
	}
}
