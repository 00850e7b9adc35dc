package vm

import "rookery/internal/kernel/node"

// A program that has claimed the end of the first arena, which mmap never gives it, has laid its memory out by hand. A sanitizer
// does so for its shadow. Such a program counts on the addresses of Sv39, and has no shadow for the arenas that kernels are
// usually given. So all its threads map in the first arena, at the cost of messages, and one vast mapping may lie just below sv39Top.

const (
	sv39Top = 1 << 38
	// firstSpareArena is the first that has nothing of a shadow.
	firstSpareArena = 2
)

// roomInSv39 finds such a program room, at the root.
func (s *Space) roomInSv39(size uint64, asker node.ID) (_ arenaGrant, found bool) {
	if s.arenas[0].find(arenaSize-1) == nil {
		return arenaGrant{}, false
	}
	if start := s.arenas[0].gap(size); start != 0 {
		return arenaGrant{Instead: start}, true
	}
	start := sv39Top - min(size, sv39Top)
	for _, a := range s.arenas {
		if a.number < sv39Top>>arenaShift && a.end() > start && (a.number >= firstSpareArena || !a.pages.atHome() || len(a.within(start, sv39Top)) > 0) {
			return arenaGrant{}, false
		}
	}
	return arenaGrant{Space: s.name, First: firstSpareArena, Count: sv39Top>>arenaShift - firstSpareArena, Home: asker, Instead: start}, true
}
