package replica

// takersOf returns, by kernel, where the own instances among some stranded seats go when a host is added. With no keepers they are
// large, so unless they fit the newcomer, a host that has several, all stranded, keeps one in a new tenure. Or else each newcomer
// would get them all, and fit none.
func (m *mover) takersOf(in intake) map[int]int {
	takers, stranded := map[int]int{}, map[int]int{}
	for _, s := range in.seats {
		from := m.HostOf(s.Kernel)
		takers[s.Kernel] = in.host
		if stranded[from]++; m.Keepers() == 0 && !in.fits && stranded[from] > 1 && stranded[from] == m.kernels[from] {
			takers[s.Kernel] = from
		}
	}
	return takers
}

// Needs has, by host, the bytes of the instances that it would get by a change. It is empty unless the room for those decides
// something: whether a Lose is put off, or whether a PlanAdd takes all that are stranded.
func (c Census) Needs(l Layout, change Change) map[int]int64 {
	fitting := change
	fitting.Fits = true
	var next Layout
	switch {
	case change.Kind == Lose && !c.Permits(l, change) && c.Permits(l, fitting):
		next = l.Apply(fitting)
	case change.Stranded != "" && l.Keepers() == 0 && l.Allows(fitting):
		next = l.Apply(fitting).Apply(Change{Kind: Finish})
	default:
		return nil
	}
	needs, size := map[int]int64{}, c.instanceSize(l)
	for id := range l.Kernels {
		if host := next.HostOf(id); host != l.HostOf(id) {
			needs[host] += size
		}
	}
	return needs
}

// instanceSize is about what a seat of every kernel has to copy. It goes by the largest copy of each, since a Sound one may be behind.
func (c Census) instanceSize(l Layout) (sum int64) {
	for kernel := range l.Kernels {
		sum += c.largestCopy(kernel)
	}
	return sum
}

func (c Census) largestCopy(kernel int) (most int64) {
	for _, s := range c {
		most = max(most, s.Seating.Held[kernel])
	}
	return most
}
