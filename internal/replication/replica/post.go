package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/machine"
	"rookery/internal/replication/wire"
)

const (
	// An acknowledgement rides on the next message back, or goes alone after ackDelay or ackBytes.
	ackDelay = 150 * millisecond
	ackBytes = maxFlying / 4
	// Among hundreds of busy kernels each pair talks only a few times a second, and acknowledgements
	// that went alone would be a third of all frames. So a crowded sender gives them longer to find a
	// ride. It is slower to notice a receiver that hangs, but the backups of a busy one watch it anyway.
	patientDelay = second
)

// post is a kernel's ends of its channels, during one term.
type post struct {
	n      *Node
	kernel int
	term   uint64
	inbox  *inbox

	links  []*link
	byPeer map[machine.Peer]*link
	// byKernel has the links to kernels again, where they are quicker to find.
	byKernel []*link
	dirty    []*link // those that may have a batch due
	scanAt   int64   // when some link may need an acknowledgement or a retry
	leisure  bool    // the kernel's threads mostly sleep, so its messages go AtLeisure unless they are urged
	queued   int     // bytes in all queues

	// claims are to be tested by the next window, and staked by the one in flight.
	claims, staked []claim
	// strays and stakedStrays are the same for clients that it does not know.
	strays, stakedStrays []stray
}

func newPost(n *Node, kernel int, term uint64, in *inbox) post {
	return post{n: n, kernel: kernel, term: term, inbox: in, byPeer: map[machine.Peer]*link{}, scanAt: never}
}

// link is a kernel's end of a channel.
type link struct {
	channel
	isDirty bool
	untold  int // bytes taken since the last acknowledgement
	ackAt   int64
	// stalledAt is when it was first poked since it last acknowledged anything, or zero.
	stalledAt int64
	// patient says that the peer sets flagPatient, and waitsLong that this end has.
	patient, waitsLong bool
	slack              bool   // the peer sets flagSlack
	hurried            bool   // the next batch is to hurry the peer
	foreseen           uint64 // the last of its messages that the engine was given early
	escorts            escorts
	overtakers         []input
	attachment
}

// claim is a peer's word that it has committed more of this kernel's messages than were sent, or was
// told that more of its own were committed than are. A deposed leader hears such things in the normal
// course. But if a window proposed afterwards commits and the claim stands, history has been lost.
type claim struct {
	link        *link
	sent, taken uint64
}

// elsewhere tells a kernel that its batch reached an instance that does not lead the receiver.
type elsewhere struct{ sender int }

func (e *elsewhere) Code(c *wire.Coder) { wire.Number(c, &e.sender) }

func (p *post) addLink(peer machine.Peer) *link {
	c := &link{channel: channel{peer: peer, retryAt: never}, ackAt: never}
	if !peer.IsClient() {
		if p.byKernel == nil {
			p.byKernel = make([]*link, p.n.cfg.Layout.Kernels)
		}
		c.route, p.byKernel[peer] = firstRoute(int(peer)), c
		if known, ok := p.n.routes[int(peer)]; ok {
			c.route.instance = known.instance
		}
	}
	p.links, p.byPeer[peer] = append(p.links, c), c
	return c
}

// link returns the channel to a peer, or nil for an attachment that does not exist.
func (p *post) link(peer machine.Peer) *link {
	if peer < machine.Peer(len(p.byKernel)) && p.byKernel[peer] != nil {
		return p.byKernel[peer]
	}
	c := p.byPeer[peer]
	if c == nil && !peer.IsClient() {
		c = p.addLink(peer)
	}
	return c
}

func (p *post) touch(c *link) {
	if !c.isDirty {
		c.isDirty, p.dirty = true, append(p.dirty, c)
	}
}

// enqueue takes a message from the machine, and reports whether its peer still exists.
func (p *post) enqueue(out output) bool {
	to, payload := out.to, out.payload
	c := p.link(to)
	if c == nil {
		return false
	}
	p.queued -= c.queued
	c.push(payload)
	p.queued += c.queued
	c.hurried = c.hurried || machine.IsUrgent(payload)
	if out.waited {
		p.settle(out)
	}
	p.touch(c)
	p.n.cfg.Breakpoint.at(Made, machine.Peer(p.kernel), to, payload)
	if o := p.n.cfg.Observer; o != nil {
		o.Sent(p.kernel, to, c.sent, payload)
	}
	return true
}

// take records that a committed window has a message, and reports whether it is the next on its channel.
func (p *post) take(in input) bool {
	c := p.link(in.from)
	if c == nil || in.number != c.taken+1 {
		return false
	}
	c.taken++
	c.ofTaken.add(in.payload)
	c.got = max(c.got, c.taken)
	c.untold += weight(in.payload)
	if c.untold >= ackBytes {
		p.touch(c)
	}
	p.oweAck(c)
	return true
}

// announce tells every known peer where the kernel now is.
func (p *post) announce() {
	for _, c := range p.links {
		c.owed |= flagRewind
		p.touch(c)
	}
}

func (p *post) absorb(c *link, from int, b *batch) {
	if c.answered(b) {
		c.found()
	}
	if b.taken > c.acked {
		c.stalledAt = 0
	}
	p.queued -= c.queued
	if c.hear(from, b) {
		c.escorts.gone = 0
	}
	p.queued += c.queued
	ahead := b.taken > c.sent || b.acked > c.taken
	if ahead {
		p.claims = slices.DeleteFunc(p.claims, func(k claim) bool { return k.link == c })
		p.claims = append(p.claims, claim{c, b.taken, b.acked})
	}
	if p.outlivedRecovery(c) && (ahead || c.forked()) {
		p.touch(c)
		return // its messages come again, if it is only the replay that is behind
	}
	if p.n.cfg.FarApart && !c.peer.IsClient() {
		c.keepOvertakers(b)
	}
	fresh := c.accept(b)
	for i, payload := range fresh {
		number := c.got - uint64(len(fresh)-1-i)
		p.n.cfg.Breakpoint.at(Arrived, c.peer, machine.Peer(p.kernel), payload)
		p.inbox.arrive(input{from: c.peer, number: number, payload: bytes.Clone(payload)})
	}
	for in, found := c.nextOvertaker(); found; in, found = c.nextOvertaker() {
		p.n.cfg.Breakpoint.at(Arrived, c.peer, machine.Peer(p.kernel), in.payload)
		p.inbox.arrive(in)
	}
	if len(b.messages) > 0 {
		c.patient, c.slack = b.flags&flagPatient != 0, b.flags&flagSlack != 0
	}
	if c.told < c.taken {
		p.oweAck(c)
	}
	p.touch(c)
}

func (p *post) oweAck(c *link) {
	at := p.n.now + ackDelay
	if c.patient {
		at += patientDelay
	}
	c.ackAt = min(c.ackAt, at)
	p.scanAt = min(p.scanAt, c.ackAt)
}

func (p *post) hasClaims() bool { return len(p.claims)+len(p.strays) > 0 }

func (p *post) stakeClaims() {
	p.staked, p.claims, p.stakedStrays, p.strays = p.claims, nil, p.strays, nil
}

// testClaims is called when the window that staked them has begun. It says why the kernel must halt, if so.
func (p *post) testClaims() (breach string) {
	for _, k := range p.staked {
		if failpoint.On(failpoint.IgnoreContradictions) {
			break
		}
		if c := k.link; breach == "" && (k.sent > c.sent || k.taken > c.taken) && p.byPeer[c.peer] == c {
			breach = p.contradicted(c, fmt.Sprintf("history is lost, which takes more than one old disk: peer %d has committed %d messages of this "+
				"kernel's and was told that %d of its own were, but the log accounts for %d and %d", c.peer, k.sent, k.taken, c.sent, c.taken))
		}
	}
	for _, s := range p.stakedStrays {
		p.disown(s)
	}
	p.staked, p.stakedStrays = nil, nil
	return breach
}

// reroute looks for the kernels that were last seen on an instance that is down.
func (p *post) reroute(instance int) {
	for _, c := range p.links {
		p.misrouted(c, instance)
	}
}

func (p *post) misrouted(c *link, instance int) {
	if c.route.instance == instance && len(c.queue) > 0 {
		c.hunt(p.n.now)
		p.scanAt = min(p.scanAt, c.retryAt)
	}
}

// flush sends what is due, with some of flagPatient and flagSlack. It says why the kernel must halt, if so.
func (p *post) flush(manner flags) (breach string) {
	if p.n.fire(&p.scanAt) {
		p.scan()
	}
	for _, c := range p.dirty {
		c.isDirty = false
		if c.forked() && breach == "" && !failpoint.On(failpoint.IgnoreContradictions) {
			breach = p.contradicted(c, fmt.Sprintf("diverged, unless history is lost: the %d messages that peer %d has committed are not those that the log makes", c.acked, c.peer))
		}
		if !c.reachable() || c.forked() {
			continue
		}
		for c.pending() || c.untold >= ackBytes {
			b := c.next()
			if len(b.messages) > 0 && !c.peer.IsClient() {
				b.flags, c.waitsLong = b.flags|manner, c.waitsLong || manner&flagPatient != 0
			}
			p.transmit(c, c.route.instance, b)
			p.n.cfg.Breakpoint.atSent(p.n.cfg.Host, p.kernel, c.peer, b.messages)
		}
		if c.hurried = false; len(c.queue) == 0 {
			c.retryAt, c.waitsLong = never, c.waitsLong && c.escorts.gone > 0
		} else if c.retryAt == never {
			c.retryAt = p.n.now + p.n.stretch(answerTime)
			if c.waitsLong {
				c.retryAt += patientDelay
			}
		}
		p.scanAt = min(p.scanAt, c.retryAt)
	}
	clear(p.dirty)
	p.dirty = p.dirty[:0]
	p.n.reached(p.scanAt)
	return breach
}

// scan sends the acknowledgements that found no ride, and pokes the peers that owe one.
func (p *post) scan() {
	for _, c := range p.links {
		if !c.reachable() {
			continue
		}
		if p.n.now >= c.retryAt {
			p.poke(c)
		} else if p.n.now+ackDelay/2 >= c.ackAt {
			p.transmit(c, c.route.instance, c.header(0))
		}
		p.scanAt = min(p.scanAt, c.retryAt, c.ackAt)
	}
}

func (p *post) poke(c *link) {
	c.stalledAt, c.escorts.pausedUntil = cmp.Or(c.stalledAt, p.n.now), p.n.now+escortPause
	c.searchAgain(p.n.now, p.n.stretch(0))
	if c.retryGap > answerTime { // a hunt's first pokes are too quick to show anything
		p.n.detours.doubt(c.route.instance)
	}
	if c.peer.IsClient() {
		p.transmit(c, c.route.instance, c.header(flagPoke))
		return
	}
	for _, instance := range p.n.cfg.Layout.Seats(int(c.peer)) {
		p.transmit(c, instance, c.header(flagPoke))
		if c.retryGap > 2*answerTime {
			p.n.detours.doubt(instance)
		}
	}
}

func (p *post) transmit(c *link, instance int, next batch) {
	b := &p.n.batchOut
	*b = next
	if p.address(c, b); c.peer.IsClient() {
		p.n.send(instance, frameToClient, p.kernel, b)
		return
	}
	leisure, hurry := p.urge(c, b, c.hurried)
	if p.n.sendAt(leisure, instance, frameBatch, int(c.peer), b); hurry {
		p.n.send(instance, frameHurry, int(c.peer), nil)
	}
}

// urge reports whether a batch may go at leisure, and whether its receiver is to be hurried.
func (p *post) urge(c *link, b *batch, urgent bool) (leisure, hurry bool) {
	if len(b.messages) == 0 {
		return p.n.cfg.FarApart && b.flags&(flagPoke|flagRewind) == 0, false
	}
	return p.leisure && !urgent, urgent && (c.slack || p.leisure)
}

// address completes a batch that is about to leave, and counts its acknowledgement as made.
func (p *post) address(c *link, b *batch) {
	b.term, c.untold, c.ackAt = p.term, 0, never
	if c.peer.IsClient() {
		b.peer, b.token = c.peer, c.token
	} else {
		b.peer, b.stamp = machine.Peer(p.kernel), p.n.majority.hearsay
	}
}
