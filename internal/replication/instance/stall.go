package instance

import (
	"log"
	"runtime"
	"runtime/debug"
	"time"
)

// A take-over with no fault means that a leader's loop stood still. Its backups know only that it was silent, so
// the loop itself says, once it runs again, where it was held.

// notableStall is about half of what leads to a take-over.
const notableStall = 700 * time.Millisecond

// stallWatch times the two halves of the loop.
type stallWatch struct{ since int64 }

// stepped follows the work of the Node and its engines.
func (w *stallWatch) stepped() { w.note(w.since, "in a step, which waits for the disk") }

// polled follows a wait until the deadline at most, and the handling of what came.
func (w *stallWatch) polled(deadline, woke int64) {
	w.note(max(w.since, min(deadline, woke)), "past a timer, or over what had arrived")
}

func (w *stallWatch) note(from int64, where string) {
	w.since = now()
	if stall := time.Duration(w.since - from); from != 0 && stall >= notableStall {
		log.Printf("the loop stood still for %v %s; the collector had stopped all goroutines for %v of that, and %d threads want each core",
			stall.Round(time.Millisecond), where, collectorPauses(stall).Round(time.Millisecond), runnable()/runtime.NumCPU())
	}
}

// collectorPauses sums those that have ended lately.
func collectorPauses(lately time.Duration) (sum time.Duration) {
	var stats debug.GCStats
	debug.ReadGCStats(&stats)
	for i, end := range stats.PauseEnd {
		if time.Since(end) < lately {
			sum += stats.Pause[i]
		}
	}
	return min(sum, lately)
}
