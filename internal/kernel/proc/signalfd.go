package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*signalFD)(nil), OpenSignals{}, WatchSignals{}, SignalsWanted{}) }

// A signalFD lives at the home of the process that made it, which stays there while it is open, so that
// Poll can see its signals. A read takes those of whichever thread reads.
type signalFD struct {
	caps.Inert
	pid    PID
	wanted abi.SigSet
}

// OpenSignals makes a signalfd, at the process's home. It answers with a caps.Ticket.
type OpenSignals struct {
	PID    PID
	Wanted abi.SigSet
	Flags  uint32
}

// Serve implements node.Request.
func (r OpenSignals) Serve(t *node.Task) (any, error) {
	Of(t.Node).processes[r.PID].signalFDs++
	file := &signalFD{pid: r.PID, wanted: r.Wanted &^ unblockable}
	return caps.NewRoot(t.Node, file, r.Flags|abi.O_RDWR, "anon_inode:[signalfd]"), nil
}

// WatchSignals is the caps.Operation that changes a signalfd's signals.
type WatchSignals struct{ Wanted abi.SigSet }

// Apply implements caps.Operation.
func (w WatchSignals) Apply(t *node.Task, d *caps.Description) (any, error) {
	f, ok := d.File().(*signalFD)
	if !ok || !d.Cap.Rights.Has(caps.MayWrite) {
		return nil, abi.EINVAL
	}
	f.wanted = w.Wanted &^ unblockable
	if p := f.process(t); p != nil {
		p.changed.WakeAll()
	}
	return nil, nil
}

// SignalsWanted is the error with which a read of a signalfd is handed back to the thread that made it.
type SignalsWanted struct {
	Signals     abi.SigSet
	Nonblocking bool
}

func (SignalsWanted) Error() string { return "a signalfd is read by taking signals" }

func (f *signalFD) process(t *node.Task) *Process { return Of(t.Node).processes[f.pid] }

func (f *signalFD) Read(_ *node.Task, c *caps.Call, size int) ([]byte, error) {
	if size < abi.SigInfoSize {
		return nil, abi.EINVAL
	}
	return nil, SignalsWanted{f.wanted, c.Nonblocking()}
}

func (f *signalFD) Poll(t *node.Task) caps.Readiness {
	p := f.process(t)
	if p == nil {
		return caps.Readiness{}
	}
	pending := p.signals.set
	for _, thread := range p.threads {
		pending |= thread.signals.set
	}
	_ = p.changed.Wait(t)
	// Arrivals are not counted, so every look is an edge.
	return caps.Readiness{Events: ipc.If(pending&f.wanted != 0, abi.POLLIN), Arrivals: t.Node.Ticks}
}

func (f *signalFD) Close(t *node.Task, _ *caps.Call) error {
	if p := f.process(t); p != nil {
		p.signalFDs--
	}
	return nil
}
