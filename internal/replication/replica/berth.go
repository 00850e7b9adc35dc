package replica

// A leader claims for the seats on its own disk. Every other seat claims for itself: a leader that takes no checkpoint makes no offer,
// and its own disk says nothing of theirs. spec/room is the model.
//
// Invariant: a backup with a long log takes entries only while its disk could write that log again, and keep Config.LogSpace. Otherwise it
// says that it starves, and takes only the trickle that a quorum needs (starved.go).

// berth is a backup's room.
type berth struct {
	room room
	// pulling is the part of its claim that is for the chain on offer.
	pulling Claim
	// pledged is the part that is for a checkpoint to come, until a time. spare is for the next after that, which may begin a new chain.
	pledged             Claim
	pledgedUntil, spare int64
	// It may next take a trickle at trickleAt, and say that it starves at tellAt.
	trickleAt, tellAt int64
	// neededUntil is for how long its leader is taken to commit nothing without it.
	neededUntil int64
}

// seatsHere counts the seats that share this one's disk, itself among them.
func (g *group) seatsHere() (count int64) {
	for _, id := range g.seats {
		if id != nobody && g.n.sharesHost(id) {
			count++
		}
	}
	return count
}

func (n *Node) sharesHost(instance int) bool {
	return n.cfg.Layout.HostOf(instance) == n.cfg.Layout.HostOf(n.cfg.ID)
}

// claimsForItself reports that no leader provides for this backup.
func (g *group) claimsForItself() bool {
	if g.leaderID == 0 {
		return g.seatsHere() < int64(g.size())
	}
	leader := g.seats[seatOf(g.leaderID)]
	return leader == nobody || !g.n.sharesHost(leader)
}

// backupClaim is all that a backup needs. A log that is taking the place of an old one (wal.Store.Branch) is the second copy that was claimed for.
func (g *group) backupClaim() Claim {
	b, s := &g.berth, g.store
	c := b.pulling.Join(b.pledged)
	c.Spare = max(c.Spare, min(b.spare, s.Log.Base.Size))
	if (b.room.isLong(s.Log.Size) || s.Old != nil && b.room.isLong(s.Old.Size)) && g.claimsForItself() {
		if c.Logs = s.Log.Size; s.Old != nil {
			c.Logs = max(c.Logs-s.Old.Size, s.Old.Size-c.Logs, 1)
		}
	}
	return c
}

// claimRoom comes before a backup takes entries, and at each step. It looks at the disk again and again only while the log is long.
func (g *group) claimRoom() {
	r := &g.berth.room
	if r.host == nil || g.lead != nil {
		return
	}
	if b := &g.berth; b.pledged != (Claim{}) && g.n.reached(b.pledgedUntil) {
		b.pledged = Claim{}
	}
	if need := g.backupClaim(); need.Logs > 0 {
		r.update(need, false)
	} else if need != r.need {
		r.read(need)
	}
}

// claimToPull replaces the claim for the chain on offer.
func (g *group) claimToPull(c Claim) {
	g.berth.pulling = c
	g.berth.room.read(g.backupClaim())
}

// isPulling reports that the seat has claimed room for the chain on offer, or has been refused that.
func (b *berth) isPulling() bool { return !b.room.slight(b.pulling.Total()) }

// reserve claims what a backup is about to pull, and reports whether it fits. Its leader has provided for it, if that is on this host.
func (g *group) reserve(bytes, since int64) bool {
	r := &g.berth.room
	g.claimToPull(Claim{Writing: bytes})
	least := r.leastFree(r.n.now > since+roomWatch/2)
	if r.others.Writing > 0 && r.n.now < since+roomGrace { // that will soon be over, and the logs grow meanwhile
		least = r.n.cfg.LogSpace / 2
	}
	if r.slight(bytes) || bytes+r.others.Writing <= r.free-least {
		return true
	}
	g.claimToPull(Claim{Wanted: bytes})
	return false
}

// isCramped reports that the backup's log is about to fill its disk. A leader on this host brakes that, unless it has cut its own.
func (g *group) isCramped() bool {
	r := &g.berth.room
	if s := g.store; r.need.Logs > 0 && s.Old != nil && s.Log.LastIndex() < s.Old.LastIndex() {
		return r.host.Free()-g.n.journal.Pending() < g.n.cfg.LogSpace/8+maxAppend // it comes as fast as the network brings it
	}
	return (r.need.Logs > 0 || g.hasOffer() && g.waitsForRoom()) && r.cramps(g.store.Log.Size)
}

func (g *group) hasOffer() bool { return g.fetch.offer != nil && g.fetch.offer.term == g.term }

// waitsForRoom reports that the seat has none for all of the chain on offer.
func (g *group) waitsForRoom() bool {
	f := &g.fetch
	return g.berth.room.host != nil && f.offer != nil && f.reserved < f.offer.checkpoint.Size
}

// vacateBerth is for a seat that has come to lead, or is to go.
func (g *group) vacateBerth() {
	g.berth.room.release()
	g.berth = berth{room: newRoom(g)}
}
