package commit

import (
	"slices"

	"rookery/internal/failpoint"
)

// An instance that is asked notes where its logs end, forwards what it has relayed, syncs, and reports (F2, F3).
//
// Each of a kernel's two keepers may have entries that the other lacks, and a flush needs them synced on both. If both synced at once, they
// would have to sync again. So a keeper sends a marker behind what it forwards, and waits for those of its peers before it syncs.
// That saves time and nothing else: a marker may be lost.

// markerPatience is how long a keeper waits for one. It waits no more for a peer that has let it down, until it hears from that.
const markerPatience = 5 * millisecond

// witness is the part of a Gate that answers coordinators.
type witness struct {
	// peers are the keepers that share a kernel with this one, once it has been asked.
	peers []peer
	// questions has one for each coordinator that is owed an answer, and answering those whose sync is under way.
	questions, answering []question
	isSyncing            bool
	ends                 []LogEnd // scratch
}

type peer struct {
	instance int
	isAbsent bool
}

type question struct {
	coordinator int
	name        FlushName
	// isAsked is false while only markers have come.
	isAsked bool
	// isTogether says that its peers have been asked too, and marked lists those whose markers have come.
	isTogether bool
	marked     []int
	// syncAt is when it stops waiting for markers.
	syncAt int64
	seats  []seatReport
}

// questionOf returns nil if the coordinator is known to have begun a later flush.
func (g *Gate) questionOf(coordinator int, name FlushName) *question {
	i := slices.IndexFunc(g.questions, func(q question) bool { return q.coordinator == coordinator })
	if i < 0 {
		i, g.questions = len(g.questions), append(g.questions, question{})
	}
	q := &g.questions[i]
	if q.name.Process == name.Process && q.name.Number > name.Number {
		return nil
	}
	if q.name != name {
		*q = question{coordinator: coordinator, name: name}
	}
	return q
}

func (g *Gate) onAsk(from int, f *FlushFrame) {
	q := g.questionOf(from, f.name)
	if q == nil {
		return
	}
	g.ends = g.cfg.Host.Ends(g.ends[:0])
	q.isAsked, q.syncAt, q.seats = true, g.now, make([]seatReport, len(g.ends))
	for i, e := range g.ends {
		q.seats[i] = seatReport{kernel: e.Kernel, end: e.End}
	}
	g.cfg.Host.Forward()
	if q.isTogether = f.kind == flushAskTogether; q.isTogether {
		q.syncAt += g.cfg.Host.Stretch(markerPatience)
		for _, p := range g.findPeers() {
			g.cfg.Host.Send(p.instance, &FlushFrame{kind: flushMarker, name: f.name, coordinator: from})
		}
	}
}

func (g *Gate) findPeers() []peer {
	if g.peers != nil {
		return g.peers
	}
	for kernel := range g.cfg.Kernels {
		keepers := g.cfg.Seats(kernel)[1:]
		for _, other := range keepers {
			if other != g.cfg.Self && slices.Contains(keepers, g.cfg.Self) && !slices.Contains(g.peers, peer{instance: other}) {
				g.peers = append(g.peers, peer{instance: other})
			}
		}
	}
	return g.peers
}

func (g *Gate) onMarker(from int, f *FlushFrame) {
	if q := g.questionOf(f.coordinator, f.name); q != nil && !slices.Contains(q.marked, from) {
		q.marked = append(q.marked, from)
	}
	g.setAbsent(from, false)
}

func (g *Gate) missPeer(instance int) { g.setAbsent(instance, true) }

func (g *Gate) setAbsent(instance int, isAbsent bool) {
	if i := slices.IndexFunc(g.peers, func(p peer) bool { return p.instance == instance }); i >= 0 {
		g.peers[i].isAbsent = isAbsent
	}
}

// isRipe reports whether a question waits only for a sync.
func (g *Gate) isRipe(q *question) bool {
	awaited := func(p peer) bool { return !p.isAbsent && !slices.Contains(q.marked, p.instance) }
	return q.isAsked && (!slices.ContainsFunc(g.peers, awaited) || g.reached(q.syncAt))
}

func (g *Gate) stepWitness() {
	if g.isSyncing {
		return
	}
	g.questions = slices.DeleteFunc(g.questions, func(q question) bool {
		ripe := g.isRipe(&q)
		if ripe {
			g.answering = append(g.answering, q)
		}
		return ripe
	})
	if len(g.answering) == 0 {
		return
	}
	g.ends = g.cfg.Host.Ends(g.ends[:0])
	for i := range g.answering {
		q := &g.answering[i]
		q.seats = withSynced(q.seats, g.ends)
		for _, p := range g.peers {
			if q.isTogether && !slices.Contains(q.marked, p.instance) {
				g.missPeer(p.instance)
			}
		}
	}
	if g.isSyncing = !failpoint.On(failpoint.ReportUnsynced) && g.cfg.Host.Sync(); !g.isSyncing {
		g.Synced()
	}
}

// withSynced adds where the logs end as the sync begins. It leaves out the seats that are settled no more.
func withSynced(seats []seatReport, ends []LogEnd) []seatReport {
	kept := seats[:0]
	for _, s := range seats {
		for len(ends) > 0 && ends[0].Kernel < s.kernel {
			ends = ends[1:]
		}
		if len(ends) > 0 && ends[0].Kernel == s.kernel {
			s.synced = ends[0].End
			kept = append(kept, s)
		}
	}
	return kept
}

// Synced says that the sync which GateHost.Sync began has succeeded.
func (g *Gate) Synced() {
	for _, q := range g.answering {
		g.cfg.Host.Send(q.coordinator, &FlushFrame{kind: flushReport, name: q.name, seats: q.seats})
	}
	g.answering, g.isSyncing = slices.Delete(g.answering, 0, len(g.answering)), false
}
