package sched

import (
	"slices"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// Mode picks a design, with the linker's -X: off, edf, hold, two (hold, for two stragglers), and gated or gated8
// (hold, while timers are 15 or 8 ms late).
var Mode = "off"

// On a chip that cannot keep up, the threads that want most fall ever further behind their deadlines, and the others not at all.
// So where several threads of a job are far behind, the job's other sleeps to absolute deadlines end nearly as late.
//
// Invariant: no thread is held for another job's sake, or to further behind than fewStragglers of its own job are.
const (
	fewStragglers = 4
	// mostLead is how far a thread may be ahead of the stragglers.
	mostLead = 500 * node.Millisecond
	// arrearsPeriod is how often a delay is worked out anew.
	arrearsPeriod = 500 * node.Millisecond
	// leastHold lets a thread that is held do several rounds for one waking.
	leastHold = 50 * node.Millisecond
	// overloadLateness is more than any slack explains.
	overloadLateness = 15 * node.Millisecond
)

// arrears is how far behind one job's threads on this kernel are.
type arrears struct {
	job        node.Name
	delay      int64
	periodEnds int64
	// worst are this period's stragglers, the furthest behind first.
	worst [fewStragglers]straggler
}

type straggler struct {
	thread proc.PID
	behind int64
}

func (a *arrears) note(thread proc.PID, behind int64) {
	at := slices.IndexFunc(a.worst[:], func(s straggler) bool { return s.thread == thread })
	if at < 0 {
		at = len(a.worst) - 1
	}
	if behind <= a.worst[at].behind {
		return
	}
	for ; at > 0 && a.worst[at-1].behind < behind; at-- {
		a.worst[at] = a.worst[at-1]
	}
	a.worst[at] = straggler{thread, behind}
}

// Hold returns for how much longer a thread must sleep whose deadline passed so long ago. asking says that it has not slept yet.
func (s *Scheduler) Hold(t *proc.Thread, behind int64, asking bool) int64 {
	if len(s.arrears) == 0 && behind <= mostLead || Mode == "edf" || Mode == "off" {
		return 0
	}
	now := s.node.Now()
	s.arrears = slices.DeleteFunc(s.arrears, func(a arrears) bool { return now >= a.periodEnds+arrearsPeriod })
	at := slices.IndexFunc(s.arrears, func(a arrears) bool { return a.job == t.Process.Job })
	if at < 0 {
		if behind > mostLead {
			s.arrears = append(s.arrears, arrears{job: t.Process.Job, periodEnds: now + arrearsPeriod})
		}
		return 0
	}
	a := &s.arrears[at]
	if now >= a.periodEnds {
		k := fewStragglers - 1
		if Mode == "two" {
			k = 1
		}
		most := a.delay + 2*arrearsPeriod
		if Mode == "gated" && s.lateness < overloadLateness || Mode == "gated8" && s.lateness < 8*node.Millisecond {
			most = a.delay - arrearsPeriod/2
		}
		a.delay = max(min(a.worst[k].behind-mostLead, most), 0)
		if a.worst[0].behind > 0 {
			a.periodEnds, a.worst = now+arrearsPeriod, [fewStragglers]straggler{}
		}
	}
	if asking && behind > mostLead {
		a.note(t.TID, behind)
	}
	if behind >= a.delay {
		return 0
	}
	return min(max(a.delay-behind, leastHold), 2*arrearsPeriod)
}

// noteLateness follows how late the first timer of each window is.
func (s *Scheduler) noteLateness(now int64) {
	if first := s.node.NextTimer(); first <= now {
		s.lateness += (min(now-first, patience) - s.lateness) / 16
	}
}
