package replica

import (
	"cmp"
	"slices"
)

// mover alters a new Layout for one host that comes or goes, and keeps the load even.
//
// It also spreads the backups of each host's kernels over all the others of its cell. A kernel's own instance can go only where it has
// no backup, so that is what keeps the load even after the next loss.
type mover struct {
	Layout
	begins  tenure
	kernels map[int]int    // by host
	backups map[int]int    // by host
	logs    map[int]int    // by keeper
	pairs   map[[2]int]int // by the hosts of a kernel and of a backup
	quotas  quotas
	// takers, if set, are the only hosts that may get seats.
	takers []int
}

func newMover(l Layout, begins tenure) *mover {
	m := &mover{l, begins, map[int]int{}, map[int]int{}, map[int]int{}, map[[2]int]int{}, l.quotas(), nil}
	for kernel := range l.Kernels {
		m.count(kernel, 1)
	}
	return m
}

func (m *mover) count(kernel, by int) {
	own := m.HostOf(kernel)
	m.kernels[own] += by
	for _, keeper := range m.keepersOf(kernel) {
		m.logs[keeper] += by
		m.backups[m.HostOf(keeper)] += by
		m.pairs[[2]int{own, m.HostOf(keeper)}] += by
	}
}

func (m *mover) keepersOf(kernel int) []int {
	if m.Keepers() == 0 {
		return nil
	}
	return m.Seats(kernel)[1:]
}

func (m *mover) pairsWith(kernel, host int) int { return m.pairs[[2]int{m.HostOf(kernel), host}] }

func (m *mover) moveOwn(kernel, host int) {
	m.count(kernel, -1)
	m.placement.hostOf[kernel] = host
	m.count(kernel, 1)
	m.begin(kernel, 0)
	for other := 0; m.Keepers() == 0 && other < m.Kernels; other++ {
		m.begin(other, slices.Index(m.Seats(other), kernel))
	}
}

// begin gives a seat a new tenure, unless it has just got one.
func (m *mover) begin(kernel, seat int) {
	if t := &m.placement.tenures[kernel][seat]; !m.hasBegun(*t) {
		*t = tenure{since: m.begins.since, covered: m.begins.covered, moves: t.moves + 1}
	}
}

func (m *mover) hasBegun(t tenure) bool { return t.since == m.begins.since }

func (m *mover) moveBackup(kernel, seat, host int) {
	keeper := slices.MinFunc(m.keepersOn(host), func(a, b int) int { return m.logs[a] - m.logs[b] })
	m.count(kernel, -1)
	m.placement.seats[kernel][seat] = keeper
	m.begin(kernel, seat)
	m.count(kernel, 1)
}

// freeHosts lists the members that may take a seat of a kernel.
func (m *mover) freeHosts(kernel int) []int {
	return slices.DeleteFunc(m.Members(), func(host int) bool {
		hasSeat := m.Keepers() > 0 && slices.ContainsFunc(m.Seats(kernel), func(id int) bool { return m.HostOf(id) == host })
		return hasSeat || m.takers != nil && !slices.Contains(m.takers, host)
	})
}

// seatOn returns a kernel's seat on a host.
func (m *mover) seatOn(kernel, host int) int {
	return slices.IndexFunc(m.bySeat(kernel), func(id int) bool { return id != nobody && m.HostOf(id) == host })
}

// backupHosts lists those of a kernel's keepers.
func (m *mover) backupHosts(kernel int) (hosts []int) {
	for _, keeper := range m.keepersOf(kernel) {
		hosts = append(hosts, m.HostOf(keeper))
	}
	return hosts
}

// placeBackup gives a seat to the host that is best for it.
func (m *mover) placeBackup(kernel, seat int) {
	m.moveBackup(kernel, seat, slices.MinFunc(m.freeHosts(kernel), m.byBackups(kernel)))
}

// movesLeft is how many more of a kernel's seats may move, and still be a minority.
func (m *mover) movesLeft(kernel int) int {
	left := (len(m.Seats(kernel)) - 1) / 2
	for _, t := range m.placement.tenures[kernel] {
		if m.hasBegun(t) {
			left--
		}
	}
	return left
}

func (m *mover) setMember(host int, is bool) {
	p := m.placement
	for len(p.members) <= host {
		p.members, p.cellOf = append(p.members, false), append(p.cellOf, noCell)
	}
	p.members[host], p.cellOf[host] = is, noCell
	m.mendCells()
	m.quotas = m.Layout.quotas()
}

func (m *mover) remove(host int) {
	if m.MustNarrow() { // which only an earlier release has decreed: an upgrade reads its decrees, to learn the members
		m.narrow(host)
	}
	m.setMember(host, false)
	for kernel := range m.Kernels {
		if m.HostOf(kernel) == host {
			m.moveOwn(kernel, slices.MinFunc(m.freeHosts(kernel), m.bySurplus))
		}
	}
	for kernel := range m.Kernels {
		if seat := m.seatOn(kernel, host); seat > 0 {
			m.placeBackup(kernel, seat)
		}
	}
}

// add gives hosts some seats that must move, and then their shares. If there are any such, the others have no room, and get nothing.
func (m *mover) add(intakes []intake) {
	for _, in := range intakes {
		m.setMember(in.host, true)
		takerOf := m.takersOf(in)
		for _, s := range in.seats {
			if s.Place == 0 {
				m.moveOwn(s.Kernel, takerOf[s.Kernel])
			} else {
				m.moveBackup(s.Kernel, s.Place, in.host)
			}
		}
		if len(in.seats) > 0 {
			m.takers = append(m.takers, in.host)
		}
	}
	if m.takers == nil || m.Keepers() > 0 { // or else those were instances, each with a seat of every kernel
		m.level()
	}
}

// stride is a prime. The kernels are gone through in such steps, so that a host gets its share of every type of core.
const stride = 7919

// level moves what makes the load more even, and brings backups into their cells. It reports whether there was any.
func (m *mover) level() (moved bool) {
	moved = m.levelKernels()
	for i := 0; i < m.Kernels && m.Keepers() > 0; i++ {
		for m.levelBackup(i * stride % m.Kernels) {
			moved = true
		}
	}
	return m.evenLosses() || moved
}

// excess is how many kernels too many a host would have on the last three, after the loss of another. It takes all those of the lost
// one of which it has no backup, since they can go nowhere else. It is negative if there is room for more, or if the members are not four.
func (m *mover) excess(lost, host int) int {
	if len(m.Members()) != LeastHosts+1 || m.Keepers() == 0 || m.isWide() {
		return -m.Kernels
	}
	return m.kernels[host] + m.kernels[lost] - m.pairs[[2]int{lost, host}] - (m.Kernels-1)/2
}

// evenLosses keeps four hosts from being lopsided. A host that would get too many of another's kernels gets backups of those instead.
func (m *mover) evenLosses() (moved bool) {
	for kernel := range m.Kernels {
		own, free := m.HostOf(kernel), m.freeHosts(kernel)
		if len(free) != 1 || m.excess(own, free[0]) <= 0 || m.movesLeft(kernel) <= 0 {
			continue
		}
		from := slices.MinFunc(m.backupHosts(kernel), func(a, b int) int { return m.excess(own, a) - m.excess(own, b) })
		if m.excess(own, from) < 0 {
			m.moveBackup(kernel, m.seatOn(kernel, from), free[0])
			moved = true
		}
	}
	return moved
}

func (m *mover) levelKernels() (moved bool) {
	members := m.Members()
	for i, last := 0, 0; i < last+m.Kernels; i++ {
		kernel := i * stride % m.Kernels
		from, open := m.HostOf(kernel), m.freeHosts(kernel)
		if m.Keepers() > 0 && m.movesLeft(kernel) >= 2 && m.takers == nil { // it can change places with a backup
			open = append(open, m.backupHosts(kernel)...)
		}
		hasMoved := m.Keepers() > 0 && m.hasBegun(m.tenure(kernel, 0))
		if len(open) == 0 || hasMoved || m.bySurplus(from, slices.MaxFunc(members, m.bySurplus)) < 0 {
			continue
		}
		if to := slices.MinFunc(open, m.bySurplus); m.bySurplus(from, to) > m.quotas.kernel {
			if seat := m.seatOn(kernel, to); seat > 0 && m.Keepers() > 0 {
				m.moveBackup(kernel, seat, from)
			}
			m.moveOwn(kernel, to)
			moved, last = true, i+1
		}
	}
	return moved
}

// levelBackup moves the backup of a kernel that is worst placed, if it has a better place.
func (m *mover) levelBackup(kernel int) bool {
	free, byLoad := m.freeHosts(kernel), m.byBackups(kernel)
	if len(free) == 0 || m.movesLeft(kernel) == 0 {
		return false
	}
	from, to := slices.MaxFunc(m.backupHosts(kernel), byLoad), slices.MinFunc(free, byLoad)
	seat, surplus := m.seatOn(kernel, from), m.pairsWith(kernel, from)-m.pairsWith(kernel, to)
	better := m.isAstray(kernel, from) || surplus > 1 || surplus == 1 && m.backups[from] > m.backups[to]+1
	if !better || m.isAstray(kernel, to) || m.excess(m.HostOf(kernel), from) >= 0 || m.hasBegun(m.tenure(kernel, seat)) {
		return false
	}
	m.moveBackup(kernel, seat, to)
	return true
}

// surplus is how far a host's kernels are above its quota, in the unit of those.
func (m *mover) surplus(host int) int { return m.kernels[host]*m.quotas.kernel - m.quotas.byHost[host] }

func (m *mover) bySurplus(a, b int) int { return m.surplus(a) - m.surplus(b) }

// byBackups orders hosts by how little they should have one more of a kernel's backups.
func (m *mover) byBackups(kernel int) func(a, b int) int {
	return func(a, b int) int {
		switch astray := m.isAstray(kernel, a); {
		case astray == m.isAstray(kernel, b):
			return cmp.Or(m.pairsWith(kernel, a)-m.pairsWith(kernel, b), m.backups[a]-m.backups[b])
		case astray:
			return 1
		}
		return -1
	}
}

// isBadlyPlaced reports whether seats should move though no host comes or goes.
func (l Layout) isBadlyPlaced() bool {
	if l.Keepers() == 0 || l.placement == nil {
		return l.lopsided()
	}
	return l.lopsided() || l.hasStrays() || l.Bears() < len(l.Seats(0))/2 || (l.Promises() > 1 || l.Weights() != "") && l.isUneven()
}

// isUneven reports whether some host has a kernel and an eighth above its quota.
func (l Layout) isUneven() bool {
	m := newMover(l, tenure{})
	return slices.ContainsFunc(l.Members(), func(host int) bool { return m.surplus(host) >= m.quotas.kernel+m.quotas.byHost[host]/8 })
}

// lopsided reports whether the loss of a host would leave one of the last three with half of the kernels. That one
// could then not be lost in its turn, and with no fourth host there is nowhere to move them.
func (l Layout) lopsided() bool {
	members := l.Members()
	return len(members) == LeastHosts+1 && l.Keepers() > 0 && slices.ContainsFunc(members, func(lost int) bool {
		m := newMover(l.successor(), tenure{})
		m.remove(lost)
		return slices.ContainsFunc(members, func(host int) bool { return 2*m.kernels[host] >= l.Kernels })
	})
}
