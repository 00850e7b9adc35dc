package kernel_test

import (
	"testing"

	"rookery/internal/replication/sim"
)

// TestCrossings is TestCommunication for what is under way while a file moves, a thread dies or a program is replaced.
func TestCrossings(t *testing.T) {
	t.Parallel()
	for _, subject := range []string{"moved", "wakes", "remains"} {
		eachCase(t, subject, 4, communicate)
	}
}

func TestARestartableSequenceIsNotOvertakenOnACrowdedPage(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/sequences.c")
	eachSeed(t, 1, func(seed uint64) error {
		const kernels = 12
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0)})
		defer chip.Close()
		finish, err := startExpecting(chip, "")
		if err != nil {
			return err
		}
		return finish()
	})
}
