package image

import (
	"cmp"
	"slices"
	"time"
)

// timeStep parts two times that had to be moved. It is more than the tick of most file systems.
const timeStep = int64(time.Microsecond)

// RaiseTimes makes all the times later than floor. Those that are need not move. Earlier stays earlier, and equal equal.
func RaiseTimes(times []*int64, floor int64) { pushTimes(times, floor, 1) }

// LowerTimes makes all the times earlier than ceiling, likewise.
func LowerTimes(times []*int64, ceiling int64) { pushTimes(times, ceiling, -1) }

func pushTimes(times []*int64, bound int64, direction int) {
	beyond := func(t int64) bool { return cmp.Compare(t, bound) == direction }
	if !slices.ContainsFunc(times, func(t *int64) bool { return !beyond(*t) }) {
		return
	}
	slices.SortFunc(times, func(a, b *int64) int { return direction * cmp.Compare(*a, *b) })
	var previous int64
	for i, t := range times {
		switch {
		case i > 0 && *t == previous:
		case beyond(*t):
			return
		default:
			bound += int64(direction) * timeStep
		}
		previous, *t = *t, bound
	}
}
