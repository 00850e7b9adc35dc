package sim_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replica"
	"rookery/internal/seeds"
	"rookery/internal/sim"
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
