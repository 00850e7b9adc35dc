package sim_test

import (
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// farApart is a chip with keepers whose frames each take a crossing.
func farApart(t *testing.T, opts sim.Options) (*script, *sim.Client) {
	opts.Kernels, opts.Unsynced = 8, true
	return crossed(t, opts)
}

// crossed is any chip whose frames do.
func crossed(t *testing.T, opts sim.Options) (*script, *sim.Client) {
	s := begin(t, opts)
	s.Delay(crossing)
	client := s.attach(0, 0)
	s.call(client, toy.Job{Hops: 100}) // so that every leader has chosen a keeper
	return s, client
}

const crossing = time.Millisecond

// A message passes as many relays as a quorum needs, and its receiver is the last of them if it has a seat.
func TestAHopTakesTheFewestCrossings(t *testing.T) {
	t.Parallel()
	const hops = 200
	for _, k := range []struct {
		opts      sim.Options
		crossings float64
	}{
		{sim.Options{Kernels: 8, Unsynced: true, FarApart: true}, 2},
		{sim.Options{Kernels: 8, Unsynced: true}, 2},
		{sim.Options{Kernels: 8, Gated: true}, 2},
		{sim.Options{Kernels: 8}, 2},
		{sim.Options{Kernels: 12, Hosts: 4, FarApart: true}, 2},
		{sim.Options{Kernels: 10, Hosts: 5, Failures: 2, FarApart: true}, 2},
		{sim.Options{Kernels: 2, Unsynced: true}, 1},
		{sim.Options{Kernels: 3, Gated: true}, 1},
		{sim.Options{Kernels: 3}, 1},
		{sim.Options{Kernels: 5, Gated: true}, 2},
		{sim.Options{Kernels: 7, Gated: true}, 3},
	} {
		s, client := crossed(t, k.opts)
		if got := float64(s.timeOf(client, toy.Job{Hops: hops})) / float64(hops*crossing); got > k.crossings*9/8 {
			t.Errorf("%+v: a hop takes %.2f crossings, and %v would do", k.opts, got, k.crossings)
		}
	}
}

// Mail that is inside a relay when that stops is repeated without it, long before its receiver would be poked.
func TestMailGoesRoundALostRelay(t *testing.T) {
	t.Parallel()
	const hops, most = 100, 150 * time.Millisecond
	for seed := range seeds.Each(8) {
		s := begin(t, sim.Options{Kernels: 8, Unsynced: true, Seed: seed})
		client := s.attach(0, 0)
		s.call(client, toy.Job{Hops: hops})
		usual := s.timeOf(client, toy.Job{Hops: hops})
		lose := []func(int){s.Pause, s.Kill}[seed/2%2]
		s.After(usual/3, func() { lose(keeperA + int(seed%2)) })
		// Each of the four kernels that it relays for finds out by itself.
		if took := s.timeOf(client, toy.Job{Hops: hops}); took > 2*usual+2*most {
			t.Errorf("seed %d: the job took %v, and %v with both keepers", seed, took, usual)
		}
	}
}

// Whoever has just acted is lost, after each event of a job that visits three kernels: a leader that has run ahead, a keeper
// that has relayed its message, or the receiver. The cut comes first, so that what it has just sent may be lost too.
func TestALossAtEachStepOfRunningAhead(t *testing.T) {
	t.Parallel()
	for events, answered := 0, false; !answered; events++ {
		for _, lose := range []func(*script, int){(*script).kill, (*script).cutThenWipe} {
			s, client := farApart(t, sim.Options{FarApart: true})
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

// Kernels with slack ship on one lane, and on another for urgent mail. So appends overtake each other, and some are lost.
func TestAppendsOutOfTurn(t *testing.T) {
	t.Parallel()
	const kernels, jobs = 8, 60
	for seed := range seeds.Each(12) {
		s := begin(t, sim.Options{Kernels: kernels, Seed: seed, Gated: true, Lossy: true, Factory: hurryingFactory(kernels, func(int) bool { return true })})
		client := s.attach(0, 0)
		for i := range jobs {
			s.After(time.Duration(i)*time.Millisecond, func() { client.Send(toy.Job{Hops: 40}.Encode()) })
		}
		for i := range uint64(jobs) {
			if count := s.answer(client); count != i+1 {
				t.Fatalf("seed %d: the kernel counts %d jobs of %d", seed, count, i+1)
			}
		}
		s.Close()
	}
}

// A leader that was cut off comes back after each of the last events of its successor's election, and is given work. The successor
// is then cut off. So the third seat may have voted, and have heard nothing since.
func TestALeaderReturnsAtEachStepOfAnElection(t *testing.T) {
	t.Parallel()
	const successor = 1
	cutOff := func() (*script, *sim.Client) {
		s, client := crossed(t, sim.Options{Kernels: 3, Unsynced: true})
		other := s.attach(0, successor)
		s.Pause(successor) // so that the third seat is shipped each window
		s.call(client, toy.Job{})
		s.must(s.RunFor(100 * time.Millisecond))
		s.call(client, toy.Job{})
		s.Resume(successor)
		s.must(s.RunFor(500 * time.Millisecond))
		s.Cut(0)
		other.Send(toy.Job{}.Encode()) // which has the backups probe
		s.Pause(2)                     // so that it is not the first to stand
		s.After(800*time.Millisecond, func() { s.Resume(2) })
		return s, client
	}
	elected := 0
	s, _ := cutOff()
	s.must(s.RunUntil(func() bool { elected++; return len(s.Status(successor).Kernels) == 2 }))
	for events := elected - 15; events <= elected; events++ {
		s, client := cutOff()
		for range events {
			s.Step()
		}
		s.Heal()
		s.Cut(successor)
		s.After(time.Second, s.Heal)
		s.call(client, toy.Job{})
		s.must(s.RunFor(4 * time.Second))
		if count := s.call(client, toy.Job{}); count != 6 {
			t.Fatalf("after %d events of %d the kernel counts %d jobs of 6", events, elected, count)
		}
		s.Close()
	}
}

// An entry is lost on its way to the keepers, and its mail is not. Then its leader is lost with its disk.
func TestMailWhoseEntryIsLost(t *testing.T) {
	t.Parallel()
	const computes = 2 * crossing
	for seed := range seeds.Each(6) {
		s, client := farApart(t, sim.Options{Seed: seed})
		s.CutLink(0, keeperA)
		s.CutLink(0, keeperB)
		client.Send(toy.Job{Hops: 2, Ticks: uint64(computes)}.Encode())
		ran := s.Status(0).Kernels[0].Counters
		s.must(s.RunUntil(func() bool { return s.Status(0).Kernels[0].Counters.Instructions > ran.Instructions }))
		s.Heal()
		s.must(s.RunUntil(func() bool { return s.Status(0).Kernels[0].Counters.Messages > ran.Messages }))
		s.cutThenWipe(0)
		if count := s.answer(client); count != 2 {
			t.Fatalf("seed %d: the kernel counts %d jobs of 2", seed, count)
		}
		s.must(s.RunUntil(s.Whole))
		s.call(client, toy.Job{Hops: 200})
		s.Close()
	}
}

// The leader and its mail's receiver are cut off together, and are no quorum.
func TestAMinorityCommitsNoMail(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(16) {
		s, client := crossed(t, sim.Options{Kernels: 5, Unsynced: true, Seed: seed})
		other := s.attach(0, 2)
		s.Cut(0, 1)
		client.Send(toy.Job{Hops: 2}.Encode())
		s.call(other, toy.Job{Hops: 50}) // once the others have taken both over
		s.Heal()
		if count := s.answer(client); count != 3 {
			t.Fatalf("seed %d: the kernel counts %d jobs of 3", seed, count)
		}
		s.Close()
	}
}

// A chip of up to seven kernels has no roll calls. There a leader stops because nothing commits. Its jobs mostly sleep, or else a checkpoint would stop it.
func TestASmallMinorityStopsRunningAhead(t *testing.T) {
	t.Parallel()
	for _, kernels := range []int{3, 5, 7} {
		s := begin(t, sim.Options{Kernels: kernels, Gated: true})
		client := s.attach(0, 0)
		for i := range 100 {
			client.Send(toy.Job{Sleep: int64(i) * int64(50*time.Millisecond), Ticks: 1000}.Encode())
		}
		s.must(s.RunFor(500 * time.Millisecond))
		s.Cut([]int{0, 1, 2}[:kernels/2]...)
		s.must(s.RunFor(time.Second))
		ran := func() uint64 { return s.Status(0).Kernels[0].Counters.Instructions } // the majority's copy runs on
		before := ran()
		s.must(s.RunFor(3 * time.Second))
		if ticks := ran() - before; ticks != 0 {
			t.Errorf("the minority side of %d kernels ran %d ticks more than a second after the cut", kernels, ticks)
		}
	}
}

// Kernels first write to one whose own instance has long been dead. It is their relay that is refused.
func TestMailFindsAKernelThatHasMoved(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(8) {
		s := begin(t, sim.Options{Kernels: 3 + int(seed%4), Unsynced: true, Seed: seed})
		client := s.attach(2, 2)
		s.call(client, toy.Job{})
		s.Kill(0)
		s.must(s.RunFor(5 * time.Second))
		if took := s.timeOf(client, toy.Job{Hops: 30}); took > 200*time.Millisecond {
			t.Errorf("seed %d: the job took %v", seed, took)
		}
	}
}
