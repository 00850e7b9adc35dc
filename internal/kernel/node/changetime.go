package node

// ChangeTime is the date of a change. Unless the date is set back, it is later than that of everything that this kernel
// has heard of, so that make never sees an output as old as its input.
func (n *Node) ChangeTime() int64 {
	for start := n.Now(); n.Now() == start; {
		n.Ticks += 16
	}
	return n.Date()
}

// A Stamp has the Date of a change, and the time of Now that tells its order from others whatever the date has done.
type Stamp struct{ At, Date int64 }

// StampChange is ChangeTime, for a change that is yet to be compared with others.
func (n *Node) StampChange() Stamp {
	date := n.ChangeTime()
	return Stamp{n.Now(), date}
}

// Later returns the later of two stamps.
func (s Stamp) Later(other Stamp) Stamp {
	if other.At > s.At {
		return other
	}
	return s
}

// Moment returns a time that is later than that of every Moment which this kernel has given, or has heard of.
func (n *Node) Moment() int64 {
	n.clock.time++
	return n.clock.time
}
