package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/failpoint"
)

// A chip with keepers that is to bear the loss of two hosts gives each group five seats, for as long as it has five hosts. Either
// change of size is a plan (reseat.go), at whose end three seats hold all that is committed. spec/resize is the model.
//   - To widen, the leader gives Raft a phantom for each seat that is to come: a voter that no process is. From then on it takes all three
//     to commit. The new seats begin with empty disks that lack nothing, and replace the phantoms as they would a dead process.
//     There is no recovery meanwhile, since it would found three voters again.
//   - To narrow, two seats are vacated. If the kernel's own must leave its host it is one of them, and a third that is to go lingers.
//     The leader removes their voters afterwards. If it has too few left for that, the three recover.
//
// Invariant: while Raft's voters are not one for each seat, only Raft counts a quorum.

// manyHosts is from how many on a chip bears two failures, unless it was asked for one.
const manyHosts = 8

// HostsForTwo is how many hosts it takes to bear the loss of two.
const HostsForTwo = wideSeats

// Promises is how many hosts the chip is meant to bear the loss of, whenever it has enough.
func (l Layout) Promises() int {
	if l.Failures == 0 && l.hasBeenLarge() {
		return 2
	}
	return max(1, l.Failures)
}

func (l Layout) hasBeenLarge() bool {
	return l.Hosts >= manyHosts || l.placement != nil && (l.placement.wasLarge || len(l.Members()) >= manyHosts)
}

// Bears is how many hosts may be lost at once, whichever they are, when every instance is up. It is at most Promises.
func (l Layout) Bears() int {
	if len(l.Members()) < LeastHosts {
		return 0
	}
	counts := make([]int, l.everHosts())
	for kernel := range l.Kernels {
		counts[l.HostOf(kernel)]++
	}
	return min(l.Promises(), (len(l.Seats(0))-1)/2, l.bearable(counts))
}

// bearable is how many of the hosts with the most kernels have under half together. It sorts their counts.
func (l Layout) bearable(counts []int) (hosts int) {
	slices.Sort(counts)
	lost := 0
	for _, count := range slices.Backward(counts) {
		if lost += count; 2*lost < l.Kernels {
			hosts++
		}
	}
	return hosts
}

// Copies is how many members must have synced a thing for it to be as safe as an entry that is committed. It changes only with the Version.
func (l Layout) Copies() int {
	return min(len(l.Members()), 1+max(1, min(l.Promises(), (len(l.Seats(0))-1)/2, (len(l.Members())-1)/2)))
}

// firstWidth is the size of the groups of a new chip with keepers.
func (l Layout) firstWidth() int {
	if l.Hosts >= wideSeats && l.Promises() > 1 {
		return wideSeats
	}
	return usualSeats
}

func (l Layout) isWide() bool { return l.Keepers() > 0 && len(l.Seats(0)) == wideSeats }

// MustNarrow reports that no host can go before a PlanNarrow, since each has a seat of every group.
func (l Layout) MustNarrow() bool { return l.isWide() && len(l.Members()) == wideSeats }

// numberSeats gives each group of a new Layout so many numbers. Nobody has the new ones.
func (l Layout) numberSeats(count int) {
	p := l.placement
	for kernel := range p.seats {
		for len(p.seats[kernel]) < count {
			p.seats[kernel], p.tenures[kernel] = append(p.seats[kernel], nobody), append(p.tenures[kernel], tenure{})
		}
	}
}

func (m *mover) widen() {
	for kernel := range m.Kernels {
		for seat, id := range m.bySeat(kernel) {
			if id == nobody {
				m.placeBackup(kernel, seat)
			}
		}
	}
}

func (m *mover) narrow(leaving ...int) {
	staying := slices.DeleteFunc(m.Members(), func(host int) bool { return slices.Contains(leaving, host) })
	for kernel := range m.Kernels {
		if slices.Contains(leaving, m.HostOf(kernel)) {
			to := slices.MinFunc(staying, m.bySurplus)
			m.dropBackup(kernel, to).lingers = true
			m.moveOwn(kernel, to)
		}
		for _, host := range m.backupHosts(kernel) {
			if slices.Contains(leaving, host) {
				m.dropBackup(kernel, host)
			}
		}
	}
	for kernel := range m.Kernels {
		for len(m.Seats(kernel)) > usualSeats {
			m.dropBackup(kernel, slices.MaxFunc(m.backupHosts(kernel), m.byBackups(kernel)))
		}
	}
}

// dropBackup gives a kernel's seat on a host to nobody, and returns the tenure of that.
func (m *mover) dropBackup(kernel, host int) *tenure {
	seat := m.seatOn(kernel, host)
	m.count(kernel, -1)
	m.placement.seats[kernel][seat] = nobody
	m.begin(kernel, seat)
	m.count(kernel, 1)
	return &m.placement.tenures[kernel][seat]
}

// wantsVoter reports whether a group has a seat, or is planned to.
func (l Layout) wantsVoter(kernel, seat int) bool {
	return l.placement == nil || l.placement.seats[kernel][seat] != nobody ||
		l.Planning() && l.placement.planned.seats[kernel][seat] != nobody
}

// size counts the group's seats.
func (g *group) size() int { return g.rankOf(len(g.seats)) }

// rankOf counts the group's seats before one.
func (g *group) rankOf(seat int) (rank int) {
	for _, id := range g.seats[:seat] {
		if id != nobody {
			rank++
		}
	}
	return rank
}

// isWidening reports whether seats are planned that the group does not have yet.
func (g *group) isWidening() bool {
	for seat, id := range g.seats {
		if id == nobody && g.n.cfg.Layout.wantsVoter(g.kernel, seat) {
			return true
		}
	}
	return false
}

// hasSeatlessVoters reports whether a quorum takes more than a majority of the seats.
func (g *group) hasSeatlessVoters() bool {
	return max(len(g.members.voters), len(g.members.outgoing)) > g.size()
}

// isAtRest reports whether the seat is settled, in a group that has no voters left over. One that has may need a recovery to be rid of them.
func (g *group) isAtRest() bool { return g.settled() && (!g.hasSeatlessVoters() || g.isWidening()) }

// misfits returns the ids that Raft has for seats that want none, and the seats that want a voter and have none.
func (g *group) misfits() (surplus []uint64, lacking []int) {
	l := &g.n.cfg.Layout
	for seat := 1; seat < len(g.seats) && l.Version() > 0 && len(g.seats) == wideSeats; seat++ {
		if !l.wantsVoter(g.kernel, seat) {
			surplus = g.members.appendAt(surplus, seat)
		} else if g.members.voterAt(seat) == 0 && !(failpoint.On(failpoint.WidenWithoutPhantoms) && l.Planning()) {
			lacking = append(lacking, seat)
		}
	}
	return surplus, lacking
}

// changesOfSize returns those that leave no misfits.
func (g *group) changesOfSize() (changes []*pb.ConfChangeSingle) {
	surplus, lacking := g.misfits()
	for _, id := range surplus {
		changes = append(changes, confChange(pb.ConfChangeRemoveNode, id))
	}
	for _, seat := range lacking {
		changes = append(changes, confChange(pb.ConfChangeAddNode, g.newID(seat, 0)))
	}
	return changes
}

// listBackups makes one for each other seat that the group now has, and keeps what is known of those that it had.
func (t *tracker) listBackups() {
	g, old := t.g, t.bySeat
	t.backups, t.bySeat = nil, [maxSeats]*backup{}
	for seat, instance := range g.seats {
		b := old[seat]
		if b == nil || b.seatless != (instance == nobody) {
			b = &backup{seat: seat, id: g.members.voterAt(seat), seatless: instance == nobody}
		}
		if t.bySeat[seat] = b; seat != g.seat && !b.seatless {
			t.backups = append(t.backups, b)
		}
	}
}
