package kernel_test

import (
	"errors"
	"fmt"
	"testing"

	"rookery/internal/replication/sim"
)

// A kernel that waits for its turn stops short of its target, and is cut there. Its shadow, which never does, must agree.
func TestWaitingForTurnsChangesNothing(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/turns.c")
	eachSeed(t, 2, func(seed uint64) error {
		const kernels = 8
		chip := sim.New(sim.Options{
			Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0), Turns: true, Unsynced: true,
		})
		defer chip.Close()
		finish, err := start(chip, fmt.Sprint(seed))
		if err != nil {
			return err
		}
		return errors.Join(finish(), chip.RunUntil(chip.Whole))
	})
}
