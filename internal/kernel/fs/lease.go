package fs

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A lease is a watch for opens. It is first made known to every kernel, and only then are the file's opens counted. An open
// looks for leases both before and after it is counted.
//
// Invariant: of a lease and an open that conflict, either the lease is refused or the open does not return until it is broken.

func init() { codec.Register((*SetLease)(nil), GetLease{}, countOpens{}, opens{}, (*breakLease)(nil)) }

// LeaseBreakTime is how long a holder has to give a lease up.
const LeaseBreakTime = 45 * node.Second

type lease struct {
	// target differs from kind while the lease is being broken, until the deadline.
	kind, target int
	deadline     int64
	taker        int32 // the process that asked for it
	changed      node.Queue
}

func (l *lease) set(kind int) {
	if kind != abi.F_RDLCK || l.kind == l.target || l.target != abi.F_UNLCK {
		l.target = kind
	}
	l.kind = kind
	l.changed.WakeAll()
}

// SetLease is the Operation of F_SETLEASE.
type SetLease struct {
	Asker
	Kind int

	old              int
	announce, census node.Round
	readers          readerSearch
	file             Ref
	open             origin
}

// Apply implements caps.Operation.
func (op *SetLease) Apply(t *node.Task, d *caps.Description) (any, error) {
	file, isRegular := regularOf(d)
	w := signallingOf(t.Node, watcherName(d.Cap))
	switch {
	case op.announce.Len() > 0:
		return nil, op.confirm(t, w)
	case !isRegular || op.Kind < abi.F_RDLCK || op.Kind > abi.F_UNLCK:
		return nil, abi.EINVAL
	case op.Kind == abi.F_UNLCK && (w == nil || w.lease.kind == abi.F_UNLCK):
		return nil, abi.EAGAIN
	case op.Kind == abi.F_UNLCK:
		w.stop(t.Node)
		return nil, nil
	}
	w = op.watch(t.Node, d)
	if w.lease.kind != w.lease.target && op.Kind == abi.F_WRLCK {
		return nil, abi.EAGAIN
	}
	w.lease.taker = op.PID
	op.old, op.file, op.open = w.lease.kind, w.file, file.origin(t.Node)
	if op.old != abi.F_WRLCK { // a weaker one holds only once it is confirmed
		w.lease.set(op.Kind)
	}
	announce(t, &op.announce, watcherName(d.Cap), w.file, aboutToOpen)
	return nil, op.confirm(t, w)
}

// confirm takes the lease back if the file is open in a way that conflicts with it. w is nil after a revoke.
func (op *SetLease) confirm(t *node.Task, w *signalling) error {
	if err := op.announce.Wait(); err != nil {
		return err
	}
	conflicts, err := op.conflicts(t)
	if err != nil || w == nil {
		return cmp.Or[error](err, abi.EINTR)
	}
	switch {
	case conflicts && op.old == abi.F_UNLCK:
		w.stop(t.Node)
	case conflicts && op.old == abi.F_RDLCK && w.lease.kind == abi.F_WRLCK:
		w.lease.set(abi.F_RDLCK)
	case !conflicts:
		if w.lease.kind == abi.F_WRLCK && op.Kind == abi.F_RDLCK {
			w.lease.set(abi.F_RDLCK)
		}
		return nil
	}
	return abi.EAGAIN
}

// conflicts finds out whether the file is open in a way that the lease forbids. It may return ErrWait.
func (op *SetLease) conflicts(t *node.Task) (bool, error) {
	if op.Kind == abi.F_WRLCK && !op.file.readersAreCounted() {
		err := op.readers.step(t, sought{Origin: op.open, ForLease: true})
		if err == abi.EAGAIN {
			return true, nil
		}
		return false, err
	}
	if err := op.census.AskAll(t, t.Node.Everyone(), countOpens{op.file}); err != nil {
		return false, err
	}
	var sum opens
	for i := range op.census.Len() {
		answer, _ := op.census.Answer(i)
		sum = opens{sum.All + answer.(opens).All, sum.Writing + answer.(opens).Writing}
	}
	return op.Kind == abi.F_RDLCK && sum.Writing > 0 || op.Kind == abi.F_WRLCK && sum.All > 1, nil
}

type opens struct{ All, Writing int32 }

// countOpens answers with a kernel's opens of a file.
type countOpens struct{ File Ref }

func (r countOpens) Serve(t *node.Task) (any, error) {
	if !r.File.Volume.writable() {
		return opens{}, nil
	}
	s, name := part.Of(t.Node), r.File.Inode
	here := opens{s.uses[name].opens, s.accesses[name].Count[writing]}
	if in := s.inodes.Look(name); in != nil {
		here.All = in.opens
	}
	return here, nil
}

// GetLease is the Operation of F_GETLEASE. Its answer is an int.
type GetLease struct{}

// Apply implements caps.Operation.
func (GetLease) Apply(t *node.Task, d *caps.Description) (any, error) {
	if w := signallingOf(t.Node, watcherName(d.Cap)); w != nil {
		return w.lease.target, nil
	}
	return abi.F_UNLCK, nil
}

// A LeaseBreak goes with an open or a truncate. Its zero value is ready.
type LeaseBreak struct {
	path  *Path
	round node.Round
}

// Before looks the path up for itself, and breaks the leases of what is there. The error may be EAGAIN or ERESTARTSYS.
func (b *LeaseBreak) Before(t *node.Task, p *Path, flags uint32) error {
	if b.path == nil {
		if !watchPart.Of(t.Node).leases {
			return nil
		}
		b.path = new(NewPath(p.caller, p.dirfd, p.whole, abi.AT_SYMLINK_NOFOLLOW*count(flags&abi.O_NOFOLLOW != 0)))
	}
	err := b.path.find(t, wantName)
	if err == nil {
		err = b.path.mayOpen(t, flags)
	}
	if err == node.ErrWait {
		return err
	} else if err != nil {
		return nil
	}
	return b.Step(t, b.path, flags)
}

// Step breaks the leases of the file that p has led to, which is opened with these flags.
func (b *LeaseBreak) Step(t *node.Task, p *Path, flags uint32) error {
	if b.round.Len() == 0 {
		for _, i := range watchPart.Of(t.Node).interests[p.found.key()] {
			if i.mask == aboutToOpen {
				b.round.Ask(t, i.watcher.Home, &breakLease{Watcher: i.watcher, Flags: flags})
			}
		}
	}
	return firstError(&b.round)
}

type breakLease struct {
	Watcher node.Name
	Flags   uint32

	signal node.Round
}

func (r *breakLease) Serve(t *node.Task) (any, error) {
	w, now, allowed := signallingOf(t.Node, r.Watcher), t.Node.Now(), abi.F_RDLCK
	if writes(r.Flags) || r.Flags&abi.O_TRUNC != 0 {
		allowed = abi.F_UNLCK
	}
	if w == nil || w.lease.kind == abi.F_UNLCK || w.lease.kind == allowed {
		return nil, r.signal.Wait()
	}
	l := &w.lease
	if l.target != abi.F_UNLCK && l.target != allowed {
		l.target, l.deadline = allowed, now+LeaseBreakTime
		w.signal(t, &r.signal)
	}
	switch {
	case r.signal.Wait() != nil:
		return nil, node.ErrWait
	case now >= l.deadline && l.target == abi.F_UNLCK:
		w.stop(t.Node)
		return nil, nil
	case now >= l.deadline:
		l.set(l.target)
		return nil, nil
	case r.Flags&abi.O_NONBLOCK != 0:
		return nil, abi.EAGAIN
	}
	_ = t.WakeAt(l.deadline)
	return nil, l.changed.WaitInterruptibly(t)
}
