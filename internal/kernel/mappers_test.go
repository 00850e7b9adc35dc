package kernel_test

import (
	"fmt"
	"testing"
	"time"

	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/replication/sim"
)

func processesLeft(n *node.Node) error {
	if left := proc.Of(n).Leftovers(); left != 0 {
		return fmt.Errorf("kernel %d is left with %d records of processes", n.ID, left)
	}
	return nil
}

// Some runs have forced moves, some a limit that is nearly reached, and some failing instances.
func TestRandomMemoryCallsEndAndLeaveNothing(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/mappers.c")
	eachSeed(t, 4, func(seed uint64) error {
		kernels := 2 + int(seed/2%3)
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, int(seed/6%3)*2500)})
		defer chip.Close()
		finish, err := startJob(chip, "ok\n", message.Start{Args: []string{"/guest", fmt.Sprint(seed), "60"}, Memory: seed / 18 % 2 * 4 << 20})
		if err != nil {
			return err
		}
		if kernels > 2 && seed%7 == 0 {
			chip.Chaos(time.Second)
		}
		return finishCleanly(chip, kernels, finish, filesLeft, channelsLeft, processesLeft)
	})
}
