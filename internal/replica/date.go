package replica

import "time"

// A Node has two clocks. Its timeouts are by Host.Now, which never jumps. Machines are given the date,
// on which the hosts agree, and which jumps whenever their clocks are set. Only windows and the timers of
// machines are by the date, and they are converted here.

// date is what Config.Date said at the start of this Step.
type date struct {
	// ahead is how far the date is ahead of Host.Now.
	ahead int64
	// unknown holds up all windows: a machine's clock never goes back, so a wrong date would leave its mark.
	unknown bool
}

func (n *Node) readDate() {
	if n.cfg.Date != nil {
		ahead, known := n.cfg.Date()
		n.date = date{ahead, !known}
	}
}

// today is the date, for a window.
func (n *Node) today() int64 { return n.now + n.date.ahead }

// byHostClock returns what Host.Now will show at a date.
func (n *Node) byHostClock(date int64) int64 {
	if date == never {
		return never
	}
	return date - n.date.ahead
}

// leadOf is how far a machine's clock is ahead of the date, or zero.
func (n *Node) leadOf(clock int64) time.Duration {
	if n.date.unknown {
		return 0
	}
	return time.Duration(max(0, clock-(n.cfg.Host.Now()+n.date.ahead)))
}
