package replica

import "time"

// A Node has two clocks. Its timeouts are by Host.Now, which never jumps. Machines are given the date,
// on which the hosts agree, and which jumps whenever their clocks are set. Only windows and the timers of
// machines are by the date, and they are converted here.

// date is what Config.Date said at the start of this Step.
type date struct {
	// ahead is how far the date is ahead of Host.Now.
	ahead int64
	// set is how far it has been set forward, in all.
	set int64
	// unknown holds up all windows: a machine's clock never goes back, so a wrong date would leave its mark.
	unknown bool
}

func (n *Node) readDate() {
	if n.cfg.Date != nil {
		ahead, set, known := n.cfg.Date()
		n.date = date{ahead, set, !known}
	}
}

// keepUpWith is given a machine's monotonic clock, which would stand still for as long as it was ahead of the host's.
func (n *Node) keepUpWith(monotonic int64) {
	const usualLead = 100 * millisecond // which it gains within a window
	if lead := monotonic - (n.now + n.date.ahead - n.date.set); lead > usualLead && !n.date.unknown && n.cfg.Outrun != nil {
		n.cfg.Outrun(lead)
		n.readDate()
	}
}

// byHostClock returns what Host.Now will show at a date.
func (n *Node) byHostClock(date int64) int64 { return date - n.date.ahead }

// calendar dates a leader's windows.
//
// A machine learns that the date was set only from a window, so its timer is by the date of the last. If the date has been
// set back since, that is when the timer is due. If forward, a timer that waits for a date may be due sooner.
type calendar struct {
	last  date
	begun bool // there has been a window
}

// due returns when, by Host.Now, a machine with this timer needs a window.
func (c *calendar) due(n *Node, timer int64) int64 {
	switch {
	case timer == never:
		return never
	case !c.begun:
		return n.byHostClock(timer)
	}
	return min(timer-c.last.ahead, n.byHostClock(timer))
}

// next returns the date of a new window, and how far that has been set.
func (c *calendar) next(n *Node) (now, set int64) {
	c.last, c.begun = n.date, true
	return n.now + c.last.ahead, c.last.set
}

// leadOf is how far a machine's clock is ahead of the date, or zero.
func (n *Node) leadOf(clock int64) time.Duration {
	if n.date.unknown {
		return 0
	}
	return time.Duration(max(0, clock-(n.cfg.Host.Now()+n.date.ahead)))
}
