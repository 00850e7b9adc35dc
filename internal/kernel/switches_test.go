package kernel_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"rookery/internal/kernel"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
	"rookery/internal/tuning"
)

// Each seed switches off about half of the short cuts, so the general ways are taken where they otherwise seldom are.
func TestAnySwitchesMayBeOff(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/churn.c")
	eachSeed(t, 8, func(seed uint64) error {
		var off tuning.Set
		random := rand.New(rand.NewPCG(seed, 0))
		for s := range off {
			off[s] = random.IntN(2) == 0
		}
		chip := sim.New(sim.Options{Kernels: sceneKernels, Seed: seed, Factory: guest.factoryWithout(guest.config(sceneKernels, 0), off)})
		defer chip.Close()
		finish, err := start(chip, fmt.Sprint(seed), "100")
		if err == nil {
			err = errors.Join(finish(), chip.RunFor(time.Second), leftovers(chip))
		}
		if err != nil {
			return fmt.Errorf("without %v: %w", off, err)
		}
		return nil
	})
}

func TestAShortCutIsCountedUnlessItIsOff(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/steps.c")
	for scene, cut := range map[string]tuning.Switch{
		"brief": tuning.BriefBlocks, "loan": tuning.RangeLoans, "reserve": tuning.Reserves, "pair": tuning.Pairs,
		"stream": tuning.StreamLoans, "name": tuning.NameLoans, "offer": tuning.Offers, "vacancy": tuning.Vacancies, "run": tuning.Runs,
		"scan": tuning.Scans, "lodging": tuning.Lodging, "advance": tuning.Advances, "escort": tuning.Escorts, "enclosure": tuning.Enclosures,
	} {
		for _, off := range []tuning.Set{{}, tuning.SetOf(cut)} {
			board, config := tuning.Without(off), guest.config(sceneKernels, 0)
			chip := sim.New(sim.Options{Kernels: sceneKernels, Seed: 1, Factory: func(id int, send machine.Send) machine.Machine {
				return kernel.New(config, id, kernel.Host{Disk: &guest.disk, Switches: board}, send)
			}})
			finish, err := start(chip, scene)
			if err == nil {
				err = finish()
			}
			chip.Close()
			if uses := board.Uses()[cut.String()]; err != nil || (uses == 0) != off.Has(cut) {
				t.Errorf("without %q, the scene %q has %d uses of %v: %v", off, scene, uses, cut, err)
			}
		}
	}
}
