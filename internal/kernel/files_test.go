package kernel_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/vm"
	"rookery/internal/sim"
)

// TestFiles runs the guest tests of the file tree with messages delayed at random, and in every other
// run with instances failing. Each case removes what it made, and then nothing may be left of it.
func TestFiles(t *testing.T) {
	for _, subject := range []string{"files", "names", "locks"} {
		eachCase(t, subject, 2, useFiles)
	}
}

func useFiles(guest *program, name string, seed uint64, round int) error {
	kernels := 3 + round%5
	chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, round%3*1000)})
	defer chip.Close()
	finish, err := startExpecting(chip, "", name)
	if err != nil {
		return err
	}
	if round%2 == 1 {
		chip.Chaos(time.Second)
	}
	if err := errors.Join(finish(), chip.RunFor(time.Second)); err != nil {
		return fmt.Errorf("%w\n%s", err, threadsOf(nodesOf(chip, kernels)))
	}
	for _, n := range nodesOf(chip, kernels) {
		if left, used := fs.Leftovers(n), vm.Of(n).Used(); left != 0 || used != 0 {
			return fmt.Errorf("kernel %d is left with %d records of files, and %d bytes of frames", n.ID, left, used)
		}
	}
	return nil
}
