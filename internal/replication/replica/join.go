package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/failpoint"
	"rookery/internal/replication/wal"
	"rookery/internal/replication/wire"
)

// A seat that is not settled keeps reporting to the others. The leader adds its new id as a learner,
// welcomes it, and when it has caught up swaps it for the seat's old id in one joint change. If there
// can be no leader, the reports start a recovery instead (recovery.go).

type join struct {
	due   int64
	tries int
}

// report is what a seat says of itself.
type report struct {
	id, fence uint64
	// epoch and members are those of its group, if it is in one.
	epoch                   uint64
	members                 members
	leads, mayVote, settled bool

	// The rest answers an order of a recovery.
	round    uint64
	pass     pass
	fencedBy uint64
	last     wire.Position // final from passRead on
	doubt    string
	reach    wire.Position // with DoubtZeroed
	// isBarren says that its checkpoint lacks a chunk which no other seat has.
	isBarren bool
	lineage  wal.Lineage
	names    [maxSeats]MemoName
}

func (r *report) Code(c *wire.Coder) {
	c.Uint(&r.id)
	c.Uint(&r.fence)
	c.Uint(&r.epoch)
	r.members.Code(c)
	c.Bool(&r.leads)
	c.Bool(&r.mayVote)
	c.Bool(&r.settled)
	c.Uint(&r.round)
	wire.Number(c, &r.pass)
	c.Uint(&r.fencedBy)
	r.last.Code(c)
	c.String(&r.doubt)
	r.reach.Code(c)
	c.Bool(&r.isBarren)
	r.lineage.Code(c)
	for seat := range r.names {
		wire.Number(c, &r.names[seat])
	}
}

// welcome lets the process with id to into the group. The change that named it is committed.
type welcome struct {
	to, from, term uint64
	members        members
	lineage        wal.Lineage
}

func (w *welcome) Code(c *wire.Coder) {
	c.Uint(&w.to)
	c.Uint(&w.from)
	c.Uint(&w.term)
	w.members.Code(c)
	w.lineage.Code(c)
}

func (g *group) report() *report {
	r := &report{
		id: g.id, fence: g.store.Fence, fencedBy: g.round.fencedBy,
		leads: g.lead != nil, mayVote: g.mayVote(), settled: g.isAtRest(),
	}
	if g.raft != nil {
		r.epoch, r.members = wire.EpochOf(g.term), g.members
	}
	return r
}

func (g *group) stepJoin() {
	j, n := &g.join, g.n
	if g.isAtRest() {
		// Should it become unsettled, that is most likely for the moment of another seat's swap.
		*j = join{due: n.now + probeGap}
		return
	}
	if n.fire(&j.due) {
		r := g.report()
		g.broadcast(frameReport, r)
		g.n.detours.doubtSeats(g.seats)
		g.onReport(g.seat, r)
		j.due = n.now + backoff(10*millisecond, 1500*millisecond, j.tries) + 2*n.lag.ofHost(n.now)
		j.tries++
	}
}

func (g *group) onReport(seat int, r *report) {
	if g.lead != nil && seat != g.seat {
		g.lead.tracker.onReport(seat, r)
	} else if g.leaderID != 0 && seatOf(g.leaderID) == seat && r.id != g.leaderID {
		g.loseLeader(restarted)
	}
	if g.rankOf(g.seat) <= g.mostAbsent() && !g.isWidening() {
		g.coordinate(seat, r)
	}
}

func (g *group) onWelcome(w *welcome) {
	if g.raft != nil || w.to != g.id || wire.EpochOf(w.term) < g.store.Fence {
		return
	}
	if w.lineage.Disowns(g.store) && !failpoint.On(failpoint.IgnoreLineage) {
		g.discard(wal.ErrForked) // it then asks again, with a new id
		return
	}
	g.store.Fence, g.store.Lineage, g.round.fencedBy, g.round.refusal = wire.EpochOf(w.term), w.lineage, 0, ""
	g.store.Branch()
	g.mustHold = w.members.index
	g.follow(w.term, w.from, w.members)
	g.tellHeld()
	g.join = join{due: g.n.now} // its report makes the leader start sending
}

// checkCaughtUp lets a newcomer vote once it holds the entry that admitted it. That was proposed
// after this process began, so all that was ever committed with this seat's help comes before it.
func (g *group) checkCaughtUp() {
	last := g.store.Log.Last()
	if g.mustHold == 0 || last.Index < g.mustHold || wire.EpochOf(last.Term) != wire.EpochOf(g.term) {
		return
	}
	g.mustHold = 0
	g.store.Trust()
	g.store.Merge()
}

func (t *tracker) onReport(seat int, r *report) {
	if r.fence > wire.EpochOf(t.term) {
		return // only a recovery can take it in
	}
	b := t.identify(seat, r.id)
	b.outside = r.epoch == 0
	if b.outside {
		t.welcome(b)
	} else if !r.settled && r.round == 0 {
		t.heartbeat()
	}
	t.admit()
}

func (t *tracker) welcome(b *backup) {
	if g := t.g; b.outside && g.members.has(b.id) {
		g.send(b.seat, frameWelcome, &welcome{b.id, g.id, t.term, g.members, g.store.Lineage})
	}
}

func (t *tracker) membersChanged() {
	t.rush = true
	for _, b := range t.backups {
		t.welcome(b)
	}
}

// admit proposes the next change of members that is called for, if no other is under way.
func (t *tracker) admit() {
	g := t.g
	if g.commit < t.changing || len(g.members.outgoing) > 0 || g.lead != nil && g.lead.dealing.hasAsked() {
		return
	}
	changes := g.changesOfSize()
	for i := 0; changes == nil && i < len(t.backups); i++ {
		changes = t.changesFor(t.backups[i])
	}
	if changes != nil && t.stillLeads() {
		t.changing, t.rush = g.store.Log.LastIndex()+1, true
		_ = g.toRaft().ProposeConfChange(&pb.ConfChangeV2{Changes: changes}) // if dropped, it is proposed again
	}
}

func confChange(kind pb.ConfChangeType, id uint64) *pb.ConfChangeSingle {
	return &pb.ConfChangeSingle{Type: &kind, NodeId: &id}
}

func (t *tracker) changesFor(b *backup) []*pb.ConfChangeSingle {
	m := &t.g.members
	stale := slices.IndexFunc(m.learners, func(id uint64) bool { return seatOf(id) == b.seat && id != b.id })
	switch {
	case b.id == 0: // a new seat, which has yet to be heard from
	case stale >= 0 && b.heard != 0:
		return []*pb.ConfChangeSingle{confChange(pb.ConfChangeRemoveNode, m.learners[stale])}
	case !m.has(b.id):
		return []*pb.ConfChangeSingle{confChange(pb.ConfChangeAddLearnerNode, b.id)}
	case !m.votes(b.id) && b.match >= m.index:
		return []*pb.ConfChangeSingle{
			confChange(pb.ConfChangeAddNode, b.id), confChange(pb.ConfChangeRemoveNode, m.voterAt(b.seat)),
		}
	}
	return nil
}
