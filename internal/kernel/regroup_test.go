package kernel_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"rookery/internal/codec"
	"rookery/internal/kernel"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
)

// The pools are made anew again and again while a guest borrows, in every other round with instances failing. No pool is too small
// for it, so it must live. In the end no debt is left, and each pool has exactly its shares.
func TestRegrouping(t *testing.T) {
	t.Parallel()
	const kernels, share = 4, 2 << 20
	guest := compile(t, "testdata/greed.c")
	config := guest.config(kernels, 0)
	for id := range config.Cores {
		config.Cores[id].Share = 2 * share
	}
	eachSeed(t, 2, func(seed uint64) error {
		random := rand.New(rand.NewPCG(seed, 0))
		var chip *sim.Chip
		var steward *sim.Client
		var pools message.Regroup
		var versions int
		due, last := uint64(0), 4<<20+random.Uint64N(3<<20) // by the memory that the guest has
		chip = sim.New(sim.Options{
			Kernels: kernels, Seed: seed,
			Factory: func(id int, send machine.Send) machine.Machine {
				return kernel.New(config, id, kernel.Host{Disk: &guest.disk}, send)
			},
			AfterStep: func() error {
				if k, running := chip.Machine(0).(*kernel.Kernel); running && vm.Of(k.Node()).Used() > due && due < last {
					// Kernel 0 has the guest, and one of the others has what it needs.
					pools = message.Regroup{Of: []int{0, 1, 1, 1}, Shares: []uint64{share, share, share, share}}
					rich := 1 + random.IntN(kernels-1)
					versions++
					pools.Of[rich], pools.Shares[rich] = 0, 8*share+uint64(versions)
					steward.Send(codec.Append(nil, pools))
					due += random.Uint64N(1 << 20)
				}
				return nil
			},
		})
		defer chip.Close()
		var err error
		steward, err = chip.Attach(1+random.IntN(kernels-1), sim.AnyInstance)
		if err != nil {
			return err
		}
		finish, err := start(chip, "use", "8")
		if err != nil {
			return err
		}
		if seed%2 == 1 {
			chip.Chaos(time.Second)
		}
		if err := errors.Join(finish(), chip.RunFor(5*time.Second), chip.RunUntil(chip.Whole)); err != nil {
			return fmt.Errorf("%w\n%s", err, threadsOf(nodesOf(chip, kernels)))
		}
		var surplus [2]int64
		for id, n := range nodesOf(chip, kernels) {
			if n.Pools.Version != versions || due < last || vm.Of(n).Debt() != 0 {
				return fmt.Errorf("kernel %d is left in version %d, with a debt of %d", id, n.Pools.Version, vm.Of(n).Debt())
			}
			surplus[pools.Of[id]] += int64(vm.Of(n).Allowance() - pools.Shares[id])
		}
		if surplus != [2]int64{} {
			return fmt.Errorf("the pools have %d more than their shares", surplus)
		}
		return nil
	})
}
