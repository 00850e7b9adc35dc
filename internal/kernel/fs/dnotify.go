package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// F_NOTIFY, and what it shares with leases: a watch that belongs to an open file, and signals that file's owner.

func init() { codec.Register((*signalling)(nil), (*Notify)(nil), (*endWithDescription)(nil)) }

// SignalOwner adds to a round the request that signals a description's owner. Package proc sets it.
var SignalOwner func(t *node.Task, round *node.Round, a *caps.Async)

// signalling is the watcher of one description, which stays on its kernel meanwhile since it has an Async.
type signalling struct {
	cap  caps.Cap
	file Ref
	// These are of a directory.
	mask      uint32
	multishot bool
	// lease is of a regular file.
	lease lease
}

func watcherName(c caps.Cap) node.Name { return node.Name{Home: c.Home, Serial: c.Serial} }

func signallingOf(n *node.Node, name node.Name) *signalling {
	w, _ := watchPart.Of(n).watchers[name].(*signalling)
	return w
}

// An Asker is the process that asks for signals, and the descriptor that they are to tell of.
type Asker struct{ PID, FD int32 }

// watch returns the description's watcher, which it makes if need be. The asker becomes its owner if it has none.
func (a Asker) watch(n *node.Node, d *caps.Description) *signalling {
	if d.Async == nil {
		d.Async = new(caps.Async)
	}
	if d.Async.Owner.ID == 0 {
		d.Async.Owner = abi.Owner{Kind: abi.F_OWNER_PID, ID: a.PID}
	}
	d.Async.FD = a.FD
	w := signallingOf(n, watcherName(d.Cap))
	if w == nil {
		w = &signalling{cap: d.Cap, file: handleOf(d).opened.Ref, lease: lease{kind: abi.F_UNLCK, target: abi.F_UNLCK}}
		watchPart.Of(n).watchers[watcherName(d.Cap)] = w
		n.Spawn(&endWithDescription{w})
	}
	return w
}

func (w *signalling) signal(t *node.Task, round *node.Round) {
	if d, err := caps.Find(t.Node, w.cap); err == nil {
		SignalOwner(t, round, d.Async)
	}
}

func (w *signalling) take(t *node.Task, round *node.Round, e event) {
	if e.Mask&w.mask == 0 {
		return
	}
	w.signal(t, round)
	if !w.multishot {
		w.stop(t.Node)
	}
}

// stop leaves the watcher with nothing to watch.
func (w *signalling) stop(n *node.Node) {
	w.mask, w.multishot = 0, false
	w.lease.set(abi.F_UNLCK)
	withdraw(n, watcherName(w.cap), w.file)
}

// endWithDescription waits for the description to be closed or revoked.
type endWithDescription struct{ watcher *signalling }

func (r *endWithDescription) Serve(t *node.Task) (any, error) {
	if d, err := caps.Find(t.Node, r.watcher.cap); err == nil {
		d.Watch(t)
		return nil, node.ErrWait
	}
	r.watcher.stop(t.Node)
	delete(watchPart.Of(t.Node).watchers, watcherName(r.watcher.cap))
	return nil, nil
}

// dnotifyEvents are inotify's for DN_ACCESS, DN_MODIFY, DN_CREATE, DN_DELETE, DN_RENAME and DN_ATTRIB.
var dnotifyEvents = [...]uint32{
	abi.IN_ACCESS, abi.IN_MODIFY, abi.IN_CREATE | abi.IN_MOVED_TO, abi.IN_DELETE | abi.IN_MOVED_FROM, renamedWithin, abi.IN_ATTRIB,
}

// Notify is the Operation of F_NOTIFY.
type Notify struct {
	Asker
	Events uint32

	round node.Round
}

// Apply implements caps.Operation.
func (op *Notify) Apply(t *node.Task, d *caps.Description) (any, error) {
	if op.round.Len() > 0 {
		return nil, op.round.Wait()
	}
	_, isDir := d.File().(*listing)
	if op.Events&^abi.DN_MULTISHOT == 0 {
		if w := signallingOf(t.Node, watcherName(d.Cap)); w != nil && isDir {
			w.stop(t.Node)
		}
		return nil, nil
	} else if !isDir {
		return nil, abi.ENOTDIR
	}
	w := op.watch(t.Node, d)
	for bit, events := range dnotifyEvents {
		w.mask |= events * (op.Events >> bit & 1)
	}
	w.multishot = w.multishot || op.Events&abi.DN_MULTISHOT != 0
	announce(t, &op.round, watcherName(d.Cap), w.file, w.mask)
	return nil, op.round.Wait()
}
