package replica

import "slices"

const (
	// maxSeats is the largest chip on which every instance holds every log.
	maxSeats = 7
	// usualSeats is the size of a group on a larger chip.
	usualSeats = 3
)

// Layout says where the replicas of a chip sit.
type Layout struct {
	Kernels int
	Hosts   int // zero means one
}

// HostOf deals the instances out in turn, so that each host has its share of every type of core.
func (l Layout) HostOf(instance int) int { return instance % max(1, l.Hosts) }

// Seats lists the instances that keep a kernel's log. The first is the kernel's own.
//
// On a large chip they are a third of the way round from each other, so that cutting off any run of
// less than a third of the instances leaves every kernel a quorum.
func (l Layout) Seats(kernel int) []int {
	n := l.Kernels
	seats := []int{kernel}
	switch {
	case n < usualSeats:
	case n <= maxSeats:
		for i := 1; i < n; i++ {
			seats = append(seats, (kernel+i)%n)
		}
	default:
		for i := 1; i < usualSeats; i++ {
			seats = append(seats, l.seatFrom((kernel+i*n/usualSeats)%n, seats))
		}
	}
	return seats
}

// seatFrom finds the first instance from seat whose host has none of the taken seats, if there are
// enough hosts for that.
func (l Layout) seatFrom(seat int, taken []int) int {
	for l.Hosts >= usualSeats && slices.ContainsFunc(taken, func(t int) bool { return l.HostOf(t) == l.HostOf(seat) }) {
		seat = (seat + 1) % l.Kernels
	}
	return seat
}

// A Raft id is random but for its low bits, which are its seat. A Raft term has the epoch in its
// high bits, so that Raft's own order on (term, index) is the order on (epoch, term, index).
const (
	seatBits   = 3
	epochShift = 32
	firstEpoch = 1
)

func seatOf(id uint64) int { return int(id & (1<<seatBits - 1)) }

// firstID is the id of a seat's very first process.
func firstID(seat int) uint64 { return 1<<seatBits | uint64(seat) }

func epochOf(term uint64) uint64 { return term >> epochShift }

// foundingTerm is the term of an epoch's first leader, who is appointed and not elected.
func foundingTerm(epoch uint64) uint64 { return epoch<<epochShift | 1 }

// position names an entry of a log.
type position struct{ term, index uint64 }

func (p position) after(q position) bool {
	return p.term > q.term || p.term == q.term && p.index > q.index
}

func (p *position) code(c *coder) {
	c.uint(&p.term)
	c.uint(&p.index)
}
