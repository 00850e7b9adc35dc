package fabric

import "slices"

// A calendar has the times for which a link or a core is taken. They may be booked in any order: a message is followed to its end
// at once, and must not keep one that is sent later from a link that it has yet to reach.
//
// Invariant: its spans are in order, and none overlaps another.
type calendar struct {
	spans []span
	// busy is all that has been booked.
	busy float64
}

type span struct{ from, to float64 }

// book takes a length of time from the gaps that follow at, and returns its two ends. Nothing will be booked before now again.
func (c *calendar) book(now, at, length float64) (start, end float64) {
	if c.busy += length; length == 0 {
		return at, at
	}
	if n := len(c.spans); n == 0 || c.spans[n-1].to <= now {
		c.spans = append(c.spans[:0], span{at, at + length})
		return at, at + length
	}
	for c.spans[0].to <= now {
		c.spans = c.spans[1:]
	}
	first, _ := slices.BinarySearchFunc(c.spans, at, func(s span, at float64) int {
		if s.to < at {
			return -1
		}
		return 1
	})
	taken, next := span{at, at}, first
	if next < len(c.spans) && c.spans[next].from <= at {
		taken, next = c.spans[next], next+1
	}
	start = taken.to
	for ; next < len(c.spans) && taken.to+length > c.spans[next].from; next++ {
		length -= c.spans[next].from - taken.to
		taken.to = c.spans[next].to
	}
	taken.to += length
	c.spans = slices.Replace(c.spans, first, next, taken)
	return start, taken.to
}
