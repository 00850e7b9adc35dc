package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*pidFD)(nil), openPID{}, NamedPID{}, Named{}) }

// A pidFD is homed on the kernel that made its pid, which hears of the end wherever that happens. All
// the opens of one process share one.
type pidFD struct {
	caps.Inert
	pid           PID
	ended, reaped bool
	activity      ipc.Activity
	locks         fs.StreamLocks
}

// OpenPID is pidfd_open, for a pid that is not a thread's. It may return ErrWait.
func OpenPID(t *node.Task, ask *node.Ask, pid PID, flags uint32) (caps.Ticket, error) {
	return node.Do[caps.Ticket](t, ask, Of(t.Node).maker(pid), openPID{pid, flags})
}

type openPID struct {
	PID   PID
	Flags uint32
}

func (r openPID) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	if !k.taken[r.PID] && r.PID != Init {
		return nil, abi.ESRCH
	}
	if k.watched[r.PID] == nil {
		k.watched[r.PID] = &pidFD{pid: r.PID, ended: k.zombies[r.PID] != nil}
	}
	return caps.NewRoot(t.Node, k.watched[r.PID], r.Flags|abi.O_RDWR, "anon_inode:[pidfd]"), nil
}

// tellWatchers says that a process has ended, and perhaps that its number is free.
func (k *Table) tellWatchers(pid PID, reaped bool) {
	if f := k.watched[pid]; f != nil {
		f.ended, f.reaped = true, reaped
		f.activity.Onsets.Note(k.node, abi.POLLIN)
		f.activity.Changed()
	}
	if reaped {
		delete(k.watched, pid)
	}
}

func (f *pidFD) Poll(t *node.Task) caps.Readiness {
	return f.activity.Report(t, ipc.If(f.ended, abi.POLLIN)|ipc.If(f.reaped, abi.POLLHUP))
}

// NamedPID is the caps.Operation whose answer is Named.
type NamedPID struct{}

// Named is what a pidfd names. PID is 0 once that is free.
type Named struct {
	PID         PID
	Nonblocking bool
	Cap         caps.Cap
}

// Apply implements caps.Operation.
func (NamedPID) Apply(_ *node.Task, d *caps.Description) (any, error) {
	f, ok := d.File().(*pidFD)
	switch {
	case !ok || !d.Cap.Rights.Has(caps.MayWrite):
		return nil, abi.EBADF
	case f.reaped:
		return Named{}, nil
	}
	return Named{f.pid, d.Flags&abi.O_NONBLOCK != 0, d.Cap}, nil
}

// Locks is for package fs.
func (f *pidFD) Locks() *fs.StreamLocks { return &f.locks }

// Unlock implements caps.Locker.
func (f *pidFD) Unlock(t *node.Task, _ *caps.Call, process int32, through node.Name) error {
	return f.locks.Unlock(t, process, through)
}
