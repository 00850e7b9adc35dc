package sched

import (
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

// The threads of one process differ: one may free what another allocates, while the rest work alone. So a thread that
// fights goes home by itself, long before its process has lost enough to be gathered.

const (
	// It does so when its round trips have cost mostDebt more than it has computed, of which it may have saved up to mostAhead.
	// That is long: one that has done well, and then suffers readers of its heap, would take that heap home and suffer them there.
	mostDebt  = 16 * node.Millisecond
	mostAhead = 2 * node.Second
	// To that is added the time to move the pages that it has filled, at pageMove each.
	pageMove = 40 * node.Microsecond
	// It then stays for as long as it has ever run, and at least for leastRetreat.
	leastRetreat = 500 * node.Millisecond
)

// noteFight follows a wait that was not for the first touch of a page. Its cost goes by counts, as isGood does, unless the page was being held.
func (s *Scheduler) noteFight(t *proc.Thread, cost int64) {
	p, plans := t.Process, &t.Plans
	if p.Home == s.node.ID || !t.MayRunOn(s.node, p.Home) {
		return
	}
	ran := s.speed.duration(t.Ticks-max(plans.Counted, plans.Arrived)) / s.distance()
	plans.Debt, plans.Counted = max(plans.Debt-ran, -mostAhead)+cost, t.Ticks
	if plans.Debt > mostDebt+moveTime(t) {
		plans.Debt, plans.Retreating, t.Attention = 0, true, true
		t.Truce = s.node.Now() + max(leastRetreat, s.speed.duration(t.Ticks))
	}
}

// moveTime is how long a thread's baggage takes to follow it.
func moveTime(t *proc.Thread) int64 { return int64(baggage(t)/vm.PageSize) * pageMove }

// homeward reports whether a thread should go to its process's home. It does not stay to use the pages that it has
// waited for, since one that does little but fault would never go. After a refusal it must, for a while.
func (s *Scheduler) homeward(t *proc.Thread) bool {
	p := t.Process
	return (p.Gathered() || t.Plans.Retreating) && p.Home != s.node.ID && t.MayRunOn(s.node, p.Home) && s.node.Now() >= t.Plans.Refused+retryAfter
}
