package sim_test

import (
	"fmt"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// As TestTheOnlyCopyOfAChunkRots, but nobody may vote, and the damaged disk has the greatest log.
func TestARecoveryPassesOverTheOnlyCopyOfAChunkThatHasRotted(t *testing.T) {
	t.Parallel()
	for _, kernels := range []int{3, 5, 8} {
		for _, end := range []string{"stopped", "killed", "without power"} {
			t.Run(fmt.Sprint(kernels, " ", end), func(t *testing.T) {
				t.Parallel()
				for seed := range seeds.Each(3) {
					gated := end == "without power"
					s := begin(t, sim.Options{Kernels: kernels, Seed: seed, Gated: gated, Blackouts: gated, Factory: toy.ChunkingFactory(kernels)})
					client := s.attach(0, sim.AnyInstance)
					s.SlowCheckpoints(time.Minute, s.Layout().Seats(0)[1:]...)
					s.makeChunks(client, 3)
					s.must(s.RunFor(5 * time.Second))
					count := s.call(client, toy.Job{})
					switch end {
					case "stopped":
						s.each(s.Stop)
					case "killed":
						s.each(s.Kill)
					default:
						s.Blackout()
					}
					s.Damage(0, "k0.chunk.", func(data []byte) []byte { return make([]byte, len(data)) })
					s.SlowCheckpoints(0)
					s.must(s.RunFor(time.Minute))
					if gated {
						s.must(s.PowerOn())
					} else {
						s.each(s.Restart)
					}
					s.must(s.RunUntil(s.Whole))
					s.expectCount(s.attach(0, sim.AnyInstance), count+1)
					s.settleChunks()
				}
			})
		}
	}
}
