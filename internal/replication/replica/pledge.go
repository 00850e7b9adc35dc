package replica

import (
	"cmp"
	"math"

	"rookery/internal/replication/wire"
)

// A leader that has asked nobody leaves room on its own disk for every seat's copy of a checkpoint, since other hosts' leaders put as much
// there. If that is too much, it asks the seats on other hosts to pledge the room on theirs, and then counts only those that share its disk.
// It asks only once its log, with the room to write that again, takes as much as the checkpoint would, or is about to get the machine told to
// shrink. Merely to shorten a replay it may not take the room in which other kernels' logs live. spec/room is the model.
//
// Invariant: a seat claims what it pledges, by the rule that a leader would use for its own checkpoint, until it is offered that or is
// no longer asked. So a checkpoint that rests on pledges takes no room that another host has kept for its logs or its spare copy.

const (
	pleaEvery, pledgeLasts = roomWatch / 4, roomWatch
	// A leader asks for one part in pleaMargin more than it needs, or for as much more as its machine has grown by since it last asked.
	pleaMargin = 16
)

// plea asks for the room to have a chain of so many bytes, or with zero gives that back. The rest is as in a reservation.
type plea struct {
	size, live     int64
	pays, forFiles bool
}

func (p *plea) Code(c *wire.Coder) {
	wire.Number(c, &p.size)
	wire.Number(c, &p.live)
	c.Bool(&p.pays)
	c.Bool(&p.forFiles)
}

// pleaAnswer is to one for a chain of that size. wronged says that it is refused only for what other programs have taken.
type pleaAnswer struct {
	size             int64
	granted, wronged bool
}

func (p *pleaAnswer) Code(c *wire.Coder) {
	wire.Number(c, &p.size)
	c.Bool(&p.granted)
	c.Bool(&p.wronged)
}

func (g *group) onPlea(seat int, p *plea) {
	b, r := &g.berth, &g.berth.room
	if g.raft == nil || g.lead != nil || r.host == nil {
		return
	}
	o := reservation{live: p.live, pays: p.pays, forFiles: p.forFiles, pledged: true}
	o.growth = max(0, p.size-g.store.Log.Base.Size)
	o.bytes, b.pledged, b.pledgedUntil = o.growth, Claim{Owed: o.growth, Spare: p.live}, g.n.now+g.n.stretch(pledgeLasts)
	if r.read(g.backupClaim()); p.size == 0 {
		return
	}
	answer := pleaAnswer{size: p.size, granted: r.admits(o, r.others)}
	if answer.granted {
		b.spare = p.live
	} else {
		others := r.others
		others.Writing -= r.usurped()
		answer.wronged, b.pledged = r.admits(o, others), Claim{}
		r.read(g.backupClaim())
	}
	g.send(seat, framePledge, &answer)
}

// surety is a backup's last answer, which serves until a time.
type surety struct {
	pleaAnswer
	until int64
}

func (t *tracker) onPledge(seat int, p *pleaAnswer) {
	t.backup(seat).surety = surety{*p, t.n.now + t.n.stretch(pledgeLasts)/2}
}

// canvass is a leader's search for pledges.
type canvass struct {
	// plea has stood since askedAt, unless it is zero. The next is made at askAt, and the last was for so much growth.
	plea                   plea
	askedAt, askAt, growth int64
	// covers is the size of a chain for which the seats have room, or zero.
	covers int64
	// refused says that most seats last had none, and that no other program was to blame.
	refused bool
}

// seekPledges is called at every step. A plea stands until the checkpoint that rests on it is on offer.
func (v *saver) seekPledges(p *progress, t *tracker) {
	c, n := &v.canvass, v.n
	if c.plea.size == 0 && (v.lacks == 0 || v.room.here == v.room.seats) {
		*c = canvass{}
		return
	}
	inVain := c.plea.size > 0 && v.countPledges(t) && c.covers == 0
	if !v.next && v.saving == nil {
		o, needed := v.needsPledges(p)
		needed = needed && (2*v.entered >= o.growth || v.isPressed())
		if c.plea.size > 0 && (inVain || !needed) { // two leaders that each kept what the other lacks would wait for ever
			c.plea, c.covers, c.askAt = plea{}, 0, v.room.retryAt()
			t.plead(c.plea)
		}
		if !needed || !n.reached(c.askAt) {
			return
		}
		if c.plea.size == 0 {
			c.askedAt = n.now
			for _, b := range t.backups {
				b.surety = surety{}
			}
		}
		margin := max(o.growth/pleaMargin, o.growth-cmp.Or(c.growth, o.growth))
		c.plea, c.growth = plea{v.store.Log.Base.Size + o.growth + margin, o.live, o.pays, o.forFiles}, o.growth
	}
	if c.plea.size > 0 && n.reached(c.askAt) {
		t.plead(c.plea)
		c.askAt = n.now + pleaEvery
		n.reached(c.askAt) // so that the Node steps then
	}
}

func (t *tracker) plead(p plea) {
	for _, b := range t.backups {
		if !t.sharesDisk(b) {
			t.g.send(b.seat, framePlea, &p)
		}
	}
}

// needsPledges reports that a checkpoint is refused which would fit on this disk, if the seats of other hosts had pledged theirs.
func (v *saver) needsPledges(p *progress) (o reservation, needs bool) {
	if v.lacks > 0 && v.room.here < v.room.seats {
		o, needs = v.chooseWithin(p, v.beside(), math.MaxInt64)
	}
	return o, needs && o.growth > 0
}

// countPledges reports whether the seats have answered, or have had the time to. It wants pledges from most, and a refusal from none,
// unless the machine would otherwise have to shrink.
func (v *saver) countPledges(t *tracker) (answered bool) {
	c := &v.canvass
	granted, refused, unanimous, least := 1, 0, true, c.plea.size
	for _, b := range t.backups {
		switch s := &b.surety; {
		case t.sharesDisk(b):
			granted++
		case v.n.now >= s.until:
			if !b.lost && !v.n.reached(c.askedAt+v.n.stretch(pleaEvery)) {
				return false
			}
		case s.granted:
			granted, least = granted+1, min(least, s.size)
		default:
			refused, unanimous = refused+oneIf(!s.wronged), false
		}
	}
	half := t.g.size() / 2
	if c.covers, c.refused = 0, refused > half; granted > half && (unanimous || v.isPressed()) {
		c.covers = least
	}
	return true
}

// hopesFor is the size of a chain for which the seats might pledge room, but for faults.
func (c *canvass) hopesFor() int64 {
	if c.refused {
		return 0
	}
	return math.MaxInt64
}
