package node

// A kernel's epoch is a logical clock, which rides on every message: whatever follows from an event is in that event's epoch or a later one.
// Only package vm begins new ones, to end its leases.

// OnNewEpoch is called when a kernel's epoch has risen, before anything else happens there. Package vm sets it.
var OnNewEpoch = func(*Node) {}

// Epoch returns this kernel's.
func (n *Node) Epoch() uint64 { return n.epoch }

// RaiseEpoch makes it at least so high.
func (n *Node) RaiseEpoch(least uint64) {
	if n.epoch < least {
		n.epoch = least
		OnNewEpoch(n)
	}
}
