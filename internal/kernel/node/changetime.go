package node

// ChangeTime is the date of a change. It is later than the time of everything that this kernel has heard
// of, so that make never sees an output as old as its input.
func (n *Node) ChangeTime() int64 {
	for start := n.Now(); n.Now() == start; {
		n.Ticks += 16
	}
	return n.Date()
}

// Moment returns a time that is later than that of every Moment which this kernel has given, or has heard of.
func (n *Node) Moment() int64 {
	n.clock.time++
	return n.clock.time
}
