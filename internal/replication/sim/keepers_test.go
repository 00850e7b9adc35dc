package sim_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

// runningApartFrom counts the kernels that run on other instances than these.
func (s *script) runningApartFrom(lost []int) int {
	running := map[int]bool{}
	s.each(func(id int) {
		for _, k := range s.Status(id).Kernels {
			if k.State == replica.Running && !slices.Contains(lost, id) {
				running[k.ID] = true
			}
		}
	})
	return len(running)
}

// The largest minority of the kernels' own instances is killed or cut off, and stays so. Most of those kernels are idle.
func TestAnyMinorityIsTakenOver(t *testing.T) {
	t.Parallel()
	const kernels = 64
	for seed := range seeds.Each(20) {
		s := begin(t, sim.Options{Kernels: kernels, Seed: seed, Unsynced: seed%4 < 2})
		client := s.attach(0, sim.AnyInstance)
		s.call(client, toy.Job{Hops: 300, Pages: 3})
		s.must(s.RunFor(2 * time.Second))
		lost := rand.New(rand.NewPCG(seed, 5)).Perm(kernels)[:(kernels-1)/2]
		if seed%2 == 0 {
			s.Cut(lost...)
		} else {
			for _, id := range lost {
				s.Kill(id)
			}
		}
		client.Send(toy.Job{Hops: 300}.Encode())
		s.must(s.RunFor(10 * time.Second))
		if running := s.runningApartFrom(lost); running != kernels {
			t.Fatalf("seed %d: ten seconds after %v were lost, only %d kernels run", seed, lost, running)
		}
		if count := s.answer(client); count != 2 {
			t.Fatalf("seed %d: the kernel counts %d jobs of 2", seed, count)
		}
		s.Heal()
		s.each(s.Restart)
		s.must(s.RunUntil(s.Whole))
		s.Close()
	}
}

// copyOfKernel is a machine that tells whether it has been closed.
type copyOfKernel struct {
	machine.Machine
	closed bool
}

func (c *copyOfKernel) Close() {
	c.closed = true
	c.Machine.Close()
}

// Keepers replay while they probe. Those copies are dropped if the leader answers after all, and otherwise one of them runs on.
func TestKeepersStandByWarm(t *testing.T) {
	t.Parallel()
	const kernels = 8
	for seed := range seeds.Each(10) {
		var copies []*copyOfKernel
		s := begin(t, sim.Options{Kernels: kernels, Seed: seed, Shadows: toy.Factory(kernels, false), Factory: func(id int, send machine.Send) machine.Machine {
			c := &copyOfKernel{Machine: toy.Factory(kernels, false)(id, send)}
			if id == 0 {
				copies = append(copies, c)
			}
			return c
		}})
		client := s.attach(0, sim.AnyInstance)
		count := s.call(client, toy.Job{Hops: 20, Pages: 3})
		for takeovers, then := range []func(){func() { s.Resume(0) }, func() {}} {
			s.Pause(0)
			client.Send(toy.Job{}.Encode())
			copies = nil
			s.must(s.RunUntil(func() bool { return len(copies) == 2 }))
			if s.runningApartFrom([]int{0}) == kernels {
				t.Fatalf("seed %d: the replay began only with the take-over", seed)
			}
			standbys := slices.Clone(copies)
			then()
			if count++; s.answer(client) != count {
				t.Fatalf("seed %d: the kernel does not count %d jobs", seed, count)
			}
			s.must(s.RunFor(time.Second))
			if left := slices.DeleteFunc(standbys, func(c *copyOfKernel) bool { return c.closed }); len(left) != takeovers {
				t.Fatalf("seed %d: %d standbys are left after %d take-overs", seed, len(left), takeovers)
			}
		}
		s.Close()
	}
}

// A leader that ails goes on until a keeper has replayed its log, and that copy then runs on.
func TestAnAilingLeaderIsOustedWarm(t *testing.T) {
	t.Parallel()
	const kernels = 9
	for seed := range seeds.Each(5) {
		var copies []*copyOfKernel
		s := begin(t, sim.Options{Kernels: kernels, Hosts: 3, Seed: seed, Shadows: toy.Factory(kernels, false), Factory: func(id int, send machine.Send) machine.Machine {
			c := &copyOfKernel{Machine: toy.Factory(kernels, false)(id, send)}
			if id == 0 {
				copies = append(copies, c)
			}
			return c
		}})
		s.call(s.attach(0, sim.AnyInstance), toy.Job{Hops: 20, Pages: 3})
		copies = nil
		s.SetAiling(0)
		s.must(s.RunUntil(func() bool { return len(copies) > 0 }))
		if len(s.Status(0).Kernels) == 0 {
			t.Fatalf("seed %d: the replay began only when the leader had been ousted", seed)
		}
		s.must(s.RunFor(5 * time.Second))
		if left := slices.DeleteFunc(copies, func(c *copyOfKernel) bool { return c.closed }); len(left) != 1 || s.runningApartFrom([]int{0, 3, 6}) != kernels {
			t.Fatalf("seed %d: %d copies are left, and %d kernels run on other hosts", seed, len(left), s.runningApartFrom([]int{0, 3, 6}))
		}
		s.Close()
	}
}
