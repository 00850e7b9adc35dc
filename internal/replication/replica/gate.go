package replica

import (
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/machine"
	"rookery/internal/replication/channel"
	"rookery/internal/replication/commit"
	"rookery/internal/replication/wire"
)

// What is committed may not be synced yet, and a loss of power would then undo it. Other kernels are undone with it, but clients are not.
// So a link to a client keeps what it may show apart from what it has, and a checkpoint waits before a log names it. Both take a
// ticket from the instance's commit.Gate (flush.go). Where that opens at once, the same code runs.
//
// Invariant: no frame to a client tells of a message, an input, an attachment or its end, until its entry is stable (G1, G2).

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

// mostHeldViews bounds those of a link. The last then gives way to each later one.
const mostHeldViews = 64

// A heldView is what a link may show once an entry is stable.
type heldView struct {
	index uint64
	channel.View
	taken int // bytes, since the view before
}

// A farewell tells a client that its attachment has ended, once a ticket has opened.
type farewell struct {
	ticket commit.Ticket
	stray
}

// A pledge is what a ticket will make stable.
type pledge struct {
	ticket    commit.Ticket
	due       int64
	committed wire.Position
	// proposed is a later window of this term, or the same. It is stable too, once it has committed, if a majority is known to have synced it (G5).
	proposed wire.Position
}

// gated is the part of a post that waits for tickets.
type gated struct {
	// withheld lists the links that have views held.
	withheld  []*link
	farewells []farewell
	pledges   []pledge
	// proposed is the last window of this term, and stable the last entry that is known to be that.
	proposed, stable wire.Position
	// noted is the last entry of which Config.Stable has made a lasting note. The next is waited for until notedBy, which is zero if none is under way.
	noted   uint64
	notedBy int64
}

// outlet is the part of a client's link that does.
type outlet struct {
	// isKnown says that the client may know of the attachment, and held is what it may know later.
	isKnown bool
	held    []heldView
	unheld  int // bytes taken since the last of those
	// restsOn is the last entry on which the attachment, its input or its output does.
	restsOn uint64
	// pacedUntil is when it will have earned the flushes that its output has had.
	pacedUntil int64
}

// sendToClient is the one way by which a frame leaves for a client. A batch of a link shows what link.Shown lets it.
func (n *Node) sendToClient(instance, kernel int, b *channel.Batch) {
	n.send(instance, frameToClient, kernel, b)
}

// hold takes a ticket for all that the kernel has committed.
func (p *post) hold(due int64) commit.Ticket { return p.pledge(p.n.gate.Hold(due), due) }

// holdForCheckpoint is hold for a ticket on which no client may rely, since it has no time by which it must open.
func (p *post) holdForCheckpoint(due int64) commit.Ticket {
	return p.pledge(p.n.gate.HoldUnawaited(due), never)
}

func (p *post) pledge(ticket commit.Ticket, due int64) commit.Ticket {
	next := pledge{ticket, due, p.committed, p.committed}
	if last := len(p.pledges) - 1; last >= 0 && p.pledges[last].ticket == next.ticket {
		next.due, p.pledges = min(due, p.pledges[last].due), p.pledges[:last]
	}
	if next.due <= p.n.now && p.proposed.After(p.committed) { // a flush that can wait is made elsewhere, and tells less
		next.proposed = p.proposed
	}
	p.pledges = append(p.pledges, next)
	return next.ticket
}

// await sees to it that a flush for an entry begins by the time due. It reports whether that takes one more.
func (p *post) await(index uint64, due int64) bool {
	serves := func(l pledge) bool { return l.proposed.Index >= index && l.due <= due }
	if index <= p.stable.Index || slices.ContainsFunc(p.pledges, serves) {
		return false
	}
	before := len(p.pledges)
	p.hold(due)
	return len(p.pledges) > before
}

func (c *link) outputDue(now int64) int64 {
	if c.Queued-c.Flying >= muchOutput {
		return now
	}
	return max(now, c.pacedUntil-outputBurst*outputPace)
}

func (p *post) awaitOutput(c *link, index uint64) {
	if p.await(index, c.outputDue(p.n.now)) {
		c.pacedUntil = max(c.pacedUntil, p.n.now) + outputPace
	}
}

// expectOutput is told of a message to a client as the engine makes it. If that is urgent, its flush does not wait for its commit (G5).
func (p *post) expectOutput(to machine.Peer, stamp uint64) {
	c := p.link(to)
	if c == nil {
		return
	}
	c.restsOn = max(c.restsOn, stamp)
	if p.n.cfg.Mode.Flushes() && c.located && stamp > p.committed.Index && c.outputDue(p.n.now) == p.n.now {
		p.awaitOutput(c, stamp)
	}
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
	fellShort := p.redeem()
	showable := p.awaitNote()
	p.withheld = slices.DeleteFunc(p.withheld, func(c *link) bool {
		for len(c.held) > 0 && c.held[0].index <= showable {
			p.show(c, c.held[0])
			c.held = slices.Delete(c.held, 0, 1)
		}
		return len(c.held) == 0
	})
	if fellShort && len(p.withheld) > 0 {
		p.hold(p.n.now)
	}
	p.farewells = slices.DeleteFunc(p.farewells, func(f farewell) bool {
		isOpen := p.n.gate.IsOpen(f.ticket)
		if isOpen {
			p.n.sendToClient(f.instance, p.kernel, &channel.Batch{Peer: f.peer, Token: f.token, Term: p.term, Flags: channel.FlagExpired})
		}
		return isOpen
	})
}

// awaitNote returns the last entry that a client may see. The note that it is stable must outlast a loss of power as the entry does, or a
// rollback could take old copies of the logs for torn ones. That only guards against two bad disks, so a note that hangs holds nothing up for long.
func (p *post) awaitNote() uint64 {
	const patience = second
	cfg, stable := &p.n.cfg, p.stable.Index
	if cfg.SyncStable == nil || !cfg.Mode.Flushes() {
		return stable
	}
	isDue := func(c *link) bool {
		return slices.ContainsFunc(c.held, func(v heldView) bool { return p.noted < v.index && v.index <= stable })
	}
	if p.notedBy == 0 && slices.ContainsFunc(p.withheld, isDue) {
		cfg.Stable(p.kernel, p.stable)
		p.notedBy = p.n.now + patience
		cfg.Host.Background(cfg.SyncStable, func(error) { p.noted, p.notedBy = stable, 0 })
	}
	if p.notedBy != 0 && p.n.reached(p.notedBy) {
		return stable
	}
	return p.noted
}

// redeem takes what the open tickets have made stable. It reports whether any has fallen short of what was proposed.
func (p *post) redeem() (fellShort bool) {
	p.pledges = slices.DeleteFunc(p.pledges, func(l pledge) bool {
		if !p.n.gate.IsOpen(l.ticket) {
			return false
		}
		if l.proposed != l.committed && p.n.cfg.Mode.Flushes() && !p.n.gate.HasSeenSynced(p.kernel, l.proposed) {
			l.proposed, fellShort = l.committed, true
		}
		reached := l.proposed
		if reached.After(p.committed) {
			reached = p.committed
		}
		if reached.After(p.stable) {
			p.stable = reached
		}
		return reached == l.proposed
	})
	return fellShort
}

// holdView has a flush made for what a link has, unless that has been done.
func (p *post) holdView(c *link) {
	last := heldView{View: *c.Shown}
	if len(c.held) > 0 {
		last = c.held[len(c.held)-1]
	}
	next, isNew := heldView{min(c.restsOn, p.committed.Index), c.View(), c.unheld}, !c.isKnown && len(c.held) == 0
	switch {
	case next.View == last.View && !isNew:
		return
	case isNew, last.taken+next.taken >= ackBytes:
		p.await(next.index, p.n.now)
	case next.Sent > last.Sent:
		p.awaitOutput(c, next.index)
	case failpoint.On(failpoint.AckUnstable) && len(c.held) == 0:
		next.index = 0
	default:
		p.await(next.index, p.n.now+ackFlushDelay)
	}
	switch c.unheld = 0; {
	case len(c.held) == 0:
		c.held, p.withheld = append(c.held, next), append(p.withheld, c)
	case last.index == next.index || len(c.held) == mostHeldViews:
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
		v.ticket = l.post.holdForCheckpoint(l.n.now + copiedCheckpointDelay)
	}
	return gate.IsOpen(v.ticket) || failpoint.On(failpoint.CheckpointUnstable)
}
