package replica

import (
	"cmp"
	"slices"
)

// Salvage sorts disks into histories by their lineages.
//
// Invariant: each disk is in some history, and no two disks of one have parted ways.

// leftLogs has, by kernel, the logs of one disk or of several.
type leftLogs [][]leftLog

// familiesOf joins the disks that have been in one epoch together. Two disks that have no kernel in common cannot be compared,
// so it is by its family that a disk is kept out of the other history.
func familiesOf(disks []leftLogs) (families []leftLogs) {
	for _, family := range disks {
		var rest []leftLogs
		for _, other := range families {
			if family.anyPair(other, leftLog.endsInEpochOf) && !family.anyPair(other, leftLog.hasPartedFrom) {
				family = other.with(family)
			} else {
				rest = append(rest, other)
			}
		}
		families = append(rest, family)
	}
	return families
}

// historiesOf puts those with more logs in use first. A family from before the ways parted is in each.
func historiesOf(families []leftLogs) (histories []leftLogs) {
	byUse := func(a, b leftLogs) int { return cmp.Compare(b.inUse(), a.inUse()) }
	slices.SortStableFunc(families, byUse)
	placed := make([]bool, len(families))
	for i, history := range families {
		if placed[i] {
			continue
		}
		for j, other := range families {
			if j != i && !history.anyPair(other, leftLog.hasPartedFrom) {
				history, placed[j] = history.with(other), true
			}
		}
		histories = append(histories, history)
	}
	slices.SortStableFunc(histories, byUse)
	return histories
}

func (a leftLogs) with(b leftLogs) leftLogs {
	both := make(leftLogs, len(a))
	for kernel := range both {
		both[kernel] = slices.Concat(a[kernel], b[kernel])
	}
	return both
}

// anyPair reports whether, for some kernel, a log of a and one of b are so related.
func (a leftLogs) anyPair(b leftLogs, related func(s, t leftLog) bool) bool {
	for kernel := range a {
		for _, s := range a[kernel] {
			if slices.ContainsFunc(b[kernel], func(t leftLog) bool { return related(s, t) }) {
				return true
			}
		}
	}
	return false
}

func (a leftLogs) inUse() (count int) {
	for _, s := range slices.Concat(a...) {
		if !s.from.Aside {
			count++
		}
	}
	return count
}

// outvote reports whether most seats of some kernel use logs of a that have parted ways with one of b.
func (a leftLogs) outvote(b leftLogs, layout Layout) bool {
	for kernel := range a {
		seats, against := layout.Seats(kernel), map[int]bool{}
		for _, s := range a[kernel] {
			if !s.from.Aside && slices.Contains(seats, s.from.Instance) && slices.ContainsFunc(b[kernel], s.hasPartedFrom) {
				against[s.from.Instance] = true
			}
		}
		if len(against) > len(seats)/2 {
			return true
		}
	}
	return false
}

func (s leftLog) hasPartedFrom(t leftLog) bool {
	return s.Lineage.Lacks(t.Lineage) && t.Lineage.Lacks(s.Lineage)
}

func (s leftLog) endsInEpochOf(t leftLog) bool {
	last := s.Lineage.LastBegun()
	return last.Start != 0 && last.SameRound(t.Lineage.LastBegun())
}
