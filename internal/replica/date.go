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

// byHostClock returns what Host.Now will show at a date.
func (n *Node) byHostClock(date int64) int64 { return date - n.date.ahead }

// calendar dates a leader's windows.
//
// A machine learns that the date was set back only from a window, and until then its timer would be late by as much.
// So one that has a timer is given two windows at once: one by the old date, which tells how long it has waited,
// and one by the new.
type calendar struct {
	last    date // by which the last window was dated
	begun   bool // there has been one
	bridged bool // the last window was by a date that had been set back
}

// setBackBy is the least that counts. A machine can wait that long for the date to catch up.
const setBackBy = second

func (c *calendar) setBack(n *Node) bool { return c.begun && c.last.ahead-n.date.ahead > setBackBy }

// due returns when, by Host.Now, a machine with this timer needs a window.
func (c *calendar) due(n *Node, timer int64) int64 {
	switch {
	case timer == never:
		return never
	case c.setBack(n):
		return n.now
	}
	return n.byHostClock(timer)
}

// next returns the date of a new window, and how far that has been set. due is what that method last returned.
func (c *calendar) next(n *Node, due int64) (now, set int64) {
	c.bridged = due != never && c.setBack(n) && !c.bridged
	if !c.bridged {
		c.last, c.begun = n.date, true
	}
	return n.now + c.last.ahead, c.last.set
}

// leadOf is how far a machine's clock is ahead of the date, or zero.
func (n *Node) leadOf(clock int64) time.Duration {
	if n.date.unknown {
		return 0
	}
	return time.Duration(max(0, clock-(n.cfg.Host.Now()+n.date.ahead)))
}
