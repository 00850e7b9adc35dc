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

type handback struct {
	keptUpSince int64 // or zero
	failures    int
	saves       int
	frozen      bool  // windows are empty
	leaving     bool  // there are no more windows
	giveUpAt    int64 // while either is set
	urgeAt      int64
}

func (l *leader) stepHandback() {
	g, n, h := l.g, l.n, &l.handback
	if g.seat == 0 || l.halted != "" {
		return
	}
	home, log := l.backup(0), g.store.log
	keepsUp := home.steady && g.members.votes(home.id) && len(g.members.outgoing) == 0 &&
		(home.match == log.last().index || n.now-home.heard < n.stretch(silence))
	stopped := h.frozen || h.leaving
	if stopped && n.reached(max(h.giveUpAt, home.pulledAt+silence)) {
		*h = handback{failures: h.failures + 1}
		l.heartbeat() // home may have stood unheard, and then ignores this term until it is asked for its own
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
	if !n.reached(h.keptUpSince+backoff(handbackAfter, 30*second, h.failures)) || !l.caughtUp() || l.unproven {
		return
	}
	if l.saveWanted || l.saving != nil || home.checkpoint < log.base.index {
		return
	}
	if !h.leaving && l.debt() > handbackDebt && h.saves < 2 {
		h.saves++
		l.saveWanted, h.frozen, h.giveUpAt = true, h.saves == 2, n.now+n.stretch(2*second)
		return
	}
	l.leave(home)
}

// leave stops proposing, and has home call an election as soon as it holds the whole log.
func (l *leader) leave(home *backup) {
	g, n, h := l.g, l.n, &l.handback
	if !h.leaving {
		h.leaving, h.giveUpAt, l.rush, n.again = true, n.now+n.stretch(300*millisecond), true, true
	}
	if home.match == g.store.log.last().index && n.reached(h.urgeAt) {
		g.sendRaft(raftMessage{kind: pb.MsgTimeoutNow, to: home.id, from: g.id, term: l.term})
		h.urgeAt = h.giveUpAt
	}
}
