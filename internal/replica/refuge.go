package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A leader whose own disk cannot hold its checkpoint asks the seats on other hosts whether theirs could, and gives the kernel to one that says so.
// It stays there until its own instance has room again.
//
// Invariant: a machine is told to shrink for want of room here only if most seats are known to lack it, and none that has it can take over.
// A seat that has given the kernel up says no for a while, and for twice as long each time until it has saved it. So where every host is short, the kernel comes to rest.
//
// No safety rests on any of this: the kernel changes hands by an election.

const (
	// An answer serves for roomWatch.
	askRoomEvery = roomWatch / 4
	// A seat that has given the kernel up says no for firstRefusal, and at most for longestRefusal.
	firstRefusal, longestRefusal = 10 * second, 600 * second
	// refugeDebt is the longest replay that is worth a move while the log can still grow.
	refugeDebt = 10 * second
)

// askRoom describes a whole checkpoint.
type askRoom struct {
	bytes    int64
	forFiles bool
}

func (a *askRoom) code(c *coder) {
	number(c, &a.bytes)
	c.bool(&a.forFiles)
}

// tellRoom says whether a seat could run the kernel and save that, and whether it has given the kernel up since it last saved it.
type tellRoom struct{ fits, gaveUp bool }

func (r *tellRoom) code(c *coder) {
	c.bool(&r.fits)
	c.bool(&r.gaveUp)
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
	var pulling Claim
	if g.fetch.room.claimed {
		pulling = g.fetch.room.need
	}
	o := outlay{whole: true, bytes: a.bytes, growth: max(0, a.bytes-g.store.log.base.size), live: a.bytes, forFiles: a.forFiles}
	fits := g.n.now >= g.retreat.until && r.free-a.bytes >= g.n.cfg.LogSpace && r.admits(o, r.host.Claim(g.kernel, pulling).lasting()) && g.couldRun()
	g.send(seat, frameTellRoom, &tellRoom{fits, g.retreat.times > 0})
}

func (t *tracker) onTellRoom(seat int, r *tellRoom) {
	l := &t.backup(seat).lodging
	l.tellRoom, l.servesUntil = *r, t.n.now+t.n.stretch(roomWatch)
}

// sharesDisk reports that b has no more room than the leader, or that nobody counts room.
func (t *tracker) sharesDisk(b *backup) bool {
	layout := &t.n.cfg.Layout
	return t.n.cfg.Room == nil || layout.HostOf(t.g.seats[b.seat]) == layout.HostOf(t.n.cfg.ID)
}

// roomOf asks b now and then, and returns its answer if there is a fresh one.
func (t *tracker) roomOf(b *backup, v *saver, p *progress) (_ tellRoom, known bool) {
	if t.sharesDisk(b) {
		return tellRoom{}, true
	}
	l := &b.lodging
	if t.n.reached(l.askAt) {
		o := v.outlay(p, true)
		t.g.send(b.seat, frameAskRoom, &askRoom{o.bytes, o.forFiles})
		l.askAt = t.n.now + askRoomEvery
		t.n.reached(l.askAt) // so that the Node steps then
	}
	return l.tellRoom, t.n.now < l.servesUntil
}

// refuge is a leader's progress in giving its kernel to a seat that has room.
type refuge struct {
	to       *backup // while there are no more windows
	giveUpAt int64
	urged    bool
	// soughtSince is when a seat with room was first heard of, or zero. The next try is at retryAt.
	soughtSince, retryAt int64
}

// step also sets the saver's reprieved. proven is as for a handback.
func (r *refuge) step(t *tracker, v *saver, p *progress, proven bool) {
	g, n := t.g, t.n
	if r.to != nil {
		r.leave(t)
		return
	}
	if v.hopelessSince == 0 {
		*r, v.reprieved = refuge{}, false
		return
	}
	var roomy []*backup
	lacking := 1
	for _, b := range t.backups {
		if room, known := t.roomOf(b, v, p); known && room.fits {
			roomy = append(roomy, b)
		} else if known {
			lacking++
		}
	}
	pressing := v.room.cramps(v.entered) || v.overweight
	if len(roomy) == 0 || !pressing {
		r.soughtSince = 0
	} else if r.soughtSince == 0 {
		r.soughtSince = n.now
	}
	v.reprieved = lacking <= len(g.seats)/2 || len(roomy) > 0 && (!pressing || n.now < r.soughtSince+roomPatience)
	if len(roomy) == 0 {
		return
	}
	t.sparing = false // a seat with an older checkpoint would yield the kernel to this one
	if !v.isHopeless() || !pressing && v.debt(p) > refugeDebt || !proven || len(g.members.outgoing) > 0 || !n.reached(r.retryAt) {
		return
	}
	roomy = slices.DeleteFunc(roomy, func(b *backup) bool {
		return !b.steady || !g.members.votes(b.id) || b.checkpoint < g.store.log.base.index
	})
	if len(roomy) > 0 {
		r.to = roomy[max(0, slices.IndexFunc(roomy, func(b *backup) bool { return !t.ails(b) }))]
		r.giveUpAt, r.urged, t.rush, n.again = n.now+n.stretch(2*second), false, true, true
	}
}

// leave has the seat call an election as soon as it holds the whole log.
func (r *refuge) leave(t *tracker) {
	g, n := t.g, t.n
	switch {
	case n.reached(r.giveUpAt):
		r.to, r.retryAt, n.again = nil, n.now+second, true
		t.heartbeat() // as after a handback that has failed
	case !r.urged && r.to.match == g.store.log.lastIndex():
		g.logf("the disk here has no room to save it, so instance %d is to lead", g.seats[r.to.seat])
		g.sendRaft(raftMessage{kind: pb.MsgTimeoutNow, to: r.to.id, from: g.id, term: t.term})
		g.retreat = retreat{g.retreat.times + 1, n.now + backoff(firstRefusal, longestRefusal, g.retreat.times)}
		r.urged = true
	}
}
