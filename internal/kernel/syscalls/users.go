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
			Syscall{Name: "set" + id, Run: whose.setter(1, func(ids []uint32) cred.IDChange { return cred.SetID(ids[0]) })},
			Syscall{Name: "setre" + id, Run: whose.setter(2, func(ids []uint32) cred.IDChange { return cred.SetTwo(ids[0], ids[1]) })},
			Syscall{Name: "setres" + id, Run: whose.setter(3, func(ids []uint32) cred.IDChange { return cred.SetThree(ids[0], ids[1], ids[2]) })},
			Syscall{Name: "setfs" + id, Run: whose.setForFiles},
		)
	}
	declare(Syscall{Name: "getgroups", Run: sysGetgroups}, Syscall{Name: "setgroups", Run: sysSetgroups})
}

// become ends a call that has worked out new credentials, or a refusal. Every step must work out the same.
func (c *Call) become(next *cred.Credentials, err error) (uint64, error) {
	if err != nil {
		return 0, err
	}
	return 0, c.Thread.Become(&c.Ask, next)
}

type idKind cred.IDKind

const userIDs, groupIDs = idKind(cred.UserIDs), idKind(cred.GroupIDs)

// of returns the caller's, as its user namespace has them.
func (kind idKind) of(c *Call) cred.IDs {
	ids := c.Thread.Credentials.Get().User
	if kind == groupIDs {
		ids = c.Thread.Credentials.Get().Group
	}
	return c.users().ShowIDs(cred.IDKind(kind), ids)
}

// setter is a call whose arguments are so many ids.
func (kind idKind) setter(count int, change func(ids []uint32) cred.IDChange) handler {
	return func(c *Call) (_ uint64, err error) {
		ids := make([]uint32, count)
		for i := range ids {
			if ids[i], err = c.users().Take(cred.IDKind(kind), uint32(c.Args[i])); err != nil {
				return 0, err
			}
		}
		return kind.set(c, change(ids))
	}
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
	id, _ := c.users().Take(cred.IDKind(kind), uint32(c.Args[0]))
	if kind == groupIDs {
		_, err = kind.set(c, cred.SetFS(id))
	} else {
		_, err = c.become(c.Thread.Credentials.ChangeFSUser(id), nil)
	}
	return uint64(old), err
}

func sysGetgroups(c *Call) (uint64, error) {
	groups, room := c.Thread.Credentials.Get().Groups, c.Int(0)
	if room < 0 || room > 0 && room < len(groups) {
		return 0, abi.EINVAL
	} else if room > 0 && len(groups) > 0 {
		c.Store(c.Args[1], c.users().ShowGroups(groups))
	}
	return uint64(len(groups)), nil
}

var newCredentials = stateOf[*cred.Credentials]()

func sysSetgroups(c *Call) (_ uint64, err error) {
	next, count := newCredentials(c), uint32(c.Args[0])
	switch {
	case c.Ask.Begun():
	case !c.Thread.Credentials.MaySetGroups():
		return 0, abi.EPERM
	case count > abi.NGROUPS_MAX:
		return 0, abi.EINVAL
	default:
		groups := make([]uint32, count)
		if count > 0 {
			err = c.Load(c.Args[1], groups)
		}
		for i, id := range groups {
			groups[i], _ = c.users().Take(cred.GroupIDs, id) // WithGroups refuses NoID
		}
		if err == nil {
			*next, err = c.Thread.Credentials.WithGroups(groups)
		}
	}
	return c.become(*next, err)
}
