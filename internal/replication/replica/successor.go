package replica

import pb "go.etcd.io/raft/v3/raftpb"

// A checkpoint of a large heap only shortens a replay, and the next replaces it within seconds. So it goes to just enough
// backups, the successors, that any quorum has it. The others are spared: they keep an older checkpoint and all the log since, which
// is as safe. The seat that has least to replay should then take over, so a spared seat lets the others stand first, and
// a stand-in that is still replaying yields to any seat whose checkpoint is well ahead of it. That may be the kernel's own
// instance, which has the newest of all if it was only restarted.
//
// All this is advice, on which no safety rests.

const (
	// A chain is worth sparing a backup if it has sparedLogs times Config.MaxLog. A backup is spared until its log is a fair part of
	// the chain, or for sparedFor.
	sparedLogs = 2
	sparedFor  = 600 * second
	// sparedElections is how many elections a spared seat leaves to the others.
	sparedElections = 4

	// A stand-in yields to a checkpoint that is yieldGap ahead of it, and asks again after yieldRetry. It has yielded within yieldTime of its election, if at all.
	yieldGap, yieldRetry, yieldTime = second, 50 * millisecond, 300 * millisecond
)

// arrears is how things stood when a backup fell behind with the checkpoints. It is zero while the backup has the newest.
type arrears struct{ since, logged int64 }

// noteCheckpoint takes a new checkpoint. transient says that most of it is not files.
func (t *tracker) noteCheckpoint(transient bool) {
	t.sparing = transient && t.g.store.Log.Base.Size > sparedLogs*t.n.cfg.MaxLog
	for _, b := range t.backups {
		if b.arrears.since == 0 {
			b.arrears = arrears{t.n.now, t.logged}
		}
	}
}

// spares reports that b is not to be offered the checkpoint.
func (t *tracker) spares(b *backup) bool {
	const logPart = 4
	unit := t.n.cfg.MaxLog
	mostLog := min(max(t.g.store.Log.Base.Size/logPart, sparedLogs*unit), mostLogs*unit)
	return !t.isSuccessor(b) && t.n.now < b.arrears.since+sparedFor && t.logged-b.arrears.logged <= mostLog
}

// endSparing makes an offer as soon as it is due, since a log can grow fast.
func (t *tracker) endSparing() {
	for _, b := range t.backups {
		if b.passedOver && !t.spares(b) {
			b.passedOver = false
			t.offer(b)
			t.scheduleChores()
		}
	}
}

// isSuccessor holds for the first seats that are well, and the kernel's own in any case. For a small checkpoint it holds for all.
func (t *tracker) isSuccessor(b *backup) bool {
	before := 0
	for _, other := range t.backups {
		if other.seat < b.seat && (other.seat == 0 || t.isWell(other)) {
			before++
		}
	}
	return !t.sparing || before < max(1, len(t.backups)/2)
}

func (t *tracker) isWell(b *backup) bool {
	const mostStuck = 2
	return !b.lost && !b.outside && t.g.members.votes(b.id) && !t.n.ails(t.g.seats[b.seat]) && b.stuckFor <= mostStuck
}

// owes reports that b lacks the checkpoint, and is to have it.
func (t *tracker) owes(b *backup) bool {
	return b.checkpoint < t.g.store.Log.Base.Index && !t.spares(b)
}

// isSpared reports that this seat knows that another has a later checkpoint.
func (g *group) isSpared() bool { return g.passedOver > g.store.Log.Base.Index }

// stopDeferring is for a seat that has found that the successor's log is too short to win. If it has been leaving elections to
// that seat, it calls one now, since by then its next may be 0.3 s away.
func (g *group) stopDeferring() {
	if w := &g.watch; g.isSpared() && w.misses > probeLimit {
		w.due = min(w.due, g.n.now)
	}
	g.passedOver = 0
}

// tellHeld lets a new leader know how much this seat would have to replay.
func (g *group) tellHeld() {
	if index := g.store.Log.Base.Index; index > 0 && g.leaderID != 0 && seatOf(g.leaderID) != g.seat {
		g.send(seatOf(g.leaderID), frameHeld, &held{id: g.id, index: index})
	}
}

// yield is for a stand-in that has yet to replay its log, and so adds nothing to it.
func (t *tracker) yield(p *progress) {
	g, log := t.g, t.g.store.Log
	reached := max(p.begun, log.Base.Index)
	var best *backup
	for _, b := range t.backups {
		ready := t.couldLead(b) && !t.n.ails(g.seats[b.seat])
		if ready && reached < b.checkpoint && b.checkpoint <= b.match && (best == nil || b.checkpoint > best.checkpoint) {
			best = b
		}
	}
	if best == nil || !t.offerDue(yieldRetry) {
		return
	}
	if timeSpanned(log.Since(reached)[:best.checkpoint-reached]) > yieldGap {
		g.logf("instance %d has less to replay", g.seats[best.seat])
		t.askToLead(best)
		t.n.reached(t.yieldAt)
	}
}

// timeSpanned is the time from the first window of some entries to the last entry, which is one too.
func timeSpanned(entries []*pb.Entry) int64 {
	last := entries[len(entries)-1]
	for _, e := range entries {
		if isWindow(e) && isWindow(last) {
			return windowOf(last).Now - windowOf(e).Now
		}
	}
	return 0
}
