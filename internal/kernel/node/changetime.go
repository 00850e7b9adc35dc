package node

// ChangeTime is the date of a change. It is later than the time of everything that this kernel has heard
// of, so that make never sees an output as old as its input.
func (n *Node) ChangeTime() int64 {
	for start := n.Now(); n.Now() == start; {
		n.Ticks += 16
	}
	return n.Date()
}
