package instance

import (
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A kernel stands still while it is saved or replayed, and so do all who need it. So that work has a thread of its own, the prompt
// thread, which does not become nicer with a paced instance (manners.go).
//
// Among the loops of a full host that is worth about half a core. A replay may last seconds, so it also rushes: it takes a higher
// priority than the loops', where the process has the privilege. Many at once would silence those loops, and cause more
// take-overs. So the arbiter lets replays rush only while they are few. See journal/stalls-in-the-day.md.
const (
	rushNice = 12
	// Replays may rush on one core in rushPart.
	rushPart = 4
	// mayRush is a word of the arbiter's, like mayGo.
	mayRush byte = 'r'
)

// firstNice is how nice the process was when it started.
var firstNice = niceOf(0)

type promptThread struct {
	tid     int // or zero, until it has started
	mayRush *atomic.Bool
	rushes  bool
}

// keepPace is called on the thread, before each piece of work.
func (p *promptThread) keepPace(replaying bool) {
	if rushes := replaying && p.mayRush.Load(); rushes != p.rushes {
		nice := firstNice
		if p.rushes = rushes; rushes {
			nice -= rushNice
		}
		_ = unix.Setpriority(unix.PRIO_PROCESS, p.tid, nice) // without it, the replay is only slower
	}
}

// directReplays follows a change in how many replays c has.
func (a *arbiter) directReplays(c *claimant) {
	a.replaying = slices.DeleteFunc(a.replaying, func(other *claimant) bool { return other == c })
	if c.wants.replays > 0 {
		a.replaying = append(a.replaying, c)
	} else {
		c.tell(mayGo, a.now)
	}
	word := mayGo
	if a.replays <= a.cores/rushPart {
		word = mayRush
	}
	for _, r := range a.replaying {
		r.tell(word, a.now)
	}
}
