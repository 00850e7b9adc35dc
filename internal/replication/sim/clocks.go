package sim

import (
	"time"

	"rookery/internal/machine"
)

// Skew sets the date that these instances log so far ahead of the simulated time. Real hosts agree on a date, so
// instances that differ are worse than anything that one wrong clock can do.
func (c *Chip) Skew(ahead time.Duration, ids ...int) {
	c.furthestAhead = max(c.furthestAhead, ahead)
	for i, id := range ids {
		in := c.instances[id]
		if i == 0 {
			c.setBack += max(0, in.skew-ahead)
		}
		if in.skew = ahead; in.process != nil {
			in.process.stepSoon()
		}
	}
}

// MostSkew is the furthest that Chaos sets a clock, either way.
const MostSkew = 10 * time.Minute

// strikeClocks sets the clock of one instance, or of all, and goes on doing so until the faults end.
func (m *monkey) strikeClocks() {
	ids := m.rand.Perm(len(m.instances))
	if m.now >= m.until {
		m.Skew(0, ids...)
		return
	}
	m.After(min(m.between(0, 4*m.gap), time.Duration(m.until-m.now)), m.strikeClocks)
	if m.rand.IntN(3) > 0 {
		ids = ids[:1]
	}
	skews := []time.Duration{0, 0, 0, -MostSkew, -time.Minute, -3 * time.Second, 3 * time.Second, MostSkew}
	if m.opts.Seed%2 == 0 { // a clock that has been ahead hides what is added to a lead
		skews = skews[:6]
	}
	ahead := skews[m.rand.IntN(len(skews))]
	m.logf("fault: skew %v by %v", ids, ahead)
	m.Skew(ahead, ids...)
}

// checkClock holds a machine to the rules of time: its clock goes back only with that of its one host, and is never further
// ahead than some host's has been.
func (h *history) checkClock(s *shadow, m machine.Machine) {
	const slack = 500 * time.Millisecond // ticks move a clock on within a window
	c, clock := h.chip, m.Clock()
	if clock < s.clock && !(c.opts.OneHost && time.Duration(s.clock-clock) <= c.setBack+slack) {
		h.failf("the clock of kernel %d went back by %v", s.id, time.Duration(s.clock-clock))
	}
	if lead := time.Duration(clock - c.now - c.busy); lead > c.furthestAhead+slack {
		h.failf("the clock of kernel %d is %v ahead, and no host's has been more than %v", s.id, lead, c.furthestAhead)
	}
	s.clock = clock
}
