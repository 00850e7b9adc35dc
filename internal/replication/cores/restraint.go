package cores

import "time"

// Each turn makes the loops on its core wait, and a kernel that has one is deaf whenever Linux has set its thread aside in the middle of a
// slice. On a host that is short of cores, threads with deadlines then fall behind, are hurried, cost more, and fall further behind. So
// while kernels say that they are Behind (machine.Hints) turns are withheld, more and more, and as soon as they do not, fewer and fewer.
// Those that are left have their rations (ration.go), so computations never stop. See journal/the-cliff.md.
const (
	// The turns stay as they are while fewBehind of the claimants are behind. With manyBehind, they go to leastTurns of the cores within
	// fallTime. With none they come back in proportion.
	fewBehind, manyBehind = 1.0 / 10, 3.0 / 10
	leastTurns            = 1.0 / 3
	fallTime              = 500 * time.Millisecond
)

// lacksCores reports whether that is the likely reason for a thread to be behind. It is not while timers go off on time. Between hosts the
// busiest are behind for their round trips, however few the turns, so there it also takes a host that is full of loops (journal/waves.md).
func (m *Manners) lacksCores() bool {
	return m.lateness >= crowdedLateness/2 && (!m.ManyHosts || m.home != Any)
}

// restraint is the arbiter's reason to give fewer turns than there are cores.
type restraint struct {
	withheld float64 // the part of those that may be
	at       time.Time
}

// turns returns how many there may be now.
func (r *restraint) turns(a *Arbiter, now time.Time) int {
	behind := 0
	for _, list := range [...][]*Claimant{a.running, a.waiting} {
		for _, c := range list {
			if c.wants.Behind {
				behind++
			}
		}
	}
	// With no more claimants than cores, one that is behind must not count for many.
	part := min(float64(behind)/float64(max(len(a.running)+len(a.waiting), a.cores)), manyBehind)
	passed := now.Sub(r.at)
	if part > fewBehind { // what has only just been heard says nothing of a long silence
		passed = min(passed, longestTurn)
	}
	r.withheld = between(r.withheld+(part-fewBehind)/(manyBehind-fewBehind)*float64(passed)/float64(fallTime), 0, 1)
	r.at = now
	return a.cores - int(r.withheld*(1-leastTurns)*float64(a.cores))
}
