package replica

import "rookery/internal/replication/wire"

// A backup watches its leader without heartbeats. New entries show that the leader lives, and a
// leader with nothing to do says for how long it will be quiet. When word is overdue, or anybody
// complains, the backup probes. Only a run of unanswered probes, or a closed socket, leads to an
// election. Probes are counted and not timed, so a backup that was itself held up blames nobody.
const (
	silence    = 450 * millisecond // before the first probe
	probeGap   = 100 * millisecond
	probeLimit = 10
	// probeDoubt is how many must be unanswered before a seat helps another to be elected.
	probeDoubt = 6
	// longestBallot bounds the time that an election is given where there is lag.
	longestBallot = 400 * millisecond
	// suspectAllGap is the least time from one probing of all a keeper's leaders to the next.
	suspectAllGap = 3 * second
)

type watch struct {
	due    int64
	heard  int64
	misses int // probes since then; each beyond probeLimit was also an election
	// suspicion is why it stands, if it does.
	suspicion suspicion
	// unborn is set until the first word from a new chip's leader, which may not have started yet.
	unborn bool
	// closing says that the leader is stopping cleanly. Most likely so is the whole chip, and a take-over
	// would be wasted, so its closed socket only starts the probes.
	closing bool
	// elections counts those that this seat has lately called for want of an answer, the last at
	// electedAt. Each makes it more patient.
	elections int
	electedAt int64
	// ballotEnds is when the last election in which it has voted should have had its outcome.
	ballotEnds int64
}

// probe asks the leader for a note. Sent to another backup, it asks that one to probe too.
type probe struct {
	term uint64 // zero if the sender follows nobody
	echo int64
}

func (p *probe) Code(c *wire.Coder) {
	c.Uint(&p.term)
	wire.Number(c, &p.echo)
}

// note is a leader's word that it lives, and that it needs no watching for a while after index.
type note struct {
	term, index uint64
	quiet       int64
	echo        int64
}

func (m *note) Code(c *wire.Coder) {
	c.Uint(&m.term)
	c.Uint(&m.index)
	wire.Number(c, &m.quiet)
	wire.Number(c, &m.echo)
}

func (g *group) trustLeader(quiet int64) {
	w, n := &g.watch, g.n
	w.heard, w.misses, w.unborn, w.closing, w.due = n.now, 0, false, false, never
	w.suspicion = suspicion{}
	if quiet < never/2 {
		w.due = n.now + quiet + n.stretch(silence)
	}
}

// suspect starts probing, unless the leader has just been heard.
func (g *group) suspect() {
	if w := &g.watch; g.lead == nil && w.misses == 0 {
		w.due = min(w.due, max(g.n.now, w.heard+probeGap))
	}
}

// suspectAll has a keeper probe all its leaders, since one has stopped answering. What cuts one off often cuts off
// many, and the idle ones would otherwise be found one after another, each when it is needed.
func (n *Node) suspectAll() {
	if !n.cfg.Layout.IsKeeper(n.cfg.ID) || n.now-n.suspectedAt < n.stretch(suspectAllGap) {
		return
	}
	n.suspectedAt, n.again = n.now, true
	for _, g := range n.groups {
		if g.raft != nil && !g.watch.unborn {
			g.stepAt = 0
			g.suspect()
		}
	}
}

func (g *group) leaderDown() {
	if g.watch.closing {
		g.suspect()
	} else {
		g.loseLeader(disconnected)
	}
}

// loseLeader skips the probes: the leader's process is known to be gone.
func (g *group) loseLeader(e evidence) {
	g.accuse(e)
	if w := &g.watch; w.misses < probeLimit {
		w.misses, w.due = probeLimit, g.n.now+g.turn()
	}
}

// standInstead is for a seat that is asked to elect one whose log is behind its own. If that has stood late, it may have deposed the
// winner of an election, and nobody but the seats with the winner's entries can follow. They have no leader to probe.
func (g *group) standInstead() {
	if g.leaderID == 0 && g.watch.heard != 0 {
		g.loseLeader(deposed)
	}
}

// standOnRequest is for a seat that its leader has asked to call an election. If that has no outcome, there is no leader left to probe.
func (g *group) standOnRequest() {
	g.accuse(outrun)
	g.watch.misses, g.watch.due = probeLimit, g.n.now+longestBallot
}

// turn staggers the seats' elections, by enough that each hears of the one before it. Seats that stand at once split the vote.
func (g *group) turn() int64 {
	n := g.n
	trip := min(n.lag.value(n.now), longestBallot/2)
	return int64(g.seat)*3*millisecond + int64(max(0, g.rankOf(g.seat)-1))*trip + n.cfg.Rand.Int64N(2*millisecond)
}

// awaitBallot follows a vote, for this seat or another. Until the winner can be heard, a further election would only depose it.
func (g *group) awaitBallot() {
	w, n := &g.watch, g.n
	ballot := min(n.stretch(0), longestBallot)
	if w.ballotEnds = n.now + ballot; w.misses >= probeLimit {
		w.due = max(w.due, w.ballotEnds+n.cfg.Rand.Int64N(ballot/2+1))
	}
}

// defendsLeader reports whether this seat refuses to help in an election. So one seat that is cut
// off, or slow, cannot depose a leader that the others hear.
func (g *group) defendsLeader() bool {
	if g.lead != nil {
		g.lead.tracker.heartbeat()
		return true
	}
	g.suspect()
	if g.leaderID == 0 {
		return g.n.now < g.watch.ballotEnds
	}
	return g.watch.misses < probeDoubt && !g.leaderAils()
}

func (g *group) stepWatch() {
	w, n := &g.watch, g.n
	if !n.fire(&w.due) {
		return
	}
	p := &probe{echo: n.now}
	if g.leaderID != 0 {
		p.term = g.term
	}
	if w.misses == 0 && g.leaderID != 0 {
		g.send(seatOf(g.leaderID), frameProbe, p)
	} else {
		g.broadcast(frameProbe, p)
		if !w.unborn {
			n.detours.doubtSeats(g.seats)
		}
	}
	w.misses++
	if w.misses == probeDoubt && !w.unborn {
		n.suspectAll()
	}
	if w.misses <= probeLimit {
		w.due = n.now + g.probeInterval()
		return
	}
	if g.accuse(unanswered); g.mayVote() && (!n.ails(n.cfg.ID) || w.misses > probeLimit+ailingElections) && (!g.isSpared() || w.misses > probeLimit+sparedElections) {
		g.campaign()
	}
	wait := backoff(20*millisecond, n.stretch(500*millisecond), w.misses-probeLimit-1)
	w.due = n.now + wait + n.cfg.Rand.Int64N(wait)
}

func (g *group) probeInterval() int64 {
	const memory = 10 * second
	w, n := &g.watch, g.n
	if n.now-w.electedAt > memory {
		w.elections = 0
	}
	if w.misses == probeLimit {
		w.elections, w.electedAt = min(w.elections+1, 4), n.now
		return g.turn() + probeGap
	}
	if w.unborn {
		return 5 * probeGap
	}
	return probeGap + int64(w.elections)*probeGap/4 + 4*n.lag.value(n.now)/probeLimit + n.lag.ofHost(n.now) + g.crowding()
}

// crowding is the time that a probe gets because the host is crowded. The first, which is no sign of trouble, gets none.
func (g *group) crowding() int64 {
	if g.watch.misses > 1 {
		return g.n.crowding()
	}
	return 0
}

func (g *group) onProbe(seat int, p *probe) {
	if g.lead == nil {
		g.suspect()
		return
	}
	g.send(seat, frameNote, g.lead.note(p.echo))
	if p.term != g.term {
		g.lead.tracker.heartbeat() // it will follow, or tell of a later term
	}
}

func (g *group) onNote(m *note) {
	if g.raft == nil || g.lead != nil || m.term != g.term {
		return
	}
	if m.echo != 0 {
		g.n.lag.observe(g.n.now, g.n.now-m.echo)
	}
	if m.index != g.store.Log.LastIndex() {
		m.quiet = 0
	}
	g.trustLeader(m.quiet)
}
