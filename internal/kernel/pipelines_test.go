package kernel_test

import (
	"testing"

	"rookery/internal/replication/sim"
	"rookery/internal/tuning"
)

func TestALongStreamGoesInBatches(t *testing.T) {
	t.Parallel()
	guest := compile(t, "../../guest/tests/flow.c")
	messagesWithout := func(off tuning.Set) (messages uint64) {
		chip := sim.New(sim.Options{Kernels: sceneKernels, Seed: 1, Factory: guest.factoryWithout(guest.config(sceneKernels, 0), off)})
		defer chip.Close()
		finish, err := startExpecting(chip, "", "long_stream_reaches_its_full_width")
		if err == nil {
			err = finish()
		}
		if err != nil {
			t.Fatal(err)
		}
		for id := range sceneKernels {
			if m := chip.Machine(id); m != nil { // or else it has had nothing to do
				messages += m.Counters().Messages
			}
		}
		return messages
	}
	narrow, wide := messagesWithout(tuning.SetOf(tuning.WidePipes)), messagesWithout(tuning.Set{})
	if 2*wide > narrow {
		t.Errorf("it took %d messages, and %d with no batches", wide, narrow)
	}
}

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
