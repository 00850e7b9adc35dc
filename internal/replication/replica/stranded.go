package replica

import (
	"fmt"
	"slices"
	"strings"
)

// A seat that has moved to a disk with no room for it never catches up. A plan waits until all have, and only a plan can bring more room.
// So a host that is added then takes the seats that are behind. To vacate those leaves each group with all the good disks that it has.

// A Seat is one of a kernel's. On a chip with no keepers, an instance moves with all its seats, and its own kernel's stands for them.
type Seat struct{ Kernel, Place int }

// A SeatList has spaces between its Seats. It is text so that Changes can be compared.
type SeatList string

const seatFormat = "%d.%d"

func (list SeatList) seats() (seats []Seat) {
	for word := range strings.FieldsSeq(string(list)) {
		var s Seat
		if _, err := fmt.Sscanf(word, seatFormat, &s.Kernel, &s.Place); err == nil {
			seats = append(seats, s)
		}
	}
	return seats
}

// An intake is a host that a plan adds, and the stranded seats that it takes.
type intake struct {
	host  int
	seats []Seat
	fits  bool
}

// intakes has the Second host too if some kernel is two seats short. Those must move together, since a plan ends only when all that stay have caught up.
func (c Change) intakes() []intake {
	both, taken := []intake{{host: c.Host, fits: c.Fits}, {host: c.Second}}, map[int]int{}
	for _, s := range c.Stranded.seats() {
		in := &both[taken[s.Kernel]]
		in.seats, taken[s.Kernel] = append(in.seats, s), 1
	}
	return both[:1+min(1, len(both[1].seats))]
}

// mayTakeIn keeps the seats that move a minority of each group.
func (l Layout) mayTakeIn(intakes []intake) bool {
	isUnfit := func(in intake) bool { return in.host < 0 || l.IsMember(in.host) || !l.mayMoveToOne(in.seats) }
	return len(l.Members())+len(intakes) <= l.Kernels && !slices.ContainsFunc(intakes, isUnfit) &&
		(len(intakes) == 1 || l.isWide() && intakes[0].host != intakes[1].host)
}

// mayMoveToOne reports whether one new host can take some seats.
func (l Layout) mayMoveToOne(seats []Seat) bool {
	kernels := map[int]bool{}
	for _, s := range seats {
		if s.Kernel < 0 || s.Kernel >= l.Kernels || kernels[s.Kernel] {
			return false
		}
		if ids := l.bySeat(s.Kernel); s.Place < 0 || s.Place >= len(ids) || ids[s.Place] == nobody {
			return false
		}
		kernels[s.Kernel] = true
	}
	return l.Keepers() > 0 || 2*len(seats) < l.Kernels && !slices.ContainsFunc(seats, func(s Seat) bool { return s.Place != 0 })
}

// isUpFor reports that an instance's seat of a kernel has caught up, whatever its others are doing.
func (s Status) isUpFor(kernel int) bool {
	return s.State == Up || s.State == CatchingUp && len(s.Seating.Behind) > 0 && !slices.Contains(s.Seating.Behind, kernel)
}

// Stranded lists the seats that are behind, if any of them lacks the room to catch up.
func (c Census) Stranded(l Layout) SeatList {
	var words []string
	lacksRoom := false
	for kernel := range l.Kernels {
		for place, id := range l.bySeat(kernel) {
			s := c[id].Seating
			if id == nobody || s.Version != l.Version() || !slices.Contains(s.Behind, kernel) {
				continue
			}
			word := fmt.Sprintf(seatFormat, kernel, place)
			if l.Keepers() == 0 {
				word = fmt.Sprintf(seatFormat, id, 0)
			}
			if lacksRoom = lacksRoom || s.LacksRoom; !slices.Contains(words, word) {
				words = append(words, word)
			}
		}
	}
	if !lacksRoom {
		return ""
	}
	return SeatList(strings.Join(words, " "))
}

// isBehind reports that a seat keeps its instance from being up.
func (g *group) isBehind() bool {
	return !g.isAtRest() || g.overfull() || g.store.HasRotted() || g.chunkTrouble() != ""
}

// lacksRoom reports that the seat has lately been refused the room for a checkpoint that it is to copy.
func (g *group) lacksRoom() bool {
	const lately = 10 * second
	return g.refusedAt != 0 && g.n.now < g.refusedAt+lately
}
