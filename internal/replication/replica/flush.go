package replica

import (
	"slices"

	"rookery/internal/replication/commit"
	"rookery/internal/replication/wire"
)

// gateHost is the Node as its commit.Gate sees it.
type gateHost struct{ *Node }

func newGate(n *Node) *commit.Gate {
	cfg := commit.GateConfig{
		Mode: n.cfg.Mode, Self: n.cfg.ID, Kernels: n.cfg.Layout.Kernels, Instances: n.cfg.Layout.Instances(), Seats: n.cfg.Layout.Seats, Host: gateHost{n},
	}
	if cfg.Mode.Flushes() {
		cfg.Process, cfg.HasCopies = n.cfg.Rand.Uint64(), slices.ContainsFunc(n.cfg.Spares, isSpareOf(n.cfg.ID))
	}
	return commit.NewGate(cfg)
}

// An instance whose disk has failed takes no more part in flushes (F3).

func (n *Node) onFlushFrame(from int, body []byte) {
	if n.failure == nil && n.cfg.Layout.Exists(from) && wire.Decode(body, &n.flushIn) {
		n.gate.Receive(n.now, from, &n.flushIn)
	}
}

func (n *Node) stepGate() {
	if n.failure == nil {
		opened := n.gate.Opened()
		n.next = min(n.next, n.gate.Step(n.now))
		n.again = n.again || n.gate.Opened() != opened
	}
}

func (h gateHost) Send(instance int, f *commit.FlushFrame) { h.send(instance, frameFlush, 0, f) }

// Stretch leaves out slow round trips. On one host those have spent a pause in a socket, and would have the next pause hold up all output.
func (h gateHost) Stretch(timeout int64) int64 { return timeout + 4*h.lag.ofHost(h.now) }

// Crowding counts no more threads than the chip's own could be, a loop and a guest for each kernel. The others may be on other cores.
func (h gateHost) Crowding() int64 { return min(h.crowding(), waitAmong(2*h.cfg.KernelsPerCore)) }

func (h gateHost) Ends(to []commit.LogEnd) []commit.LogEnd {
	for _, g := range h.byKernel {
		if g != nil && g.settled() {
			to = append(to, commit.LogEnd{Kernel: g.kernel, End: g.store.Log.Last()})
		}
	}
	return to
}

func (h gateHost) Forward(to []int) []int {
	for _, g := range h.groups {
		for seat, instance := range g.seats {
			if g.owesEntries(seat) && !slices.Contains(to, instance) {
				to = append(to, instance)
			}
		}
	}
	h.forwardRelayed()
	return to
}

// owesEntries reports whether forwardRelayed would send a seat any.
func (g *group) owesEntries(seat int) bool {
	switch {
	case seat == g.seat:
		return false
	case g.lead != nil:
		return g.lead.tracker.backup(seat).sent < g.store.Log.LastIndex()
	}
	return g.debts.relayed.After(g.debts.forwarded) && seat != seatOf(g.leaderID)
}

func (h gateHost) Sync() (begun bool) {
	atOnce := false
	h.syncLogs(func() {
		if atOnce = !begun; begun {
			h.gate.Synced()
		}
	})
	return !atOnce
}

func (h gateHost) Rescue(o commit.RescueOrder) {
	h.cfg.Rescue(o, func(r *commit.RescueReport) {
		if h.failure == nil {
			h.now = h.cfg.Host.Now()
			h.gate.Rescued(h.now, r)
		}
	})
}
