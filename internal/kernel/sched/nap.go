package sched

import (
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// A thread that spins burns the host's CPU, which the thread that it waits for may need. Nothing that it
// can see changes before the next entry, unless another thread here runs, so it naps until then.
const (
	napTime = node.Millisecond
	// A thread naps at every yieldsPerNap-th yield or pause in a row that each came within tightLoop ticks.
	// Not at the first, so that a spin with a bounded count still ends soon.
	yieldsPerNap = 128
	tightLoop    = 2000
)

// Spinning notes that a thread has yielded or paused, and reports whether it should nap.
func Spinning(t *proc.Thread) bool {
	p := &t.Plans
	if t.Ticks-p.LastYield > tightLoop {
		p.Yields = 0
	}
	p.LastYield = t.Ticks
	p.Yields++
	return p.Yields%yieldsPerNap == 0
}

// A Nap lasts until the next entry, and asks for one soon. The thread still counts as load.
type Nap struct{ begun bool }

// Step returns ErrWait once.
func (nap *Nap) Step(t *node.Task) error {
	s := Of(t.Node)
	if nap.begun {
		s.napping--
		return nil
	}
	nap.begun = true
	s.napping++
	s.naps.Wait(t)
	return t.WakeAt(t.Node.Now() + napTime)
}
