package kernel_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"rookery/internal/kernel/vm"
	"rookery/internal/replication/sim"
)

// Files keep only a few pages in memory here, so nearly every call meets pages that are in chunks.
func TestStoredFiles(t *testing.T) {
	t.Parallel()
	const kernels = 3
	guest := compile(t, "testdata/stored.c")
	config := guest.config(kernels, 0)
	config.WarmFiles = 4 * vm.PageSize
	fewSeeds(t, 4, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factoryOf(config)})
		defer chip.Close()
		finish, err := start(chip, fmt.Sprint(seed), "400")
		if err != nil {
			return err
		}
		if seed%2 == 1 {
			chip.Chaos(time.Second)
		}
		var mostStored uint64
		var look func()
		look = func() {
			for _, n := range nodesOf(chip, kernels) {
				mostStored = max(mostStored, vm.Of(n).StoredBytes())
			}
			chip.After(100*time.Millisecond, look)
		}
		look()
		if err := errors.Join(finish(), chip.RunFor(time.Second)); err != nil || mostStored == 0 {
			return fmt.Errorf("%d bytes were stored: %v\n%s", mostStored, err, threadsOf(nodesOf(chip, kernels)))
		}
		for _, n := range nodesOf(chip, kernels) {
			if m := vm.Of(n); m.Used()+m.StoredBytes() != 0 {
				return fmt.Errorf("kernel %d is left with %d bytes of frames, and %d in chunks", n.ID, m.Used(), m.StoredBytes())
			}
		}
		return nil
	})
}

// Even seeds read a file that is stored, and odd ones a file in memory.
func TestReadingAheadSeesEveryChange(t *testing.T) {
	t.Parallel()
	const kernels = 3
	guest := compile(t, "testdata/streamed.c")
	fewSeeds(t, 4, func(seed uint64) error {
		config := guest.config(kernels, 0)
		if seed%2 == 0 {
			config.WarmFiles = 64 * vm.PageSize
		}
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factoryOf(config)})
		defer chip.Close()
		finish, err := start(chip, fmt.Sprint(seed))
		if err != nil {
			return err
		}
		if seed%4 >= 2 {
			chip.Chaos(time.Second)
		}
		return finish()
	})
}
