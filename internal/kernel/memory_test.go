package kernel_test

import (
	"fmt"
	"testing"
	"time"

	"rookery/internal/kernel/vm"
	"rookery/internal/replication/sim"
)

// TestMemoryOnWideChips runs the guest cases whose protocols need more kernels than TestInvariants has, with
// an audit every so often, and in every other run with instances failing.
func TestMemoryOnWideChips(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		subject, name string
		kernels       int
	}{
		{"futex", "crowd_meets_at_a_barrier", 16},
		{"memory", "many_small_regions_are_seen_as_they_are_now", 8},
		{"memory", "remap_moves_into_what_another_cpu_mapped", 4},
		{"memory", "truncation_takes_private_copies_away", 4},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			guest := compile(t, "../../guest/tests/"+c.subject+".c")
			eachSeed(t, 1, func(seed uint64) error { return auditCase(guest, c.name, c.kernels, seed) })
		})
	}
}

func auditCase(guest *program, name string, kernels int, seed uint64) error {
	var chip *sim.Chip
	steps, failing := 0, seed%2 == 0
	chip = sim.New(sim.Options{
		Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0),
		AfterStep: func() error {
			if steps++; failing || steps%16 != 0 {
				return nil // a kernel that is being replayed is not of the same moment as the others
			}
			return vm.Audit(nodesOf(chip, kernels))
		},
	})
	defer chip.Close()
	finish, err := startExpecting(chip, "", name)
	if err != nil {
		return err
	}
	if failing {
		chip.Chaos(time.Second)
	}
	if err := finish(); err != nil {
		return fmt.Errorf("%w\n%s", err, threadsOf(nodesOf(chip, kernels)))
	}
	return nil
}

func TestMemoryPolicies(t *testing.T) {
	t.Parallel()
	guest := compile(t, "../../guest/tests/numa.c")
	names := []string{"a_policy_follows_its_range", "shared_memory_has_one_policy_for_all"}
	eachSeed(t, 6, func(seed uint64) error { return communicate(guest, names[seed%2], seed, int(seed/2)) })
}
