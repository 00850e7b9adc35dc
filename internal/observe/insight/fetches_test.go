package insight

import (
	"math"
	"slices"
	"testing"
	"time"

	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/event"
)

// A thread makes 100 pages, moves from kernel 0 to kernel 1, and there uses pages that have come from elsewhere.
func TestWhichFetchesAreChargedAfterAMove(t *testing.T) {
	const exit = 93
	chip := config.Corvid(4)
	transfer := float64(time.Duration(chip.ModelCosts().PageTransfer))
	for name, c := range map[string]struct {
		allowed          event.Kernels
		fetches, charged uint64
		unsound          bool
	}{
		"its mask has moved it":                   {"\x02", 100, 100, false},
		"the kernels have moved it":               {"", 100, 0, false},
		"and it uses more pages than it has made": {"", 1100, 1000, true},
	} {
		play := func(fetches uint64) *Model {
			m := NewModel(chip, "program", nil)
			m.Add([]event.Event{
				{Kind: event.Leave, PID: 1, TID: 1, Instructions: 1e6, Began: 1, Ended: 2, Faults: 100, Allowed: c.allowed},
				{Kind: event.Call, Number: exit, Kernel: 1, PID: 1, TID: 1, Instructions: 2e6, Began: 3, Ended: 4, Fetches: fetches, Allowed: c.allowed},
				{Kind: event.End, Kernel: 1, PID: 1, TID: 1, Instructions: 2e6, Began: 5, Ended: 5, Allowed: c.allowed},
			})
			if err := m.Finish(); err != nil {
				t.Fatal(err)
			}
			return m
		}
		without, with := play(0), play(c.fetches)
		placed, asRun := math.Round((with.WellPlaced-without.WellPlaced)/transfer), math.Round((with.AsRun-without.AsRun)/transfer)
		if placed != float64(c.charged) || asRun != float64(c.fetches) {
			t.Errorf("%s: it is charged %v transfers, and %v as it ran", name, placed, asRun)
		}
		if slices.ContainsFunc(with.Unsound, func(d Doubt) bool { return d.Cause == "placement" }) != c.unsound {
			t.Errorf("%s: the doubts are %v", name, with.Unsound)
		}
	}
}
