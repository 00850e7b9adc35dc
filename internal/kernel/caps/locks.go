package caps

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// Invariant: a lock does not outlast the capability through which it was taken. The close or the revoke that
// ends the capability drops it, after the last call on the capability has finished, and waits for that.

func init() { codec.Register(ownLocks{}, (*unlock)(nil)) }

// A Locker is a File that has advisory locks.
type Locker interface {
	// Unlock drops the locks on the file that a process owns, and those that were taken through the capability
	// with this LockName. Either may be zero. It returns nil or ErrWait. For a capability that was revoked,
	// it may come after Close.
	Unlock(t *node.Task, c *Call, process int32, through node.Name) error
}

// LockName names the capability in the locks that are taken through it. It stays when the capability moves.
func (d *Description) LockName(n *node.Node) node.Name {
	if d.lockName == (node.Name{}) {
		d.lockName = n.NewName()
	}
	return d.lockName
}

// A lastUnlock drops the locks of a capability that has ended.
type lastUnlock struct {
	file    Locker
	through node.Name
	call    Call
}

func (c *Closing) dropLocks(d *Description) {
	if d.lockName != (node.Name{}) {
		c.unlocks = append(c.unlocks, &lastUnlock{file: d.File().(Locker), through: d.lockName})
		d.lockName = node.Name{}
	}
}

// OwnLocks must come before a process takes a record lock. From then on, closing any of its
// descriptors calls Unlock on a File that is a Locker, as POSIX has it.
func (tb *Table) OwnLocks(t *node.Task, ask *node.Ask, owner int32) error {
	_, err := atHome[any](t, ask, tb, ownLocks{owner})
	return err
}

type ownLocks struct{ owner int32 }

func (o ownLocks) apply(t *node.Task, tb *Table) (any, error) {
	if tb.lockOwner != o.owner {
		if err := tb.reclaimAll(t); err != nil {
			return nil, err
		}
	}
	tb.lockOwner = o.owner
	return nil, nil
}

// unlock is no Operation, since closing a revoked capability drops the process's other locks on the file too,
// as any close does. The sender keeps a reference meanwhile.
type unlock struct {
	cap   Cap
	owner int32
	file  Locker
	call  Call
}

func (u *unlock) Serve(t *node.Task) (any, error) {
	if u.file == nil { // the description may leave while this waits
		d := part.Of(t.Node).description(u.cap)
		if u.file = d.locker; d.object != nil {
			u.file, _ = d.File().(Locker)
		}
	}
	if u.file == nil || u.cap.PathOnly {
		return nil, nil
	}
	return nil, u.file.Unlock(t, &u.call, u.owner, node.Name{})
}
