package sim_test

import (
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// farApart is a chip with keepers whose frames each take a crossing.
func farApart(t *testing.T, opts sim.Options) (*script, *sim.Client) {
	opts.Kernels, opts.Unsynced = 8, true
	s := begin(t, opts)
	s.Delay(crossing)
	client := s.attach(0, 0)
	s.call(client, toy.Job{Hops: 100}) // so that every leader has chosen a keeper
	return s, client
}

const crossing = time.Millisecond

func TestAHopIsTwoCrossings(t *testing.T) {
	t.Parallel()
	const hops = 200
	crossings := func(ahead bool) float64 {
		s, client := farApart(t, sim.Options{Ahead: ahead})
		return float64(s.timeOf(client, toy.Job{Hops: hops})) / float64(hops*crossing)
	}
	with, without := crossings(true), crossings(false)
	t.Logf("%.1f crossings, and %.1f with no running ahead", with, without)
	if with > without*3/4 {
		t.Error("running ahead should save a third")
	}
}

// Whoever has just acted is lost, after each event of a job that visits three kernels: a leader that has run ahead, a keeper
// that has escorted its message, or the receiver. The cut comes first, so that what it has just sent may be lost too.
func TestALossAtEachStepOfRunningAhead(t *testing.T) {
	t.Parallel()
	for events, answered := 0, false; !answered; events++ {
		for _, lose := range []func(*script, int){(*script).kill, (*script).cutThenWipe} {
			s, client := farApart(t, sim.Options{Ahead: true})
			client.OnMessage = func([]byte) { answered = true }
			client.Send(toy.Job{Hops: 2}.Encode())
			if victim, acted := s.lastToAct(events); acted && !answered {
				client.OnMessage = nil
				lose(s, victim)
				if count := s.answer(client); count != 2 {
					t.Fatalf("after a loss of %d at event %d the kernel counts %d jobs of 2", victim, events, count)
				}
				s.must(s.RunFor(2 * time.Second))
				s.must(s.RunUntil(s.Whole))
			}
			s.Close()
		}
	}
}

// lastToAct lets so many events pass, and returns the instance that handled the next.
func (s *script) lastToAct(events int) (id int, acted bool) {
	for range events {
		s.Step()
	}
	var before []int
	s.each(func(id int) { before = append(before, s.Handled(id)) })
	s.Step()
	for id := range before {
		if s.Handled(id) != before[id] {
			return id, true
		}
	}
	return 0, false
}

func (s *script) kill(id int) {
	s.Kill(id)
	s.After(time.Second, func() { s.Restart(id) })
}

func (s *script) cutThenWipe(id int) {
	s.Cut(id)
	s.After(time.Second, func() {
		s.Wipe(id)
		s.Heal()
		s.Restart(id)
	})
}
