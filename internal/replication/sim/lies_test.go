package sim_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
	"rookery/internal/replication/wire/wiretest"
)

// TestNoLieIndexesPastATable repeats frames with one number changed, under faults, so that those of joins, recoveries and checkpoints
// are among them. A lie is believed: a kernel may halt, or an assertion fail. But a number that names nothing must not be used.
func TestNoLieIndexesPastATable(t *testing.T) {
	t.Parallel()
	usual := 600
	if testing.Short() {
		usual = 20
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (frames int, err error) {
		kernels := []int{3, 3, 5, 8, 3, 4, 9}[seed%7]
		chip := sim.New(sim.Options{
			Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf, MayHalt: true,
			Unsynced: seed%3 == 0, Gated: seed%3 == 1, FarApart: seed%6 == 2, MaxLog: 2000 << (seed % 4),
		})
		defer chip.Close()
		if _, err := startLoad(chip, seed, kernels); err != nil {
			return 0, err
		}
		// Rare kinds are lied about as often as common ones. Each seed spares most kinds, or the first lies would end every run.
		r, seen := rand.New(rand.NewPCG(seed, 4)), map[byte]int{}
		kinds := r.Uint64() & r.Uint64() & r.Uint64()
		chip.Unwatch()
		chip.Lie(func(frame []byte) []byte {
			if seen[frame[0]]++; kinds>>(frame[0]%64)&1 == 0 || r.IntN(seen[frame[0]]) > 100 {
				return nil
			}
			return wiretest.Bend(r, frame)
		})
		defer func() {
			if p, ok := recover().(runtime.Error); ok {
				err = fmt.Errorf("seed %d: %w\n%s", seed, p, debug.Stack())
			}
			frames = chip.Frames()
		}()
		const stormy = 5 * time.Second
		chip.Chaos(stormy)
		for end := chip.Now().Add(stormy); chip.Now().Before(end) && chip.Frames() < 100_000 && (chip.Step() || chip.Err() != nil); {
			chip.GoOn()
		}
		return 0, nil
	})
}
