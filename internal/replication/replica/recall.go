package replica

import (
	"slices"

	"rookery/internal/machine"
	"rookery/internal/replication/wire"
)

// A kernel whose checkpoint has no room is handed back without one. The stand-in recalls the kernel's own instance, which replays the log as a
// warm standby while the kernel runs on. It does so in laps, each to where the log had got when it began. A replay is no faster than a busy
// kernel, so from the second lap on the threads stand still for some of the time. The kernel is transferred after a lap that was short.

const (
	// A recall is repeated every recallEvery, and serves for recallLasts.
	recallEvery, recallLasts = 100 * millisecond, 3 * second
	shortLap                 = 500 * millisecond
	// Threads run for at least one in mostRests+1 of the times between two recalls.
	mostRests = 7
)

// recall has how many messages each peer has committed. A replay makes all since the checkpoint again, which may be more than any memory holds.
type recall struct {
	term  uint64
	taken []takenBy
}

type takenBy struct {
	peer  machine.Peer
	count uint64
}

func (r *recall) Code(c *wire.Coder) {
	c.Uint(&r.term)
	wire.List(c, &r.taken, func(t *takenBy) {
		wire.Number(c, &t.peer)
		c.Uint(&t.count)
	})
}

// replayed answers a recall with how far the standby has got, or with zero if there is none.
type replayed struct{ index uint64 }

func (r *replayed) Code(c *wire.Coder) { c.Uint(&r.index) }

func (g *group) onRecall(seat int, r *recall) {
	if g.raft == nil || g.lead != nil || r.term != g.term {
		return
	}
	g.recalledUntil = g.n.now + g.n.stretch(recallLasts)
	var answer replayed
	if g.stepStandby(); g.standby.leader != nil {
		answer.index = g.standby.forget(r.taken)
	}
	g.send(seat, frameReplayed, &answer)
}

// forget drops the messages that their peers have committed, and returns how far the replay has got.
func (s standby) forget(taken []takenBy) (index uint64) {
	counts := map[machine.Peer]uint64{}
	for _, t := range taken {
		counts[t.peer] = t.count
	}
	warm := !s.isCold()
	outputs, p := s.warm.collect(nil)
	s.warm.putBack(slices.DeleteFunc(outputs, func(out output) bool {
		if out.saved || out.observe != nil || out.verdict != nil {
			return false
		}
		c := s.post.link(out.to)
		if c != nil && c.Sent >= counts[out.to] {
			return false
		}
		s.handOn(out)
		return true
	}))
	for _, c := range s.post.links {
		s.post.outbox.count(c, -1)
		c.Forget(counts[c.Peer])
		s.post.outbox.count(c, 1)
	}
	if warm && p.failure == nil {
		return s.of.LastIndex() // word of the last commits may be yet to come
	}
	return p.begun
}

// chase is a stand-in's view of that replay. It is zero while there is none.
type chase struct {
	// The lap began at lapAt and ends at goal, and laps came before it. caught says that the last was short.
	goal   uint64
	lapAt  int64
	laps   int
	caught bool
	// The replay last got further at gainedAt, to reached.
	reached  uint64
	gainedAt int64
	// It has been recalled so often, and is next at recallAt. rests says that the threads stand still until then.
	recalls  int
	recallAt int64
	rests    bool
}

// step keeps the replay going, and reports whether it has caught up.
func (c *chase) step(t *tracker, p *post) bool {
	n := t.n
	if c.lapAt == 0 {
		c.goal, c.lapAt = t.onDisks(), n.now
	}
	if n.reached(c.recallAt) {
		r := recall{term: t.term}
		for _, l := range p.links {
			r.taken = append(r.taken, takenBy{l.Peer, l.Acked})
		}
		t.g.send(0, frameRecall, &r)
		c.recalls, c.recallAt = c.recalls+1, n.now+recallEvery
		c.rests = n.now < c.gainedAt+recallLasts && c.recalls%(min(c.laps, mostRests)+1) != 0
		n.reached(c.recallAt) // so that the Node steps then
	}
	return c.caught
}

func (c *chase) onReplayed(t *tracker, r *replayed) {
	now := t.n.now
	if c.lapAt == 0 || r.index == 0 {
		return
	}
	if r.index > c.reached {
		c.reached, c.gainedAt = r.index, now
	}
	if r.index >= c.goal {
		c.caught = now < c.lapAt+t.n.stretch(shortLap)
		c.goal, c.lapAt, c.laps = t.onDisks(), now, c.laps+1
	}
}
