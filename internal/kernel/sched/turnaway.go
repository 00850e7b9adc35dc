package sched

import (
	"slices"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

// A whole process may find its room gone: a cut has held it up until the reservation lapsed, or page faults have
// taken the memory. To keep it would mean a kill that the move alone had caused. So the kernel hands it off again
// in the step in which it came: back to the source, and from there to up to mostHops others. If none has
// room, the source keeps it.
//
// Each of these is a hand-off like any other, so the thread is still in exactly one place. They need no reservation,
// since each kernel on the way can do the same.

// turnAway reports whether a process that has just come has been sent on. route lists where it has been.
func (s *Scheduler) turnAway(t *proc.Thread, from node.ID, route []node.ID) bool {
	n := s.node
	// The source takes back whatever fits. Any other kernel also needs room for the process to go on running.
	m := vm.Of(n)
	mayBorrow := m.MayBorrow() && (!m.Overdrawn() || samePool(n, from) && len(route) == 0) // another pool lends nothing
	fits := mayBorrow || m.Charged()+2*mostGrowth(n, n.ID) <= m.Allowance()
	if len(route) > 0 && route[0] == n.ID {
		fits = m.MayBorrow() || !m.Overdrawn() || slices.Contains(route[1:], n.ID)
	}
	if fits || !t.Process.Movable() {
		return false
	}
	to := from
	if len(route) == 0 {
		route = []node.ID{from}
	} else {
		to = s.nextStop(route)
	}
	if to == n.ID {
		return false
	}
	s.send(to, &arrival{Parcel: t.Pack(to, true), Route: append(route, n.ID)})
	return true
}

// nextStop is the next kernel that is not on a route, or else the source.
func (s *Scheduler) nextStop(route []node.ID) node.ID {
	n := s.node
	for i := 1; i < n.Kernels() && len(route) <= mostHops+1; i++ {
		if id := node.ID((int(n.ID) + i) % n.Kernels()); !slices.Contains(route, id) {
			return id
		}
	}
	return route[0]
}
