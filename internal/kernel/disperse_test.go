package kernel_test

import (
	"slices"
	"testing"
	"time"

	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/proc"
	"rookery/internal/replication/sim"
)

// 512 processes are forked on one of four kernels, and none ever uses up a slice.
func TestForksThatOnlyWakeAreSpreadAndThenStay(t *testing.T) {
	t.Parallel()
	const kernels = 4
	chip := hogs(t, kernels, []message.Start{hog("sleepers")}, func(*sim.Chip) bool { return true })
	runFor := func(d time.Duration) (counts []int, moves uint64) {
		if err := chip.RunFor(d); err != nil {
			t.Fatal(err)
		}
		for _, n := range nodesOf(chip, kernels) {
			counts, moves = append(counts, proc.Of(n).Population()), moves+n.Counters.Migrations
		}
		return counts, moves
	}
	counts, moves := runFor(10 * time.Second)
	if len(counts) != kernels || slices.Max(counts) > 220 {
		t.Errorf("the kernels have %v threads", counts)
	}
	if counts, later := runFor(4 * time.Second); later != moves {
		t.Errorf("%d more moves followed, to %v", later-moves, counts)
	}
}
