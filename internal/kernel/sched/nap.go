package sched

import (
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// A thread that spins burns the host's CPU, which the thread that it waits for may need. Nothing that it
// can see changes before the next entry, unless another thread here runs, so it naps until then.
const (
	napTime = node.Millisecond
	// mostNapCharged keeps a take-over, in which nothing ran, from counting as CPU time.
	mostNapCharged = 20 * napTime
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
	return p.Yields%yieldsPerNap == 0 && t.Role == nil
}

// A Nap lasts until the next entry, and asks for one soon. The thread still counts as load, and its share of
// the time as CPU time, since for all that the guest knows it has spun.
type Nap struct{ began int64 }

// Step returns ErrWait once.
func (nap *Nap) Step(t *proc.Thread) error {
	n := t.Task.Node
	s := Of(n)
	if nap.began != 0 {
		s.napping--
		t.ChargeNap(min(n.Now()-nap.began, mostNapCharged) / int64(max(n.Load, 1)))
		return nil
	}
	nap.began = n.Now()
	s.napping++
	s.naps.Wait(t.Task)
	return t.Task.WakeAt(nap.began + napTime)
}
