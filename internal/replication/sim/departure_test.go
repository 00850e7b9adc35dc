package sim_test

import (
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

func (s *script) hasExpiredAClient() bool {
	m := s.Machine(0)
	return m != nil && m.Counters().UnknownCalls == 1
}

func TestAClientThatDiesAroundATakeOverExpiresSoon(t *testing.T) {
	t.Parallel()
	// The client dies so long after its kernel's instance, which is restarted after three seconds.
	for _, after := range []time.Duration{-time.Second, 0, time.Millisecond, 2 * time.Second, 2900 * time.Millisecond, 3100 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			s := begin(t, sim.Options{Kernels: 3, Patience: 15 * time.Second})
			client := s.attach(0, sim.AnyInstance)
			s.must(s.RunFor(time.Second))
			s.After(time.Second+after, client.Die)
			s.must(s.RunFor(time.Second))
			s.Kill(0)
			s.must(s.RunFor(3 * time.Second))
			s.Restart(0)
			s.must(s.RunUntil(s.hasExpiredAClient))
		})
	}
}

// The client talks through an instance that is paused, so nobody sees a socket close.
func TestTakeOversDoNotRestartTheCountOfAClientsSilence(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 5, Patience: time.Minute})
	client := s.attach(0, 4)
	silence := func(rounds int) {
		s.Pause(4)
		for range rounds {
			s.must(s.RunFor(17 * time.Second))
			s.Kill(0)
			s.must(s.RunFor(time.Second))
			s.Restart(0)
		}
		s.must(s.RunFor(2 * time.Second))
	}
	for range 2 { // but the client's word does
		silence(6)
		s.Resume(4)
		s.call(client, toy.Job{})
	}
	if silence(11); !s.hasExpiredAClient() {
		t.Error("the client has not expired")
	}
}
