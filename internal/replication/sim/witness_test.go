package sim_test

import (
	"testing"
	"time"

	"rookery/internal/replication/sim"
)

func TestAKeepersSecondPauseStopsNoKernel(t *testing.T) {
	t.Parallel()
	const step = 500 * time.Millisecond
	for _, keeper := range []int{keeperA, keeperB} {
		s := begin(t, sim.Options{Kernels: 8})
		s.attach(0, 0).Send(forever.Encode())
		for pause := range 2 {
			s.must(s.RunFor(time.Second))
			s.Pause(keeper)
			for i := range time.Duration(10) {
				if s.ticksIn(0, step) == 0 {
					t.Errorf("the kernel stands still, %v into pause %d of keeper %d", i*step, pause+1, keeper)
				}
			}
			s.Resume(keeper)
		}
	}
}
