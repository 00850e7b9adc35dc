// Package cred is who a thread is, and what Linux lets it do for that: its user and group ids, and its capabilities
// in the sense of capabilities(7), which have nothing to do with those of package caps.
//
// It has only rules, and no state. A thread's Credentials go with it when it moves, and with each request that it
// makes of a home, which checks them in the step that makes the change.
package cred

import (
	"math"
	"slices"

	"rookery/internal/abi"
)

// Credentials are never changed in place, so threads and messages may share them.
//
// nil stands for those of root, with every capability and no supplementary group. All methods accept it, and those
// that return Credentials prefer it. So a check costs root one comparison, and a message one byte.
type Credentials struct {
	User, Group IDs
	// Groups are the supplementary ones, in order.
	Groups                                               []uint32
	Effective, Permitted, Inheritable, Bounding, Ambient Set
	Securebits                                           uint32
	// Tenant stands for the user of the chip whose job this is, and never changes. Unless it is 0, no capability gives
	// any right over the threads of another.
	Tenant uint64
	// Namespaces is nil while all are those in which the job began.
	Namespaces *[NamespaceKinds]Namespace
	// BornIn is nil unless Namespaces is set: see PIDs.
	BornIn *PIDNamespace
}

// IDs are the four that a thread has of a user, or of a group. FS is the one for files.
type IDs struct{ Real, Effective, Saved, FS uint32 }

// NoID is -1, with which a call leaves an id as it is.
const NoID = math.MaxUint32

// A Set has a bit for each capability.
type Set uint64

// All is the set of all that there are.
const All Set = 1<<(abi.CAP_LAST_CAP+1) - 1

// Has reports whether a capability is in the set.
func (s Set) Has(capability int) bool { return s>>capability&1 != 0 }

// An Owner is the user and the group of a file.
type Owner struct{ UID, GID uint32 }

var root = Credentials{Effective: All, Permitted: All, Bounding: All}

// Login returns the credentials with which a user's first program is started.
func Login(user Owner, groups []uint32) *Credentials {
	c := root
	c.User, c.Group, c.Groups = same(user.UID), same(user.GID), slices.Sorted(slices.Values(groups))
	if user.UID != 0 {
		c.Effective, c.Permitted = 0, 0
	}
	return c.freeze()
}

func same(id uint32) IDs { return IDs{id, id, id, id} }

// Get returns a copy to read, or to change.
func (c *Credentials) Get() Credentials {
	if c == nil {
		return root
	}
	return *c
}

func (c Credentials) freeze() *Credentials {
	if c.User == root.User && c.Group == root.Group && len(c.Groups) == 0 &&
		c.Effective&c.Permitted&c.Bounding == All && c.Inheritable|c.Ambient == 0 && c.Securebits == 0 && c.Tenant == 0 && c.Namespaces == nil {
		return nil
	}
	return &c
}

// Capable reports whether the thread has a capability over the whole chip, as none does in a user namespace that a guest has made.
func (c *Credentials) Capable(capability int) bool {
	return c == nil || c.Effective.Has(capability) && c.Users() == nil
}

// Owner is who owns the files that the thread makes.
func (c *Credentials) Owner() Owner {
	if c == nil {
		return Owner{}
	}
	return Owner{c.User.FS, c.Group.FS}
}

// Real is who the thread is said to be, to those to whom it sends a signal or a message.
func (c *Credentials) Real() Owner {
	if c == nil {
		return Owner{}
	}
	return Owner{c.User.Real, c.Group.Real}
}

// Acting are its effective ids.
func (c *Credentials) Acting() Owner {
	if c == nil {
		return Owner{}
	}
	return Owner{c.User.Effective, c.Group.Effective}
}

// InGroup reports whether files of a group count as the thread's.
func (c *Credentials) InGroup(gid uint32) bool {
	if c == nil {
		return gid == 0
	}
	_, listed := slices.BinarySearch(c.Groups, gid)
	return listed || gid == c.Group.FS
}

// ForAccess returns those by which access(2) goes: the real ids, in place of the ones for files.
func (c *Credentials) ForAccess() *Credentials {
	if c == nil {
		return nil
	}
	next := *c
	next.User.FS, next.Group.FS = c.User.Real, c.Group.Real
	switch {
	case c.Securebits&abi.SECBIT_NO_SETUID_FIXUP != 0:
	case c.User.Real == c.Users().root():
		next.Effective = c.Permitted
	default:
		next.Effective = 0
	}
	return next.freeze()
}

// Differs reports whether a change from old is one after which the process may hold what its user must not see.
func (c *Credentials) Differs(old *Credentials) bool {
	return c.Acting() != old.Acting() || c.Owner() != old.Owner() || c.Get().Permitted&^old.Get().Permitted != 0
}
