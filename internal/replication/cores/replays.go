package cores

import "slices"

// Among the loops of a full host a thread is worth about half a core. A replay may last seconds, and all who need its kernel wait. So it
// rushes: it takes a higher priority than the loops'. Many at once would silence those loops, and cause more take-overs. So replays
// may rush only on one core in rushPart. See journal/stalls-in-the-day.md.
const rushPart = 4

// directReplays follows a change in how many replays c has.
func (a *Arbiter) directReplays(c *Claimant) {
	a.replaying = slices.DeleteFunc(a.replaying, func(other *Claimant) bool { return other == c })
	if c.wants.Replays > 0 {
		a.replaying = append(a.replaying, c)
	} else {
		c.tell(MayGo, a.now)
	}
	word := MayGo
	if a.replays <= a.cores/rushPart {
		word = MayRush
	}
	for _, r := range a.replaying {
		r.tell(word, a.now)
	}
}
