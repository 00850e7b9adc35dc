package sched

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// finish has a process compute for so long, and returns how long that took. Spread, it goes at a speed that may depend
// on the time, where 1 is that of one kernel, and its four threads wait for the rest.
func finish(work int64, speed func(now int64) float64) (now int64) {
	var score proc.Score
	for gathered := false; work > 0; gathered = settleScore(&score, now, gathered) {
		now += reviewGap
		score.Ran = reviewGap
		if !gathered {
			score.Ran = int64(speed(now) * float64(reviewGap))
			score.Waited = 4*reviewGap - score.Ran
			score.Fought, score.Heard = score.Waited, now
		}
		work -= score.Ran
	}
	return now
}

func TestSpreadingLosesLittleAndKeepsItsGains(t *testing.T) {
	const work = 60 * node.Second
	for name, c := range map[string]struct {
		speed func(now int64) float64
		most  int64
	}{
		"no progress":                   {func(int64) float64 { return 0 }, work * 11 / 10},
		"half speed":                    {func(int64) float64 { return 0.5 }, work * 11 / 10},
		"a gain":                        {func(int64) float64 { return 3 }, work * 35 / 100},
		"a fight that ends after 2 s":   {func(now int64) float64 { return 4 * float64(min(now/(2*node.Second), 1)) }, work * 35 / 100},
		"a fight that begins after 5 s": {func(now int64) float64 { return 4 * float64(1-min(now/(5*node.Second), 1)) }, 49 * node.Second},
	} {
		if took := finish(work, c.speed); took > c.most {
			t.Errorf("%s: a minute's work took %d ms", name, took/node.Millisecond)
		}
	}
}
