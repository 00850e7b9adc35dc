package node

import "rookery/internal/machine"

// A Timeline stands in for the kernel's clocks in a job that must run alike each time (proc/director.go). Only its owner moves it on.
// A nil Timeline stands for the kernel's own clocks.
type Timeline struct {
	now     int64
	next    int64 // the earliest time that a task has waited for, or machine.Never
	waiters Queue
}

// Each begins at an uptime of firstUptime, on 18 May 2033. That is later than any file's time, so make sees no skew.
const firstUptime, firstDate = 1000 * Second, 2_000_000_000 * Second

// NewTimeline returns one at its beginning.
func NewTimeline() *Timeline { return &Timeline{now: firstUptime, next: machine.Never} }

// Now is its monotonic clock, which is also its uptime.
func (l *Timeline) Now() int64 { return l.now }

// Next is when it must Ring, or machine.Never.
func (l *Timeline) Next() int64 { return l.next }

// Advance moves it on, and wakes nobody.
func (l *Timeline) Advance(by int64) { l.now = shift(l.now, by) }

// Ring steps the tasks that wait for a time.
func (l *Timeline) Ring() {
	l.next = machine.Never
	l.waiters.WakeAll()
}

// Monotonic converts a time by one of its clocks.
func (l *Timeline) Monotonic(c Clock, time int64) int64 {
	if c == Realtime && time != machine.Never {
		return time - (firstDate - firstUptime)
	}
	return time
}

// ReadOn is Read, on a timeline.
func (n *Node) ReadOn(l *Timeline, c Clock) int64 {
	if l == nil {
		return n.Read(c)
	}
	return shift(l.now, -l.Monotonic(c, 0))
}

// WakeOn is WakeBy, on a timeline.
func (t *Task) WakeOn(l *Timeline, c Clock, time int64) error {
	if l == nil {
		return t.WakeBy(c, time)
	}
	l.next = min(l.next, l.Monotonic(c, time))
	return l.waiters.Wait(t)
}
