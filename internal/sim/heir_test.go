package sim_test

import (
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/sim"
)

// A kernel with a large heap computes for 10 s. Whatever has become of its backups' checkpoints, a take-over replays little of that.
func TestTheSeatWithLeastToReplayTakesOver(t *testing.T) {
	const own, heir, spared = 0, 9, 10
	const computing, mostStall = 10 * time.Second, 3 * time.Second
	nothing, kill := func(*script) {}, func(s *script) { s.Kill(own) }
	for name, c := range map[string]struct{ before, fault func(*script) }{
		"a pause": {nothing, func(s *script) { s.Pause(own) }},
		"a kill": {nothing, func(s *script) {
			if s.DiskUse(heir) < 2*s.DiskUse(spared) {
				t.Errorf("the keepers have %d and %d bytes", s.DiskUse(heir), s.DiskUse(spared))
			}
			kill(s)
		}},
		"a kill, after the heir was long away": {func(s *script) { s.Pause(heir) }, func(s *script) {
			s.Resume(heir)
			kill(s)
		}},
		"a restart, and no checkpoint gets through": {func(s *script) { s.SlowCheckpoints(time.Hour, heir, spared) }, func(s *script) {
			kill(s)
			s.Restart(own)
		}},
	} {
		for _, opts := range []sim.Options{{}, {Ahead: true}, {Unsynced: true}, {Unsynced: true, Posted: true}} {
			opts.Kernels, opts.MaxLog = 9, 40<<10
			s := begin(t, opts)
			client := s.attach(0, 1)
			client.Send(forever.Encode())
			s.must(s.RunFor(2 * time.Second))
			c.before(s)
			s.call(client, toy.Job{Pages: 2000})
			s.must(s.RunFor(computing))
			began := s.Now()
			c.fault(s)
			s.call(client, toy.Job{Pages: 1})
			if stall := s.Now().Sub(began); stall > mostStall {
				t.Errorf("%s, with %+v: the kernel stood still for %v", name, opts, stall)
			}
			s.Close()
		}
	}
}
