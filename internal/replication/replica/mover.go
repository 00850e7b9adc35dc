package replica

import (
	"cmp"
	"slices"
)

// mover alters a new Layout for one host that comes or goes, and keeps the load even.
//
// It also spreads the backups of each host's kernels over all the others. A kernel's own instance can go only where it has
// no backup, so that is what keeps the load even after the next loss.
type mover struct {
	Layout
	begins  tenure
	kernels map[int]int    // by host
	backups map[int]int    // by host
	logs    map[int]int    // by keeper
	pairs   map[[2]int]int // by the hosts of a kernel and of a backup
}

func newMover(l Layout, begins tenure) *mover {
	m := &mover{l, begins, map[int]int{}, map[int]int{}, map[int]int{}, map[[2]int]int{}}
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
		return m.Keepers() > 0 && slices.ContainsFunc(m.Seats(kernel), func(id int) bool { return m.HostOf(id) == host })
	})
}

func (m *mover) remove(host int) {
	m.placement.members[host] = false
	for kernel := range m.Kernels {
		if m.HostOf(kernel) == host {
			m.moveOwn(kernel, slices.MinFunc(m.freeHosts(kernel), func(a, b int) int { return m.kernels[a] - m.kernels[b] }))
		}
	}
	for kernel := range m.Kernels {
		for i, keeper := range m.keepersOf(kernel) {
			if m.HostOf(keeper) == host {
				m.moveBackup(kernel, i+1, slices.MinFunc(m.freeHosts(kernel), m.byBackups(kernel)))
			}
		}
	}
}

func (m *mover) add(host int) {
	p := m.placement
	p.members = append(p.members, make([]bool, max(0, host+1-len(p.members)))...)
	p.members[host] = true
	m.level()
}

// level moves what makes the load more even, but one seat of a kernel at most. It reports whether there was any.
func (m *mover) level() (moved bool) {
	// The kernels are gone through in steps of a prime, so that a host gets its share of every type of core.
	const stride = 7919
	members, untouched := m.Members(), func(kernel int) bool { return !slices.ContainsFunc(m.placement.tenures[kernel], m.hasBegun) }
	byKernels := func(a, b int) int { return m.kernels[a] - m.kernels[b] }
	for i, last := 0, 0; i < last+m.Kernels; i++ {
		kernel := i * stride % m.Kernels
		from, free := m.HostOf(kernel), m.freeHosts(kernel)
		if len(free) == 0 || m.Keepers() > 0 && !untouched(kernel) || m.kernels[from] < m.kernels[slices.MaxFunc(members, byKernels)] {
			continue
		}
		if to := slices.MinFunc(free, byKernels); m.kernels[from] > m.kernels[to]+1 {
			m.moveOwn(kernel, to)
			moved, last = true, i+1
		}
	}
	for i := range m.Kernels {
		kernel := i * stride % m.Kernels
		keepers, free, byLoad := m.keepersOf(kernel), m.freeHosts(kernel), m.byBackups(kernel)
		if keepers == nil || len(free) == 0 || !untouched(kernel) {
			continue
		}
		keeper := slices.MaxFunc(keepers, func(a, b int) int { return byLoad(m.HostOf(a), m.HostOf(b)) })
		from, to := m.HostOf(keeper), slices.MinFunc(free, byLoad)
		if surplus := m.pairsWith(kernel, from) - m.pairsWith(kernel, to); surplus > 1 || surplus == 1 && m.backups[from] > m.backups[to]+1 {
			m.moveBackup(kernel, slices.Index(m.Seats(kernel), keeper), to)
			moved = true
		}
	}
	return moved
}

// byBackups orders hosts by how little they should have one more of a kernel's backups.
func (m *mover) byBackups(kernel int) func(a, b int) int {
	return func(a, b int) int {
		return cmp.Or(m.pairsWith(kernel, a)-m.pairsWith(kernel, b), m.backups[a]-m.backups[b])
	}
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
