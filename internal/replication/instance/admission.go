package instance

import (
	"runtime"
	"slices"
	"time"

	"rookery/internal/machine"
)

// A keeper may have dozens of kernels to replay at once. Side by side they would end no sooner, and would leave its loop, on which the commits
// of a hundred kernels wait, a fraction of a core. So they take turns, and those that have been elected go before the standbys.

// longestAdmitted is for how long a replay keeps others waiting. It may be a very large one, or be waiting for a file.
const longestAdmitted = int64(3 * time.Second)

// candidate is what admission needs to know of an engine.
type candidate interface {
	Replaying() bool
	StandsBy() bool
}

// admitEngines returns when it must be called again.
func (s *server) admitEngines() int64 {
	const leastPlaces = 4
	if !slices.ContainsFunc(s.runners, func(r *runner) bool { return r.began == 0 }) {
		return machine.Never
	}
	return admit(s.runners, func(r *runner) candidate { return r.engine }, max(leastPlaces, runtime.NumCPU()*3/4), now())
}

// admit lets runners begin at time t, as far as there are places for their replays. It returns when a place is next free at the latest.
func admit(runners []*runner, of func(*runner) candidate, places int, t int64) (next int64) {
	next = machine.Never
	take := func(r *runner) {
		if end := r.began + longestAdmitted; t < end && of(r).Replaying() {
			places, next = places-1, min(next, end)
		}
	}
	for _, r := range runners {
		if r.began != 0 {
			take(r)
		}
	}
	for _, standsBy := range [...]bool{false, true} {
		for _, r := range runners {
			if e := of(r); r.began == 0 && e.StandsBy() == standsBy && (places > 0 || !e.Replaying()) {
				r.began = t
				take(r)
			}
		}
	}
	return next
}
