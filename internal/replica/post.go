package replica

import (
	"bytes"
	"fmt"
	"slices"

	"rookery/internal/machine"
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

// post is a leader's channels.
type post struct {
	links  []*link
	byPeer map[machine.Peer]*link
	// byKernel has the links to kernels again, where they are quicker to find.
	byKernel []*link
	dirty    []*link // those that may have a batch due
	scanAt   int64   // when some link may need an acknowledgement or a retry
	queued   int     // bytes in all queues
	inbox    []input // received and not yet proposed

	commits, takeovers uint64
	// claims are to be tested by the next window, and staked by the one in flight.
	claims, staked []claim
}

// link is a kernel's end of a channel.
type link struct {
	channel
	isDirty bool
	untold  int // bytes taken since the last acknowledgement
	ackAt   int64
	// patient says that the peer sets flagPatient, and waitsLong that this end has.
	patient, waitsLong bool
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

func (e *elsewhere) code(c *coder) { number(c, &e.sender) }

func (l *leader) initPost() {
	l.byPeer, l.scanAt = map[machine.Peer]*link{}, never
	l.byToken, l.expireAt = map[uint64]*link{}, never
}

func (l *leader) addLink(peer machine.Peer) *link {
	c := &link{channel: channel{peer: peer, retryAt: never}, ackAt: never}
	if !peer.IsClient() {
		if l.byKernel == nil {
			l.byKernel = make([]*link, l.n.cfg.Layout.Kernels)
		}
		c.route, l.byKernel[peer] = firstRoute(int(peer)), c
	}
	l.links, l.byPeer[peer] = append(l.links, c), c
	return c
}

// link returns the channel to a peer, or nil for an attachment that does not exist.
func (l *leader) link(peer machine.Peer) *link {
	if peer < machine.Peer(len(l.byKernel)) && l.byKernel[peer] != nil {
		return l.byKernel[peer]
	}
	c := l.byPeer[peer]
	if c == nil && !peer.IsClient() {
		c = l.addLink(peer)
	}
	return c
}

func (l *leader) touch(c *link) {
	if !c.isDirty {
		c.isDirty, l.dirty = true, append(l.dirty, c)
	}
}

// enqueue takes a message from the machine.
func (l *leader) enqueue(to machine.Peer, payload []byte) {
	c := l.link(to)
	if c == nil {
		return
	}
	l.queued -= c.queued
	c.push(payload)
	l.queued += c.queued
	l.logged += int64(len(payload))
	l.touch(c)
	l.n.cfg.Breakpoint.at(Made, machine.Peer(l.g.kernel), to, payload)
	if o := l.n.cfg.Observer; o != nil {
		o.Sent(l.g.kernel, to, c.sent, payload)
	}
}

// take records a committed window in the channels, and returns what it has for the machine.
func (l *leader) take(w *Window) []machine.Input {
	if l.commits++; w.heir && w.standIn {
		l.takeovers++
	}
	inputs := make([]machine.Input, 0, len(w.inputs))
	for _, in := range w.inputs {
		if in.kind == inputAttach {
			l.attach(in.number)
			continue
		}
		switch c := l.link(in.from); {
		case c == nil:
		case in.kind == inputDetach:
			l.detach(c)
			inputs = append(inputs, machine.Input{From: in.from, Detached: true})
		case in.number == c.taken+1:
			c.taken++
			c.ofTaken.add(in.payload)
			c.got = max(c.got, c.taken)
			if c.untold += weight(in.payload); c.untold >= ackBytes {
				l.touch(c)
			}
			l.oweAck(c)
			inputs = append(inputs, machine.Input{From: in.from, Payload: in.payload})
		}
	}
	return inputs
}

func (l *leader) takeInbox() []input {
	count, size := 0, 0
	for ; count < len(l.inbox) && size < maxWindowBytes; count++ {
		size += weight(l.inbox[count].payload)
	}
	inputs := l.inbox[:count]
	if l.inbox = l.inbox[count:]; len(l.inbox) == 0 {
		l.inbox = inputs[:0] // nothing arrives before they are encoded
	}
	return inputs
}

// announce tells every known peer where the kernel now is.
func (l *leader) announce() {
	for _, c := range l.links {
		c.owed |= flagRewind
		l.touch(c)
	}
}

func (n *Node) onBatch(from, kernel int, b *batch) {
	g := n.group(kernel)
	if g != nil {
		g.drain()
	}
	switch {
	case b.token == 0 && (b.peer >= machine.Peer(n.cfg.Layout.Kernels) || int(b.peer) == kernel):
	case b.token != 0 && n.obituary(g) != "":
		n.send(from, frameToClient, kernel, &batch{token: b.token, failure: n.obituary(g)})
	case g != nil && g.lead != nil:
		n.majority.relayed(b.stamp)
		g.lead.onBatch(from, b)
	case b.flags&flagPoke != 0:
		if g != nil {
			g.suspect()
		}
	case b.token == 0 && len(b.messages) > 0:
		n.send(from, frameNotHere, kernel, &elsewhere{int(b.peer)})
	}
}

func (l *leader) onBatch(from int, b *batch) {
	switch {
	case l.engine == nil || l.halted != "": // the sender will try again
	case b.token != 0:
		l.onClientBatch(from, b)
	default:
		l.absorb(l.link(b.peer), from, b)
	}
}

func (l *leader) absorb(c *link, from int, b *batch) {
	if c.answered(b) {
		c.found()
	}
	l.queued -= c.queued
	c.hear(from, b)
	l.queued += c.queued
	if b.taken > c.sent || b.acked > c.taken {
		l.claims = slices.DeleteFunc(l.claims, func(k claim) bool { return k.link == c })
		l.claims = append(l.claims, claim{c, b.taken, b.acked})
	}
	fresh := c.accept(b)
	for i, payload := range fresh {
		number := c.got - uint64(len(fresh)-1-i)
		l.n.cfg.Breakpoint.at(Arrived, c.peer, machine.Peer(l.g.kernel), payload)
		l.arrive(input{from: c.peer, number: number, payload: bytes.Clone(payload)})
	}
	if len(b.messages) > 0 {
		c.patient = b.flags&flagPatient != 0
	}
	if c.told < c.taken {
		l.oweAck(c)
	}
	l.touch(c)
}

func (l *leader) oweAck(c *link) {
	at := l.n.now + ackDelay
	if c.patient {
		at += patientDelay
	}
	c.ackAt = min(c.ackAt, at)
	l.scanAt = min(l.scanAt, c.ackAt)
}

func (l *leader) stakeClaims() { l.staked, l.claims = l.claims, nil }

func (l *leader) testClaims() {
	for _, k := range l.staked {
		if c := k.link; (k.sent > c.sent || k.taken > c.taken) && l.byPeer[c.peer] == c {
			l.halt(fmt.Sprintf("history is lost, which takes more than one old disk: peer %d has committed %d messages of this "+
				"kernel's and was told that %d of its own were, but the log accounts for %d and %d", c.peer, k.sent, k.taken, c.sent, c.taken))
		}
	}
	l.staked = nil
}

func (n *Node) onNotHere(from, kernel int, e *elsewhere) {
	if g := n.group(e.sender); g != nil && g.lead != nil {
		if c := g.lead.byPeer[machine.Peer(kernel)]; c != nil {
			g.lead.misrouted(c, from)
		}
	}
}

// reroute looks for the kernels that were last seen on an instance that is down.
func (l *leader) reroute(instance int) {
	for _, c := range l.links {
		l.misrouted(c, instance)
	}
}

func (l *leader) misrouted(c *link, instance int) {
	if c.route.instance == instance && len(c.queue) > 0 {
		c.hunt(l.n.now)
		l.scanAt = min(l.scanAt, c.retryAt)
	}
}

func (l *leader) stepPost() {
	if l.n.fire(&l.scanAt) {
		l.scan()
	}
	for _, c := range l.dirty {
		if c.isDirty = false; c.forked() {
			l.halt(fmt.Sprintf("diverged, unless history is lost: the %d messages that peer %d has committed are not those that the log makes", c.acked, c.peer))
		}
		if !c.reachable() || c.forked() {
			continue
		}
		for c.pending() || c.untold >= ackBytes {
			b := c.next()
			if len(b.messages) > 0 && l.causes >= crowded && !c.peer.IsClient() {
				b.flags, c.waitsLong = b.flags|flagPatient, true
			}
			l.transmit(c, c.route.instance, b)
			l.n.cfg.Breakpoint.atSent(l.n.cfg.Host, l.g.kernel, c.peer, b.messages)
		}
		if len(c.queue) == 0 {
			c.retryAt, c.waitsLong = never, false
		} else if c.retryAt == never {
			if c.retryAt = l.n.now + l.n.stretch(answerTime); c.waitsLong {
				c.retryAt += patientDelay
			}
		}
		l.scanAt = min(l.scanAt, c.retryAt)
	}
	clear(l.dirty)
	l.dirty = l.dirty[:0]
	l.n.reached(l.scanAt)
}

// scan sends the acknowledgements that found no ride, and pokes the peers that owe one.
func (l *leader) scan() {
	for _, c := range l.links {
		if !c.reachable() {
			continue
		}
		if l.n.now >= c.retryAt {
			l.poke(c)
		} else if l.n.now+ackDelay/2 >= c.ackAt {
			l.transmit(c, c.route.instance, c.header(0))
		}
		l.scanAt = min(l.scanAt, c.retryAt, c.ackAt)
	}
}

func (l *leader) poke(c *link) {
	c.searchAgain(l.n.now, l.n.stretch(0))
	if c.peer.IsClient() {
		l.transmit(c, c.route.instance, c.header(flagPoke))
		return
	}
	for _, instance := range l.n.cfg.Layout.Seats(int(c.peer)) {
		l.transmit(c, instance, c.header(flagPoke))
	}
}

func (l *leader) transmit(c *link, instance int, next batch) {
	b := &l.n.batchOut
	*b = next
	b.term, c.untold, c.ackAt = l.term, 0, never
	if c.peer.IsClient() {
		b.peer, b.token = c.peer, c.token
		l.n.send(instance, frameToClient, l.g.kernel, b)
	} else {
		b.peer, b.stamp = machine.Peer(l.g.kernel), l.n.majority.hearsay
		l.n.send(instance, frameBatch, int(c.peer), b)
	}
}
