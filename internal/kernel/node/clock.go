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

// Now is the guest's clock, in Unix nanoseconds. It never goes back, and is never behind the clock
// of a message that has been applied.
func (n *Node) Now() int64 {
	return n.clock.time + int64((n.Ticks-n.clock.ticks)/ticksPerNanosecond)
}

func (n *Node) learnTime(time int64) {
	if time > n.Now() {
		n.clock = clock{time, n.Ticks}
	}
	if lead := n.Now() - n.host.time; lead > toleratedSkew {
		n.host.lead = lead
	}
}

// hostClock is the last logged time, and what is added to it. The guest's clock follows the fastest host
// and never goes back. So on a host that is behind, or has been set back, it would stand still until that
// had caught up, and so would every timer.
type hostClock struct{ time, lead int64 }

// toleratedSkew is how far the host may be behind before a lead is added. Below it the guest's clock stays
// tied to the host's, and a timer may be so late.
const toleratedSkew = Second

// BeginWindow takes in a log entry's time and randomness.
func (n *Node) BeginWindow(now int64, seed uint64) {
	if n.host.time = now; n.Now()-now <= toleratedSkew {
		n.host.lead = 0
	}
	n.learnTime(now + n.host.lead)
	n.random ^= seed
}

// FireTimers steps the tasks whose time has come.
func (n *Node) FireTimers() {
	for now := n.Now(); len(n.timers) > 0 && n.timers[0].alarm <= now; {
		heap.Pop(&n.timers).(*Task).Wake()
	}
	n.Drain()
}

// NextTimer is when FireTimers next has work.
func (n *Node) NextTimer() int64 {
	if len(n.timers) == 0 {
		return machine.Never
	}
	return n.timers[0].alarm
}

// ByHostClock returns what the host's clock will show at a time of the guest's.
func (n *Node) ByHostClock(time int64) int64 {
	if time == machine.Never {
		return time
	}
	return time - n.host.lead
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
	(*h)[last], *h, t.timer = nil, (*h)[:last], 0
	return t
}
