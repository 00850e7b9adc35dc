package cred

import (
	"slices"

	"rookery/internal/abi"
)

// The set*id calls. Users and groups have the same rules, but only a change of user changes capabilities.

// An IDChange is one of those calls. privileged says that the thread has CAP_SETUID, or CAP_SETGID.
type IDChange func(old IDs, privileged bool) (IDs, error)

// SetID is setuid.
func SetID(id uint32) IDChange {
	return func(old IDs, privileged bool) (IDs, error) {
		switch {
		case id == NoID:
			return old, abi.EINVAL
		case privileged:
			return same(id), nil
		case id != old.Real && id != old.Saved:
			return old, abi.EPERM
		}
		return IDs{old.Real, id, old.Saved, id}, nil
	}
}

// SetTwo is setreuid.
func SetTwo(real, effective uint32) IDChange {
	return func(old IDs, privileged bool) (IDs, error) {
		if !privileged && (real != NoID && real != old.Real && real != old.Effective || !old.allow(effective)) {
			return old, abi.EPERM
		}
		next := old.with(real, effective, NoID)
		if real != NoID || effective != NoID && effective != old.Real {
			next.Saved = next.Effective
		}
		return next, nil
	}
}

// SetThree is setresuid.
func SetThree(real, effective, saved uint32) IDChange {
	return func(old IDs, privileged bool) (IDs, error) {
		if !privileged && !(old.allow(real) && old.allow(effective) && old.allow(saved)) {
			return old, abi.EPERM
		}
		next := old.with(real, effective, saved)
		if effective == NoID && next.Real == old.Real && next.Saved == old.Saved {
			return old, nil
		}
		return next, nil
	}
}

// SetFS is setfsuid, which refuses without a word.
func SetFS(id uint32) IDChange {
	return func(ids IDs, privileged bool) (IDs, error) {
		if id != NoID && (privileged || ids.allow(id)) {
			ids.FS = id
		}
		return ids, nil
	}
}

// allow reports whether id is one that takes no privilege to ask for.
func (ids IDs) allow(id uint32) bool { return id == NoID || ids.Has(id) }

// Has reports whether id is the real, the effective or the saved one.
func (ids IDs) Has(id uint32) bool { return id == ids.Real || id == ids.Effective || id == ids.Saved }

func (ids IDs) with(real, effective, saved uint32) IDs {
	effective = Choose(effective, ids.Effective)
	return IDs{Choose(real, ids.Real), effective, Choose(saved, ids.Saved), effective}
}

// Choose returns id, unless that is NoID.
func Choose(id, otherwise uint32) uint32 {
	if id == NoID {
		return otherwise
	}
	return id
}

// ChangeGroup returns the credentials that follow from a change of the group ids.
func (c *Credentials) ChangeGroup(change IDChange) (_ *Credentials, err error) {
	next := c.Get()
	next.Group, err = change(next.Group, c.CapableWithin(abi.CAP_SETGID))
	return next.freeze(), err
}

// ChangeUser is ChangeGroup for the user ids. Capabilities go when root does, and come back with it.
func (c *Credentials) ChangeUser(change IDChange) (_ *Credentials, err error) {
	next := c.Get()
	old := next.User
	next.User, err = change(old, c.CapableWithin(abi.CAP_SETUID))
	if next.Securebits&abi.SECBIT_NO_SETUID_FIXUP != 0 {
		return next.freeze(), err
	}
	if root := c.Users().root(); old.Has(root) && !next.User.Has(root) {
		next.Ambient = 0
		if next.Securebits&abi.SECBIT_KEEP_CAPS == 0 {
			next.Permitted, next.Effective = 0, 0
		}
	}
	next.follow(old.Effective, next.User.Effective, All)
	return next.freeze(), err
}

// forFiles are the capabilities that follow the id for files.
const forFiles Set = 1<<abi.CAP_CHOWN | 1<<abi.CAP_DAC_OVERRIDE | 1<<abi.CAP_DAC_READ_SEARCH | 1<<abi.CAP_FOWNER | 1<<abi.CAP_FSETID |
	1<<abi.CAP_LINUX_IMMUTABLE | 1<<abi.CAP_MKNOD | 1<<abi.CAP_MAC_OVERRIDE

// ChangeFSUser is setfsuid.
func (c *Credentials) ChangeFSUser(id uint32) *Credentials {
	next := c.Get()
	old := next.User
	next.User, _ = SetFS(id)(old, c.CapableWithin(abi.CAP_SETUID))
	if next.Securebits&abi.SECBIT_NO_SETUID_FIXUP == 0 {
		next.follow(old.FS, next.User.FS, forFiles)
	}
	return next.freeze()
}

// follow lowers some capabilities if an id has ceased to be root's, and raises them if it has become that.
func (c *Credentials) follow(old, next uint32, which Set) {
	switch root := c.Users().root(); {
	case old == root && next != root:
		c.Effective &^= which
	case old != root && next == root:
		c.Effective |= which & c.Permitted
	}
}

// MostGroups is how many there is room for. They go with each of a thread's requests, and count against no allowance.
const MostGroups = 1024

// WithGroups is setgroups, for a thread that may call it. It keeps the slice.
func (c *Credentials) WithGroups(groups []uint32) (*Credentials, error) {
	if slices.Contains(groups, NoID) {
		return c, abi.EINVAL
	} else if len(groups) > MostGroups {
		return c, abi.ENOMEM
	}
	slices.Sort(groups)
	next := c.Get()
	next.Groups = groups
	return next.freeze(), nil
}
