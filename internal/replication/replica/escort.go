package replica

import (
	"bytes"
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/machine"
	"rookery/internal/replication/channel"
	"rookery/internal/replication/wire"
)

// A window that is on the leader's disk is committed as soon as one keeper holds it, which that keeper knows a network's
// crossing before the leader does. So the leader sends the window's messages after it, and the keeper passes them on: a
// hop between kernels is two crossings, and not three.
//
// Invariant: a keeper passes a message on only if it has written the window that made it, under the id and in the term
// for which the leader would count its answer. To the channel an escort is one more way of transmitting, and what it loses is repeated.

const (
	// mostEscorted is the longest message that is worth sending twice.
	mostEscorted = 16 << 10
	// A link that has had to be poked goes without escorts for escortPause: the keeper may not reach the other end.
	escortPause = 10 * second
)

// escort is a batch on its way to a keeper, with the window that must be committed first.
type escort struct {
	window         wire.Position
	keeper         uint64 // its Raft id
	receiver       int    // a kernel
	instance       int    // where that is thought to be led
	hurry, leisure bool
	batch          channel.Batch
}

func (e *escort) Code(c *wire.Coder) {
	e.window.Code(c)
	c.Uint(&e.keeper)
	wire.Number(c, &e.receiver)
	wire.Number(c, &e.instance)
	c.Bool(&e.hurry)
	c.Bool(&e.leisure)
	e.batch.Code(c)
}

// escorted is that batch on its way from the keeper.
type escorted struct {
	from  int // the sender's instance
	batch *channel.Batch
}

func (e *escorted) Code(c *wire.Coder) {
	wire.Number(c, &e.from)
	e.batch.Code(c)
}

// escorts is a link's count of its messages that wait for a commit. The first few of them may have gone by a keeper.
type escorts struct {
	waiting, gone int
	by            *backup
	pausedUntil   int64
}

// mostOvertakers bounds the messages that a link keeps because they have come out of turn.
const mostOvertakers = 64

// keepOvertakers keeps a batch that has come before its turn, as one does that leaves directly just after another has left by a keeper.
func (c *link) keepOvertakers(b *channel.Batch) {
	for i, payload := range b.Messages {
		if number := b.First + uint64(i); b.First > c.Got+1 && len(c.overtakers) < mostOvertakers && len(payload) <= mostEscorted {
			c.overtakers = append(c.overtakers, input{from: c.Peer, number: number, payload: bytes.Clone(payload)})
		}
	}
}

// nextOvertaker returns one whose turn has come, and counts it as received.
func (c *link) nextOvertaker() (in input, found bool) {
	c.overtakers = slices.DeleteFunc(c.overtakers, func(in input) bool { return in.number <= c.Got })
	i := slices.IndexFunc(c.overtakers, func(in input) bool { return in.number == c.Got+1 })
	if i < 0 {
		return in, false
	}
	c.Got++
	return c.overtakers[i], true
}

// escorter returns a keeper whose copy of a window would commit it, and that has been sent one.
func (t *tracker) escorter(window uint64) *backup {
	g := t.g
	if !t.n.cfg.FarApart || g.seat != 0 || t.n.cfg.Layout.Keepers() == 0 || g.store.Written() < window || g.commit < t.changing ||
		len(g.members.voters) != usualSeats || len(g.members.outgoing) > 0 || !g.members.votes(g.id) {
		return nil
	}
	for _, b := range t.backups {
		wasSent := b.eager && b.steady && len(b.held.entries) == 0
		if failpoint.On(failpoint.RelayUnwritten) {
			wasSent = !b.eager
		}
		if wasSent && g.members.votes(b.id) && !t.ails(b) {
			return b
		}
	}
	return nil
}

// await counts a message that waits for its window's commit, and sends it by a keeper if it is next on its channel. by may be nil.
// It reports whether the message has stayed, and should not be kept long.
func (p *post) await(out output, by *backup, manner channel.Flags) (urgent bool) {
	c := p.link(out.to)
	if c == nil || out.to.IsClient() {
		return c != nil
	}
	p.n.cfg.Breakpoint.at(Made, machine.Peer(p.kernel), out.to, out.payload)
	e := &c.escorts
	next := e.gone == e.waiting && c.Posted == c.Sent && c.Flying < channel.MaxFlying && c.Owed == 0 && !c.Forked()
	if e.waiting++; by == nil || !next || e.gone > 0 && e.by != by || len(out.payload) > mostEscorted || p.n.now < e.pausedUntil {
		return !p.leisure || machine.IsUrgent(out.payload)
	}
	m := &p.n.escortOut
	*m = escort{
		window: wire.Position{Term: p.term, Index: out.window}, keeper: by.id, receiver: int(c.Peer), instance: c.Route.Instance,
		batch: c.Header(manner),
	}
	m.batch.First, m.batch.Messages = c.Sent+uint64(e.gone)+1, [][]byte{out.payload}
	m.leisure, m.hurry = p.urge(c, &m.batch, machine.IsUrgent(out.payload))
	p.address(c, &m.batch)
	m.batch.Stamp = wire.Position{Term: p.term, Index: max(out.window, p.committed.Index)}
	e.gone, e.by, c.waitsLong = e.gone+1, by, c.waitsLong || manner&channel.FlagPatient != 0
	p.n.sendAt(m.leisure, p.n.cfg.Layout.Seats(p.kernel)[by.seat], frameEscort, p.kernel, m)
	return false
}

// settle follows the enqueueing of a message that has waited. If its keeper has passed it on, it counts as transmitted.
func (p *post) settle(out output) {
	c := p.link(out.to)
	if c == nil || out.to.IsClient() {
		return
	}
	e := &c.escorts
	if e.waiting--; e.gone == 0 || e.by.match < out.window {
		e.gone = 0
		return
	}
	if e.gone--; c.Posted == c.Sent-1 {
		c.Posted, c.Flying = c.Sent, c.Flying+channel.Weight(out.payload)
	}
}

func (g *group) onEscort(seat int, e *escort) {
	n := g.n
	if g.raft == nil || seat != 0 || e.keeper != g.id || e.window.Term != g.term ||
		!g.store.Log.Holds(e.window) && !failpoint.On(failpoint.RelayUnwritten) ||
		e.receiver >= n.cfg.Layout.Kernels || !n.cfg.Layout.Exists(e.instance) || len(e.batch.Messages) != 1 {
		return
	}
	if o := n.cfg.Observer; o != nil {
		o.Escorted(g.kernel, machine.Peer(e.receiver), e.batch.First, e.batch.Messages[0])
	}
	n.sendAt(e.leisure, e.instance, frameEscorted, e.receiver, &escorted{g.seats[0], &e.batch})
	if e.hurry {
		n.send(e.instance, frameHurry, e.receiver, nil)
	}
	n.cfg.Breakpoint.atSent(n.cfg.Host, g.kernel, machine.Peer(e.receiver), e.batch.Messages)
}
