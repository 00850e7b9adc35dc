package kernel_test

import (
	"fmt"
	"os"
	"testing"

	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/replication/sim"
)

// TestDescriptorsInSimulation runs the guest tests of descriptors where messages are delayed by a seed,
// and where each kernel is also replayed, saved and loaded. No reference may be left at the end.
func TestDescriptorsInSimulation(t *testing.T) {
	t.Parallel()
	tooLong := map[string]bool{"large_transfers": true, "a_chain_of_100000": true, "huge_tables_harm_nobody_else": true}
	for _, subject := range []string{"descriptor", "poll", "capability"} {
		source := "../../guest/tests/" + subject + ".c"
		text, err := os.ReadFile(source)
		if err != nil {
			t.Fatal(err)
		}
		guest := compile(t, source)
		for _, match := range caseName.FindAllSubmatch(text, -1) {
			if name := string(match[1]); !tooLong[name] {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					eachSeed(t, 1, func(seed uint64) error { return simulateCase(guest, name, seed) })
				})
			}
		}
	}
}

func simulateCase(guest *program, name string, seed uint64) error {
	kernels := 2 + int(seed%4)
	chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, int(seed%3)*2000)})
	defer chip.Close()
	finish, err := startExpecting(chip, "", name)
	if err != nil {
		return err
	}
	return finishCleanly(chip, kernels, finish, func(n *node.Node) error {
		if left := caps.Leftovers(n); left != 0 {
			return fmt.Errorf("kernel %d is left with %d records of capabilities and tables", n.ID, left)
		}
		return nil
	})
}
