package sched

import (
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A kernel that computes answers only between slices, and not at all while it saves a compiler's heap. Where threads have deadlines,
// that holds up all who depend on it. So one that serves far more requests than it makes, such as the home of a process with threads on many
// kernels, keeps new programs away, and says so to its host.

const (
	// It does if it has served leastFavours more in a servicePeriod, and for serviceTime after that.
	servicePeriod, serviceTime = 250 * node.Millisecond, 2 * node.Second
	leastFavours               = 100
)

type service struct {
	favours           int64 // the node's, at the start of this period
	periodEnds, until int64
}

func (s *Scheduler) noteService(now int64) {
	v, n := &s.service, s.node
	if now < v.periodEnds {
		return
	}
	if n.Favours-v.favours >= leastFavours && now < v.periodEnds+servicePeriod && s.isPaced() && n.Switches.Use(tuning.Serving) {
		v.until = now + serviceTime
		n.ServingUntil = max(n.ServingUntil, v.until)
	}
	v.favours, v.periodEnds = n.Favours, now+servicePeriod
}
