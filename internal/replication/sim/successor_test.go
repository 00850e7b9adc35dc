package sim_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// A kernel with a large heap computes for 10 s. Whatever has become of its backups' checkpoints, a take-over replays little of that.
func TestTheSeatWithLeastToReplayTakesOver(t *testing.T) {
	const own, successor, spared = 0, 9, 10
	const computing, mostStall = 10 * time.Second, 3 * time.Second
	nothing, kill := func(*script) {}, func(s *script) { s.Kill(own) }
	for name, c := range map[string]struct{ before, fault func(*script) }{
		"a pause": {nothing, func(s *script) { s.Pause(own) }},
		"a kill": {nothing, func(s *script) {
			if s.DiskUse(successor) < 2*s.DiskUse(spared) {
				t.Errorf("the keepers have %d and %d bytes", s.DiskUse(successor), s.DiskUse(spared))
			}
			kill(s)
		}},
		"a kill, after the heir was long away": {func(s *script) { s.Pause(successor) }, func(s *script) {
			s.Resume(successor)
			kill(s)
		}},
		"a restart, and no checkpoint gets through": {func(s *script) { s.SlowCheckpoints(time.Hour, successor, spared) }, func(s *script) {
			kill(s)
			s.Restart(own)
		}},
	} {
		for _, opts := range []sim.Options{{}, {FarApart: true}, {Unsynced: true}} {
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

// A checkpoint of 32 chunks crosses a network on which each takes 100 ms, and some are lost, repeated or overtaken.
func TestChunksTravelSideBySideBetweenHosts(t *testing.T) {
	const chunkTime, oneByOne = 100 * time.Millisecond, 3200 * time.Millisecond
	cargo := make([]byte, 8<<20)
	rand.NewChaCha8([32]byte{}).Read(cargo)
	for seed := range seeds.Each(4) {
		s := begin(t, sim.Options{Kernels: 3, Hosts: 3, Seed: seed, Lossy: seed > 0})
		s.attach(0, 0).Send(toy.Job{Sleep: int64(time.Hour), Cargo: cargo}.Encode())
		s.must(s.RunFor(5 * time.Second))
		s.SlowCheckpoints(chunkTime, 2)
		s.Wipe(2)
		s.Restart(2)
		began := s.Now()
		s.must(s.RunUntil(s.Whole))
		if took := s.Now().Sub(began); took > oneByOne*3/4 || s.DiskUse(2) < len(cargo) {
			t.Errorf("seed %d: a seat with an empty disk took %v to get %d bytes", seed, took, s.DiskUse(2))
		}
		s.Close()
	}
}
