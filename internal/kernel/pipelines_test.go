package kernel_test

import (
	"testing"

	"rookery/internal/replication/sim"
	"rookery/internal/tuning"
)

func TestStagesArePlacedByWhatTheyCompute(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/stages.c")
	for _, kind := range []string{"heavy", "slight"} {
		for _, off := range []tuning.Set{{}, tuning.SetOf(tuning.Stages)} {
			chip := sim.New(sim.Options{Kernels: sceneKernels, Seed: 1, Factory: guest.factoryWithout(guest.config(sceneKernels, 0), off)})
			finish, err := start(chip, kind)
			if err == nil {
				err = finish()
			}
			if chip.Close(); (err != nil) != off.Has(tuning.Stages) {
				t.Errorf("%s stages, without %q: %v", kind, off, err)
			}
		}
	}
}
