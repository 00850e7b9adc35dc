package sched

import (
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// pace makes a slower core rest, in proportion to the time that it has been busy. That holds however
// fast the host is, which a fixed number of ticks a second would not.
type pace struct {
	since     int64 // when the last window began
	debt      int64
	restUntil int64
}

// paceGrain is how long a paced core runs before it looks at the time.
const paceGrain = 4 * node.Millisecond

// slowness is how much longer than the fastest core this one takes, as a fraction, or 0 without pacing.
func (s *Scheduler) slowness() float64 {
	if !s.node.Config.Pace {
		return 0
	}
	var fastest uint64
	for i := range s.node.Config.Cores {
		fastest = max(fastest, s.node.Config.Cores[i].Hertz)
	}
	return float64(fastest)/float64(s.node.Self().Hertz) - 1
}

func (s *Scheduler) keepPace(now int64) {
	if !s.node.Config.Pace {
		return
	}
	p := &s.pace
	switch {
	case p.restUntil != 0 && now < p.restUntil:
		return
	case p.restUntil != 0:
		// It is woken late by some commit's time, which is taken off the next rest.
		p.debt, p.restUntil = max(p.restUntil-now, -paceGrain), 0
	case s.table.Current != nil:
		p.debt += int64(float64(min(now-p.since, node.Second)) * s.slowness())
	}
	if p.since = now; p.debt >= paceGrain/4 {
		p.restUntil = now + p.debt
	}
}

// Resting reports that the core must not run now.
func (s *Scheduler) Resting() bool { return s.pace.restUntil != 0 }

// NextTimer is when pacing wants an entry.
func (s *Scheduler) NextTimer() int64 {
	switch {
	case s.Resting():
		return s.pace.restUntil
	case s.node.Config.Pace && s.table.Current != nil && s.slowness() > 0:
		return s.pace.since + paceGrain
	}
	return machine.Never
}
