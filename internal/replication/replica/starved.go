package replica

import "rookery/internal/replication/wire"

// A leader sees only its own host's disk. A backup elsewhere may have no room for its checkpoints, and then keeps an old one and a log that
// grows. While the other seats are a majority, that is one disk that is behind. Otherwise the machine is told what its own host would tell it.

// starvation is a backup's word that the chain on offer would not fit even if nobody else were copying one.
type starvation struct {
	cramped bool // its log is about to fill the disk, and no other program is to blame
}

func (s *starvation) Code(c *wire.Coder) { c.Bool(&s.cramped) }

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
	if f := &g.fetch; f.room.starves(0) {
		g.send(seatOf(f.offer.from), frameStarved, &starvation{g.overfull() && f.room.starves(f.room.usurped())})
	}
}

func (t *tracker) onStarved(seat int, s *starvation) {
	h := &t.backup(seat).hunger
	if t.n.now > h.heardAt+roomWatch {
		h.since = t.n.now
	}
	h.starvation, h.heardAt = *s, t.n.now
}

// famine is what the backups have long said of their disks.
type famine struct {
	// some has no room for the checkpoint. most says that of a majority of the seats, and cramped that they have none for their logs either.
	some, most, cramped bool
}

func (t *tracker) famine() famine {
	var hungry, cramped int
	for _, b := range t.backups {
		if h := &b.hunger; b.checkpoint < t.g.store.Log.Base.Index && t.n.now < h.heardAt+roomWatch && h.heardAt > h.since+roomGrace {
			if hungry++; h.cramped {
				cramped++
			}
		}
	}
	half := t.g.size() / 2
	return famine{hungry > 0, hungry > half, cramped > half}
}

// trickles reports that a backup whose log is cramped takes this append all the same. It takes a few if its leader can commit nothing
// without it, since what makes the machine smaller must go through the log too.
func (g *group) trickles(m *raftMessage) bool {
	f := &g.fetch
	if !f.waitsForRoom() || m.commit > g.store.Log.LastIndex() || g.n.now < f.trickleAt || f.room.exhausted() {
		return false
	}
	var bytes int64
	for _, e := range m.entries {
		bytes += int64(len(e.Data))
	}
	f.trickleAt = g.n.now + f.room.timeFor(bytes)
	return true
}
