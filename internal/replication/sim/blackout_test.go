package sim_test

import (
	"runtime"
	"testing"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// TestChaosWithBlackouts is TestChaos while the whole host loses power every second or so, also during a rollback and beside a bad disk.
func TestChaosWithBlackouts(t *testing.T) {
	t.Parallel()
	usual := 2*runtime.NumCPU() + 12
	if testing.Short() {
		usual = 6
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) {
		kernels := []int{8, 3, 9, 5, 3, 12, 2, 4, 8, 7, 1}[seed%11]
		return chaosOn(sim.Options{
			Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf, Gated: true, Blackouts: true,
			Frail: seed%4 == 0 && kernels > 2, Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 7),
		})
	})
}
