package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/replication/commit"
	"rookery/internal/replication/wal"
	"rookery/internal/replication/wire"
)

// Raft costs more for each message than all else in a commit. So while a leader and its backups agree, windows are appended to their
// logs and acknowledged without it, and it hears of them later, many at a time. To Raft that is a network that delivers late.
//
// Invariant: Raft is fed all of the log before it is told or asked anything (C5). Until then its storage hides the rest.

const (
	// Raft is fed unasked once it lacks so many entries, or so many bytes of them.
	mostUnfed, mostUnfedBytes = 512, 256 << 10
	// maxAppend bounds the entries of one frame, unless there is only one.
	maxAppend = 1 << 20
	// An acknowledgement that nobody waits for rides with other mail to the leader's instance. Otherwise it goes at the
	// second tick of ackTick, so that a keeper wakes once for all that it owes.
	ackTick = 10 * millisecond
	// A kernel with slack ships as mail, which a keeper that has just had some leaves unread for relayTick. So it wakes once
	// for many windows.
	relayTick = 2 * millisecond
	// longestGap is how long an append waits for an earlier one, which may be on another lane.
	longestGap = 10 * millisecond
)

// haste says how soon a leader wants to hear of a commit.
type haste uint8

const (
	lazily haste = iota
	// shortly is for what waits, but can well wait for other frames between hosts.
	shortly
	atOnce
)

// appended is a pb.MsgApp that need not go through Raft.
type appended struct {
	raftMessage
	haste haste
	// everywhere is the last entry that all backups have been sent.
	everywhere uint64
	// asMail says that it has come on that lane.
	asMail bool

	// These are not encoded. It has waited for an earlier one, until a time, and had come from a seat.
	waited bool
	until  int64
	seat   int
}

func (a *appended) Code(c *wire.Coder) {
	a.raftMessage.Code(c)
	wire.Number(c, &a.haste)
	c.Uint(&a.everywhere)
	c.Bool(&a.asMail)
}

func (a *appended) order() commit.Append {
	return commit.Append{To: a.to, From: a.from, Term: a.term, After: wire.Position{Term: a.logTerm, Index: a.index}}
}

// skipHeld drops the first entries, as far as the log has them.
func (a *appended) skipHeld(log *wal.Log) {
	for len(a.entries) > 0 && log.Holds(wire.Position{Term: a.entries[0].GetTerm(), Index: a.index + 1}) {
		a.logTerm, a.index, a.entries = a.entries[0].GetTerm(), a.index+1, a.entries[1:]
	}
}

// ack says that the log of the seat with this id is its leader's as far as an entry, and is saved.
type ack struct{ id, term, index uint64 }

func (a *ack) Code(c *wire.Coder) {
	c.Uint(&a.id)
	c.Uint(&a.term)
	c.Uint(&a.index)
}

// unfed is the end of a log that Raft has yet to hear of.
type unfed struct {
	entries, bytes int
	// commit is the last that a backup has been told of.
	commit uint64
}

func (u *unfed) add(entries []*pb.Entry) {
	u.entries += len(entries)
	for _, e := range entries {
		u.bytes += len(e.Data) + wal.EntryOverhead
	}
}

func (u *unfed) isLong() bool { return u.entries >= mostUnfed || u.bytes >= mostUnfedBytes }

// debts is what a backup owes the other seats for the entries that it has appended.
type debts struct {
	// ack is for the instance leader, at ackAt. It is zero if there is none.
	ack    ack
	leader int
	ackAt  int64
	// The entries after forwarded, up to relayed, may be on no other backup.
	forwarded, relayed wire.Position
}

// asSeat first lets Raft act on all that it has been told, which may change the term.
func (g *group) asSeat() commit.Seat {
	if g.drain(); g.raft == nil || g.lead != nil {
		return commit.Seat{}
	}
	return commit.Seat{ID: g.id, Term: g.term, Leader: g.leaderID, Log: g.store.Log}
}

// feedRaft tells Raft of the entries and the acknowledgements that have passed it by.
func (g *group) feedRaft() {
	if g.unfed.entries > 0 {
		log := g.store.Log
		after := log.LastIndex() - uint64(g.unfed.entries)
		m := raftMessage{kind: pb.MsgProp, from: g.id, entries: slices.Clone(log.Since(after))}
		if g.lead == nil {
			m.kind, m.to, m.from, m.term, m.index, m.commit = pb.MsgApp, g.id, g.leaderID, g.term, after, g.unfed.commit
			m.logTerm, _ = log.Term(after)
		}
		g.tellRaft(&m)
		g.drain()
	}
	if g.lead != nil {
		g.lead.tracker.feedAcks()
	}
}

// raftHasCommitted reports whether the log may be truncated behind an index, as far as Raft is concerned.
func (g *group) raftHasCommitted(index uint64) bool {
	g.feedRaft()
	return g.commit >= index
}

// tookUnfed takes the entries of the Ready that follows a feeding. They are in the log already.
func (g *group) tookUnfed(entries []*pb.Entry) {
	if last := g.store.Log.Last(); len(entries) != g.unfed.entries ||
		entries[len(entries)-1].GetIndex() != last.Index || entries[len(entries)-1].GetTerm() != last.Term {
		panic("replica: Raft has not taken the entries that it was fed")
	}
	g.unfed = unfed{}
}

// appendOwn adds a window to a leader's log (C1). Raft must have nothing to do.
func (g *group) appendOwn(e *pb.Entry) {
	t, cfg := &g.lead.tracker, &g.n.cfg
	g.own[0] = e
	entries := g.own[:]
	g.store.AppendLater(entries)
	g.unfed.add(entries)
	cfg.Breakpoint.atEntries(Proposed, g.kernel, entries)
	if !t.sparesDisk() {
		if cfg.Mode.SavesBySync() { // the syncs overlap
			t.shipToEager(shortly)
			cfg.Host.Flush()
		}
		g.store.Flush()
	} else {
		t.writeAt = min(t.writeAt, g.n.now+mostSpared)
	}
	t.scheduleChores()
}

// onAppend takes entries from the leader, or from a seat that forwards them.
func (g *group) onAppend(seat int, a *appended) {
	if a.kind != pb.MsgApp || seatOf(a.from) == g.seat {
		return
	}
	if a.asMail && !a.waited {
		g.n.deafUntil = g.n.now + relayTick
	}
	s, log := g.asSeat(), g.store.Log
	g.claimRoom()
	if s.Follows(a.order()) {
		a.skipHeld(log)
	}
	switch order := a.order(); {
	case s.Follows(order) && len(a.entries) == 0 && log.Holds(order.After):
	case len(a.entries) > 0 && s.MayAppend(order) && g.mayVote() && !g.overfull() && a.hasOnlyOwnWindows():
		g.appendUnfed(a, seat == seatOf(a.from))
	case s.Follows(order) && a.index > log.LastIndex() && len(g.premature) < mostParked && !a.waited:
		kept := *a
		kept.waited, kept.seat, kept.until = true, seat, g.n.now+longestGap
		g.premature = append(g.premature, kept)
		return
	case seat == seatOf(a.from) || s.Follows(order) && log.Holds(order.After):
		g.onRaft(seatOf(a.from), &a.raftMessage)
		return
	default:
		return // the leader sends them itself
	}
	g.oweAck(a)
	if g.unfed.isLong() {
		g.feedRaft()
	}
}

// stepPremature takes the appends whose turn has come. It leaves it to Raft to mend a gap that has lasted.
func (g *group) stepPremature() {
	for len(g.premature) > 0 {
		a := g.premature[0]
		if a.index > g.store.Log.LastIndex() && !g.n.reached(a.until) {
			return
		}
		g.premature = slices.Delete(g.premature, 0, 1)
		g.onAppend(a.seat, &a)
	}
}

func (a *appended) hasOnlyOwnWindows() bool {
	for _, e := range a.entries {
		if !isWindow(e) || e.GetTerm() != a.term {
			return false
		}
	}
	return true
}

func (g *group) appendUnfed(a *appended, fromLeader bool) {
	g.trustLeader(0)
	g.store.Append(a.entries)
	g.unfed.add(a.entries)
	g.unfed.commit = a.commit
	g.noteStored(a.entries)
	if d := &g.debts; fromLeader {
		d.relayed = g.store.Log.Last()
		if everywhere := (wire.Position{Term: a.term, Index: a.everywhere}); everywhere.After(d.forwarded) {
			d.forwarded = everywhere
		}
	}
}

func (g *group) oweAck(a *appended) {
	d, owed := &g.debts, ack{g.id, a.term, a.index + uint64(len(a.entries))}
	if d.ack.id != owed.id || d.ack.term != owed.term {
		d.ack, d.leader, d.ackAt = owed, g.seats[seatOf(a.from)], g.n.now-g.n.now%ackTick+2*ackTick
	}
	if d.ack.index = max(d.ack.index, owed.index); a.haste != lazily {
		g.sendAck(a.haste)
	}
}

// sendAck sends the acknowledgement that is owed, if any. A lazy one goes as mail, for which a leader with slack does not wake.
func (g *group) sendAck(h haste) {
	if h == lazily {
		g.sendAckOn(g.n.atLeisure(Mail, true))
	} else {
		g.sendAckOn(g.n.atLeisure(Urgent, h == shortly))
	}
}

func (g *group) sendAckOn(lane Lane) {
	if d := &g.debts; d.ack.id != 0 {
		g.n.sendOn(lane, d.leader, frameAck, g.kernel, &d.ack)
		d.ack = ack{}
	}
}

func (g *group) stepAck() {
	if g.debts.ack.id != 0 && g.n.reached(g.debts.ackAt) {
		g.sendAck(lazily)
	}
}

// forwardRelayed sends the seats that lack them all entries that this instance leads or has relayed (F3).
func (n *Node) forwardRelayed() {
	for _, g := range n.groups {
		switch {
		case g.vacant || g.raft == nil:
		case g.lead != nil:
			g.lead.tracker.shipToAll()
		case g.debts.relayed.After(g.debts.forwarded):
			g.forward()
		}
	}
}

func (g *group) forward() {
	d, log := &g.debts, g.store.Log
	after := max(d.forwarded.Index, log.Before.Index)
	if d.forwarded = d.relayed; d.relayed.Term != g.term || d.relayed.Index > log.LastIndex() || g.leaderID == 0 {
		return
	}
	for _, id := range g.members.voters {
		if seat := seatOf(id); seat != g.seat && seat != seatOf(g.leaderID) {
			g.sendEntries(appended{raftMessage: raftMessage{to: id, from: g.leaderID, commit: g.commit}}, after, d.relayed.Index, Urgent)
		}
	}
}

// sendEntries completes a, and sends the entries that follow after, up to last. It sends one frame even if there are none.
func (g *group) sendEntries(a appended, after, last uint64, lane Lane) {
	log, out := g.store.Log, &g.n.appendOut
	for first := true; after < last || first && after == last; first = false {
		*out = a
		out.kind, out.term, out.index = pb.MsgApp, g.term, after
		out.logTerm, _ = log.Term(after)
		out.entries, _ = log.Entries(after+1, last+1, maxAppend)
		after += uint64(len(out.entries))
		g.n.sendOn(lane, g.seats[seatOf(a.to)], frameAppend, g.kernel, out)
	}
	out.entries = nil
}
