package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A job's stream that is a file is locked on the host too, where each owner has an open file of its own. So its locks exclude
// the host's programs, and other jobs that write the same file.
//
// Invariant: while the job has a client, a lock is on the host before it is on the chip.

// An OutsideLock is one call on such a file.
type OutsideLock struct {
	// The owner is a process, or else the open file with this name. Root says that this is the host's own.
	PID  int32
	File node.Name
	Root bool
	// Type is abi.F_RDLCK and so on. Whole says that the lock is flock's.
	Type        int16
	Whole, Test bool
	First, Last int64
	// Waits says that the call would wait for another holder.
	Waits bool
}

// LockedOutside is a File, with StreamLocks, whose locks a host holds too.
type LockedOutside interface {
	// LockOutside does not wait for the holder of a lock that is in the way. It returns that lock with EAGAIN.
	LockOutside(t *node.Task, c *caps.Call, l OutsideLock) (abi.Flock, error)
}

// rootLockedOutside is a LockedOutside that takes only the locks which its root description owns.
type rootLockedOutside interface{ LocksOnlyRootOutside() }

// ownedLocks is what a regular file's root description may own in its folder.
type ownedLocks struct {
	asking        int
	whole, ranges bool
}

// OwnsLocks reports whether a description may own a lock in its folder, or is asking for one. No other description can be given that.
func OwnsLocks(d *caps.Description) bool {
	file, isRegular := d.File().(*regular)
	return isRegular && !d.Cap.Derived && file.owned != ownedLocks{}
}

// askOwned is Ask.Do for a lock that the description is to own. It has note record a change that has been made.
func askOwned(t *node.Task, d *caps.Description, ask *node.Ask, request *setLock, note func(*ownedLocks)) (any, error) {
	owned := new(ownedLocks)
	if file, isRegular := d.File().(*regular); isRegular && !d.Cap.Derived {
		owned = &file.owned
	}
	if !ask.Begun() {
		owned.asking++
	}
	answer, err := node.Do[any](t, ask, lockHome(t.Node, request.File), request)
	if err != node.ErrWait {
		owned.asking--
	}
	if err == nil && !request.Test {
		note(owned)
	}
	return answer, err
}

// isLockedOutside reports whether a lock of a process, or with pid 0 of the open file, goes to a LockedOutside.
func isLockedOutside(d *caps.Description, pid int32) bool {
	if _, only := d.File().(rootLockedOutside); only {
		return pid == 0 && !d.Cap.Derived
	}
	_, outside := d.File().(LockedOutside)
	return outside
}

// An outsideLocking is a setLock for such a file, at its home.
type outsideLocking struct {
	request      setLock
	call, stat   caps.Call
	pause, until int64
	// heldOutside says that the host has agreed, and that the chip has yet to.
	heldOutside bool
}

func (o *outsideLocking) step(t *node.Task, d *caps.Description) (any, error) {
	r := &o.request
	if r.outside == (fileNumber{}) {
		stat, err := d.File().Stat(t, &o.stat)
		if err == node.ErrWait {
			return nil, err
		}
		r.outside = numberOf(stat)
	}
	// The chip knows the holder of a record lock, and finds deadlocks. But flock gives up its old lock even if it fails.
	if !o.heldOutside && (r.Lock.Whole || !r.isBarred(t.Node)) {
		r.leaveLine(t.Node)
		r.passTurn(t.Node)
		obstacle, err := o.lockOutside(t, d)
		if err != node.ErrWait && err != nil && r.wait != nil {
			r.wait.end(t.Node)
		}
		if err == abi.EAGAIN && r.Test {
			return obstacle, nil
		} else if err != nil {
			return nil, err
		}
		o.heldOutside = true
	}
	return r.Serve(t)
}

// A fileNumber is what /proc/locks calls a stream or a file that is LockedOutside, whose locks are filed under a name of their own. It is zero for any other.
type fileNumber struct {
	device, inode uint64
	mode          uint32
}

// streamNumber is zero unless the file is a pipe, a socket or the like.
func streamNumber(d *caps.Description) fileNumber {
	if stream, isStream := d.File().(Unnamed); isStream {
		return numberOf(*stream.Inode())
	}
	return fileNumber{}
}

func numberOf(st abi.Stat) fileNumber { return fileNumber{st.Dev, st.Ino, st.Mode} }

func (r *setLock) isBarred(n *node.Node) bool {
	lt := part.Of(n).locks[r.File.key()]
	return lt != nil && slices.ContainsFunc(lt.locks, r.Lock.conflicts)
}

func (o *outsideLocking) lockOutside(t *node.Task, d *caps.Description) (abi.Flock, error) {
	r, l := &o.request, o.request.Lock
	if t.Node.Now() < o.until {
		if t.Interrupted() {
			return abi.Flock{}, abi.ERESTARTSYS
		}
		t.Awaits(node.AwaitsEvent)
		return abi.Flock{}, t.WakeAt(o.until)
	}
	obstacle, err := d.File().(LockedOutside).LockOutside(t, &o.call, OutsideLock{
		PID: l.Owner.PID, File: l.Owner.File, Root: l.Owner.PID == 0 && !d.Cap.Derived,
		Type: l.Type, Whole: l.Whole, Test: r.Test, First: l.First, Last: l.Last, Waits: r.Wait,
	})
	if err != abi.EAGAIN || r.Test {
		return obstacle, err
	}
	if l.Type = abi.F_UNLCK; l.Whole {
		_, _ = (&setLock{File: r.File, Lock: l}).step(t) // as the host has. Nothing bars that
	}
	if !r.Wait {
		return obstacle, err
	}
	o.call, o.pause = caps.Call{}, min(max(2*o.pause, leastLockPause), mostLockPause)
	o.until = t.Node.Now() + o.pause
	return o.lockOutside(t, d)
}
