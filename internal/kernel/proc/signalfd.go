package proc

import (
	"fmt"

	"math"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*signalFD)(nil), pendingSignals{}, WatchSignals{}, SignalsWanted{}) }

// A signalFD is only a set of signals. Those that it shows, to a read or a poll, are of whichever thread makes that.
type signalFD struct {
	caps.Notifier
	fs.AnonymousInode
	ipc.Counter
	wanted  abi.SigSet
	changes uint32 // of wanted, each of which is an edge
}

// NewSignalFD makes a signalfd on n.
func NewSignalFD(n *node.Node, wanted abi.SigSet, flags uint32) caps.Ticket {
	return ipc.NewRoamer(n, &signalFD{wanted: wanted &^ unblockable}, flags|abi.O_RDWR, "anon_inode:[signalfd]")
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
	f.changes++
	f.Activity.Changed()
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

func (f *signalFD) Facts(*node.Node) string { return fmt.Sprintf("sigmask:\t%016x\n", f.wanted) }

func (f *signalFD) Poll(t *node.Task) caps.Readiness { return f.Activity.Report(t, 0) }

// Parts implements caps.Relay. A process's signals are at its home, and a thread's are where it is.
// Each of the two queues counts its arrivals in one half of the file's.
func (f *signalFD) Parts(_ *node.Node, w caps.Waiter) (uint32, []caps.Part) {
	const low = math.MaxUint32
	return abi.POLLIN, []caps.Part{
		{Home: w.Home, Poller: pendingSignals{w.PID, 0, f.wanted, f.changes}, Counts: low << 32},
		{Home: w.Kernel, Poller: pendingSignals{w.PID, w.TID, f.wanted, f.changes}, Counts: low},
	}
}

// pendingSignals is readable while one of the signals is queued for a thread, or with no tid for its process.
type pendingSignals struct {
	pid, tid PID
	wanted   abi.SigSet
	changes  uint32
}

func (s pendingSignals) Poll(t *node.Task) caps.Readiness {
	k := Of(t.Node)
	p := k.processes[s.pid]
	_ = p.changed.Wait(t)
	queue, owner, shift := &p.signals, s.pid, 32
	if s.tid != 0 {
		thread := k.threads[s.tid]
		if thread == nil {
			return caps.Readiness{}
		}
		queue, owner, shift = &thread.signals, s.tid, 0
	}
	const apart = 0x9e3779b1 // so that the counts of two threads that wait in turn are not taken for one
	arrivals := queue.arrivals + s.changes + uint32(owner)*apart
	return caps.Readiness{Events: ipc.If(queue.set&s.wanted != 0, abi.POLLIN), Arrivals: uint64(arrivals) << shift}
}
