package sched

import (
	"slices"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// A thread is cheapest to move before it has run. Afterwards its heap is in an arena of this kernel's for good, and all
// that it has written must follow it. So while a trial is in progress, a new thread that has no pass waits for one,
// for as long as a sibling has work for the core.

const (
	// longestHold is about twice what a large program's thread needs, on a new kernel, to fetch what it reads and make a good report.
	longestHold = 250 * node.Millisecond
	// The first of a batch stays as a scout, whose first slice shows whether a trial is worth beginning. That holds for scoutGap.
	scoutGap = 100 * node.Millisecond
)

// A nursery has a kernel's threads that wait so.
type nursery struct {
	waiting node.Queue
	count   int
}

// placeNewborn is decide for a thread that has not run, of a process that has several. It reports whether it must wait.
func (d *Departure) placeNewborn(s *Scheduler, t *proc.Thread) (held bool) {
	p, now, others := t.Process, s.node.Now(), s.table.Queue.Len()+s.fetching
	if current := s.table.Current; current != nil && current != t {
		others++
	}
	if others == 0 || p.Gathered() || now < truceEnd(p) || len(t.Affinity) == 1 {
		return false
	}
	score := &p.Score
	if p.Home == s.node.ID && (score.Quietness <= 0 || score.Grace == 0) && score.Passes == 0 && now >= score.Scouted+scoutGap {
		score.Quietness, score.Scouting, score.Scouted, score.Scout = 0, true, now, t.TID
		forgetSurveys(p)
		return false
	}
	if s.probe(p); s.takePass(p) {
		d.reason, d.wish.load, d.wish.affinity = crowded, others+s.nursery.count+1, s.destinations(t)
		return false
	}
	if d.heldUntil == 0 {
		d.heldUntil = now + longestHold
	}
	onTrial := score.Grace > 0 || score.Survey != nil || now < score.Probed+probeGap || score.Scouting && now < score.Scouted+probeGap
	// A short test of a race would be over before the threads had met.
	return !t.Jostled && p.Home == s.node.ID && onTrial && now < d.heldUntil && now >= score.Failed+probeGap && (s.fetching > 0 || hasRunningSibling(t))
}

func hasRunningSibling(t *proc.Thread) bool {
	return slices.ContainsFunc(t.Process.Threads(), func(other *proc.Thread) bool {
		return other != t && !other.Newborn && !other.Task.Busy()
	})
}

func (d *Departure) hold(s *Scheduler, t *proc.Thread) error {
	d.held = true
	s.nursery.count++
	s.nursery.waiting.Wait(t.Task)
	return t.Task.WakeAt(min(d.heldUntil, s.node.Now()+probeGap))
}

// Resume must begin each step of the trap.
func (d *Departure) Resume(t *proc.Thread) {
	if d.held {
		d.held, t.Newborn = false, true
		Of(t.Task.Node).nursery.count--
	}
}

// Idle is called when no thread wants the core.
func (s *Scheduler) Idle() {
	if s.stages.rested = s.node.Ticks; s.fetching == 0 {
		s.nursery.waiting.WakeAll()
	}
}

// noteFailure follows a thread that has found no room, or has retreated.
func (s *Scheduler) noteFailure(p *proc.Process) {
	p.Score.Failed, p.Score.Passes = s.node.Now(), 0
	s.nursery.waiting.WakeAll()
}
