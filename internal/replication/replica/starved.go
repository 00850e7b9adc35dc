package replica

import "rookery/internal/replication/wire"

// A leader sees only its own host's disk. A backup elsewhere may have no room for its checkpoints, or get none, and then has a log that
// grows. While the other seats are a majority, that is one disk that is behind. Otherwise the machine is told what its own host would tell it.

// starvation is a backup's word that the chain on offer would not fit even if nobody else were copying one.
type starvation struct {
	// uncut says instead that it has no offer, and that its log is about to fill the disk.
	uncut bool
	// cramped says that its log is about to, and that no other program is to blame.
	cramped bool
	// pace is how long it should take to log paceUnit bytes, if the log is about to fill the disk for any reason.
	pace int64
}

const paceUnit = 4 << 10

func (s *starvation) Code(c *wire.Coder) {
	c.Bool(&s.uncut)
	c.Bool(&s.cramped)
	wire.Number(c, &s.pace)
}

// hunger is what a leader has heard of that, since the backup last took a checkpoint.
type hunger struct {
	starvation
	since, heardAt int64
}

// starves follows a refusal of room, and supposes so much more. What others have written of their new chains is missing from the free space only until they drop the old.
func (r *room) starves(more int64) bool {
	return r.need.Wanted > r.free+more+r.others.Writing-r.leastFree(false)
}

func (g *group) tellOfStarvation() {
	if r := &g.berth.room; r.starves(0) {
		var s starvation
		if g.isCramped() {
			s.cramped, s.pace = r.starves(r.usurped()), r.timeFor(paceUnit)
		}
		g.send(seatOf(g.fetch.offer.from), frameStarved, &s)
	}
}

// tellOfCramps is for a backup with no offer.
func (g *group) tellOfCramps() {
	b, r := &g.berth, &g.berth.room
	if g.hasOffer() || g.leaderID == 0 || !g.isCramped() || !g.n.reached(b.tellAt) {
		return
	}
	g.refusedAt, b.tellAt = g.n.now, r.retryAt()
	g.n.reached(b.tellAt) // so that the Node steps then
	g.send(seatOf(g.leaderID), frameStarved, &starvation{uncut: true, cramped: !r.crampIsUsurped(), pace: r.timeFor(paceUnit)})
}

func (t *tracker) onStarved(seat int, s *starvation) {
	h := &t.backup(seat).hunger
	if t.n.now > h.heardAt+roomWatch {
		h.since = t.n.now
	}
	h.starvation, h.heardAt = *s, t.n.now
	t.sparing = t.sparing && !s.uncut
	if t.needs(t.backup(seat)) {
		t.g.send(seat, frameNeeded, nil)
	}
}

// needs reports that commits have stopped, and that b is among the voters which lack least for a quorum. It may be far behind, if the one
// that made the last commits has restarted since.
func (t *tracker) needs(b *backup) bool {
	if committed := t.onDisks(); committed != t.stalled.at || committed == t.g.store.Log.LastIndex() || t.stalled.since == 0 {
		t.stalled = stall{committed, t.n.now}
	}
	counts := func(b *backup) bool { return !b.lost && t.g.members.votes(b.id) }
	ahead := 0
	for _, other := range t.backups {
		ahead += oneIf(counts(other) && (other.match > b.match || other.match == b.match && other.seat < b.seat))
	}
	// While members change, a commit takes the quorums of both the old and the new.
	return t.n.now > t.stalled.since+overdue && counts(b) && (ahead < t.g.size()/2 || len(t.g.members.outgoing) > 0)
}

// A stall is since when the log has been seen to be committed only up to an index.
type stall struct {
	at    uint64
	since int64
}

// famine is what the backups have long said of their disks.
type famine struct {
	// some has no room for the checkpoint. most says that of a majority of the seats, and cramped that they have none for their logs either.
	some, most, cramped bool
	// wantsCut says that one which has the checkpoint needs the next. uncut says that so most seats have no room for their logs, and
	// wronged that they would have but for other programs.
	wantsCut, uncut, wronged bool
	// pace is the quickest that they ask for, if there is no quorum without them. It counts at once.
	pace int64
}

func (t *tracker) famine() (f famine) {
	var hungry, cramped, uncut, uncutCramped, slow int
	pace := never
	for _, b := range t.backups {
		h, lacks := &b.hunger, b.checkpoint < t.g.store.Log.Base.Index
		if t.n.now >= h.heardAt+roomWatch || h.uncut == lacks {
			slow += oneIf(b.lost)
			continue
		}
		if h.pace > 0 {
			slow, pace = slow+1, min(pace, h.pace)
		}
		switch f.wantsCut = f.wantsCut || h.uncut; {
		case h.heardAt <= h.since+roomGrace:
		case h.uncut:
			uncut, uncutCramped = uncut+1, uncutCramped+oneIf(h.cramped)
		default:
			hungry, cramped = hungry+1, cramped+oneIf(h.cramped)
		}
	}
	half := t.g.size() / 2
	f.some, f.most, f.cramped = hungry > 0, hungry > half, cramped > half
	f.uncut = cramped+uncutCramped > half
	f.wronged = cramped+uncut > half && !f.uncut
	if slow > half && pace != never {
		f.pace = pace
	}
	return f
}

func oneIf(so bool) int {
	if so {
		return 1
	}
	return 0
}

// trickles reports that a backup whose log is cramped takes this append all the same. It takes a few if its leader can commit nothing
// without it, since what makes the machine smaller must go through the log too. At first it leaves the pace to the leader, which can hold back
// the mail alone: here a large window would hold up the very one that tells the machine to shrink.
func (g *group) trickles(m *raftMessage) bool {
	b := &g.berth
	isNeeded := m.commit <= g.store.Log.LastIndex() || g.n.now < b.neededUntil
	if !g.isCramped() || !isNeeded || g.n.now < b.trickleAt || b.room.exhausted() {
		return false
	}
	if b.room.forLogs() > g.n.cfg.LogSpace/2 {
		return true
	}
	var bytes int64
	for _, e := range m.entries {
		bytes += int64(len(e.Data))
	}
	b.trickleAt = g.n.now + b.room.timeFor(bytes)
	return true
}
