package sim_test

import (
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// fanning is a chip whose mail goes through fans: of two keepers for an even seed, and of four for an odd one.
func fanning(seed uint64) sim.Options {
	return sim.Options{Kernels: 10, Hosts: 5, Failures: 1 + int(seed%2), FarApart: true, Seed: seed}
}

// One keeper fewer than a quorum sync an entry and pass its mail on. Their disks are then lost, and so is the leader's power.
func TestMailThatTooFewKeepersHaveSynced(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(6) {
		opts := fanning(seed)
		s, client := crossed(t, opts)
		s.call(client, toy.Job{})
		keepers := s.Layout().Seats(0)[1:]
		for _, deaf := range keepers[opts.Failures:] {
			s.CutLink(0, deaf)
		}
		client.Send(toy.Job{Hops: 2}.Encode())
		s.must(s.RunFor(30 * crossing)) // the leader does not yet turn to its own disk
		s.LosePower(0)
		for _, id := range keepers[:opts.Failures] {
			s.Wipe(id)
		}
		s.Heal()
		s.each(s.Restart)
		if count := s.answer(client); count != 3 {
			t.Fatalf("seed %d: the kernel counts %d jobs of 3", seed, count)
		}
		s.call(client, toy.Job{Hops: 100})
		s.Close()
	}
}

// Mail of which a copy is lost is repeated, long before its receiver would be poked.
func TestMailGoesRoundALostKeeperOfAFan(t *testing.T) {
	t.Parallel()
	const most = 200 * time.Millisecond
	for seed := range seeds.Each(8) {
		s, client := crossed(t, fanning(seed))
		[]func(int){s.Pause, s.Kill}[seed/2%2](s.Layout().Seats(0)[1+seed/4%2])
		for range 5 {
			if took := s.timeOf(client, toy.Job{Hops: 1}); took > 2*most {
				t.Errorf("seed %d: there and back took %v", seed, took)
			}
		}
		s.Close()
	}
}

// As TestALossAtEachStepOfRunningAhead, where the loss of a process is the loss of all that it has not synced.
func TestALossAtEachStepOfAFan(t *testing.T) {
	t.Parallel()
	losePower := func(s *script, id int) {
		s.LosePower(id)
		s.After(time.Second, func() { s.Restart(id) })
	}
	for seed := range uint64(2) {
		for events, answered := 0, false; !answered; events++ {
			for _, lose := range []func(*script, int){losePower, (*script).cutThenWipe} {
				s, client := crossed(t, fanning(seed))
				client.OnMessage = func([]byte) { answered = true }
				client.Send(toy.Job{Hops: 1}.Encode())
				if victim, acted := s.lastToAct(events); acted && !answered {
					client.OnMessage = nil
					lose(s, victim)
					if count := s.answer(client); count != 2 {
						t.Fatalf("seed %d: after a loss of %d at event %d the kernel counts %d jobs of 2", seed, victim, events, count)
					}
					s.must(s.RunFor(2 * time.Second))
					s.must(s.RunUntil(s.Whole))
				}
				s.Close()
			}
		}
	}
}

// Frames and syncs vary, so the last of three copies is still a little later than the third of four.
func TestMailDoesNotWaitForTheSlowestOfFourKeepers(t *testing.T) {
	t.Parallel()
	for seat := 1; seat <= 4; seat++ {
		s, client := crossed(t, fanning(1))
		job := toy.Job{Hops: 100}
		usual := s.timeOf(client, job)
		s.DelayFrom(20*crossing, s.Layout().Seats(0)[seat])
		if took := s.timeOf(client, job); took > 2*usual {
			t.Errorf("with seat %d slow a job takes %v, and otherwise %v", seat, took, usual)
		}
		s.Close()
	}
}

// Some kernels have lost a keeper, and others have stand-ins. Their leaders' own disks make up the fans.
func TestAHopTakesNoLongerWithAHostLost(t *testing.T) {
	t.Parallel()
	const hops = 200
	for _, failures := range []int{1, 2} {
		s, client := crossed(t, sim.Options{Kernels: 10, Hosts: 5, Failures: failures, FarApart: true})
		for id := range s.Layout().Instances() {
			if s.Layout().HostOf(id) == 4 {
				s.Kill(id)
			}
		}
		s.call(client, toy.Job{Hops: hops})
		if got := float64(s.timeOf(client, toy.Job{Hops: hops})) / float64(hops*crossing); got > 2.5 {
			t.Errorf("bearing %d: a hop takes %.2f crossings, and 2 would do", failures, got)
		}
		s.Close()
	}
}
