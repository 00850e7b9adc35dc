package sched

import (
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/tuning"
)

const (
	// mostMovedOnDemand is the most memory that goes with a thread that asks to move. With more it goes
	// alone, its working set follows, and its cold pages stay behind.
	mostMovedOnDemand = 4 << 20

	// How long a search may take: one for a thread that may not stay outlasts a take-over, and one that is only
	// for speed does not hold a new process up for long.
	evictionPatience = 8 * node.Second
	placePatience    = 250 * node.Millisecond
	retryAfter       = 10 * node.Millisecond

	// trialTicks is how long a new program runs before it is placed. That costs less than a move does, and one
	// that has ended by then needs none. It is longer between hosts, as a move is.
	trialTicks = 32 << 10
	// A program that seems brief has a longer trial, unless more want the core than a pipeline of longPipeline stages would explain.
	longPipeline = 4
	// Scripts that are started side by side all wait at first, and so find their kernel idle. But they would soon crowd it.
	manyKin = 3
)

// A Departure is a thread's last stop on its way from the kernel to the core: it goes to another kernel
// instead if it must, or should.
type Departure struct {
	search Search
	wish   wish
	reason reason
	retry  int64
	// held says that it is in the nursery.
	held      bool
	heldUntil int64
}

type reason uint8

const (
	staying reason = iota
	forbidden
	crowded
	gathered
	fighting
	drawn
)

// Step returns ErrWait, or nil with the thread either Gone or fit to run here.
func (d *Departure) Step(t *proc.Thread) error {
	n := t.Task.Node
	s := Of(n)
	if t.Role != nil {
		t.Newborn = false
		return nil
	}
	if t.Mem.Pinning() && t.MayRunOn(n, n.ID) && !s.homeward(t) {
		return nil // it must first use the pages that it waited for, or it might move for ever and never run
	}
	for {
		if t.Plans.Reservation != (node.Name{}) && s.handOff(t) {
			return nil
		}
		if d.reason == staying {
			if d.decide(s, t) {
				return d.hold(s, t)
			} else if d.reason == staying {
				return nil
			}
		}
		if n.Now() < d.retry {
			return t.Task.WakeAt(d.retry)
		}
		err := d.search.step(t.Task, t, d.wish)
		if err == node.ErrWait {
			return err
		}
		if err != nil && d.reason == forbidden {
			d.retry = n.Now() + retryAfter
		}
		if err != nil && d.reason == crowded && !t.Process.Solitary() {
			s.noteFailure(t.Process)
		}
		if err != nil && d.reason == gathered {
			t.Plans.Retreating, t.Plans.Refused = false, n.Now()
		}
		if err == nil && d.reason == drawn {
			t.Truce = n.Now() + drawnTruce
		}
		t.Plans.Gathering, d.reason = err == nil && d.reason == fighting, staying
	}
}

// decide reports whether the thread must wait in the nursery.
func (d *Departure) decide(s *Scheduler, t *proc.Thread) (held bool) {
	n, newborn := s.node, t.Newborn || t.Plans.Trial == proc.Tried
	if t.Plans.Trial == proc.Tried {
		t.Plans.Trial = proc.NoTrial
	}
	if t.Newborn {
		s.pardon(t.Process)
	}
	t.Newborn = false
	d.wish = wish{affinity: t.Affinity, mostMoved: mostMovedOnDemand, patience: placePatience}
	if t.Plans.Evicted = !t.MayRunOn(n, n.ID); t.Plans.Evicted {
		d.reason, d.wish.patience, d.wish.desperate = forbidden, evictionPatience, d.retry != 0
	} else if p := t.Process; s.homeward(t) {
		d.reason, d.wish.affinity = gathered, node.Set{p.Home}
	} else if p.Gathered() {
		return false
	} else if newborn && !p.Solitary() {
		return d.placeNewborn(s, t)
	} else if others := s.rivals(t, newborn); others > 0 && n.Now() >= truceEnd(p) {
		// Its parent has had its turn by now. One that only waits for it leaves this kernel as idle as any,
		// and with the warmest caches.
		if t.Plans.Trial == proc.TrialDue {
			t.Plans.Trial, t.Credit = proc.OnTrial, trialTicks*s.distance()
			if s.staysAmongSleepers(t, others) {
				t.Credit = proc.BriefTicks
			}
			return false
		}
		if t.Plans.Trial == proc.LongTrialDue && others <= longPipeline && p.SeemsBrief() {
			t.Plans.Trial, t.Credit = proc.OnTrial, proc.BriefTicks
			return false
		}
		d.reason, d.wish.load = crowded, others+1
	} else if to, found := meetingPlace(t); found && to == n.ID {
		s.settle(t)
	} else if found && t.MayRunOn(n, to) {
		d.reason, d.wish.affinity = fighting, node.Set{to}
	} else if isDrawn(t) {
		t.Plans.Streak++ // so that it asks once
		d.reason, d.wish = drawn, wish{affinity: node.Set{t.Plans.Callee}, load: onlyIfIdle, mostMoved: mostMovedToBalance, patience: placePatience}
	} else if gateway, due := s.isDrawnToGateway(t); due {
		t.Plans.Detours.Count, t.Plans.Detours.AsksAfter = 0, n.Now()+drawPause
		d.reason = drawn
		d.wish = wish{affinity: node.Set{gateway}, load: onlyIfIdle, drives: s.drives(p), mostMoved: mostMovedToGateway, patience: reservationTime}
	}
	return false
}

// rivals is how many threads a newborn would have to share the core with, and zero for any other.
func (s *Scheduler) rivals(t *proc.Thread, newborn bool) int {
	if !newborn {
		return 0
	}
	others := s.table.Queue.Len() - s.passersBy(t.Process.Job)
	if parent := t.Process.ParentHere(); parent != nil {
		others += s.makeWayFor(parent)
	}
	others += s.node.Service()
	if others == 0 && t.Plans.Trial != proc.TrialDue && t.Process.KinHere() >= manyKin && s.node.Switches.Use(tuning.SettledScripts) {
		return 1
	}
	return others
}

// staysAmongSleepers reports whether a static program gets the longer trial. On a paced kernel each hop of a search waits for
// a slack, which is far longer than a brief program runs. The sleepers that have just woken are no rivals, even in its own job.
func (s *Scheduler) staysAmongSleepers(t *proc.Thread, rivals int) bool {
	if !s.isPaced() || !t.Process.SeemsBrief() {
		return false
	}
	sleepers := s.passersBy(node.Name{}) - s.passersBy(t.Process.Job)
	return rivals-sleepers <= longPipeline && s.node.Switches.Use(tuning.BriefPrograms)
}

// A thread fights if it waits for pages more than it computes, for long enough not to be just starting:
// many short waits, or a few for pages that others hold. The counts keep slow answers on a busy host from
// looking like a fight.
const (
	leastFights  = 256
	leastHotTime = 400 * node.Millisecond
	// firstTruce is long, since to part threads that still fight costs about a second.
	firstTruce = 10 * node.Second
	// It is longer by pageTruce for each page: four times what it costs to draw one away and fetch it back.
	pageTruce = 200 * node.Microsecond
	// reviewTicks is how long a thread computes before its waits are forgotten.
	reviewTicks = 100 << 20
)

// meetingPlace returns where a thread should go if it fights with other processes over pages. All who fight over the same
// pages come to the same answer, with no message. The threads of a process that spans kernels are judged together (spread.go).
func meetingPlace(t *proc.Thread) (node.ID, bool) {
	w, now := t.Mem.Waits, t.Task.Node.Now()
	ran := int64(t.Ticks - t.Plans.Reviewed) // taking a tick as a nanosecond, which is about what it costs
	// A hold is long in ticks, and ticks in a tight loop are cheap, so there the clock is the measure.
	mostlyWaits := w.Fights > 0 && 3*w.FightTime > 2*(now-w.Since)
	fights := w.Fights >= leastFights && w.FightTime > 2*ran ||
		w.Hot > 0 && w.FightTime > leastHotTime && mostlyWaits
	if fights || ran > reviewTicks && !mostlyWaits {
		t.Mem.Waits, t.Plans.Reviewed = vm.Waits{}, t.Ticks
	}
	return w.Home, fights && !t.Process.Space.Spans()
}

// settle keeps the balancer from moving a thread that has come to stop a fight. If it was the last to be
// away, none of the process's threads is sent away again: for four times as long each time.
func (s *Scheduler) settle(t *proc.Thread) {
	p, now := t.Process, s.node.Now()
	t.Truce = now + firstTruce<<min(2*p.Gatherings, 8)
	if p.Together() && now >= p.Settled {
		p.Settled = t.Truce
		p.Gatherings++
	}
}

// truceEnd is when the threads of a process that has been gathered may be parted again.
func truceEnd(p *proc.Process) int64 {
	if p.Gatherings == 0 {
		return p.Settled
	}
	return p.Settled + int64(p.Space.Resident()/vm.PageSize)*pageTruce
}

// EndTrial follows a yield. It has a program whose trial is over placed before anything else runs.
func (s *Scheduler) EndTrial(t *proc.Thread) {
	if t.Plans.Trial == proc.OnTrial {
		t.Plans.Trial, t.Attention = proc.Tried, true
		s.table.Queue.Hurry(t)
	}
}

// noteMaking is for an open that may make a file. A program on trial gets the time of a young tool to fill that.
func noteMaking(t *proc.Thread) {
	if t.Plans.MadeFile = true; t.Plans.Trial == proc.OnTrial && t.Ticks < toolTicks {
		t.Credit = max(t.Credit, int64(toolTicks-t.Ticks))
	}
}
