package syscalls

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() {
	declare(
		Syscall{Name: "unshare", Run: sysUnshare, Gap: "only in a process with one thread; " + onlySomeNamespaces},
		Syscall{Name: "setns", Run: sysSetns, Gap: "only in a process with one thread"},
	)
	declareIoctl(ioctlNamespace, abi.NS_GET_USERNS, abi.NS_GET_PARENT, abi.NS_GET_NSTYPE, abi.NS_GET_OWNER_UID)
}

const onlySomeNamespaces = "no time namespaces"

// requireAlone refuses a thread that would stop sharing what its process's threads must.
func (c *Call) requireAlone() error {
	if err := c.needHome(); err != nil || c.Thread.Process.Solitary() && !c.Thread.Process.Shares() {
		return err
	}
	return abi.EINVAL
}

// learnMaps goes before each call of a thread whose user namespace may have been given a map since its last. It may return ErrWait.
func (c *Call) learnMaps() (err error) {
	if !c.knowsMaps {
		c.Thread.Credentials, err = namespace.Refresh(c.Task, c.Thread.Credentials)
		c.knowsMaps = err == nil
	}
	return err
}

type namespaceState struct {
	passage proc.Passage
	asks    [3]node.Ask
	opened  caps.Ticket
}

var namespaceStateOf = stateOf[namespaceState]()

// pass takes the caller through a Passage that prepare has made ready.
func (c *Call) pass(prepare func(*proc.Passage) error) (uint64, error) {
	if err := c.requireAlone(); err != nil {
		return 0, err
	}
	passage := &namespaceStateOf(c).passage
	err := prepare(passage)
	if c.knowsMaps = true; err == nil {
		err = passage.Enter(c.Thread)
	}
	if err != node.ErrWait {
		passage.Abandon(c.Node)
	}
	return 0, err
}

// sysUnshare has nothing to do for a lone thread but to make namespaces.
func sysUnshare(c *Call) (uint64, error) {
	const own = abi.CLONE_FS | abi.CLONE_FILES | abi.CLONE_THREAD | abi.CLONE_SIGHAND
	switch flags := c.Args[0]; {
	case flags&^(cred.NamespaceFlags|own) != 0:
		return 0, abi.EINVAL
	case flags&cred.NamespaceFlags != 0:
		return c.pass(func(p *proc.Passage) error { return p.Unshare(c.Thread, flags) })
	case flags != 0:
		return 0, c.requireAlone()
	}
	return 0, nil
}

// openNamespace returns the one that the descriptor in argument 0 opens, or EINVAL.
func openNamespace(c *Call) (namespace.ID, error) {
	return caps.Do[namespace.ID](c.Task, &namespaceStateOf(c).asks[0], c.Files(), c.Int(0), fs.NamespaceOf{})
}

func sysSetns(c *Call) (uint64, error) {
	if err := c.needHome(); err != nil {
		return 0, err
	}
	var ids [cred.NamespaceKinds]namespace.ID
	flags := uint64(uint32(c.Args[1]))
	id, err := openNamespace(c)
	if ids[namespace.Kind(id)] = id; err == abi.EINVAL {
		ids, err = namespacesOfPidfd(c, flags)
	} else if err == nil && flags != 0 && flags != namespace.Kind(id).Flag() {
		err = abi.EINVAL
	}
	if err != nil {
		return 0, err
	}
	return c.pass(func(p *proc.Passage) error { return p.Join(c.Thread, ids) })
}

// namespacesOfPidfd returns those that flags choose, of the process in argument 0.
func namespacesOfPidfd(c *Call, flags uint64) (ids [cred.NamespaceKinds]namespace.ID, _ error) {
	asks := &namespaceStateOf(c).asks
	named, err := namedPID(c, &asks[1], c.Int(0), abi.ESRCH)
	if err == abi.EBADF || err == nil && (flags == 0 || flags&^cred.NamespaceFlags != 0) {
		return ids, abi.EINVAL
	} else if err != nil {
		return ids, err
	}
	switch d, err := proc.Describe(c.Task, &asks[2], named.PID); {
	case err != nil:
		return ids, err
	case d.State == proc.Zombie:
		return ids, abi.ESRCH
	case !d.Attributes.MayBeInspectedBy(c.Thread.Credentials.ForTracing()):
		return ids, abi.EPERM
	default:
		for kind := range cred.NamespaceKinds {
			if flags&kind.Flag() != 0 {
				ids[kind] = namespace.Of(d.Attributes.FS.Job.Name(), d.Attributes.Credentials, kind)
			}
		}
		return ids, nil
	}
}

func ioctlNamespace(c *Call) (uint64, error) {
	s := namespaceStateOf(c)
	if s.opened.Cap != (caps.Cap{}) {
		return c.InstallOne(&c.Ask, abi.O_CLOEXEC, s.opened)
	}
	id, err := openNamespace(c)
	if err == abi.EINVAL {
		return 0, abi.ENOTTY
	} else if err != nil || c.Int(1) == abi.NS_GET_NSTYPE {
		return namespace.Kind(id).Flag(), err
	}
	described, err := namespace.Describe(c.Task, &s.asks[1], id)
	owner := described.Owner
	switch isUsers := namespace.Kind(id) == cred.UserKind; {
	case err != nil:
		return 0, err
	case namespace.Kind(id) == cred.PIDKind && c.Int(1) == abi.NS_GET_PARENT:
		if described.PIDs == nil || !described.PIDs.Parent.IsWithin(c.Thread.Credentials.PIDs()) {
			return 0, abi.EPERM
		}
		return s.openRelative(c, cred.PIDKind, described.PIDs.Parent.Name())
	case !isUsers && c.Int(1) != abi.NS_GET_USERNS:
		return 0, abi.EINVAL
	case c.Int(1) == abi.NS_GET_OWNER_UID:
		c.Store(c.Args[2], c.users().Show(cred.UserIDs, cmp.Or(owner, new(cred.UserNamespace)).Creator.UID))
		return 0, nil
	case isUsers && owner == nil:
		return 0, abi.EPERM
	case isUsers:
		owner = owner.Parent
	}
	if !owner.IsWithin(c.users()) {
		return 0, abi.EPERM
	}
	return s.openRelative(c, cred.UserKind, cmp.Or(owner, new(cred.UserNamespace)).ID)
}

// openRelative ends an ioctl that gives a descriptor for a namespace, where 0 stands for the first of the kind.
func (s *namespaceState) openRelative(c *Call, kind cred.NamespaceKind, id namespace.ID) (uint64, error) {
	a, err := c.Attributes()
	if err != nil {
		return 0, err
	}
	if s.opened, err = fs.OpenNamespace(c.Task, &s.asks[2], cmp.Or(id, namespace.First(node.Name{}, kind)), a.FS.Job.Name(), abi.O_RDONLY); err != nil {
		return 0, err
	}
	return ioctlNamespace(c)
}
