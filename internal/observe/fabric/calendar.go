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
	// last is where the last search ended.
	last int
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
	if len(c.spans) == cap(c.spans) {
		c.spans = slices.Delete(c.spans, 0, c.after(now))
		c.spans = slices.Grow(c.spans, len(c.spans))
	}
	first := c.after(at)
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
	if first == next {
		c.spans = append(c.spans, span{})
		copy(c.spans[first+1:], c.spans[first:])
	} else if next > first+1 {
		c.spans = append(c.spans[:first+1], c.spans[next:]...)
	}
	c.spans[first] = taken
	return start, taken.to
}

// after returns the first span that does not end before a time. Most are booked near the last that was, so it looks from there in growing steps.
func (c *calendar) after(time float64) int {
	low := min(c.last, len(c.spans))
	high := low
	for step := 1; high < len(c.spans) && c.spans[high].to < time; step *= 2 {
		low, high = high+1, min(high+step, len(c.spans))
	}
	for step := 1; low > 0 && c.spans[low-1].to >= time; step *= 2 {
		low, high = max(low-step, 0), low-1
	}
	for low < high {
		if middle := (low + high) / 2; c.spans[middle].to < time {
			low = middle + 1
		} else {
			high = middle
		}
	}
	c.last = low
	return low
}
