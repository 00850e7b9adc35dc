package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

// Signal-driven I/O. While a description has O_ASYNC, a task at its home polls it, and signals its owner at each edge.
// The call that made the edge waits for that: see sending.go.

func init() {
	codec.Register(SetAsync{}, Async{}, StartAsync{}, watchAsync{})
	fs.SignalOwner = signalMessage
	caps.SignalUrgent = signalUrgent
}

func asyncOf(d *caps.Description) *caps.Async {
	if d.Async == nil {
		d.Async = new(caps.Async)
	}
	return d.Async
}

// SetAsync is the caps.Operation that changes those of its fields that are not nil. Its answer is Async.
type SetAsync struct {
	Owner  *abi.Owner
	Signal *abi.Signal
	By     *cred.Credentials
}

// Async is what fcntl tells of signal-driven I/O.
type Async struct {
	Owner  abi.Owner
	Signal abi.Signal
}

// Apply implements caps.Operation.
func (op SetAsync) Apply(_ *node.Task, d *caps.Description) (any, error) {
	a := asyncOf(d)
	if op.Owner != nil {
		a.Owner, a.By = *op.Owner, op.By
	}
	if op.Signal != nil {
		a.Signal = *op.Signal
	}
	return Async{a.Owner, a.Signal}, nil
}

// StartAsync is caps.SetFlags for flags that have O_ASYNC, which a file that is always ready does not take.
type StartAsync struct {
	caps.SetFlags
	FD int32
}

// Apply implements caps.Operation.
func (op StartAsync) Apply(t *node.Task, d *caps.Description) (any, error) {
	file, polls := d.File().(caps.Poller)
	if a := asyncOf(d); polls && (d.Flags&abi.O_ASYNC == 0 || a.Watcher == nil) {
		d.Flags |= abi.O_ASYNC
		a.FD, a.Seen = op.FD, pollEdges(t, file)
		if a.Watcher == nil {
			a.Watcher = t.Node.Spawn(watchAsync{d.Cap})
			a.Watcher.Consequent = true
		}
	}
	return op.SetFlags.Apply(t, d)
}

// Reticent is a caps.Poller that is not signalled at all of the edges that epoll sees.
type Reticent interface {
	SignalledEdges(caps.Readiness) caps.Readiness
}

func pollEdges(t *node.Task, file caps.Poller) caps.Readiness {
	if reticent, ok := file.(Reticent); ok {
		return reticent.SignalledEdges(file.Poll(t))
	}
	return file.Poll(t)
}

type watchAsync struct{ cap caps.Cap }

func (w watchAsync) Serve(t *node.Task) (any, error) {
	d, err := caps.Find(t.Node, w.cap)
	if err != nil {
		return nil, nil
	}
	a := d.Async
	if d.Flags&abi.O_ASYNC == 0 {
		a.Watcher = nil
		return nil, nil
	}
	before := a.Seen
	a.Seen = pollEdges(t, d.File().(caps.Poller))
	switch {
	case a.Seen.Arrivals != before.Arrivals && w.cap.Rights.Has(caps.MayRead):
		signalOwner(t.Node, a, abi.POLL_IN, abi.POLLIN|abi.POLLRDNORM)
	case a.Seen.Departures != before.Departures && w.cap.Rights.Has(caps.MayWrite) && a.Seen.Events&abi.POLLOUT != 0:
		signalOwner(t.Node, a, abi.POLL_OUT, abi.POLLOUT|abi.POLLWRNORM)
	}
	d.Watch(t)
	return nil, node.ErrWait
}

func signalOwner(n *node.Node, a *caps.Async, code, band int32) {
	if home, request := ownersSignal(n, a, code, band); request != nil {
		Of(n).send(0, home, request)
		n.NoteAftermath()
	}
}

// signalUrgent is caps.SignalUrgent. SIGURG needs no O_ASYNC, and takes the place of a plain SIGIO.
func signalUrgent(n *node.Node, d *caps.Description) {
	if home, request := signalFor(n, d.Async, abi.SigInfo{Signal: abi.SIGURG, Code: abi.SI_KERNEL}); request != nil {
		Of(n).send(0, home, request)
		n.NoteAftermath()
	}
	if d.Flags&abi.O_ASYNC != 0 && d.Async.Signal != 0 {
		signalOwner(n, d.Async, abi.POLL_PRI, abi.POLLPRI|abi.POLLRDBAND)
	}
}

// signalMessage is fs.SignalOwner.
func signalMessage(t *node.Task, round *node.Round, a *caps.Async) {
	const pollMsg = 0x400
	if home, request := ownersSignal(t.Node, a, abi.POLL_MSG, abi.POLLIN|abi.POLLRDNORM|pollMsg); request != nil {
		round.Ask(t, home, request)
	}
}

// ownersSignal returns the request that sends it, which is nil if there is no owner.
func ownersSignal(n *node.Node, a *caps.Async, code, band int32) (node.ID, node.Request) {
	info := abi.SigInfo{Signal: a.Signal, Code: code, PID: band, Value: uint64(a.FD)}
	if a.Signal == 0 {
		info = abi.SigInfo{Signal: abi.SIGIO, Code: abi.SI_KERNEL}
	}
	return signalFor(n, a, info)
}

func signalFor(n *node.Node, a *caps.Async, info abi.SigInfo) (node.ID, node.Request) {
	var by *Sender
	if a.By.Acting().UID != 0 || a.By.HasTenant() {
		by = &Sender{Credentials: a.By}
	}
	switch owner, id := a.Owner, a.Owner.ID; {
	case id == 0:
		return 0, nil
	case owner.Kind == abi.F_OWNER_TID:
		return n.ID, &killThread{TID: id, Info: info, By: by}
	case owner.Kind == abi.F_OWNER_PID:
		return n.ID, &killByID{kill: kill{id, info, by}}
	default:
		return Of(n).maker(id), &signalGroup{Group: id, Info: info, By: by}
	}
}
