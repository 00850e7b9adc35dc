package sched

import "rookery/internal/kernel/node"

// The first compiler on a kernel costs the host far more than the next: its program and translation are mapped, and its memory is
// faulted in, and then kept. So of two kernels that are equally idle and fast, a new process prefers one that is warm. On a quiet chip
// those are the ones that have been heard from, but beside other work every kernel hears from every other.
// There its load is mostly threads that are passing by, and hides whether a compiler runs. So only a kernel that is free says that it is warm.

const (
	// A kernel is warm for warmTime after a process of compilerBytes has run there for warmTicks.
	warmTime  = 120 * node.Second
	warmTicks = 100 << 20
	// After warmHops a search no longer prefers them. They are the likeliest to have been taken since they last spoke.
	warmHops = mostHops - 2
)

func (s *Scheduler) noteWarmth(now int64) {
	if t := s.table.Current; t != nil && t.Ticks-t.Plans.Arrived >= warmTicks && t.Process.Space.Resident() >= compilerBytes {
		s.warmUntil = now + warmTime
	}
	s.node.Warm = now < s.warmUntil && s.demand(s.errand.job) == 0
}
