package replica

import (
	"rookery/internal/failpoint"
	"rookery/internal/replication/wal"
)

// A leader that falls silent is given over a second to answer, and its successor may then need two to replay. So a backup
// whose probes go unanswered begins that replay at once, as a warm standby, and throws it away if the leader is heard again.
// One that is about to oust an ailing leader does the same, and so does one that is recalled (recall.go).
//
// Invariant: a standby is given only entries that are known to be committed, and sends nothing before the seat has been elected and its first window
// has committed. Until then only messages that their peers have committed are taken from its engine. So it is what a new leader would have made by then.

const (
	// standbyMisses is how many probes must have been sent in vain.
	standbyMisses = 2
	// After a second false alarm an instance begins no standby for firstWariness, and after each further one for twice as long.
	firstWariness, mostWariness = 2 * second, 64 * second
)

// wariness is what an instance has learnt from standbys whose leaders were heard again. A replay can stall its host, which then hears
// nobody, and begins more. Without a standby, a leader that really is silent is replaced as soon, and its kernel runs under a second later.
type wariness struct {
	// alarms counts the false ones, of which the last was at this time. Standbys that were under way together count as one.
	alarms    int
	at, until int64
}

func (w *wariness) noteFalseAlarm(began, now int64) {
	const memory = 30 * second
	if began < w.at {
		return
	}
	if began > w.until+memory {
		w.alarms = 0
	}
	if w.alarms, w.at, w.until = w.alarms+1, now, now; w.alarms > 1 {
		w.until += backoff(firstWariness, mostWariness, w.alarms-2)
	}
}

// standby is a leader that has no term yet.
type standby struct {
	*leader
	// of is the log that it replays. A checkpoint that arrives replaces that.
	of *wal.Log
	// It was begun in this term, and at this time. Once the seat follows another leader, it is kept until dropAt.
	term          uint64
	began, dropAt int64
}

func (g *group) stepStandby() {
	w, n := &g.watch, g.n
	s, succeeds := &g.standby, g.ousts() || !n.reached(g.recalledUntil)
	heard := w.misses == 0 && !succeeds
	if s.leader != nil && heard && s.term != g.term && s.dropAt == 0 {
		s.dropAt = n.now + n.stretch(yieldTime) // the winner may yield
	}
	if !failpoint.On(failpoint.KeepStandby) && heard && n.reached(s.dropAt) || s.of != g.store.Log {
		if s.leader != nil && s.term == g.term && !succeeds {
			n.wariness.noteFalseAlarm(s.began, n.now)
		}
		g.dropStandby()
	}
	// Where the host is late, silence means little, and replays would add to it.
	wanted := w.misses > standbyMisses && w.misses < probeLimit && !w.unborn && !w.closing && !n.lag.hasStalled(n.now) && n.now >= n.wariness.until
	if s.of == nil && g.standsBy() && (succeeds || wanted && g.mayVote() && g.crowding() == 0) && g.findRoom() {
		g.standby = standby{leader: newStandby(g), of: g.store.Log, term: g.term, began: n.now}
	}
	if l := g.standby.leader; l != nil {
		g.feedRaft()
		l.engine = l.warm
		l.feedUpTo(max(l.fed, min(g.commit, g.store.Log.LastIndex())))
		l.engine = nil
	}
}

// standsBy reports whether this seat replays before it is elected. Of four keepers the first two stand first, and no two failures take both and the leader.
func (g *group) standsBy() bool {
	return !g.isSpared() && (g.rankOf(g.seat) < usualSeats || g.n.cfg.Layout.Keepers() == 0)
}

// isCold reports whether the standby has more to replay.
func (s standby) isCold() bool { return s.leader != nil && s.warm.Replaying() }

// newStandby returns nil if the checkpoint cannot be read. A leader finds that out again, and acts on it.
func newStandby(g *group) *leader {
	l := newReplayer(g)
	if l.loadEngine() != nil {
		g.hold(0)
		return nil
	}
	g.n.started = append(g.n.started, l.engine)
	l.warm, l.engine = l.engine, nil
	return l
}

// takeStandby returns what a new leader starts from.
func (g *group) takeStandby() *leader {
	l := g.standby.leader
	if l == nil || g.standby.of != g.store.Log || !l.warm.learn(verdictsIn(g.store.Log)) {
		g.dropStandby()
		return newReplayer(g)
	}
	g.standby = standby{}
	return l
}

func (g *group) dropStandby() {
	if g.standby.leader != nil {
		g.standby.stop()
	}
	g.standby = standby{}
}
