package node

import (
	"rookery/internal/dice"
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

// LearntTime is Now as it was when the kernel last learnt the time. So it does not depend on when in a step the ticks are counted.
func (n *Node) LearntTime() int64 { return n.clock.time }

// ClockAge is how many ticks have passed since the kernel last learnt the time.
func (n *Node) ClockAge() uint64 { return n.Ticks - n.clock.ticks }

func (n *Node) learnTime(time, date int64) {
	date = max(date, n.Date())
	if time > n.Now() {
		n.clock = clock{time, n.Ticks}
	}
	now := n.Now()
	n.host.noteLead(now)
	n.setDateAhead(date - now)
}

// BeginWindow takes in a log entry's date and randomness.
func (n *Node) BeginWindow(now int64, seed uint64) {
	time := n.host.advance(now - n.calendar.set)
	if begins := max(time, n.Now()); n.isOutdated(begins, n.DateAt(begins)) {
		date := now
		if n.Date() <= now+dateSlack { // it is only the monotonic time that has leapt
			date = max(now, n.Date())
		}
		n.jumpDate(date - begins)
	}
	n.learnTime(time, max(now, n.dateAfter(time-n.Now())))
	n.calendar.leads = n.calendar.ahead > n.calendar.set
	n.random ^= dice.Dice(seed)
	n.secret.stir(seed)
}

// FireTimers steps the tasks whose time has come.
func (n *Node) FireTimers() {
	n.Drain()
	n.Ringing = true
	for now := n.Now(); len(n.timers) > 0 && n.timers[0].alarm <= now; {
		n.Alarms++
		t := n.timers[0].task
		n.timers.remove(t)
		t.Wake()
	}
	n.Drain()
	n.Ringing = false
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
	switch h := &t.Node.timers; {
	case time == machine.Never:
	case t.timer == 0:
		*h = append(*h, timer{})
		h.place(len(*h)-1, timer{time, t})
	case time < (*h)[t.timer-1].alarm:
		h.place(t.timer-1, timer{time, t})
	}
	return ErrWait
}

// HasAlarm reports whether the task waits for a time, among other things.
func (t *Task) HasAlarm() bool { return t.timer != 0 }

// UntilAlarm is how long it is until that time, or machine.Never.
func (t *Task) UntilAlarm() int64 {
	if !t.HasAlarm() {
		return machine.Never
	}
	return t.Node.timers[t.timer-1].alarm - t.Node.Now()
}

func (t *Task) clearAlarm() {
	if t.timer != 0 {
		t.Node.timers.remove(t)
	}
}

// A timerHeap has the earliest first. The times are in the heap and not in the tasks, which is why it is not
// a container/heap of those: nearly all are asleep, and in none of the processor's caches.
type timerHeap []timer

type timer struct {
	alarm int64
	task  *Task
}

func (h *timerHeap) remove(t *Task) {
	last := len(*h) - 1
	moved := (*h)[last]
	(*h)[last], *h = timer{}, (*h)[:last]
	if moved.task != t {
		h.place(t.timer-1, moved)
	}
	t.timer, t.byDate = 0, false
}

// place puts a timer in the heap, which has a hole at i.
func (h timerHeap) place(i int, t timer) {
	for i > 0 && t.alarm < h[(i-1)/2].alarm {
		h.set(i, h[(i-1)/2])
		i = (i - 1) / 2
	}
	for child := 2*i + 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].alarm < h[child].alarm {
			child++
		}
		if h[child].alarm >= t.alarm {
			break
		}
		h.set(i, h[child])
	}
	h.set(i, t)
}

func (h timerHeap) set(i int, t timer) { h[i], t.task.timer = t, i+1 }
