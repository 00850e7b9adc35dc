package replica

import (
	"slices"

	"rookery/internal/replication/wal"
)

const (
	// maxSeats is the largest chip on which every instance holds every log.
	maxSeats = wal.MaxSeats
	// usualSeats is the size of a group on a larger chip, and wideSeats on one that bears the loss of two hosts.
	usualSeats, wideSeats = 3, 5
	// A host has a keeper for so many of its kernels, up to mostKeepers. More would share fewer syncs, and
	// fewer would each have too many kernels to stand in for.
	kernelsPerKeeper, mostKeepers = 16, 8
)

// Layout says where the replicas of a chip sit.
//
// Instance n, for n below Kernels, is kernel n's own. A chip of more than maxSeats kernels has keepers too, which
// are numbered on from there: instances with no kernel of their own, that hold the backups of all. So however many of
// the kernels' own instances are lost, every log still has a quorum.
type Layout struct {
	Kernels int
	Hosts   int // that it began with; zero means one
	// Failures is how many hosts it was asked to bear the loss of: 1 or 2, or zero for the default. See resize.go.
	Failures int
	// placement is nil while the hosts are alike and have not changed: see placement.go.
	placement *placement
}

// Keepers counts the keepers, also those of hosts that are members no more. Every host has as many as the next.
func (l Layout) Keepers() int {
	if l.Kernels <= maxSeats {
		return 0
	}
	return max(usualSeats-1, l.everHosts()*l.keepersEach())
}

func (l Layout) keepersEach() int {
	return min(max(1, l.Kernels/max(1, l.Hosts)/kernelsPerKeeper), mostKeepers)
}

// keepersOn lists a host's keepers. Those of the first hosts are dealt out in turn, and later hosts' are numbered on.
func (l Layout) keepersOn(host int) (ids []int) {
	for i := range l.keepersEach() {
		if host < l.Hosts {
			ids = append(ids, l.Kernels+i*l.Hosts+host)
		} else {
			ids = append(ids, l.Kernels+host*l.keepersEach()+i)
		}
	}
	return ids
}

// InstancesWith is what Instances would be if there had ever been so many hosts.
func (l Layout) InstancesWith(hosts int) int {
	if l.Keepers() == 0 {
		return l.Kernels
	}
	return max(l.Instances(), l.Kernels+hosts*l.keepersEach())
}

// Instances counts the instances, keepers included.
func (l Layout) Instances() int { return l.Kernels + l.Keepers() }

// IsKeeper tells a keeper from a kernel's own instance.
func (l Layout) IsKeeper(instance int) bool { return instance >= l.Kernels }

// HostOf deals the instances out in turn, so that each host has its share of every type of core.
func (l Layout) HostOf(instance int) int {
	switch {
	case l.IsKeeper(instance):
		instance -= l.Kernels
		if l.Hosts >= LeastHosts && instance >= l.Hosts*l.keepersEach() {
			return instance / l.keepersEach()
		}
	case l.placement != nil:
		return l.placement.hostOf[instance]
	}
	return instance % max(1, l.Hosts)
}

// Seats lists the instances that keep a kernel's log. The first is the kernel's own. They are on different hosts if there
// are enough, and the kernels of one host have their backups on all the others of its cell in turn. The list must not be changed.
func (l Layout) Seats(kernel int) []int {
	seats := l.bySeat(kernel)
	if slices.Contains(seats, nobody) {
		return slices.DeleteFunc(slices.Clone(seats), func(id int) bool { return id == nobody })
	}
	return seats
}

// nobody stands for the instance of a seat that its group does not have at present. The others keep their numbers, which are in Raft's ids.
const nobody = -1

// bySeat is Seats, by the seats' numbers.
func (l Layout) bySeat(kernel int) []int {
	if l.placement != nil {
		return l.placement.seats[kernel]
	}
	n, keepers, hosts := l.Kernels, l.Keepers(), l.Hosts
	seats := []int{kernel}
	switch {
	case n < usualSeats:
	case keepers == 0:
		for i := 1; i < n; i++ {
			seats = append(seats, (kernel+i)%n)
		}
	case hosts < usualSeats:
		seats = append(seats, n+kernel%keepers, n+(kernel+1)%keepers)
	default:
		own, turn, cells := l.HostOf(kernel), kernel/hosts, cellsFor(hosts)
		size := (hosts - own%cells + cells - 1) / cells
		for i := range l.firstWidth() - 1 {
			host := (own/cells+1+(turn+i)%(size-1))%size*cells + own%cells
			seats = append(seats, n+host+turn/(size-1)*hosts%keepers)
		}
	}
	return seats
}

// A Raft id is random but for its low bits, which are its seat, and its holder (memo.go).
const seatBits = 3

func seatOf(id uint64) int { return int(id & (1<<seatBits - 1)) }

// firstID is the id of a seat's very first process.
func firstID(seat int) uint64 { return 1<<seatBits | uint64(seat) }
