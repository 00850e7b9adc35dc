package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() { codec.Register((*inherited)(nil), (*inheritedCall)(nil)) }

// A HostDescription is an open file description of the host's, which other programs there share. Its methods are steps, as a File's are.
type HostDescription interface {
	// Read and Write happen at its offset, and set that of the Call to where that was.
	Read(t *node.Task, c *caps.Call, size int) ([]byte, error)
	Write(t *node.Task, c *caps.Call, data []byte) (int, error)
	caps.HostShared
	caps.FlagsShared
	Syncer
	LockedOutside
	Close(t *node.Task, c *caps.Call) error
}

// An inherited is a regular file of a live folder that a job has been given open, or has opened and then passed on to a program of the host's.
//
// Invariant: whatever belongs to the description is done by the host's, and not by a copy: reads and writes at its offset, seeks, and the
// locks that it owns. Whatever belongs to the file goes through the folder.
type inherited struct {
	handle
	file  *regular
	keeps caps.Ticket // that open, and on this kernel. It is zero if the job has opened it, and this has taken its place
	host  HostDescription
	locks StreamLocks // of the description
	syncs int         // that are in progress
}

// Inherit returns a capability with these flags and this offset, for a host's description of a file that this kernel has just opened. It uses the
// ticket up. A file that is no regular one on the chip, as in /proc, is returned as it is.
func Inherit(n *node.Node, file caps.Ticket, flags uint32, offset int64, host HostDescription) caps.Ticket {
	d, _ := caps.Find(n, file.Cap)
	if d == nil {
		return file
	}
	open, isRegular := d.File().(*regular)
	if !isRegular {
		return file
	}
	root := caps.NewRoot(n, &inherited{handle: handle{opened: open.opened}, file: open, keeps: file, host: host}, flags|abi.O_LARGEFILE, d.Path())
	d, _ = caps.Find(n, root.Cap)
	d.Offset = offset
	return root
}

// ShareWithHost is for a root description of which HostName has given a path, that owns no lock, and whose offset the caller has. The host's has the same one.
func ShareWithHost(d *caps.Description, host HostDescription) {
	open := d.File().(*regular)
	d.Wrap(&inherited{handle: handle{opened: open.opened}, file: open, host: host})
}

// StopSharing undoes ShareWithHost, unless the host's description has been asked for a lock, or is being synced. The caller has the offset.
func StopSharing(d *caps.Description, offset int64) bool {
	f := d.File().(*inherited)
	if f.locks.Used() || f.syncs > 0 {
		return false
	}
	d.Wrap(f.file)
	d.Offset = offset
	return true
}

// HostDescriptionOf returns nil unless a description is a folder's file, and the host's own.
func HostDescriptionOf(d *caps.Description) HostDescription {
	if f, is := d.File().(*inherited); is && !d.Cap.Derived {
		return f.host
	}
	return nil
}

func (f *inherited) wraps() bool { return f.keeps.Cap == caps.Cap{} }

func (f *inherited) base() *handle {
	if f.wraps() {
		return &f.file.handle
	}
	return &f.handle
}

// regularOf sees through ShareWithHost.
func regularOf(d *caps.Description) (*regular, bool) {
	if f, is := d.File().(*inherited); is && f.wraps() {
		return f.file, true
	}
	file, is := d.File().(*regular)
	return file, is
}

// An inheritedCall is the state of a call that takes several others, each of which may be stepped again after it has ended.
type inheritedCall struct {
	file, host caps.Call
}

func inheritedCallOf(c *caps.Call) *inheritedCall {
	if _, begun := c.State.(*inheritedCall); !begun { // the file alone may have begun it, before ShareWithHost
		c.State = &inheritedCall{file: caps.Call{State: c.State}}
	}
	return c.State.(*inheritedCall)
}

func (f *inherited) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	if c.AtRootOffset {
		return f.host.Read(t, c, size)
	}
	return f.file.Read(t, c, size)
}

func (f *inherited) Write(t *node.Task, c *caps.Call, data []byte) (int, error) {
	if c.AtRootOffset {
		return f.host.Write(t, c, data)
	}
	return f.file.Write(t, c, data)
}

// EndSeries implements caps.Excluder, for writes by position.
func (f *inherited) EndSeries(id node.Name) (node.ID, node.Notice) { return f.file.EndSeries(id) }

// EndWriting implements caps.WriteEnder.
func (f *inherited) EndWriting(n *node.Node) {
	if f.wraps() {
		f.file.EndWriting(n)
	}
}

// Size implements caps.Sized.
func (f *inherited) Size(t *node.Task, c *caps.Call) (int64, error) { return f.file.Size(t, c) }

// SeekHole implements caps.Sparse.
func (f *inherited) SeekHole(t *node.Task, c *caps.Call, offset int64, hole bool) (int64, error) {
	return f.file.SeekHole(t, c, offset, hole)
}

// FlagsChanged implements caps.FlagsShared.
func (f *inherited) FlagsChanged(n *node.Node, before, after uint32) {
	f.host.FlagsChanged(n, before, after)
}

// SeekOnHost implements caps.HostShared.
func (f *inherited) SeekOnHost(t *node.Task, c *caps.Call, offset int64, whence int) (int64, error) {
	return f.host.SeekOnHost(t, c, offset, whence)
}

// Distant implements caps.Distant.
func (f *inherited) Distant() {}

// Map implements caps.Mapper.
func (f *inherited) Map(t *node.Task, c *caps.Call) (vm.Source, error) { return f.file.Map(t, c) }

// Sync implements Syncer.
func (f *inherited) Sync(t *node.Task, c *caps.Call) error {
	if _, begun := c.State.(*inheritedCall); !begun {
		f.syncs++
	}
	call := inheritedCallOf(c)
	err := f.file.Sync(t, &call.file)
	if err == nil {
		err = f.host.Sync(t, &call.host)
	}
	if err != node.ErrWait {
		f.syncs--
	}
	return err
}

// LockOutside implements LockedOutside.
func (f *inherited) LockOutside(t *node.Task, c *caps.Call, l OutsideLock) (abi.Flock, error) {
	return f.host.LockOutside(t, c, l)
}

// LocksOnlyRootOutside implements rootLockedOutside. The folder has all other locks.
func (f *inherited) LocksOnlyRootOutside() {}

// Locks is for lockable.
func (f *inherited) Locks() *StreamLocks { return &f.locks }

// Unlock implements caps.Locker.
func (f *inherited) Unlock(t *node.Task, c *caps.Call, process int32, through node.Name) error {
	if err := f.locks.Unlock(t, process, through); err != nil {
		return err
	}
	return f.handle.Unlock(t, c, process, through)
}

func (f *inherited) Close(t *node.Task, c *caps.Call) error {
	call := inheritedCallOf(c)
	if err := f.host.Close(t, &call.host); err != nil {
		return err
	} else if f.wraps() {
		call.file.Flags = c.Flags
		return f.file.Close(t, &call.file)
	}
	f.keeps.Drop(t.Node)
	return nil
}
