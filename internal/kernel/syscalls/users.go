package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
)

// The calls on a thread's user and group ids.

func init() {
	for name, whose := range [...]idKind{userIDs, groupIDs} {
		id := [...]string{"uid", "gid"}[name]
		declare(
			Syscall{Name: "get" + id, Run: func(c *Call) (uint64, error) { return uint64(whose.of(c).Real), nil }},
			Syscall{Name: "gete" + id, Run: func(c *Call) (uint64, error) { return uint64(whose.of(c).Effective), nil }},
			Syscall{Name: "getres" + id, Run: whose.getThree},
			Syscall{Name: "set" + id, Run: func(c *Call) (uint64, error) { return whose.set(c, cred.SetID(c.id(0))) }},
			Syscall{Name: "setre" + id, Run: func(c *Call) (uint64, error) { return whose.set(c, cred.SetTwo(c.id(0), c.id(1))) }},
			Syscall{Name: "setres" + id, Run: func(c *Call) (uint64, error) { return whose.set(c, cred.SetThree(c.id(0), c.id(1), c.id(2))) }},
			Syscall{Name: "setfs" + id, Run: whose.setForFiles},
		)
	}
	declare(Syscall{Name: "getgroups", Run: sysGetgroups}, Syscall{Name: "setgroups", Run: sysSetgroups})
}

// id is argument i as a uid_t or a gid_t.
func (c *Call) id(i int) uint32 { return uint32(c.Args[i]) }

// become ends a call that has worked out new credentials, or a refusal. Every step must work out the same.
func (c *Call) become(next *cred.Credentials, err error) (uint64, error) {
	if err != nil {
		return 0, err
	}
	return 0, c.Thread.Become(&c.Ask, next)
}

type idKind bool

const userIDs, groupIDs idKind = false, true

func (kind idKind) of(c *Call) cred.IDs {
	if kind == groupIDs {
		return c.Thread.Credentials.Get().Group
	}
	return c.Thread.Credentials.Get().User
}

func (kind idKind) getThree(c *Call) (uint64, error) {
	ids := kind.of(c)
	for i, id := range []uint32{ids.Real, ids.Effective, ids.Saved} {
		c.Store(c.Args[i], id)
	}
	return 0, nil
}

func (kind idKind) set(c *Call, change cred.IDChange) (uint64, error) {
	if kind == groupIDs {
		return c.become(c.Thread.Credentials.ChangeGroup(change))
	}
	return c.become(c.Thread.Credentials.ChangeUser(change))
}

// setForFiles returns the old id, whether or not it refuses the new.
func (kind idKind) setForFiles(c *Call) (_ uint64, err error) {
	old := kind.of(c).FS
	if kind == groupIDs {
		_, err = kind.set(c, cred.SetFS(c.id(0)))
	} else {
		_, err = c.become(c.Thread.Credentials.ChangeFSUser(c.id(0)), nil)
	}
	return uint64(old), err
}

func sysGetgroups(c *Call) (uint64, error) {
	groups, room := c.Thread.Credentials.Get().Groups, c.Int(0)
	if room < 0 || room > 0 && room < len(groups) {
		return 0, abi.EINVAL
	} else if room > 0 && len(groups) > 0 {
		c.Store(c.Args[1], groups)
	}
	return uint64(len(groups)), nil
}

var newCredentials = stateOf[*cred.Credentials]()

func sysSetgroups(c *Call) (_ uint64, err error) {
	next, count := newCredentials(c), uint32(c.Args[0])
	switch {
	case c.Ask.Begun():
	case !c.Thread.Capable(abi.CAP_SETGID):
		return 0, abi.EPERM
	case count > abi.NGROUPS_MAX:
		return 0, abi.EINVAL
	default:
		groups := make([]uint32, count)
		if count > 0 {
			err = c.Load(c.Args[1], groups)
		}
		if err == nil {
			*next, err = c.Thread.Credentials.WithGroups(groups)
		}
	}
	return c.become(*next, err)
}
