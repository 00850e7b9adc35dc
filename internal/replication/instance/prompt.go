package instance

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A kernel stands still while it is saved or replayed, and so do all who need it. So that work has a thread of its own, the prompt
// thread, which does not become nicer with a paced instance (manners.go). While the arbiter allows, a replay on it rushes.

// rushNice is how much less nice than the loops a thread that rushes is. That takes privilege.
const rushNice = 12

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
