package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*signalFD)(nil), pendingSignals{}, WatchSignals{}, SignalsWanted{}) }

// A signalFD is only a set of signals. Those that it shows, to a read or a poll, are of whichever thread makes that.
type signalFD struct {
	caps.Inert
	wanted   abi.SigSet
	activity ipc.Activity
}

// NewSignalFD makes a signalfd on n.
func NewSignalFD(n *node.Node, wanted abi.SigSet, flags uint32) caps.Ticket {
	return caps.NewRoot(n, &signalFD{wanted: wanted &^ unblockable}, flags|abi.O_RDWR, "anon_inode:[signalfd]")
}

// WatchSignals is the caps.Operation that changes a signalfd's signals.
type WatchSignals struct{ Wanted abi.SigSet }

// Apply implements caps.Operation.
func (w WatchSignals) Apply(_ *node.Task, d *caps.Description) (any, error) {
	f, ok := d.File().(*signalFD)
	if !ok || !d.Cap.Rights.Has(caps.MayWrite) {
		return nil, abi.EINVAL
	}
	f.wanted = w.Wanted &^ unblockable
	f.activity.Changed()
	return nil, nil
}

// SignalsWanted is the error with which a read of a signalfd is handed back to the thread that made it.
type SignalsWanted struct {
	Signals     abi.SigSet
	Nonblocking bool
}

func (SignalsWanted) Error() string { return "a signalfd is read by taking signals" }

func (f *signalFD) Read(_ *node.Task, c *caps.Call, size int) ([]byte, error) {
	if size < abi.SigInfoSize {
		return nil, abi.EINVAL
	}
	return nil, SignalsWanted{f.wanted, c.Nonblocking()}
}

func (f *signalFD) Poll(t *node.Task) caps.Readiness { return f.activity.Report(t, 0) }

// Parts implements caps.Relay. A process's signals are at its home, and a thread's are where it is.
func (f *signalFD) Parts(_ *node.Node, w caps.Waiter) (uint32, []caps.Part) {
	pending := pendingSignals{w.PID, w.TID, f.wanted}
	if w.Kernel == w.Home {
		return abi.POLLIN, []caps.Part{{Home: w.Home, Poller: pending}}
	}
	return abi.POLLIN, []caps.Part{{Home: w.Home, Poller: pending}, {Home: w.Kernel, Poller: pending}}
}

// pendingSignals is readable while its kernel has one of the signals for the thread.
type pendingSignals struct {
	pid, tid PID
	wanted   abi.SigSet
}

func (s pendingSignals) Poll(t *node.Task) caps.Readiness {
	k := Of(t.Node)
	p := k.processes[s.pid]
	pending := p.signals.set
	if thread := k.threads[s.tid]; thread != nil {
		pending |= thread.signals.set
	}
	_ = p.changed.Wait(t)
	// Arrivals are not counted, so every look is an edge.
	return caps.Readiness{Events: ipc.If(pending&s.wanted != 0, abi.POLLIN), Arrivals: t.Node.Ticks}
}
