package node

import (
	"container/heap"

	"rookery/internal/machine"
)

// Lengths of time, in the clock's nanoseconds.
const (
	Microsecond int64 = 1000
	Millisecond       = 1000 * Microsecond
	Second            = 1000 * Millisecond
)

// ticksPerNanosecond moves the clock on within a window. No host runs this fast, so the guest's
// clock never outruns the real one.
const ticksPerNanosecond = 32

// clock is the time that was last learnt, and the position then.
type clock struct {
	time  int64
	ticks uint64
}

// Now is the monotonic clock, in nanoseconds, by which all timers run. It never goes back, is never behind the clock
// of a message that has been applied, and does not jump when the date is set.
func (n *Node) Now() int64 {
	return n.clock.time + int64((n.Ticks-n.clock.ticks)/ticksPerNanosecond)
}

func (n *Node) learnTime(time, date int64) {
	date = max(date, n.Date())
	if time > n.Now() {
		n.clock = clock{time, n.Ticks}
	}
	now := n.Now()
	n.host.noteLead(now)
	n.calendar.host.noteLead(date)
	n.setDateAhead(date - now)
}

// BeginWindow takes in a log entry's date and randomness.
func (n *Node) BeginWindow(now int64, seed uint64) {
	n.learnTime(n.host.advance(now-n.calendar.set), n.calendar.host.advance(now))
	n.random ^= seed
}

// FireTimers steps the tasks whose time has come.
func (n *Node) FireTimers() {
	for now := n.Now(); len(n.timers) > 0 && n.timers[0].alarm <= now; {
		n.Alarms++
		heap.Pop(&n.timers).(*Task).Wake()
	}
	n.Drain()
}

// Sleepers counts the timers that are set.
func (n *Node) Sleepers() int { return len(n.timers) }

// NextTimer is when FireTimers next has work.
func (n *Node) NextTimer() int64 {
	if len(n.timers) == 0 {
		return machine.Never
	}
	return n.timers[0].alarm
}

// WakeAt has the task stepped again at the given time, if nothing wakes it before. Every step must
// ask anew. It returns ErrWait.
func (t *Task) WakeAt(time int64) error {
	switch {
	case time == machine.Never:
	case t.timer == 0:
		t.alarm = time
		heap.Push(&t.Node.timers, t)
	case time < t.alarm:
		t.alarm = time
		heap.Fix(&t.Node.timers, t.timer-1)
	}
	return ErrWait
}

func (t *Task) clearAlarm() {
	if t.timer != 0 {
		heap.Remove(&t.Node.timers, t.timer-1)
	}
}

type timerHeap []*Task

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].alarm < h[j].alarm }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].timer, h[j].timer = i+1, j+1
}

func (h *timerHeap) Push(x any) {
	*h = append(*h, x.(*Task))
	x.(*Task).timer = len(*h)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.timer, t.byDate = nil, (*h)[:last], 0, false
	return t
}
