package insight

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
)

// children is what a process has forked and reaped.
//
// A parent that takes any child, as make does, would on the chip have taken whichever ended first there.
// So its nth wait is for the nth end. And if it lagged on the host, it found several ended at once and
// only then replaced them, where on the chip it would have replaced each in turn: see round.
type children struct {
	forked, reaped int
	buried         tally    // counts those that have ended
	last           *process // to exit
	round          round
}

// A round is the reaping and forking that a parent does between two sleeps. It had to wait for the first
// child. The others it found, and a fork needs only as many of them as keep it within the number of
// children that it went on to have at once.
type round struct {
	thread *thread
	first  int // how many had ended when it began
	turns  []turn
}

// A turn is a step that waits for some number of ends: a reap, or one just before a fork.
type turn struct {
	step  int
	alive int // after a fork, or 0 for a reap
}

func (c *children) fork(t *thread) {
	c.forked++
	if r := &c.round; r.thread == t && len(r.turns) > 0 {
		r.turns = append(r.turns, turn{t.sofar().count, c.forked - c.reaped})
		t.wait(step{after: mark{&c.buried, c.reaped}})
	}
}

// reap makes a thread wait for the child that a wait4 returned.
func (s *script) reap(t *thread, e *event.Event) {
	p, child := t.process, s.process(int32(e.Result))
	c, end := &p.children, s.bury(child)
	end.wait(step{counts: &c.buried})
	if !slices.ContainsFunc(child.threads, func(t *thread) bool { return !t.ended }) { // or it has only stopped
		s.processes.remove(int32(e.Result))
	}
	// A parent that polls its children's pipes, as ninja does, names the child that the poll chose.
	chosen := t.polled > 1 && p.born == 1
	c.reaped++
	if int32(e.Args[0]) > 0 && !chosen {
		c.round.end()
		s.await(t, end.sofar())
		return
	}
	found := e.Args[2]&abi.WNOHANG != 0 && c.round.thread == t && c.forked > c.reaped
	if found {
		c.round.turns = append(c.round.turns, turn{step: t.sofar().count})
	} else {
		c.round.end()
		c.round.thread, c.round.first = t, c.reaped
	}
	s.await(t, mark{&c.buried, c.reaped})
}

// end lowers what the round's steps wait for, from its last backwards.
func (r *round) end() {
	var mostAlive, needed int
	for _, turn := range slices.Backward(r.turns) {
		ends := &r.thread.step(turn.step).after.count
		if turn.alive > 0 {
			mostAlive = max(mostAlive, turn.alive)
			needed = max(r.first, *ends-(mostAlive-turn.alive))
		}
		if needed > 0 {
			*ends = min(*ends, needed)
		}
	}
	r.thread, r.turns = nil, r.turns[:0]
}

// bury returns a thread that only waits for all those of a process.
func (s *script) bury(p *process) *thread {
	end := s.newThread(nil, mark{})
	end.ended = true
	for _, t := range p.threads {
		end.wait(step{after: t.sofar()})
	}
	return end
}
