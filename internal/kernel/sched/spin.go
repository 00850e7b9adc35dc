package sched

import (
	"math"

	"rookery/internal/kernel/proc"
)

// A thread that waits in a loop keeps the core from the one that it waits for. So one that has been found spinning at the end of a slice
// is looked at early in its next turns too, and yields if it spins. While it finds the same values turn after turn, it gets eight times as
// long each time, up to a whole slice: then no loop that only looks like a wait can starve, or waste the core on switches.

const (
	soonestLook = 128
	// Later looks come after a lookPart of the turn so far, which bounds both what they cost and what is spun in vain.
	lookPart = 4
	// spinnerTicks is how long a thread runs without being found spinning before the early looks end.
	spinnerTicks = 16 * proc.Slice
	// After leastPolls calls in a tight loop that have found nothing ready, each further one yields.
	leastPolls = 4
	// A thread that spins with the core to itself would pass for one that gains by having left. So it is looked at
	// firstLoneLook after it has waited to read a page, and then every loneLookGap for as long as it spins.
	firstLoneLook, loneLookGap = 16 << 10, 128 << 10
)

// A lookout has the kernel's ticks at which the present turn began, and at which its thread is next looked at.
type lookout struct {
	began, next uint64
	// last is when it was last looked at, and spun says that it was then spinning alone.
	last uint64
	spun bool
}

// BeginTurn is called when a thread gets the core.
func (s *Scheduler) BeginTurn(t *proc.Thread) {
	now, spun := s.node.Ticks, s.lookout.spun
	if s.lookout = (lookout{began: now, last: now}); t.Ticks < t.Plans.Spin.Until {
		s.lookout.next = now + soonestLook<<t.Plans.Spin.Doublings
	} else if (spun || t.Mem.Pinning() && !t.Mem.Waits.ToWrite) && s.isAloneOnTrial(t) {
		s.lookout.next = now + firstLoneLook
	}
}

func (s *Scheduler) isAloneOnTrial(t *proc.Thread) bool {
	return s.table.Queue.Len() == 0 && t.Process.Space.Spans() && len(t.Affinity) != 1 && t.Observer == 0 && t.Stride == nil
}

// discountSpin takes what a thread has spun since the last look out of its process's score.
func (s *Scheduler) discountSpin(t *proc.Thread) {
	l, score, now := &s.lookout, &t.Process.Score, s.node.Ticks
	if now < l.began+firstLoneLook {
		l.next = l.began + firstLoneLook
		return
	}
	if l.next, l.spun = 0, t.Process.Space.Spin(t.Registers) != 0; l.spun {
		score.Ticks -= min(score.Ticks, now-l.last)
		l.next = now + loneLookGap
	}
	l.last = now
}

// NextLook is the kernel's tick at which GivesWay is due.
func (s *Scheduler) NextLook() uint64 {
	if s.lookout.next == 0 {
		return math.MaxUint64
	}
	return s.lookout.next
}

// GivesWay looks at the thread on the core, and reports whether it spins while others want the core.
func (s *Scheduler) GivesWay(t *proc.Thread) bool {
	if s.isAloneOnTrial(t) {
		s.discountSpin(t)
		return false
	}
	if l := &s.lookout; l.next != 0 {
		l.next = s.node.Ticks + max((s.node.Ticks-l.began)/lookPart, soonestLook)
	}
	space, spin := t.Process.Space, &t.Plans.Spin
	if s.table.Queue.Len() == 0 || t.Process.Solitary() && !space.Contested() || t.Observer != 0 || t.Stride != nil || t.Mem.Pinning() {
		return false
	}
	watched := space.Spin(t.Registers)
	if watched == 0 {
		return false
	}
	if watched != spin.Watched {
		spin.Doublings = 0
	} else if soonestLook<<spin.Doublings <= proc.Slice {
		spin.Doublings += 3
	}
	spin.Watched, spin.Until = watched, t.Ticks+spinnerTicks
	return true
}

// PolledInVain notes a call that has found nothing ready without waiting, and reports whether the thread should yield.
func (s *Scheduler) PolledInVain(t *proc.Thread) bool {
	spin := &t.Plans.Spin
	if t.Ticks-spin.LastPoll > tightLoop {
		spin.Polls = 0
	}
	spin.Polls, spin.LastPoll = spin.Polls+1, t.Ticks
	return spin.Polls >= leastPolls && s.table.Queue.Len() > 0
}
