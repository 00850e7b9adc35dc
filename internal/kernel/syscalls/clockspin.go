package syscalls

import (
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/sched"
)

// The clock learns the time only from the log. In between it runs by CPU time, which falls behind where the host is slower
// than the core. A thread would see it jump if it reads it over and over, or late in a window. Such a thread gives up the
// rest of the window first.

const (
	// Readings are in a row if no more than clockSpinTicks, and no call that does anything, come between them.
	clockSpinTicks    = 1000
	clockSpinReadings = 256
	// The clock is stale after staleTicks. A window costs a commit, so a kernel ends one for that reason only once in
	// freshEvery, or freshBurst times running.
	staleTicks = 100_000
	freshEvery = 100 * node.Millisecond
	freshBurst = 8
)

// freshness has the time until which a kernel has spent its fresh readings.
type freshness struct{ spentUntil int64 }

var freshnessPart = node.NewPart(func(*node.Node) *freshness { return new(freshness) })

// A clockWait is a call's wait for the next window.
type clockWait struct {
	began    int64
	spinning bool
}

var clockWaitOf = stateOf[clockWait]()

// awaitFreshTime goes before a reading of the kernel's clocks. It may return ErrWait.
func (c *Call) awaitFreshTime() error {
	now, spin := c.Node.Now(), &c.Thread.Plans.ClockSpin
	if c.Thread.Role != nil { // its clocks are its job's
		return nil
	} else if spin.Waiting {
		if w := clockWaitOf(c); w.spinning {
			c.Thread.ChargeClockSpin(now - w.began)
		}
		spin.Waiting, spin.Readings = false, 0
		return nil
	}
	spinning := countReading(c.Thread) == clockSpinReadings
	if !spinning {
		if !mayRefreshClock(c.Node) {
			return nil
		}
		f := freshnessPart.Of(c.Node)
		f.spentUntil = max(f.spentUntil, now) + freshEvery
	}
	spin.Waiting, *clockWaitOf(c) = true, clockWait{now, spinning}
	return c.Task.WakeAt(now + 1)
}

// mightAwaitFreshTime reports whether awaitFreshTime might do more than countReading.
func mightAwaitFreshTime(n *node.Node, t *proc.Thread) bool {
	spin := &t.Plans.ClockSpin
	return spin.Waiting || spin.Readings+1 == clockSpinReadings || mayRefreshClock(n)
}

// countReading returns how many the thread has made in a row.
func countReading(t *proc.Thread) uint64 {
	spin, work := &t.Plans.ClockSpin, t.Plans.FileCalls+t.Process.Account.Counters.StateChanges
	if t.Ticks-spin.Ticks > clockSpinTicks || work != spin.Work {
		spin.Readings = 0
	}
	spin.Readings, spin.Ticks, spin.Work = spin.Readings+1, t.Ticks, work
	return spin.Readings
}

// mayRefreshClock reports whether the clock is stale, and a fresh reading may be spent. None is where the thread would then wait for
// long: behind others that want the core, or for a kernel that lets its timers gather.
func mayRefreshClock(n *node.Node) bool {
	if n.ClockAge() < staleTicks || proc.Of(n).Queue.Len() > 0 {
		return false
	}
	return freshnessPart.Of(n).spentUntil-n.Now() <= (freshBurst-1)*freshEvery && !sched.Of(n).Hints().Paced
}
