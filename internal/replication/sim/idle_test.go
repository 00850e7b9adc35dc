package sim_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// TestIdleChipHeals is TestChaos with no load. An idle group sends nothing, so no later append makes up for a
// frame that was lost or late.
func TestIdleChipHeals(t *testing.T) {
	t.Parallel()
	eachSeed(t, 300, idleChaos)
}

// eachSeed runs a scenario for every seed. One that is asked for alone tells its story.
func eachSeed(t *testing.T, usual int, run func(seed uint64, logf func(string, ...any)) error) {
	var logf func(string, ...any)
	if _, alone := seeds.Only(); alone {
		logf = t.Logf
	}
	for seed := range seeds.Each(usual) {
		if err := run(seed, logf); err != nil {
			t.Error(err)
		}
	}
}

func idleChaos(seed uint64, logf func(string, ...any)) error {
	kernels := []int{3, 3, 3, 4, 4, 5, 7, 8, 9, 12, 2}[seed%11]
	chip := sim.New(sim.Options{
		Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf,
		Unsynced: seed%2 == 0, Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 7),
	})
	defer chip.Close()
	if err := callEach(chip, kernels, 1); err != nil {
		return err
	}
	stormy := time.Duration(1+seed%5) * time.Second
	chip.Chaos(stormy)
	if err := errors.Join(chip.RunFor(stormy), chip.RunUntil(chip.Whole)); err != nil {
		return fmt.Errorf("the chip does not become whole: %w", err)
	}
	return callEach(chip, kernels, 2)
}

// callEach runs one job on each kernel, which must be that kernel's n-th.
func callEach(chip *sim.Chip, kernels int, n uint64) error {
	for kernel := range kernels {
		client, err := chip.Attach(kernel, sim.AnyInstance)
		if err != nil {
			return err
		}
		client.Send(toy.Job{}.Encode())
		payload, err := client.Recv()
		if err = errors.Join(err, client.Close()); err != nil {
			return err
		}
		if a, err := toy.DecodeAnswer(payload); err != nil || a.Count != n {
			return fmt.Errorf("kernel %d counts %d jobs, and not %d (%v)", kernel, a.Count, n, err)
		}
	}
	return nil
}

// The kernel's own seat is told to stand, but nobody hears it do so. It is then in a later term, and ignores its stand-in.
func TestIdleKernelIsHandedBackAfterALostElection(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3})
	client := s.attach(0, sim.AnyInstance)
	s.Kill(0)
	s.call(client, toy.Job{})
	s.must(client.Close())
	s.Restart(0)
	s.must(s.RunFor(150 * time.Millisecond))
	s.Mute(0)
	s.must(s.RunFor(200 * time.Millisecond))
	s.Heal()
	s.must(s.RunUntil(s.Whole))
}
