package kernel_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/vm"
	"rookery/internal/replication/sim"
)

// weigh runs each way of testdata/weighed.c on a pool of four shares, and bounds the pages that move meanwhile.
func weigh(t *testing.T, share, limit, mostMoved uint64, ways ...string) {
	const kernels = 4
	guest := compile(t, "testdata/weighed.c")
	config := guest.config(kernels, 0)
	for id := range config.Cores {
		config.Cores[id].Share = share
	}
	for _, way := range ways {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			fewSeeds(t, 2, func(seed uint64) error {
				chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factoryOf(config)})
				defer chip.Close()
				finish, err := startJob(chip, "ok\n", message.Start{Args: []string{"/guest", way}, Memory: limit})
				if err != nil {
					return err
				}
				if err := errors.Join(finish(), chip.RunFor(time.Second)); err != nil {
					return err
				}
				var moved uint64
				for _, n := range nodesOf(chip, kernels) {
					moved += n.Counters.PageTransfers * vm.PageSize
				}
				if moved > mostMoved {
					return fmt.Errorf("%d MiB of pages have moved", moved>>20)
				}
				return leftovers(chip)
			})
		})
	}
}

// Copies are no reason to kill, nor to fetch a page twice.
func TestAPageCountsOnceAgainstALimit(t *testing.T) {
	t.Parallel()
	weigh(t, 1<<30, 8<<20, 16<<20, "readers", "small_readers", "memory_readers", "file_readers", "fork_of_copies")
	weigh(t, 1<<30, 8<<20, 32<<20, "turns", "passing")
}

func TestNoMemoryEscapesALimit(t *testing.T) {
	t.Parallel()
	weigh(t, 1<<30, 8<<20, 16<<20, "read_only", "read_only_memfds", "kept_elsewhere", "late_writer")
}

func TestSharedMemoryWeighsOnThoseWhoTouchIt(t *testing.T) {
	t.Parallel()
	t.Run("limit", func(t *testing.T) { weigh(t, 1<<30, 8<<20, 1<<20, "maps_one_page", "touches_one_page") })
	t.Run("pool", func(t *testing.T) { weigh(t, 3<<20, 0, 1<<20, "maps_one_page", "touches_one_page") })
}
