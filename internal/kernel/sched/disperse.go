package sched

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/tuning"
)

// A fork stays with its parent, and the balancer moves only those that use up slices. So thousands that each wake for a moment could
// share one core for ever. A kernel on which many wait therefore asks another how many threads that has, and if they are far fewer, sends it
// small processes as they wake, until the two are nearer even. It reserves the room once, as for churn.go.

func init() { codec.Register((*canvassing)(nil), askPopulation{}, population{}) }

const (
	// The signs that a kernel is overrun are that manyWaiting want its core, that it has manyResidents, and that timers pace it.
	manyWaiting, manyResidents = 32, 256
	// It then asks again at once if that was of use, and otherwise ever more seldom.
	leastAskingGap, mostAskingGap = 10 * node.Millisecond, 2 * node.Second
	// mostDispersed bounds the bytes of each process, and mostAtOnce how many go to one kernel.
	mostDispersed, mostAtOnce = 1 << 20, 256
)

type dispersal struct {
	room invitation
	left int // to be sent there
	// No question is asked before next, nor while one is out.
	next, gap int64
	asking    bool
}

// disperse is called when a thread wakes.
func (s *Scheduler) disperse(t *proc.Thread) {
	n, d := s.node, &s.dispersal
	if d.left > 0 && n.Now() < d.room.Given+reservationTime/2 {
		s.sendAway(t)
	} else if n.Now() >= d.next && !d.asking && s.isOverrun() && n.Kernels() > 1 && n.Switches.On(tuning.Dispersal) {
		d.asking, d.left = true, 0
		other := (int(n.ID) + 1 + int(n.Random()%uint64(n.Kernels()-1))) % n.Kernels()
		n.Spawn(&canvassing{other: node.ID(other), deadline: n.Now() + reservationTime})
	}
}

// isOverrun takes two signs of three. One alone may be a start that the other kernels have yet to make too.
func (s *Scheduler) isOverrun() bool {
	waits, isLarge := s.table.Queue.Len() >= manyWaiting, s.table.Population() >= manyResidents
	return waits && isLarge || (waits || isLarge) && s.isPaced()
}

func (s *Scheduler) sendAway(t *proc.Thread) {
	d, p := &s.dispersal, t.Process
	if !free(t) || t.Ticks == t.Plans.Arrived || !p.Solitary() || p.Files.Span() > manyDescriptors {
		return
	}
	if size := p.Space.Resident(); size <= mostDispersed && p.Movable() && !p.PaysToMoveWhole() && s.sendTo(&d.room, t, size) {
		d.left--
		s.node.Switches.Count(tuning.Dispersal)
	}
}

// canvassing asks one other kernel.
type canvassing struct {
	other    node.ID
	deadline int64
	ask      node.Ask
}

func (c *canvassing) Serve(t *node.Task) (any, error) {
	n, s := t.Node, Of(t.Node)
	answer, err := node.Do[population](t, &c.ask, c.other, askPopulation{s.table.Population()})
	if err == node.ErrWait && n.Now() < c.deadline {
		return nil, t.WakeAt(c.deadline)
	}
	d := &s.dispersal
	d.asking, d.room, d.left, d.gap = false, answer.Room, answer.Takes, min(max(2*d.gap, leastAskingGap), mostAskingGap)
	if d.left > 0 {
		d.gap = leastAskingGap
	}
	d.next = n.Now() + d.gap
	return nil, nil
}

// askPopulation says how many threads the asker has.
type askPopulation struct{ Threads int }

// A population answers it, with how many the other kernel Takes.
type population struct {
	Room  invitation
	Takes int
}

func (r askPopulation) Serve(t *node.Task) (any, error) {
	own := Of(t.Node).table.Population()
	if 2*r.Threads < 3*own+2*manyWaiting {
		return population{}, nil
	}
	return population{invite(t), min((r.Threads-own)/3, mostAtOnce)}, nil // a half might be too many, if others ask too
}
