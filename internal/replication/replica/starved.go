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
}

func (s *starvation) Code(c *wire.Coder) {
	c.Bool(&s.uncut)
	c.Bool(&s.cramped)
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
		g.send(seatOf(g.fetch.offer.from), frameStarved, &starvation{cramped: g.isCramped() && r.starves(r.usurped())})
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
	g.send(seatOf(g.leaderID), frameStarved, &starvation{uncut: true, cramped: r.forLogs()+r.usurped() < g.n.cfg.LogSpace})
}

func (t *tracker) onStarved(seat int, s *starvation) {
	h := &t.backup(seat).hunger
	if t.n.now > h.heardAt+roomWatch {
		h.since = t.n.now
	}
	h.starvation, h.heardAt = *s, t.n.now
	t.sparing = t.sparing && !s.uncut
}

// famine is what the backups have long said of their disks.
type famine struct {
	// some has no room for the checkpoint. most says that of a majority of the seats, and cramped that they have none for their logs either.
	some, most, cramped bool
	// wantsCut says that one which has the checkpoint needs the next. uncut says that so most seats have no room for their logs, and
	// wronged that they would have but for other programs.
	wantsCut, uncut, wronged bool
}

func (t *tracker) famine() (f famine) {
	var hungry, cramped, uncut, uncutCramped int
	for _, b := range t.backups {
		h, lacks := &b.hunger, b.checkpoint < t.g.store.Log.Base.Index
		if t.n.now >= h.heardAt+roomWatch || h.uncut == lacks {
			continue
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
	return f
}

func oneIf(so bool) int {
	if so {
		return 1
	}
	return 0
}

// trickles reports that a backup whose log is cramped takes this append all the same. It takes a few if its leader can commit nothing
// without it, since what makes the machine smaller must go through the log too.
func (g *group) trickles(m *raftMessage) bool {
	b := &g.berth
	if !g.isCramped() || m.commit > g.store.Log.LastIndex() || g.n.now < b.trickleAt || b.room.exhausted() {
		return false
	}
	var bytes int64
	for _, e := range m.entries {
		bytes += int64(len(e.Data))
	}
	b.trickleAt = g.n.now + b.room.timeFor(bytes)
	return true
}
