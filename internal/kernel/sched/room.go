package sched

import (
	"cmp"
	"slices"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// A reservation is room that is kept for what is on its way. A kernel that is over its limit
// kills, so the bytes of a process that comes whole are set aside beforehand.
//
// Invariant: reserved bytes were Spare when they were reserved, and are not Spare until the process has come or
// the reservation has lapsed. A process that comes later than that may be turned away (turnaway.go).
type reservation struct {
	name   node.Name
	bytes  uint64
	lapses int64
}

const reservationTime = node.Second

// mostGrowth is by how much a process may outgrow its room on a kernel, since it runs on while that is looked
// for. It is a quarter of what a Full kernel keeps for page faults.
func mostGrowth(n *node.Node, id node.ID) uint64 { return n.Config.Cores[id].FirstAllowance() / 32 }

// reserve adds to s.reservations or to s.invitations.
func (s *Scheduler) reserve(list *[]reservation, bytes uint64) node.Name {
	r := reservation{s.node.NewName(), bytes, s.node.Now() + reservationTime}
	*list = append(*list, r)
	s.updateRoom()
	return r.name
}

// unreserve ends a reservation, or takes so many bytes off an invitation.
func (s *Scheduler) unreserve(name node.Name, bytes uint64) {
	named := func(r reservation) bool { return r.name == name }
	s.reservations = slices.DeleteFunc(s.reservations, named)
	if i := slices.IndexFunc(s.invitations, named); i >= 0 {
		s.invitations[i].bytes -= bytes
	}
	s.updateRoom()
}

func (s *Scheduler) lapse(now int64) {
	if s.firstLapse != 0 && now >= s.firstLapse {
		over := func(r reservation) bool { return r.lapses <= now }
		s.reservations, s.invitations = slices.DeleteFunc(s.reservations, over), slices.DeleteFunc(s.invitations, over)
		s.updateRoom()
	}
}

func (s *Scheduler) updateRoom() {
	var bytes uint64
	s.firstLapse = 0
	for _, list := range [...][]reservation{s.reservations, s.invitations} {
		for _, r := range list {
			bytes += r.bytes
			s.firstLapse = min(cmp.Or(s.firstLapse, r.lapses), r.lapses)
		}
	}
	vm.Expect(s.node, bytes)
}
