package proc

import (
	"cmp"

	"rookery/internal/codec"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func init() { codec.Register((*diary)(nil), relay{}) }

// A diary holds a job's events until there are diaryLength of them, or for diaryTime.
const (
	diaryLength = 512
	diaryTime   = 20 * node.Millisecond
)

// A diary is the events of one job on one kernel that its client has not been sent. It is also the
// Request that sends them in time.
type diary struct {
	anchor node.ID
	client machine.Peer
	events []event.Event
	due    int64 // zero if no task waits for it
}

// Record tells the client of an observed thread of an event that ends now.
func (t *Thread) Record(e event.Event) {
	if t.Observer == 0 {
		return
	}
	n, p := t.Task.Node, t.Process
	e.Kernel, e.PID, e.TID, e.Instructions = uint16(n.ID), p.PID, t.TID, t.Ticks
	e.Began, e.Ended = cmp.Or(e.Began, n.Now()), n.Now()
	e.Allowed = t.allowed(n)
	if p.Account.diary == nil {
		p.Account.diary = &diary{anchor: p.Job.Home, client: t.Observer}
	}
	d := p.Account.diary
	if d.events = append(d.events, e); len(d.events) == diaryLength {
		d.send(n)
	} else if d.due == 0 {
		d.due = n.Now() + diaryTime
		n.Spawn(d)
	}
}

func (t *Thread) allowed(n *node.Node) event.Kernels {
	if t.Needs == 0 && (t.Affinity == nil || len(t.Affinity) == n.Kernels()) {
		return ""
	}
	bits := make([]byte, (n.Kernels()+7)/8)
	for id := range n.Kernels() {
		if t.MayRunOn(n, node.ID(id)) {
			bits[id/8] |= 1 << (id % 8)
		}
	}
	return event.Kernels(bits)
}

func (d *diary) Serve(t *node.Task) (any, error) {
	if t.Node.Now() < d.due {
		return nil, t.WakeAt(d.due)
	}
	d.due = 0
	d.send(t.Node)
	return nil, nil
}

func (d *diary) send(n *node.Node) {
	if d != nil && len(d.events) > 0 {
		n.Tell(d.anchor, relay{d.client, event.Batch{Events: d.events}})
		d.events = nil
	}
}

// relay takes events to the anchor, the only kernel that can reach the client.
type relay struct {
	Client machine.Peer
	Batch  event.Batch
}

func (r relay) Deliver(n *node.Node, _ node.ID) { n.TellClient(r.Client, r.Batch) }
