package cred

import "rookery/internal/abi"

// Which namespaces a thread is in, and what its capabilities are worth in each. Package namespace has their state.

// A NamespaceKind is one of those that a chip has.
type NamespaceKind uint8

// The kinds, in the order in which one call makes them.
const (
	UserKind NamespaceKind = iota
	MountKind
	UTSKind
	IPCKind
	NetworkKind
	PIDKind
	CgroupKind
	NamespaceKinds
)

var namespaceKinds = [NamespaceKinds]struct {
	name string
	flag uint64
}{
	UserKind: {"user", abi.CLONE_NEWUSER}, MountKind: {"mnt", abi.CLONE_NEWNS}, UTSKind: {"uts", abi.CLONE_NEWUTS},
	IPCKind: {"ipc", abi.CLONE_NEWIPC}, NetworkKind: {"net", abi.CLONE_NEWNET}, PIDKind: {"pid", abi.CLONE_NEWPID},
	CgroupKind: {"cgroup", abi.CLONE_NEWCGROUP},
}

// NamespaceFlags has the Flag of every kind.
const NamespaceFlags = abi.CLONE_NEWUSER | abi.CLONE_NEWNS | abi.CLONE_NEWUTS | abi.CLONE_NEWIPC | abi.CLONE_NEWNET | abi.CLONE_NEWPID | abi.CLONE_NEWCGROUP

// String is its name in /proc/PID/ns.
func (k NamespaceKind) String() string { return namespaceKinds[k].name }

// Flag is that of clone.
func (k NamespaceKind) Flag() uint64 { return namespaceKinds[k].flag }

// A NamespaceID names one for ever, across the chip. In Credentials, 0 stands for the one in which the job began.
type NamespaceID uint64

// A Namespace is as much of one as decides who has power over it.
type Namespace struct {
	ID NamespaceID
	// Owner is the user namespace in which it was made. A user namespace is its own.
	Owner *UserNamespace
	// PIDs is set for that kind alone.
	PIDs *PIDNamespace
}

// A UserNamespace is never changed in place. nil stands for the first, in which all ids are the chip's own.
//
// Each of its maps is written once. So a copy is never wrong, and at worst lacks one: see Unfinished.
type UserNamespace struct {
	ID      NamespaceID
	Parent  *UserNamespace
	Creator Owner
	Maps    [2]IDMap // by IDKind
	// GroupsDenied forbids setgroups, and MayMapRoot says that the creator had CAP_SETFCAP.
	GroupsDenied, MayMapRoot bool
}

// Is reports whether two are copies of the same.
func (u *UserNamespace) Is(other *UserNamespace) bool {
	return u == other || u != nil && other != nil && u.ID == other.ID
}

// IsWithin reports whether it is another, or was made beneath that.
func (u *UserNamespace) IsWithin(other *UserNamespace) bool {
	return u.Is(other) || u != nil && u.Parent.IsWithin(other)
}

// Unfinished reports whether there may be a newer copy.
func (u *UserNamespace) Unfinished() bool {
	return u != nil && (u.Maps[UserIDs] == nil || u.Maps[GroupIDs] == nil)
}

// Namespace returns the thread's of a kind, or for PIDKind its children's.
func (c *Credentials) Namespace(kind NamespaceKind) Namespace {
	if c == nil || c.Namespaces == nil {
		return Namespace{}
	}
	return c.Namespaces[kind]
}

// Users returns the thread's user namespace.
func (c *Credentials) Users() *UserNamespace { return c.Namespace(UserKind).Owner }

// In returns the credentials with another namespace, or a newer copy, and no other change.
func (c *Credentials) In(kind NamespaceKind, namespace Namespace) *Credentials {
	var all [NamespaceKinds]Namespace
	next := c.Get()
	if next.Namespaces != nil {
		all = *next.Namespaces
	}
	if all[kind], next.Namespaces = namespace, &all; all == [NamespaceKinds]Namespace{} {
		next.Namespaces = nil
	}
	return next.freeze()
}

// Join returns those of a thread that has entered a user namespace, where it has every capability.
func (c *Credentials) Join(u *UserNamespace) *Credentials {
	next := c.Get()
	next.Effective, next.Permitted, next.Bounding, next.Inheritable, next.Ambient, next.Securebits = All, All, All, 0, 0, 0
	return next.In(UserKind, Namespace{ID: u.ID, Owner: u})
}

// NewUsers returns a user namespace within the thread's.
func (c *Credentials) NewUsers(id NamespaceID) (*UserNamespace, error) {
	const deepest = 32
	parent, depth := c.Users(), 0
	for u := parent; u != nil; u = u.Parent {
		depth++
	}
	if depth > deepest {
		return nil, abi.ENOSPC
	} else if !parent.Knows(c.Acting()) {
		return nil, abi.EPERM
	}
	return &UserNamespace{
		ID: id, Parent: parent, Creator: c.Acting(), GroupsDenied: parent != nil && parent.GroupsDenied, MayMapRoot: c.CapableWithin(abi.CAP_SETFCAP),
	}, nil
}

// CapableWithin reports whether the thread has a capability in its own user namespace.
func (c *Credentials) CapableWithin(capability int) bool {
	return c == nil || c.Effective.Has(capability)
}

// CapableIn reports whether it has one in any user namespace. A user has all in those that it has made, and beneath.
func (c *Credentials) CapableIn(u *UserNamespace, capability int) bool {
	own := c.Users()
	for ; !u.Is(own); u = u.Parent {
		if u == nil {
			return false
		} else if u.Parent.Is(own) && u.Creator.UID == c.Acting().UID {
			return true
		}
	}
	return c.CapableWithin(capability)
}

// capableOver reports whether a capability of the thread's counts for the files of an owner.
func (c *Credentials) capableOver(owner Owner, capability int) bool {
	return c == nil || c.Effective.Has(capability) && c.Users().Knows(owner)
}

// Administers reports whether the thread may change its namespace of a kind.
func (c *Credentials) Administers(kind NamespaceKind) bool {
	return c.CapableIn(c.Namespace(kind).Owner, abi.CAP_SYS_ADMIN)
}

// MaySetGroups reports whether the thread may call setgroups.
func (c *Credentials) MaySetGroups() bool {
	u := c.Users()
	return c.CapableWithin(abi.CAP_SETGID) && (u == nil || u.Maps[GroupIDs] != nil && !u.GroupsDenied)
}
