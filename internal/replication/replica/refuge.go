package replica

import (
	"slices"

	"rookery/internal/replication/wire"
)

// A leader whose own disk cannot hold its checkpoint asks the seats on other hosts whether theirs could, and gives the kernel to one that says so.
// So does one whose files may not grow, if most seats have far more room. The kernel stays there until its own instance has room again.
//
// Invariant: a machine is told to shrink for want of room here only if most seats are known to lack it, and none that has it can take over.
// A seat that has given the kernel up says no for a while, and for twice as long each time until it has saved it with room to spare. So where every host is short, the kernel comes to rest.
//
// No safety rests on any of this: the kernel changes hands by an election.

const (
	// An answer serves for roomWatch.
	askRoomEvery = roomWatch / 4
	// A seat that has given the kernel up says no for firstRefusal, and at most for longestRefusal.
	firstRefusal, longestRefusal = 10 * second, 600 * second
	// refugeDebt is the longest replay that is worth a move while the log can still grow.
	refugeDebt = 10 * second
	// A kernel moves for its files only to so many times the free space. Hosts that are alike would pass it round.
	roomierBy = 10
	// refugeTimeout is how long the other seat has to catch up and win its election.
	refugeTimeout = 2 * second
)

// askRoom describes a whole checkpoint, and has what the leader claims for files.
type askRoom struct {
	bytes    int64
	forFiles bool
	files    int64
}

func (a *askRoom) Code(c *wire.Coder) {
	wire.Number(c, &a.bytes)
	c.Bool(&a.forFiles)
	wire.Number(c, &a.files)
}

// tellRoom says whether a seat could run the kernel and save that, and whether it has given the kernel up since it last had the room.
type tellRoom struct {
	fits, gaveUp bool
	// free is what its disk has, if it fits and the files could grow there. Otherwise it is zero.
	free int64
}

func (r *tellRoom) Code(c *wire.Coder) {
	c.Bool(&r.fits)
	c.Bool(&r.gaveUp)
	wire.Number(c, &r.free)
}

// retreat is what a seat remembers of giving its kernel up.
type retreat struct {
	times int
	until int64
}

// lodging is what a leader has asked and heard of a backup's room.
type lodging struct {
	tellRoom
	askAt, servesUntil int64
}

func (g *group) onAskRoom(seat int, a *askRoom) {
	if g.raft == nil || g.lead != nil || g.n.cfg.Room == nil {
		return
	}
	r := newRoom(g)
	r.free = r.host.Free()
	var own Claim
	if g.berth.room.claimed {
		own = g.berth.room.need
	}
	o := reservation{whole: true, bytes: a.bytes, growth: max(0, a.bytes-g.store.Log.Base.Size), live: a.bytes, forFiles: a.forFiles}
	const margin = 4 // or the next write would send the kernel away again
	r.need, r.others = Claim{Files: a.files + a.files/margin}, r.host.Claim(g.kernel, own).lasting()
	answer := tellRoom{gaveUp: g.retreat.times > 0}
	answer.fits = g.n.now >= g.retreat.until && r.free-a.bytes >= g.n.cfg.LogSpace && r.admits(o, r.others) && g.couldRun()
	if answer.fits && r.letsFilesGrow() {
		answer.free = r.free
	}
	g.send(seat, frameTellRoom, &answer)
}

func (t *tracker) onTellRoom(seat int, r *tellRoom) {
	l := &t.backup(seat).lodging
	l.tellRoom, l.servesUntil = *r, t.n.now+t.n.stretch(roomWatch)
}

// sharesDisk reports that b has no more room than the leader, or that nobody counts room.
func (t *tracker) sharesDisk(b *backup) bool {
	return t.n.cfg.Room == nil || t.n.sharesHost(t.g.seats[b.seat])
}

// roomOf asks b now and then, and returns its answer if there is a fresh one.
func (t *tracker) roomOf(b *backup, v *saver, p *progress) (_ tellRoom, known bool) {
	if t.sharesDisk(b) {
		return tellRoom{}, true
	}
	l := &b.lodging
	if t.n.reached(l.askAt) {
		o := v.reservation(p, true)
		t.g.send(b.seat, frameAskRoom, &askRoom{o.bytes, o.forFiles, v.room.need.Files})
		l.askAt = t.n.now + askRoomEvery
		t.n.reached(l.askAt) // so that the Node steps then
	}
	return l.tellRoom, t.n.now < l.servesUntil
}

// refuge is a leader's progress in giving its kernel to a seat that has room.
type refuge struct {
	transfer transfer
	// soughtSince is when a seat with room was first heard of, or zero. The next try is at RetryAt.
	soughtSince, retryAt int64
}

// step takes it further. proven is as for a handback.
func (r *refuge) step(t *tracker, v *saver, p *progress, proven bool) {
	g, n := t.g, t.n
	if r.transfer.underWay() {
		r.leave(t)
		return
	}
	roomy, due := r.forCheckpoint(t, v, p)
	if roomier := r.forFiles(t, v, p); len(roomier) > 0 && !due {
		roomy, due = roomier, n.reached(v.room.shortSince+roomGrace) && v.debt(p) <= refugeDebt
	}
	if len(roomy) == 0 {
		return
	}
	t.sparing = false // a seat with an older checkpoint would yield the kernel to this one
	if !due || !proven || len(g.members.outgoing) > 0 || !n.reached(r.retryAt) {
		return
	}
	roomy = slices.DeleteFunc(roomy, func(b *backup) bool {
		return !b.steady || !g.members.votes(b.id) || b.checkpoint < g.store.Log.Base.Index
	})
	if len(roomy) > 0 {
		to := roomy[max(0, slices.IndexFunc(roomy, func(b *backup) bool { return !t.ails(b) }))]
		r.transfer.begin(t, to, refugeTimeout)
	}
}

// forFiles returns the seats where files could grow that cannot here, and sets the room's movable.
// They must be a majority, or the files would outgrow the disks that have to keep them.
func (r *refuge) forFiles(t *tracker, v *saver, p *progress) (roomy []*backup) {
	if v.room.short() {
		for _, b := range t.backups {
			if room, known := t.roomOf(b, v, p); known && room.free/roomierBy > v.room.free && !t.ails(b) {
				roomy = append(roomy, b)
			}
		}
	}
	if v.room.movable = len(roomy) > t.g.size()/2; !v.room.movable {
		return nil
	}
	return roomy
}

// forCheckpoint returns the seats that could save what cannot be saved here, and whether it is time to go. It sets the saver's reprieved.
func (r *refuge) forCheckpoint(t *tracker, v *saver, p *progress) (roomy []*backup, due bool) {
	g, n := t.g, t.n
	if v.hopelessSince == 0 {
		r.soughtSince, v.reprieved = 0, false
		return nil, false
	}
	lacking := 1
	for _, b := range t.backups {
		if room, known := t.roomOf(b, v, p); known && room.fits {
			roomy = append(roomy, b)
		} else if known {
			lacking++
		}
	}
	pressing := v.isPressed()
	if len(roomy) == 0 || !pressing {
		r.soughtSince = 0
	} else if r.soughtSince == 0 {
		r.soughtSince = n.now
	}
	v.reprieved = lacking <= g.size()/2 || len(roomy) > 0 && (!pressing || n.now < r.soughtSince+roomPatience)
	hasShrunk := p.hints.Size < v.refusedSize // and so may fit here too
	return roomy, v.isHopeless() && !hasShrunk && (pressing || v.debt(p) <= refugeDebt)
}

// leave has the seat call an election as soon as it holds the whole log.
func (r *refuge) leave(t *tracker) {
	g, n := t.g, t.n
	switch {
	case n.reached(r.transfer.giveUpAt):
		r.transfer.abandon(t)
		r.retryAt = n.now + second
	case r.transfer.ask(t):
		g.logf("the disk here has too little room for it, so instance %d is to lead", g.seats[r.transfer.to.seat])
		g.retreat = retreat{g.retreat.times + 1, n.now + backoff(firstRefusal, longestRefusal, g.retreat.times)}
	}
}
