package cores

import "time"

// A kernel that has a turn is deaf whenever Linux has set its thread aside in the middle of a slice. On a host that is short of
// cores that is most of the time, so the turn gets little done, and delays every thread that needs that kernel. Those fall behind,
// are hurried, and leave the turns still less. So while kernels say that they are Behind (machine.Hints), there are fewer turns.
// Those that are left have their rations (ration.go), so computations never stop.
const (
	// The turns shrink to leastTurns of the cores, as the part of the claimants that are behind goes from fewBehind to manyBehind.
	fewBehind, manyBehind = 1.0 / 32, 1.0 / 8
	leastTurns            = 0.25
	// That part is a mean over about restraintMemory, so that one stall changes little.
	restraintMemory = 2 * time.Second
	// For its first coldTime paced work costs half as much again, since it grows heaps and makes connections. Threads that fell behind then
	// would take seconds to catch up. So while most claimants on a full host are cold, the turns are at their fewest at once.
	coldTime = 1500 * millisecond
)

// lacksCores reports whether that is the likely reason for a thread to be behind. It is not while timers go off on time. Between hosts the
// busiest are behind for their round trips, however few the turns, so there it also takes a host that is full of loops (journal/waves.md).
func (m *Manners) lacksCores() bool {
	return m.lateness >= crowdedLateness/2 && (!m.ManyHosts || m.home != Any)
}

// restraint is the arbiter's reason to give fewer turns than there are cores.
type restraint struct {
	behind float64
	at     time.Time
}

// turns returns how many there may be now.
func (r *restraint) turns(a *Arbiter, now time.Time) int {
	behind, cold := 0, 0
	for _, list := range [...][]*Claimant{a.running, a.waiting} {
		for _, c := range list {
			if c.wants.Behind {
				behind++
			}
			if c.wants.Cold {
				cold++
			}
		}
	}
	// With no more claimants than cores, one that is behind must not count for many.
	part := min(float64(behind)/float64(max(len(a.running)+len(a.waiting), a.cores)), 2*manyBehind)
	r.behind += (part - r.behind) * min(float64(now.Sub(r.at))/float64(restraintMemory), 1)
	r.at = now
	if 2*cold > len(a.running)+len(a.waiting) {
		return max(1, int(leastTurns*float64(a.cores)))
	}
	shortage := between(r.behind, fewBehind, manyBehind)
	return a.cores - int(shortage*(1-leastTurns)*float64(a.cores))
}
