package replica

// A stand-in gives a kernel back once the kernel's own instance votes again and keeps up. Replay
// alone would never catch a busy kernel, so it first ships a checkpoint while the kernel runs on, and
// if that leaves too much to replay, stops the kernel with an empty window and ships a last delta. If a checkpoint has no room, see recall.go.
const (
	// handbackAfter is how long the instance must have kept up. It doubles after each failure.
	handbackAfter = 200 * millisecond
	// handbackDebt is the replay that is not worth another checkpoint.
	handbackDebt = 50 * millisecond
	// handbackTimeout is how long the instance has to win its election.
	handbackTimeout = 300 * millisecond
)

// handback is a stand-in's progress in giving its kernel back.
type handback struct {
	keptUpSince int64 // or zero
	failures    int
	saves       int
	frozen      bool // windows are empty
	transfer    transfer
	giveUpAt    int64 // while it is frozen, or the transfer is under way
	chase       chase
}

// step takes it further. proven says that the engine has begun the last window, and that is not the term's first.
func (h *handback) step(t *tracker, v *saver, p *progress, mail *post, proven bool) {
	g, n := t.g, t.n
	home, log := t.backup(0), g.store.Log
	keepsUp := home.steady && g.members.votes(home.id) && len(g.members.outgoing) == 0 && !n.ails(g.seats[0]) &&
		(home.match == log.LastIndex() || n.now-home.heard < n.stretch(silence))
	stopped := h.frozen || h.transfer.underWay()
	if stopped && n.reached(max(h.giveUpAt, home.pulledAt+silence)) {
		h.transfer.abandon(t)
		*h = handback{failures: h.failures + 1}
		return
	}
	if !keepsUp && !stopped {
		h.keptUpSince, h.saves, h.chase = 0, 0, chase{}
		return
	}
	if h.keptUpSince == 0 {
		h.keptUpSince = n.now
	}
	room, known := t.roomOf(home, v, p)
	unwilling := !known || room.gaveUp && room.free == 0 // see refuge.go
	if !n.reached(h.keptUpSince+backoff(handbackAfter, 30*second, h.failures)) || unwilling && !stopped || v.saving != nil || home.checkpoint < log.Base.Index {
		h.chase = chase{}
		return
	}
	if unsaved := v.isDenied(); v.wanted && !(unsaved && h.chase.step(t, mail)) || !proven {
		h.chase.rests = h.chase.rests && unsaved
		return
	}
	if !h.transfer.underWay() && !v.wanted && v.debt(p) > handbackDebt && h.saves < 2 {
		h.saves++
		v.wanted, h.frozen, h.giveUpAt = true, h.saves == 2, n.now+n.stretch(2*second)
		return
	}
	if !h.transfer.underWay() {
		h.transfer.begin(t, home, handbackTimeout)
		h.giveUpAt = h.transfer.giveUpAt
	}
	h.transfer.ask(t)
}
