package replica

import (
	"slices"

	"rookery/internal/machine"
	"rookery/internal/replication/channel"
	"rookery/internal/replication/wire"
)

const (
	// silenceLimit is how long a client may go unheard. It is long because the instance that a client
	// talks through may be paused or cut off.
	silenceLimit = 120 * second
	// lastCall is how long it then has left, and all that it has once its socket has closed.
	lastCall = 2 * second
	// silenceStep is the unit in which silence is counted in the log, so that a new leader goes on counting where the last has stopped.
	silenceStep = 5 * second
)

// attachment is the part of a link that only a client's has.
type attachment struct {
	ofUser    bool // and not the administrator's
	token     uint64
	epoch     uint64 // in which it was issued
	located   bool   // this leader has heard from the client, so the route is known
	expiresAt int64  // its present step of silence, or its last call, ends then
	// silence is how long the log says that it has not been heard. counted is the same with what this leader has proposed, if it counts.
	silence, counted int64
	counts           bool
	warned           bool // its last call has begun
	closing          bool // its detachment is on its way into the log
	outlet
}

// sessions issues a kernel's attachments, and expires them.
type sessions struct {
	n    *Node
	post *post

	issued  uint64
	byToken map[uint64]*link
	// applicants are the clients whose attachment is on its way into the log.
	applicants []applicant
	expireAt   int64
}

func newSessions(p *post) sessions {
	return sessions{n: p.n, post: p, byToken: map[uint64]*link{}, expireAt: never}
}

type applicant struct {
	token    uint64
	instance int
}

func (c *link) reachable() bool { return c.located && c.isKnown || !c.Peer.IsClient() }

// clientPeer names a kernel's n-th attachment.
func clientPeer(kernel int, n uint64) machine.Peer {
	return machine.FirstClient*machine.Peer(kernel+1) + machine.Peer(n)
}

// attach issues an attachment. Its entry is committed.
func (s *sessions) attach(token, epoch, index uint64) {
	if s.byToken[token] != nil {
		return
	}
	s.issued++
	c := s.post.addLink(clientPeer(s.post.kernel, s.issued))
	s.anchor(c, token, epoch)
	c.restsOn = index
	if i := slices.IndexFunc(s.applicants, func(a applicant) bool { return a.token == token }); i >= 0 {
		c.Route.Instance, c.located, c.Owed = s.applicants[i].instance, true, channel.FlagRewind
		s.applicants = slices.Delete(s.applicants, i, i+1)
		s.post.touch(c)
	}
}

func (s *sessions) anchor(c *link, token, epoch uint64) {
	c.token, c.epoch, s.byToken[token] = token, epoch, c
	s.setExpiry(c, silenceStep, false)
	s.expireAt = s.n.now // its socket may be known to have closed
}

func (c *link) silentFor() int64 {
	if c.counts {
		return c.counted
	}
	return c.silence
}

// count has the log say how long a client has been silent.
func (s *sessions) count(c *link, silence int64) {
	if silence != c.silentFor() && !c.closing {
		c.counted, c.counts = silence, true
		s.post.inbox.arrive(input{kind: inputSilence, from: c.Peer, number: uint64(silence)})
	}
}

// awaitsLastCall reports whether some client is about to be expired, which only this leader may know.
func (s *sessions) awaitsLastCall() bool {
	return slices.ContainsFunc(s.post.links, func(c *link) bool { return c.warned })
}

func (s *sessions) setExpiry(c *link, after int64, warned bool) {
	c.expiresAt, c.warned = s.n.now+after, warned
	s.expireAt = min(s.expireAt, c.expiresAt)
}

// detach ends an attachment. Its entry is committed.
func (s *sessions) detach(c *link) {
	if c.located {
		s.post.bidFarewell(stray{c.Peer, c.token, c.Route.Instance})
	}
	s.post.outbox.count(c, -1)
	c.located = false
	delete(s.post.byPeer, c.Peer)
	delete(s.byToken, c.token)
	s.post.links = slices.DeleteFunc(s.post.links, func(other *link) bool { return other == c })
}

func (p *post) close(c *link) {
	if !c.closing {
		c.closing = true
		p.inbox.arrive(input{kind: inputDetach, from: c.Peer})
	}
}

// outlivedRecovery reports whether c is a client's from before the last recovery. The chip may then have been put back to a backup, and such
// a client may know of things that have not happened here. That harms no other peer, and none but the client can tell whether it matters.
//
// Invariant: nothing is taken from it while its word contradicts the log.
func (p *post) outlivedRecovery(c *link) bool {
	return c.Peer.IsClient() && c.epoch < wire.EpochOf(p.term)
}

// contradicted is for a peer that has proved to know of another history. It returns why the kernel must halt, unless it is
// enough to end an attachment. A user's word is no proof, and so halts nothing.
func (p *post) contradicted(c *link, why string) (breach string) {
	if !p.outlivedRecovery(c) && !c.ofUser {
		return why
	}
	if !c.closing {
		p.n.cfg.Host.Logf("kernel %d ends an attachment, as it must if the chip was put back to a backup: %s", p.kernel, why)
	}
	p.close(c)
	return ""
}

func (s *sessions) onBatch(from int, b *channel.Batch) {
	c := s.byToken[b.Token]
	switch {
	case b.Flags&channel.FlagGone != 0:
		if c != nil && b.Flags&channel.FlagDead != 0 {
			s.post.close(c)
		} else if c != nil && (!c.located || c.Route.Instance == from) {
			s.setExpiry(c, s.n.stretch(lastCall), true)
		}
	case c != nil && (b.Peer == c.Peer || b.Peer == 0):
		c.located, c.ofUser = true, b.Flags&channel.FlagUser != 0
		s.count(c, 0)
		s.setExpiry(c, silenceStep, false)
		if c.closing {
			b.Messages = nil
		}
		if len(b.Messages) > 0 {
			c.pacedUntil = 0
		}
		s.post.absorb(c, from, b)
		if b.Flags&channel.FlagClose != 0 && c.Got+1 == b.First+uint64(len(b.Messages)) {
			s.post.close(c)
		}
	case b.Peer == 0:
		if !slices.ContainsFunc(s.applicants, func(a applicant) bool { return a.token == b.Token }) {
			s.applicants = append(s.applicants, applicant{b.Token, from})
			s.post.inbox.ready = append(s.post.inbox.ready, input{kind: inputAttach, number: b.Token})
		}
	case b.Peer <= clientPeer(s.post.kernel, s.issued):
		s.post.disown(stray{b.Peer, b.Token, from})
	case !slices.ContainsFunc(s.post.strays, func(other stray) bool { return other.token == b.Token }):
		s.post.strays = append(s.post.strays, stray{b.Peer, b.Token, from})
	}
}

// A stray is a client whose attachment this leader has not issued. A later leader may have. But if a window that is
// proposed afterwards commits and it is still unknown, the chip has been put back to a backup, and the client would wait for ever.
type stray struct {
	peer     machine.Peer
	token    uint64
	instance int
}

// disown tells a client that its attachment has expired, unless it exists.
func (p *post) disown(s stray) {
	if c := p.byPeer[s.peer]; c == nil || c.token != s.token {
		p.bidFarewell(s)
	}
}

// step expires the clients that have fallen silent. The last call is timed from now, and a step that
// ends long after its time does not count, in case it was this instance that was not listening.
func (s *sessions) step() {
	if !s.n.fire(&s.expireAt) {
		return
	}
	for _, c := range s.post.links {
		switch {
		case !c.Peer.IsClient() || c.closing:
		case !c.located && !c.warned && s.n.departures.has(c.token):
			s.setExpiry(c, s.n.stretch(lastCall), true)
		case s.n.now < c.expiresAt:
			s.expireAt = min(s.expireAt, c.expiresAt)
		case c.warned && s.n.now-c.expiresAt < lastCall:
			s.post.close(c)
		case c.warned || c.silentFor()+silenceStep >= silenceLimit:
			s.setExpiry(c, s.n.stretch(lastCall), true)
		default:
			if s.n.now-c.expiresAt < silenceStep {
				s.count(c, c.silentFor()+silenceStep)
			}
			s.setExpiry(c, silenceStep, false)
		}
	}
}

// departures knows the clients whose socket, by which this instance has heard them, has closed. Every seat keeps that, since it is told
// once, and perhaps when the kernel has no leader. A client that lives pokes every seat, and so is soon taken off.
type departures struct {
	// recent and older are by token. A client is forgotten silenceLimit after the last news of it, at the earliest.
	recent, older map[uint64]sighting
	since         int64 // of recent
}

// A sighting is the last news of a client, and the instance that has brought it.
type sighting struct {
	from int
	gone bool
}

func (d *departures) find(token uint64) (last sighting, known bool) {
	if last, known = d.recent[token]; !known {
		last, known = d.older[token]
	}
	return last, known
}

func (d *departures) has(token uint64) bool {
	last, _ := d.find(token)
	return last.gone
}

// note is given every batch about a client.
func (d *departures) note(now int64, from int, b *channel.Batch) {
	if d.recent == nil || now-d.since > silenceLimit {
		d.recent, d.older, d.since = map[uint64]sighting{}, d.recent, now
	}
	gone := b.Flags&channel.FlagGone != 0
	if last, known := d.find(b.Token); !gone || !known || last.from == from { // another socket may have ended with its host
		d.recent[b.Token] = sighting{from, gone}
	}
}

// ReceiveClient takes a frame from a client, and returns the token under which the Host is to send
// to that client, with the kernel that it talks to. ok is false for a malformed frame.
func (n *Node) ReceiveClient(frame []byte) (token uint64, kernel int, ok bool) {
	kind, kernel, body, ok := splitFrame(frame, n.cfg.Layout.Kernels)
	var b channel.Batch
	if !ok || kind != frameBatch || !wire.Decode(body, &b) || b.Token == 0 {
		return 0, 0, false
	}
	b.Term, b.Hearsay = 0, 0
	switch known, relayed := n.routes[kernel]; {
	case b.Flags&channel.FlagRelay == 0:
		n.send(n.cfg.ID, frameBatch, kernel, &b)
	case b.Flags&channel.FlagPoke != 0 || !relayed:
		n.sendToSeats(kernel, &b)
	default:
		n.send(known.Instance, frameBatch, kernel, &b)
	}
	return b.Token, kernel, true
}

// ClientGone says that the socket of a client has closed.
func (n *Node) ClientGone(token uint64, kernel int) {
	n.sendToSeats(kernel, &channel.Batch{Token: token, Flags: channel.FlagGone})
}

// ClientDied says that a client has ended for certain, and so needs no last call.
func (n *Node) ClientDied(token uint64, kernel int) {
	n.sendToSeats(kernel, &channel.Batch{Token: token, Flags: channel.FlagGone | channel.FlagDead})
}

func (n *Node) sendToSeats(kernel int, b *channel.Batch) {
	for _, instance := range n.cfg.Layout.Seats(kernel) {
		n.send(instance, frameBatch, kernel, b)
	}
}

func (n *Node) relayToClient(from, kernel int, b *channel.Batch) {
	if b.Term != 0 && b.Term >= n.routes[kernel].Term {
		n.routes[kernel] = channel.Route{Instance: from, Term: b.Term}
	}
	n.buf = appendFrame(n.buf, frameToClient, kernel, b)
	n.cfg.Host.SendClient(b.Token, n.buf)
	n.buf = wire.Reuse(n.buf)
}
