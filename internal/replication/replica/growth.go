package replica

import "slices"

// A seat that moves gives up its disk first, and then copies what its leader has. If that does not fit, its kernel is left a copy short.
// So a plan is made only if every host has the room for it.

// seatSize is about what a new seat has to copy. A leader drops its garbage for one that lacks room.
func (l *leader) seatSize() int64 {
	log, hints := l.g.store.Log, &l.progress.hints
	return log.Size + min(log.Base.Size+log.Base.ChunkBytes, hints.Size+hints.InChunks)
}

// Growth has, by host, how many more bytes its disk holds once a plan is finished. Stranded seats do not count: they have no copy to lose.
func (c Census) Growth(l Layout, plan Change) map[int]int64 {
	sizes, growth := map[int]int64{}, map[int]int64{}
	for _, s := range c {
		for kernel, size := range s.Seating.Sizes {
			sizes[kernel] = max(sizes[kernel], size)
		}
	}
	next, intakes := l.Apply(plan).Apply(Change{Kind: Finish}), plan.intakes()
	for kernel, size := range sizes {
		for _, id := range next.Seats(kernel) {
			growth[next.HostOf(id)] += size
		}
		for _, id := range l.Seats(kernel) {
			growth[l.HostOf(id)] -= size
			for _, in := range intakes {
				if l.isAmong(in.seats, kernel, id) {
					growth[in.host] -= size
				}
			}
		}
	}
	return growth
}

// isAmong reports whether an instance's seat of a kernel is one of some.
func (l Layout) isAmong(seats []Seat, kernel, instance int) bool {
	return slices.ContainsFunc(seats, func(s Seat) bool {
		return l.bySeat(s.Kernel)[s.Place] == instance && (s.Kernel == kernel || l.Keepers() == 0)
	})
}
