package replica

import (
	"rookery/internal/machine"
	"rookery/internal/replication/channel"
	"rookery/internal/replication/wire"
)

// A batch is addressed to a kernel, and reaches an instance that may or may not lead it.

func (n *Node) onBatch(from, kernel int, b *channel.Batch) {
	g := n.group(kernel)
	if g != nil {
		g.drain()
	}
	if b.Token != 0 {
		n.departures.note(n.now, from, b)
	}
	switch {
	case b.Token == 0 && (b.Peer >= machine.Peer(n.cfg.Layout.Kernels) || int(b.Peer) == kernel):
	case b.Token != 0 && n.obituary(g) != "":
		n.sendToClient(from, kernel, &channel.Batch{Token: b.Token, Failure: n.obituary(g)}) // which promises nothing
	case g != nil && g.lead != nil:
		n.majority.relayed(b.Hearsay)
		g.lead.onBatch(from, b)
	case b.Flags&channel.FlagPoke != 0:
		if g != nil {
			g.suspect()
		}
	case b.Token == 0 && len(b.Messages) > 0:
		n.send(from, frameNotHere, kernel, &elsewhere{int(b.Peer)})
	}
}

func (l *leader) onBatch(from int, b *channel.Batch) {
	switch {
	case l.engine == nil || l.halted != "": // the sender will try again
	case b.Token != 0:
		if len(b.Messages) > 0 || b.Peer == 0 || b.Flags&channel.FlagClose != 0 { // a command waits for each, or a guest for a folder's server
			l.windows.slack.Hurry(l.n.now)
		}
		l.sessions.onBatch(from, b)
	default:
		if b.Flags&channel.FlagHurry != 0 {
			l.windows.slack.Hurry(l.n.now)
		}
		l.post.absorb(l.post.link(b.Peer), from, b)
	}
}

func (n *Node) onNotHere(from, kernel int, e *elsewhere) {
	if g := n.group(e.sender); g != nil && g.lead != nil {
		if c := g.lead.post.byPeer[machine.Peer(kernel)]; c != nil {
			g.lead.post.misrouted(c, from)
		}
	}
}

// moved tells every instance that a keeper has taken a kernel over. Those that have no channel to it yet would
// otherwise each send to the lost instance first, and wait to find that it does not answer.
type moved struct{ term uint64 }

func (m *moved) Code(c *wire.Coder) { c.Uint(&m.term) }

func (n *Node) announceMove(kernel int, term uint64) {
	for instance := range n.cfg.Layout.Instances() {
		if n.cfg.Layout.Exists(instance) {
			n.send(instance, frameMoved, kernel, &moved{term})
		}
	}
}

func (n *Node) onMoved(from, kernel int, m *moved) {
	if m.term <= n.routes[kernel].Term {
		return
	}
	n.routes[kernel] = channel.Route{Instance: from, Term: m.term}
	for _, g := range n.groups {
		if g.lead == nil {
			continue
		}
		if c := g.lead.post.byPeer[machine.Peer(kernel)]; c != nil && c.Route.Term < m.term {
			g.lead.post.misrouted(c, c.Route.Instance)
			c.Route.Instance = from
		}
	}
}

func firstRoute(kernel int) channel.Route {
	return channel.Route{Instance: kernel, Term: wire.FoundingTerm(wire.FirstEpoch)}
}
