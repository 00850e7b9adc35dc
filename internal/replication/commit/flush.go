package commit

import (
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/replication/wire"
)

// A flush goes in rounds. The first asks the keepers, or every instance if there are none. A round is over when all that it asked have
// answered or count as silent. If kernels are uncovered then, the next asks all their seats (F5), and the rescuer does for those that
// stay silent (rescue.go).
const (
	// answerPatience is how long an instance has to answer, besides twice the time that flushes have lately taken.
	answerPatience = 20 * millisecond
	// longestUsual bounds what one long flush adds to the patience of the next.
	longestUsual = 250 * millisecond
	// An instance that has been silent, and has not been asked for so long, may have come back unnoticed.
	silenceLasts = second
	// longestRest is the most between two rounds, on a host that is not late.
	longestRest = 100 * millisecond
)

// coordinator is the part of a Gate that makes flushes, one at a time. Its tables are made for the first.
type coordinator struct {
	flush flush
	// usual is about the longest that flushes have lately taken.
	usual   int64
	parties []party // by instance
	seats   [][]int // by kernel
	// findings and covers are by kernel, and of the flush that is under way.
	findings [][]finding
	covers   []cover
	// syncedThrough is by kernel too: see HasSeenSynced.
	syncedThrough []wire.Position
	rescues
}

type flush struct {
	ticket    Ticket // zero if none is under way
	began     int64
	uncovered int // kernels
	rounds    int
	// The last round began at askedAt, had its last answer at heardAt, and awaits these instances.
	askedAt, heardAt int64
	awaited          []int
}

// party is what a coordinator knows of an instance.
type party struct {
	// kernels lists those of which it has a seat.
	kernels []int
	askedAt int64
	// silentSince is when it was asked a question that it has not answered in time, or zero.
	silentSince int64
	rescue      partyRescue
}

func (g *Gate) makeTables() {
	g.parties, g.covers = make([]party, g.cfg.Instances), make([]cover, g.cfg.Kernels)
	g.syncedThrough = make([]wire.Position, g.cfg.Kernels)
	for kernel := range g.cfg.Kernels {
		seats := g.cfg.Seats(kernel)
		g.seats, g.findings = append(g.seats, seats), append(g.findings, make([]finding, len(seats)))
		for _, instance := range seats {
			g.parties[instance].kernels = append(g.parties[instance].kernels, kernel)
		}
	}
}

func (g *Gate) beginFlush(t Ticket) {
	if g.parties == nil {
		g.makeTables()
	}
	clear(g.covers)
	for _, seats := range g.findings {
		clear(seats)
	}
	g.flush = flush{ticket: t, began: g.now, uncovered: g.cfg.Kernels, rounds: 1, askedAt: g.now, heardAt: g.now, awaited: g.flush.awaited[:0]}
	if failpoint.On(failpoint.FlushOwnLogOnly) {
		for kernel, seats := range g.seats {
			if !slices.Contains(seats[:1], g.cfg.Self) && g.cfg.Self < g.cfg.Kernels {
				g.covers[kernel], g.flush.uncovered = onSeats, g.flush.uncovered-1
			}
		}
	}
	if g.cfg.Instances == g.cfg.Kernels {
		g.askAll()
	} else {
		g.askKeepers()
	}
	g.stepFlush()
}

func (g *Gate) askKeepers() {
	if !g.isKeeper(g.cfg.Self) {
		g.forward() // which saves a hop
	}
	for keeper := g.cfg.Kernels; keeper < g.cfg.Instances; keeper++ {
		g.ask(keeper, flushAskTogether)
	}
	isSilent := func(instance int) bool { return g.parties[instance].silentSince != 0 }
	if !slices.ContainsFunc(g.parties[g.cfg.Kernels:], func(p party) bool { return p.silentSince != 0 }) {
		return
	}
	for _, seats := range g.seats {
		if slices.ContainsFunc(seats[1:], isSilent) {
			g.ask(seats[0], flushAsk)
		}
	}
}

// askAll asks every seat of the kernels that are uncovered.
func (g *Gate) askAll() {
	for instance := range g.parties {
		if slices.ContainsFunc(g.parties[instance].kernels, g.isUncovered) {
			g.ask(instance, flushAsk)
		}
	}
}

func (g *Gate) isUncovered(kernel int) bool { return g.covers[kernel] == uncovered }

func (g *Gate) ask(instance int, kind flushKind) {
	p := &g.parties[instance]
	if p.silentSince != 0 && g.now-p.askedAt > g.allow(silenceLasts) {
		p.silentSince = 0
	}
	if p.askedAt = g.now; p.silentSince == 0 {
		g.flush.awaited = append(g.flush.awaited, instance)
	}
	g.cfg.Host.Send(instance, &FlushFrame{kind: kind, name: g.nameOf(g.flush.ticket)})
}

func (g *Gate) missParty(instance int) {
	if g.parties == nil {
		return
	}
	if p := &g.parties[instance]; p.silentSince == 0 {
		p.silentSince = g.now
	}
	g.stopAwaiting(instance)
}

func (g *Gate) stopAwaiting(instance int) {
	if i := slices.Index(g.flush.awaited, instance); i >= 0 {
		g.flush.awaited = slices.Delete(g.flush.awaited, i, i+1)
	}
}

func (g *Gate) isUnderWay(name FlushName) bool {
	return g.flush.ticket != 0 && name == g.nameOf(g.flush.ticket)
}

// findingOf returns nil if the instance has no seat of the kernel.
func (g *Gate) findingOf(kernel, instance int) *finding {
	if seat := slices.Index(g.seats[kernel], instance); seat >= 0 {
		return &g.findings[kernel][seat]
	}
	return nil
}

func (g *Gate) onReport(from int, f *FlushFrame) {
	if g.parties != nil { // only a report ends a silence: an instance whose syncs hang sends all else
		g.parties[from].silentSince = 0
	}
	if !g.isUnderWay(f.name) {
		return
	}
	for _, s := range f.seats {
		if found := g.findingOf(s.kernel, from); found != nil {
			if found.report(s.end); s.synced.After(found.synced) {
				found.synced = s.synced
			}
		}
	}
	g.flush.heardAt = g.now
	g.stopAwaiting(from)
	g.noteSynced(from)
}

// noteSynced records that all the files of an instance have been synced.
func (g *Gate) noteSynced(instance int) {
	for _, kernel := range g.parties[instance].kernels {
		found := g.findingOf(kernel, instance)
		found.files, found.isShort = onSeats, false
		g.judge(kernel)
	}
}

func (g *Gate) judge(kernel int) {
	if was := g.covers[kernel]; was != onSeats {
		if g.covers[kernel] = coverOf(g.findings[kernel]); was == uncovered && g.covers[kernel] != uncovered {
			g.flush.uncovered--
		}
	}
}

func (g *Gate) patience(timeout int64) int64 { return g.allow(timeout) + 2*g.usual }

func (g *Gate) stepFlush() {
	f := &g.flush
	if f.ticket == 0 {
		return
	}
	if f.uncovered == 0 {
		g.endFlush()
		return
	}
	if len(f.awaited) > 0 && g.reached(f.askedAt+g.patience(answerPatience)) {
		for _, instance := range f.awaited {
			g.parties[instance].silentSince = f.askedAt
		}
		f.awaited = f.awaited[:0]
	}
	if len(f.awaited) > 0 {
		return
	}
	g.stepRescue()
	// A kernel that has a target most likely waits only for the second report of a seat that has been sent entries.
	if f.rounds == 1 && g.lacksTargets() || g.reached(f.heardAt+min(g.allow(longestRest), millisecond<<min(f.rounds, 20))) {
		f.rounds, f.askedAt, f.heardAt = f.rounds+1, g.now, g.now
		g.askAll()
		g.stepFlush()
	}
}

func (g *Gate) lacksTargets() bool {
	for kernel, seats := range g.findings {
		if _, hasTarget := targetOf(seats); g.isUncovered(kernel) && !hasTarget {
			return true
		}
	}
	return false
}

func (g *Gate) endFlush() {
	var copied []int
	for kernel, c := range g.covers {
		if c == onCopies {
			copied = append(copied, kernel)
		}
	}
	for _, kernel := range g.parties[g.cfg.Self].kernels {
		if p := syncedOnMajority(g.findings[kernel]); p.After(g.syncedThrough[kernel]) {
			g.syncedThrough[kernel] = p
		}
	}
	t := g.flush.ticket
	g.flush.ticket, g.usual = 0, min(longestUsual, max(g.now-g.flush.began, g.usual*3/4))
	g.open(t, copied)
	g.tidyCopies(len(copied) > 0)
}
