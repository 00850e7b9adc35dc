package vm

// A program that has claimed the address below mmapFloor, which mmap never gives it, has laid its memory out by hand. A sanitizer
// does so for its shadow. Such a program counts on the addresses of Sv39, and has no shadow for the arenas that kernels are
// usually given. So all its threads map in the first arena, at the cost of messages.

// roomInSv39 finds such a program room, at the root. It returns 0 for any other, or if there is none.
func (s *Space) roomInSv39(size uint64) uint64 {
	if s.arenas[0].find(mmapFloor-1) == nil {
		return 0
	}
	return s.arenas[0].gap(size)
}
