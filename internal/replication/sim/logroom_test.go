package sim_test

import (
	"runtime"
	"testing"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// TestChaosWithNoRoomForLogs is TestChaos where checkpoints wait for nobody, and backups soon refuse entries.
func TestChaosWithNoRoomForLogs(t *testing.T) {
	t.Parallel()
	usual := runtime.NumCPU() + 4
	if testing.Short() {
		usual = 2
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) {
		kernels := []int{8, 3, 9, 5, 3}[seed%5]
		return chaosOn(sim.Options{
			Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf,
			Unsynced: seed%4 != 0, FarApart: seed%4 == 2, Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 3), LogRoom: 1,
		})
	})
}
