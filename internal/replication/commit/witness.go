package commit

import (
	"slices"

	"rookery/internal/failpoint"
)

// An instance that is asked notes where its logs end, forwards what it has relayed, syncs, and reports (F2, F3).
//
// Each of a kernel's two keepers may have entries that the other lacks, and a flush needs them synced on both. So a marker follows what is
// forwarded, and its receiver takes that for a question too. If it had begun to sync it would now have to sync again. So a keeper waits for the
// markers of those that have lately forwarded something, and they send one even if they have nothing. That saves time and nothing else:
// a marker may be lost.
const (
	// A keeper expects markers for markerLease after the last that followed entries. Their sender goes on for twice as long.
	markerLease = 100 * millisecond
	// markerPatience is how long it waits for one.
	markerPatience = 5 * millisecond
)

// witness is the part of a Gate that answers coordinators.
type witness struct {
	// peers are the keepers to which this one has forwarded entries, or that have to it.
	peers []peer
	// joined has, by coordinator, the last flush that asked all keepers.
	joined map[int]FlushName
	// questions has one for each coordinator that is owed an answer, and answering those whose sync is under way.
	questions, answering []question
	isSyncing            bool
	ends                 []LogEnd // scratch
	receivers            []int    // scratch
}

type peer struct {
	instance                 int
	owedUntil, expectedUntil int64
}

type question struct {
	coordinator int
	name        FlushName
	// It waits for the markers of these peers, but only until syncAt.
	awaited []int
	syncAt  int64
	seats   []seatReport
}

func (g *Gate) isKeeper(instance int) bool { return instance >= g.cfg.Kernels }

func (g *Gate) peerOf(instance int) *peer {
	i := slices.IndexFunc(g.peers, func(p peer) bool { return p.instance == instance })
	if i < 0 {
		i, g.peers = len(g.peers), append(g.peers, peer{instance: instance})
	}
	return &g.peers[i]
}

// questionOf returns the one that waits for a sync to begin, or makes it. It returns nil if there is one for a later flush.
func (g *Gate) questionOf(coordinator int, name FlushName) *question {
	i := slices.IndexFunc(g.questions, func(q question) bool { return q.coordinator == coordinator })
	if i < 0 {
		i, g.questions = len(g.questions), append(g.questions, question{})
	}
	q := &g.questions[i]
	if q.name.isAfter(name) {
		return nil
	}
	if q.name != name {
		g.ends = g.cfg.Host.Ends(g.ends[:0])
		*q = question{coordinator: coordinator, name: name, seats: make([]seatReport, len(g.ends))}
		for i, e := range g.ends {
			q.seats[i] = seatReport{kernel: e.Kernel, end: e.End}
		}
	}
	return q
}

// onAsk is for a question to this instance alone.
func (g *Gate) onAsk(coordinator int, name FlushName) {
	if g.questionOf(coordinator, name) == nil {
		return
	}
	for _, instance := range g.forward() {
		g.cfg.Host.Send(instance, &FlushFrame{kind: flushMarker, name: name, coordinator: coordinator, followsEntries: true})
	}
}

// forward returns the keepers that have been sent entries. Where there are none, every seat is asked.
func (g *Gate) forward() []int {
	g.receivers = slices.DeleteFunc(g.cfg.Host.Forward(g.receivers[:0]), func(instance int) bool { return !g.isKeeper(instance) })
	return g.receivers
}

// join is for a question to all keepers, of which this one may have heard from another.
func (g *Gate) join(coordinator int, name FlushName) {
	if last := g.joined[coordinator]; last == name || last.isAfter(name) {
		return
	}
	q := g.questionOf(coordinator, name)
	if q == nil {
		return
	}
	g.joined[coordinator], q.syncAt = name, g.now+g.cfg.Host.Stretch(markerPatience)
	receivers := g.forward()
	for _, instance := range receivers {
		g.peerOf(instance).owedUntil = g.now + 2*markerLease
	}
	for _, p := range g.peers {
		if g.now < p.owedUntil {
			f := FlushFrame{kind: flushMarker, name: name, coordinator: coordinator, isToAll: true, followsEntries: slices.Contains(receivers, p.instance)}
			g.cfg.Host.Send(p.instance, &f)
		}
		if g.now < p.expectedUntil {
			q.awaited = append(q.awaited, p.instance)
		}
	}
}

func (g *Gate) onMarker(from int, f *FlushFrame) {
	if f.isToAll {
		g.join(f.coordinator, f.name)
	}
	if f.followsEntries {
		if g.questionOf(f.coordinator, f.name); f.isToAll {
			g.peerOf(from).expectedUntil = g.now + markerLease
		}
	}
	for i := range g.questions {
		if q := &g.questions[i]; q.name == f.name {
			q.awaited = slices.DeleteFunc(q.awaited, func(instance int) bool { return instance == from })
		}
	}
}

// missPeer ends all waiting for the markers of an instance.
func (g *Gate) missPeer(instance int) {
	if g.isKeeper(instance) {
		g.peerOf(instance).expectedUntil = 0
	}
	for i := range g.questions {
		q := &g.questions[i]
		q.awaited = slices.DeleteFunc(q.awaited, func(other int) bool { return other == instance })
	}
}

func (g *Gate) stepWitness() {
	if g.isSyncing {
		return
	}
	g.questions = slices.DeleteFunc(g.questions, func(q question) bool {
		ripe := len(q.awaited) == 0 || g.reached(q.syncAt)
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
		for _, instance := range q.awaited {
			g.missPeer(instance)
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
