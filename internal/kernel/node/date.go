package node

import "rookery/internal/machine"

// A kernel has two clocks, as Linux has. Each window logs the date, and how far that has been set, which gives
// the monotonic clock. Each clock follows its own logged time, and rides on every message.
//
// On one host the date follows that host's clock, also backwards, as on Linux. On several, whose logs may disagree for
// as long as a link is down, the latest date wins, and one that is set back leaves a lead.
//
// Invariant: both clocks are the same until a host's clock is set. The monotonic one never goes back, so it is the
// one by which events are ordered. The date does only on one host, by more than dateSlack, and to what has been logged.

// calendar is what a kernel keeps of the date.
type calendar struct {
	// set is how far the logged date is ahead of the logged monotonic time.
	set int64
	// leads says that Date was further ahead of Now than that, in the last window.
	leads bool
	// ahead is how far Date is ahead of Now, and leastAhead the least that it has been since timers last heard of it.
	ahead, leastAhead int64
	jumps             uint64
	others            othersDates
}

// noticedJump is the least jump of the date for which timers are woken. One that is by the date may be so late.
const noticedJump = 10 * Millisecond

// A Clock is one of the two, or the monotonic one as guests see it.
type Clock uint8

// The clocks that Now and Date read, and the time since the chip was made.
const (
	Monotonic Clock = iota
	Realtime
	Uptime
)

// Date is CLOCK_REALTIME, in Unix nanoseconds. Unless it is set back, it is never behind that of a message.
func (n *Node) Date() int64 { return n.DateAt(n.Now()) }

// DateAt is the date at a time of Now, had it always been set as it is.
func (n *Node) DateAt(time int64) int64 { return time + n.calendar.ahead }

// IsAhead reports whether a date has yet to come. If it is that of a past event, the date has been set back since.
func (n *Node) IsAhead(date int64) bool { return date > n.Date()+dateSlack }

// DateGoesBack reports whether the date follows a clock that is set back. Otherwise it runs slow.
func (n *Node) DateGoesBack() bool { return n.Config != nil && !n.Config.ManyHosts }

// isOutdated reports whether a kernel can have this date, at a time of Now, only from before the clock was set back.
// A message is logged after it was sent, and by the same clock, so the last window always knows better than a message.
func (n *Node) isOutdated(time, date int64) bool {
	return date > max(time, n.host.time)+n.calendar.set+dateSlack && n.DateGoesBack()
}

// Read returns the time by a clock.
func (n *Node) Read(c Clock) int64 {
	switch c {
	case Realtime:
		return n.Date()
	case Uptime:
		return n.Now() - n.Config.Booted
	}
	return n.Now()
}

// DateJumps counts the times that the date has jumped on this kernel. Each wakes the tasks that wait for a date.
func (n *Node) DateJumps() uint64 { return n.calendar.jumps }

// NoteDateSet tells how far the date of the next window has been set forward, in all.
func (n *Node) NoteDateSet(by int64) { n.calendar.set = by }

// dateAfter is the least that Date will show once Now has moved on by step. Where it has a lead, it goes on
// at the full rate until the kernel hears of that. Then it runs slow, and stands still while nothing waits.
func (n *Node) dateAfter(step int64) int64 {
	switch {
	case step <= 0 || step > longestStep && len(n.timers) == 0:
		step = 0
	case n.calendar.leads:
		step -= step / leadDecay
	}
	return n.Date() + step
}

func (n *Node) setDateAhead(ahead int64) {
	c := &n.calendar
	c.ahead, c.leastAhead = ahead, min(c.leastAhead, ahead)
	if ahead-c.leastAhead >= noticedJump {
		n.jumpDate(ahead)
	}
}

func (n *Node) jumpDate(ahead int64) {
	c := &n.calendar
	c.ahead, c.leastAhead = ahead, ahead
	c.jumps++
	for _, t := range n.timers {
		if t.task.byDate {
			t.task.Wake()
		}
	}
}

// WakeBy is WakeAt by any clock. The date may run slow, so the task may be stepped before it has come.
func (t *Task) WakeBy(c Clock, time int64) error {
	if c == Realtime && time != machine.Never {
		time = shift(time, -t.Node.calendar.ahead)
		t.byDate = true
	} else if c == Uptime {
		time = shift(time, t.Node.Config.Booted)
	}
	return t.WakeAt(time)
}

// shift adds to a time, and makes one that is too far off to be told Never.
func shift(time, by int64) int64 { return min(time, machine.Never-max(by, 0)) + by }
