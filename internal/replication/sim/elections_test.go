package sim_test

import (
	"slices"
	"testing"
	"time"

	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

// Far seats stand late, and so depose the first winner, whose log is then too long for them to win.
func TestAnElectionThatNobodyWinsIsSoonHeldAgain(t *testing.T) {
	t.Parallel()
	const kernels, lost, step, longest = 20, 0, 10 * time.Millisecond, 600 * time.Millisecond
	eachSeedAtOnce(t, 36, func(t *testing.T, seed uint64) {
		opts := forTwoFailures(seed, kernels, 5)
		opts.Lossy, opts.Turns = false, false
		s := begin(t, opts)
		s.must(s.RunUntil(s.Whole))
		layout := s.Layout()
		var orphans, others, far []int
		s.each(func(id int) {
			if host := layout.HostOf(id); host == lost && id < kernels {
				orphans = append(orphans, id)
				s.attach(id, sim.AnyInstance).Send(forever.Encode())
			} else if host != lost {
				others = append(others, id)
			}
			if layout.HostOf(id) == 1+int(seed%4) {
				far = append(far, id)
			}
		})
		s.Delay(2 * time.Millisecond)
		s.DelayFrom(time.Duration(2+seed%7*3)*time.Millisecond, far...)
		s.must(s.RunFor(time.Second))
		s.CutHost(lost)
		ledAt := map[int]time.Time{}
		for range 4 * time.Second / step {
			s.must(s.RunFor(step))
			for _, kernel := range orphans {
				isIt := func(k replica.KernelStatus) bool { return k.ID == kernel }
				if slices.ContainsFunc(others, func(id int) bool { return slices.ContainsFunc(s.Status(id).Kernels, isIt) }) {
					ledAt[kernel] = s.Now()
				} else if at, was := ledAt[kernel]; was && s.Now().Sub(at) > longest {
					t.Fatalf("kernel %d has had a stand-in, and none for %v", kernel, s.Now().Sub(at))
				}
			}
		}
		if len(ledAt) != len(orphans) {
			t.Errorf("of kernels %v, these have had stand-ins: %v", orphans, ledAt)
		}
	})
}
