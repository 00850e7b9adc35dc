package socket

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// A connection ends with its gateway. A detached job has one that stays, and one more for as long as somebody attaches.
//
// Invariant: such a job's new connection goes to a passing gateway only if the one that stays has gone, or has been silent for stayerPatience.
// It goes to that one only with its answer to a probe, so that none is stuck with a gateway that is out of touch.

func init() { codec.Register((*stayerTimer)(nil)) }

// stayerPatience is longer than a take-over, or the start of a process.
const stayerPatience = 10 * node.Second

// ExpectGateway is for a job that has just started, and is about to get a gateway that stays.
func ExpectGateway(n *node.Node, job uint64) {
	if r := routerOf(n, job); r != nil {
		r.stayerDue = n.Now() + stayerPatience
	}
}

// choose returns a passing gateway for a new connection, or nil if that must wait.
func (r *router) choose(n *node.Node) (passing *gateway) {
	for _, g := range r.gateways {
		if !g.stays {
			passing = g
		}
	}
	if r.probe(n); passing == nil || r.expectsStayer(n) {
		return nil
	}
	return passing
}

func (r *router) probe(n *node.Node) {
	for _, g := range r.gateways {
		if g.stays && !g.probed {
			g.probed, r.stayerDue = true, n.Now()+stayerPatience
			n.TellClient(g.peer, netmsg.Probe{})
		}
	}
}

// expectsStayer reports whether that still has time to come or to answer. If so, a timer ends the wait.
func (r *router) expectsStayer(n *node.Node) bool {
	if n.Now() >= r.stayerDue {
		return false
	}
	if r.timer == nil {
		r.timer = &stayerTimer{router: r}
		n.Spawn(r.timer)
	}
	return true
}

// awaitsStayer reports whether one that is not silent may still be writing out what an ended job has sent. It leaves when it has.
func (r *router) awaitsStayer(n *node.Node) bool {
	return slices.ContainsFunc(r.gateways, func(g *gateway) bool { return g.stays && (!g.probed || r.expectsStayer(n)) })
}

// TakeProbe takes an attachment's answer to a netmsg.Probe.
func TakeProbe(n *node.Node, from machine.Peer) {
	r := part.Of(n).served[from]
	if r == nil {
		return
	}
	g, waiting := r.gateways[slices.IndexFunc(r.gateways, func(g *gateway) bool { return g.peer == from })], r.waiting
	if !g.probed {
		return
	}
	g.probed, r.waiting = false, nil
	r.stopExpecting()
	for _, open := range waiting {
		r.give(n, g, open)
	}
}

func (r *router) stopExpecting() {
	if r.stayerDue = 0; r.timer != nil {
		r.timer.changed.WakeAll()
	}
}

// A stayerTimer is the Request that ends the wait for a gateway that stays.
type stayerTimer struct {
	router  *router
	changed node.Queue
}

func (s *stayerTimer) Serve(t *node.Task) (any, error) {
	r := s.router
	if t.Node.Now() < r.stayerDue {
		_ = s.changed.Wait(t)
		return nil, t.WakeAt(r.stayerDue)
	}
	r.timer = nil
	r.sendWaiting(t.Node)
	r.retire(t.Node)
	return nil, nil
}
