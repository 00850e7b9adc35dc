package replica

import pb "go.etcd.io/raft/v3/raftpb"

// A stand-in gives a kernel back once the kernel's own instance votes again and keeps up. Replay
// alone would never catch a busy kernel, so it first ships a checkpoint while the kernel runs on, and
// if that leaves too much to replay, stops the kernel with an empty window and ships a last delta.
const (
	// handbackAfter is how long the instance must have kept up. It doubles after each failure.
	handbackAfter = 200 * millisecond
	// handbackDebt is the replay that is not worth another checkpoint.
	handbackDebt = 50 * millisecond
)

// handback is a stand-in's progress in giving its kernel back.
type handback struct {
	keptUpSince int64 // or zero
	failures    int
	saves       int
	frozen      bool  // windows are empty
	leaving     bool  // there are no more windows
	giveUpAt    int64 // while either is set
	urgeAt      int64
}

// step takes it further. proven says that the engine has begun the last window, and that is not the term's first.
func (h *handback) step(t *tracker, v *saver, p *progress, proven bool) {
	g, n := t.g, t.n
	home, log := t.backup(0), g.store.log
	keepsUp := home.steady && g.members.votes(home.id) && len(g.members.outgoing) == 0 && !n.ails(g.seats[0]) &&
		(home.match == log.lastIndex() || n.now-home.heard < n.stretch(silence))
	stopped := h.frozen || h.leaving
	if stopped && n.reached(max(h.giveUpAt, home.pulledAt+silence)) {
		*h = handback{failures: h.failures + 1}
		t.heartbeat() // home may have stood unheard, and then ignores this term until it is asked for its own
		n.again = true
		return
	}
	if !keepsUp && !stopped {
		h.keptUpSince, h.saves = 0, 0
		return
	}
	if h.keptUpSince == 0 {
		h.keptUpSince = n.now
	}
	room, known := t.roomOf(home, v, p)
	unwilling := !known || room.gaveUp && room.free == 0 // see refuge.go
	if !n.reached(h.keptUpSince+backoff(handbackAfter, 30*second, h.failures)) || !proven || unwilling && !stopped {
		return
	}
	if v.wanted || v.saving != nil || home.checkpoint < log.base.index {
		return
	}
	if !h.leaving && v.debt(p) > handbackDebt && h.saves < 2 {
		h.saves++
		v.wanted, h.frozen, h.giveUpAt = true, h.saves == 2, n.now+n.stretch(2*second)
		return
	}
	h.leave(t, home)
}

// leave stops proposing, and has home call an election as soon as it holds the whole log.
func (h *handback) leave(t *tracker, home *backup) {
	g, n := t.g, t.n
	if !h.leaving {
		h.leaving, h.giveUpAt, t.rush, n.again = true, n.now+n.stretch(300*millisecond), true, true
	}
	if home.match == g.store.log.lastIndex() && n.reached(h.urgeAt) {
		g.sendRaft(raftMessage{kind: pb.MsgTimeoutNow, to: home.id, from: g.id, term: t.term})
		h.urgeAt = h.giveUpAt
	}
}
