// Package sched decides where threads run: it places new ones, balances running ones, brings together
// those that fight over pages, and moves them. There is no central scheduler. Each kernel acts on its
// own load, and on figures that ride on messages.
//
// To follow a migration: Departure.Step (depart.go) decides to go, seek.Serve (seek.go) reserves room at
// the destination (room.go), and handOff (migrate.go) sends the thread in one message. churn.go makes moves for their
// own sake, when the chip file asks for them. team.go lets the threads of one process part, and spread.go judges whether that pays.
package sched

import (
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// Scheduler is one kernel's.
type Scheduler struct {
	node  *node.Node
	table *proc.Table

	// reservations are for one thread each, and count as load. invitations are for many (churn.go), and do not.
	reservations, invitations []reservation
	// firstLapse is when the first of those lapses, or 0. It spares each window a look at them.
	firstLapse int64
	// napping counts the threads that spin and have been put to sleep for it. They wake at the next entry.
	napping int
	naps    node.Queue
	// fetching counts the threads that wait for a page, which is only a pause in their running.
	fetching int
	// stalled is when a thread with no time to spare last began to wait for another kernel. It will soon want the core again.
	stalled int64
	// errand is that of such a thread.
	errand errand
	// driver is the last one that has had this kernel kept for it, until drivenUntil: see driver.go.
	driver      proc.PID
	drivenUntil int64
	// warmUntil: see warmth.go.
	warmUntil int64

	balancer  balancer
	stages    stages
	nursery   nursery
	churn     churn
	pace      pace
	speed     speedometer
	hints     hints
	dispersal dispersal
	lookout   lookout
}

var part = node.NewPart(func(n *node.Node) *Scheduler { return &Scheduler{node: n, table: proc.Of(n)} })

// Of returns a kernel's scheduler.
func Of(n *node.Node) *Scheduler { return part.Of(n) }

const stallTime = 3 * node.Millisecond

// UpdateLoad sets the figure that messages carry.
func (s *Scheduler) UpdateLoad() {
	s.node.Load = s.table.Queue.Len() + len(s.reservations) + s.napping + s.fetching + s.table.InLockstep
	if s.table.Current != nil {
		s.node.Load++
	}
	if s.node.Load < 2 {
		s.balancer.alone = s.node.Ticks
	}
}

// BeginWindow is called for each entry, before its messages.
func (s *Scheduler) BeginWindow() {
	now := s.node.Now()
	s.table.SampleLoad(s.node.Load - len(s.reservations))
	s.lapse(now)
	s.UpdateLoad()
	s.keepPace(now)
	s.speed.beginWindow(s.node, now, s.table.Current != nil)
	s.hints.beginWindow(s.node, now)
	s.noteWarmth(now)
}

// EndWindowInputs is called for each entry, after its messages, which may be what a spinner waits for.
func (s *Scheduler) EndWindowInputs() { s.naps.WakeAll() }

// Stalled notes that a thread has begun to wait for another kernel, in a call or else in a fault.
func (s *Scheduler) Stalled(t *proc.Thread, calling bool) {
	if calling {
		extendStreak(t)
		s.countDetour(t)
	}
	if t.Plans.Stalled = t.Ticks; !s.isBrief(t) {
		s.stalled = s.node.Now()
	}
}

// Fetching notes that a thread has begun to wait for a page, or has stopped.
func (s *Scheduler) Fetching(begun bool) {
	if begun {
		s.fetching++
	} else {
		s.fetching--
	}
}

// demand is the load as a newcomer from a job would find it.
func (s *Scheduler) demand(job node.Name) int {
	s.UpdateLoad()
	load := s.node.Load - s.passersBy(job) + s.node.Service()
	if now := s.node.Now(); load == 0 && (now < s.stalled+stallTime || s.errand.keepsOut(job, now)) {
		return 1
	}
	return load
}

// passersBy counts the threads of other jobs that have woken, and have lately slept on a timer. They will soon sleep again. On a chip
// with many such, any kernel has some at the start of a window, so they are no reason to leave one or to shun it.
func (s *Scheduler) passersBy(job node.Name) (count int) {
	for _, t := range s.table.Queue.Woken() {
		if t.Process.Job != job && s.isBrief(t) {
			count++
		}
	}
	return count
}
