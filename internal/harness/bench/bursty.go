package bench

import (
	"time"

	"rookery/internal/harness/stamp"
)

// BurstyRate is how many calls a second bursty offers, on average.
const BurstyRate = 1e6

// bursty runs a day with other calls than day's, and with bursts: guest/workloads/bursty.c.
func bursty(s *session) error {
	args := append([]string{decimal(s.Rate * s.Scale), decimal(s.Duration.Seconds())}, s.Parts...)
	return s.runProgram(s.dayChip(), "bursty", args...)
}

// addPunctuality tells how many of the calls that were offered in a phase ended in time. It rests on a sample
// that treats all calls alike, those that were never made too.
func (s *session) addPunctuality(p phase, waits []stamp.Wait) {
	var timed, punctual float64
	for _, w := range waits {
		if w.End.After(p.start) {
			if timed++; w.Length <= 50*time.Millisecond {
				punctual++
			}
		}
	}
	s.add(p.name, "calls within 50 ms", 100*punctual/max(timed, 1), "%")
}
