package sim_test

import (
	"fmt"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/replication/sim"
)

// What waited out one pause comes back as a long round trip, and stretches every timeout. The next pause must stop no bystander for that.
func TestPausesInARowStopNoOtherKernel(t *testing.T) {
	t.Parallel()
	const step, bystander = 250 * time.Millisecond, 2
	for _, rest := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second} {
		for _, keeper := range []int{keeperA, keeperB} {
			t.Run(fmt.Sprint(rest, "/", keeper), func(t *testing.T) {
				t.Parallel()
				for seed := range seeds.Each(1) {
					s := begin(t, sim.Options{Kernels: 8, Seed: seed})
					for _, kernel := range []int{bystander, 6, 0, 5, 1} {
						s.attach(kernel, kernel).Send(forever.Encode())
					}
					s.must(s.RunFor(time.Second))
					for _, blocked := range []int{6, 0, 5, 1} {
						s.Pause(blocked)
						s.Pause(keeper)
						for i := range time.Duration(26) {
							if s.ticksIn(bystander, step) == 0 {
								t.Errorf("seed %d: it stands still, %v into the pause of kernel %d", seed, i*step, blocked)
							}
						}
						s.Resume(blocked)
						s.Resume(keeper)
						s.must(s.RunFor(rest))
					}
				}
			})
		}
	}
}
