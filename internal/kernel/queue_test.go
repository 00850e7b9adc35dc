package kernel_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/queue"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
)

// TestQueue has jobs that all succeed only if they wait for their turns, and only if those come.
func TestQueue(t *testing.T) {
	t.Parallel()
	const kernels, share = 3, 16 << 20
	guest := compile(t, "testdata/queued.c")
	jobs := func(count int, memory uint64, steps ...string) []message.Start {
		return slices.Repeat([]message.Start{{Args: append([]string{"/guest"}, steps...), Memory: memory << 20}}, count)
	}
	for name, c := range map[string]struct {
		jobs   []message.Start
		faults bool
	}{
		"memory is not promised twice":     {jobs: jobs(4, 22, "sleep 1", "take 16", "sleep 1")},
		"sleepers that grow queue again":   {jobs: jobs(4, 22, "sleep 20", "take 16", "sleep 15")},
		"jobs that wait for a queued one":  {jobs: append(jobs(2, 22, "doze"), jobs(1, 22, "post")...), faults: true},
		"limits that the chip cannot meet": {jobs: append(jobs(1, 100, "doze"), jobs(1, 100, "take 8", "post")...)},
	} {
		run := func(seed uint64) error {
			config := guest.config(kernels, 0)
			for i := range config.Cores {
				config.Cores[i].Share = share
			}
			var chip *sim.Chip
			waited := false
			chip = sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factoryOf(config), AfterStep: func() error {
				waited = waited || queuedOn(chip, kernels)
				return nil
			}})
			defer chip.Close()
			var ends []func() error
			for _, job := range c.jobs {
				finish, err := startJob(chip, "ok\n", job)
				if err == nil {
					err = chip.RunFor(100 * time.Millisecond) // or the next could overtake it
				}
				if err != nil {
					return err
				}
				ends = append(ends, finish)
			}
			if c.faults {
				chip.Chaos(3 * time.Second)
			}
			for _, finish := range ends {
				if err := finish(); err != nil {
					return err
				}
			}
			if err := chip.RunFor(5 * time.Second); err != nil || !waited {
				return errors.Join(err, errors.New("no job was seen to wait"))
			}
			for _, n := range nodesOf(chip, kernels) {
				if n.NextTimer() != machine.Never {
					return fmt.Errorf("kernel %d still has a timer", n.ID)
				}
			}
			return nil
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onOneSeed(t, run)
		})
	}
}

// onOneSeed is for a scenario that is dear, and leaves little to chance. Flags can ask for more.
func onOneSeed(t *testing.T, scenario func(seed uint64) error) {
	first, count := seeds.Span(1, 1)
	for seed := first; seed < first+uint64(count); seed++ {
		if err := onACore(func() error { return scenario(seed) }); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func queuedOn(chip *sim.Chip, kernels int) bool {
	for _, n := range nodesOf(chip, kernels) {
		if queue.Of(n).Length() != (machine.Queued{}) {
			return true
		}
	}
	return false
}
