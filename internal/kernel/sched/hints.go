package sched

import (
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

// The host has fewer cores than the chip, and each waking of an instance costs it as much as dozens of calls. So a
// kernel says which of its work can wait: see machine.Hints. Guests can tell only by the clock.

const (
	// A kernel coalesces its timers, and the messages between them, by up to timerSlack while it has manySleepers and
	// manyAlarms of them have gone off in an alarmPeriod.
	timerSlack = 3 * node.Millisecond
	// A thread that no timer has woken for pressedAfter has no time to spare: it computes, or is behind. A wait for another kernel
	// of more than pressedFor is no round trip, though, but a sleep.
	pressedAfter = 10 * node.Millisecond

	manySleepers, manyAlarms = 16, 8
	alarmPeriod              = 250 * node.Millisecond
	pressedFor               = 20 * node.Millisecond
)

// hints is what the Hints are worked out from.
type hints struct {
	// alarms is the node's count at the start of this period, and lively says that the one before had many.
	alarms     uint64
	periodEnds int64
	lively     bool

	pressed      *proc.Thread
	pressedUntil int64
	presses      uint64
}

func (h *hints) beginWindow(n *node.Node, now int64) {
	if now >= h.periodEnds {
		h.lively = n.Alarms-h.alarms >= manyAlarms && now < h.periodEnds+alarmPeriod
		h.alarms, h.periodEnds = n.Alarms, now+alarmPeriod
	}
	if now >= h.pressedUntil {
		h.pressed = nil
	}
}

// Awaiting notes that a step has left a thread waiting for another kernel.
func (s *Scheduler) Awaiting(t *proc.Thread) {
	if h, now := &s.hints, s.node.Now(); now-t.Rested >= pressedAfter {
		h.pressed, h.pressedUntil, h.presses = t, now+pressedFor, h.presses+1
	}
}

// Wake gives the core back to a thread that has waited in a trap.
func (s *Scheduler) Wake(t *proc.Thread, slept bool) {
	if slept {
		t.Rested = s.node.Now()
	}
	if s.hints.pressed == t {
		s.hints.pressed = nil
	}
	s.table.Queue.Wake(t)
}

// Urgent reports whether any thread wants the core for more than its turn at a long computation.
func (s *Scheduler) Urgent() bool {
	t := s.table.Current
	return t != nil && t.Interactive() || s.table.Queue.Interactive()
}

// Hints is part of machine.Machine, but for the pages that other kernels wait for.
func (s *Scheduler) Hints() machine.Hints {
	h := machine.Hints{Urgent: s.Urgent(), Pressed: s.hints.pressed != nil || s.napping > 0, Presses: s.hints.presses}
	if s.hints.lively && s.node.Sleepers() >= manySleepers {
		h.Slack = timerSlack
	}
	return h
}
