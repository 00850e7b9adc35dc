package kernel_test

import (
	"fmt"
	"testing"

	"rookery/internal/replication/sim"
)

// TestQuickPathsAreInvisible rests on the simulator's replays, of which every other takes no quick path.
func TestQuickPathsAreInvisible(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/plain.c")
	eachSeed(t, 4, func(seed uint64) error {
		kernels := 1 + int(seed%3)
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0)})
		defer chip.Close()
		finish, err := start(chip, fmt.Sprint(seed), "1000")
		if err != nil {
			return err
		}
		return finish()
	})
}
