package replica

import (
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/replication/channel"
	"rookery/internal/replication/commit"
	"rookery/internal/replication/wire"
)

// What is committed may not be synced yet, and a loss of power would then undo it. Other kernels are undone with it, but clients are not.
// So a link to a client keeps what it may show apart from what it has, and a checkpoint waits before a log names it. Both take a
// ticket from the instance's commit.Gate (flush.go). Where that opens at once, the same code runs.
//
// Invariant: no frame to a client tells of a message, an input, an attachment or its end, until a ticket has opened that was taken
// after its entry had committed (G1, G2).

// How soon the flush should begin for what nobody waits for.
const (
	ackFlushDelay        = 50 * millisecond
	checkpointFlushDelay = 50 * millisecond
	// A checkpoint that rests on rescue copies waits for a disk that hangs.
	copiedCheckpointDelay = second
)

// A client that has not spoken is not known to wait. It gets outputBurst flushes at once, and then one in each outputPace, unless
// there is so much output that the job would soon wait for credit.
const (
	outputPace, outputBurst = 10 * millisecond, 4
	muchOutput              = 64 << 10
)

// A heldView is what a link may show once a ticket has opened.
type heldView struct {
	ticket commit.Ticket
	channel.View
	taken int // bytes, since the view before
}

// A farewell tells a client that its attachment has ended, once a ticket has opened.
type farewell struct {
	ticket commit.Ticket
	stray
}

// A heldPosition is stable once a ticket has opened.
type heldPosition struct {
	ticket commit.Ticket
	wire.Position
}

// gated is the part of a post that waits for tickets.
type gated struct {
	// withheld lists the links that have views held.
	withheld  []*link
	farewells []farewell
	positions []heldPosition
	// stable is the last entry that is known to be.
	stable wire.Position
}

// sendToClient is the one way by which a frame leaves for a client. A batch of a link shows what link.Shown lets it.
func (n *Node) sendToClient(instance, kernel int, b *channel.Batch) {
	n.send(instance, frameToClient, kernel, b)
}

// hold takes a ticket for all that the kernel has committed.
func (p *post) hold(due int64) commit.Ticket {
	held := heldPosition{p.n.gate.Hold(due), p.committed}
	if last := len(p.positions) - 1; last >= 0 && p.positions[last].ticket == held.ticket {
		p.positions = p.positions[:last]
	}
	p.positions = append(p.positions, held)
	return held.ticket
}

// bidFarewell is for an attachment that the committed log does not have.
func (p *post) bidFarewell(s stray) {
	if !slices.ContainsFunc(p.farewells, func(f farewell) bool { return f.stray == s }) {
		f := farewell{p.hold(p.n.now), s}
		if failpoint.On(failpoint.ExpireUnstable) {
			f.ticket = 0
		}
		p.farewells = append(p.farewells, f)
	}
}

// stepGate takes tickets for the links that have changed, and lets go what waited for those that have opened.
func (p *post) stepGate() {
	for _, c := range p.dirty {
		if c.Peer.IsClient() && c.located {
			p.holdView(c)
		}
	}
	isOpen := p.n.gate.IsOpen
	p.withheld = slices.DeleteFunc(p.withheld, func(c *link) bool {
		for len(c.held) > 0 && isOpen(c.held[0].ticket) {
			p.show(c, c.held[0])
			c.held = slices.Delete(c.held, 0, 1)
		}
		return len(c.held) == 0
	})
	p.farewells = slices.DeleteFunc(p.farewells, func(f farewell) bool {
		if isOpen(f.ticket) {
			p.n.sendToClient(f.instance, p.kernel, &channel.Batch{Peer: f.peer, Token: f.token, Term: p.term, Flags: channel.FlagExpired})
		}
		return isOpen(f.ticket)
	})
	for len(p.positions) > 0 && isOpen(p.positions[0].ticket) {
		p.stable = p.positions[0].Position
		p.positions = slices.Delete(p.positions, 0, 1)
	}
}

// holdView takes a ticket for a link, unless it has one for all that there is to show.
func (p *post) holdView(c *link) {
	last := heldView{View: *c.Shown}
	if len(c.held) > 0 {
		last = c.held[len(c.held)-1]
	}
	view, isNew := c.View(), !c.isKnown && len(c.held) == 0
	if view == last.View && !isNew {
		return
	}
	if view.Taken > last.Taken {
		c.pacedUntil = 0
	}
	due := p.n.now + ackFlushDelay
	switch {
	case isNew, last.taken+c.unheld >= ackBytes, view.Sent > last.Sent && c.Queued-c.Flying >= muchOutput:
		due = p.n.now
	case view.Sent > last.Sent:
		due = max(p.n.now, c.pacedUntil-outputBurst*outputPace)
	}
	next := heldView{View: view, taken: c.unheld}
	if !failpoint.On(failpoint.AckUnstable) || due == p.n.now || len(c.held) > 0 {
		next.ticket = p.hold(due)
	}
	if view.Sent > last.Sent && next.ticket != last.ticket {
		c.pacedUntil = max(c.pacedUntil, p.n.now) + outputPace
	}
	switch c.unheld = 0; {
	case len(c.held) == 0:
		c.held, p.withheld = append(c.held, next), append(p.withheld, c)
	case last.ticket == next.ticket:
		next.taken += last.taken
		c.held[len(c.held)-1] = next
	default:
		c.held = append(c.held, next)
	}
}

func (p *post) show(c *link, v heldView) {
	*c.Shown, c.isKnown, c.untold = v.View, true, c.untold+v.taken
	if c.Told < v.Taken {
		p.oweAck(c)
	}
	p.touch(c)
}

// isStable reports whether all is that the checkpoint which has been written rests on, so that a log may name it (G3).
func (l *leader) isStable() bool {
	v, gate := &l.saver, l.n.gate
	if gate.IsOpen(v.ticket) && gate.RestsOnCopies(l.g.kernel) && !failpoint.On(failpoint.CheckpointOnCopies) {
		v.ticket = l.post.hold(l.n.now + copiedCheckpointDelay)
	}
	return gate.IsOpen(v.ticket) || failpoint.On(failpoint.CheckpointUnstable)
}
