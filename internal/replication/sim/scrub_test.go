package sim_test

import (
	"slices"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

func (s *script) scrub(id int) {
	done := false
	s.Scrub(id, func() { done = true })
	s.must(s.RunUntil(func() bool { return done }))
}

// allSound restarts the chip, and wants every disk to be found good.
func (s *script) allSound(kernel int) {
	s.t.Helper()
	s.each(s.Restart)
	for _, id := range s.Layout().Seats(kernel) {
		if !slices.Contains(s.Status(id).Seating.Sound, kernel) {
			s.t.Errorf("instance %d's disk is bad, though it was up", id)
		}
	}
}

func TestDamageUnderARunningInstanceIsMended(t *testing.T) {
	onSmallAndLarge(t, func(t *testing.T, kernels int) {
		flip := func(data []byte) []byte { data[20] ^= 1; return data }
		for _, unsynced := range []bool{false, true} {
			for _, erased := range []bool{false, true} {
				for _, seats := range [][]int{{0}, {1}, {0, 1, 2}} {
					s, client := withCheckpoints(t, sim.Options{Kernels: kernels, Unsynced: unsynced})
					for _, seat := range seats {
						if id := s.Layout().Seats(0)[seat]; erased {
							s.Erase(id)
						} else {
							s.Damage(id, "", flip)
						}
					}
					s.each(s.scrub)
					s.must(s.RunUntil(s.Whole))
					s.each(s.Kill)
					s.allSound(0)
					s.expectCount(client, 21)
				}
			}
		}
	})
}

func TestALogIsMendedAtACleanStop(t *testing.T) {
	onSmallAndLarge(t, func(t *testing.T, kernels int) {
		s := begin(t, sim.Options{Kernels: kernels})
		s.call(s.attach(0, 0), toy.Job{})
		s.each(s.Erase)
		s.each(s.Stop)
		s.allSound(0)
	})
}

func TestGoodFilesAreNotMended(t *testing.T) {
	onSmallAndLarge(t, func(t *testing.T, kernels int) {
		for _, unsynced := range []bool{false, true} {
			s, _ := withCheckpoints(t, sim.Options{Kernels: kernels, Unsynced: unsynced})
			s.each(func(id int) {
				before := s.Files(id)
				s.scrub(id)
				s.must(s.RunFor(100 * time.Millisecond))
				for name := range before {
					if _, stays := s.Files(id)[name]; !stays {
						t.Errorf("instance %d has replaced %s", id, name)
					}
				}
			})
		}
	})
}

func TestALeaderWhoseDiskHangsIsTakenOver(t *testing.T) {
	t.Parallel()
	s, client := withCheckpoints(t, sim.Options{Kernels: 8})
	s.SetHung(0, true)
	for range 100 {
		s.call(client, toy.Job{Pages: 5, Cargo: make([]byte, 5000)})
	}
	s.SetHung(0, false)
	s.must(s.RunUntil(s.Whole))
}

// buggy panics once it has computed for a while.
type buggy struct {
	machine.Machine
	at uint64
}

func (m buggy) Run(target uint64) {
	if m.Machine.Run(target); m.Ticks() >= m.at {
		panic("a bug of the kernel")
	}
}

func TestAHaltedKernelIsSalvaged(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(12) {
		at := 300_000_000 + seed*7_000_000
		s := begin(t, sim.Options{Kernels: 3, Seed: seed, MayHalt: true, Factory: func(id int, send machine.Send) machine.Machine {
			return buggy{toy.Factory(3, false)(id, send), at}
		}})
		s.Unwatch()
		s.attach(0, 0).Send(forever.Encode())
		s.must(s.RunUntil(func() bool {
			return slices.ContainsFunc(s.Status(0).Kernels, func(k replica.KernelStatus) bool { return k.State == replica.Halted })
		}))
		if r := s.Salvage()[0]; r.Machine == nil || r.Machine.Ticks() < at/2 {
			t.Errorf("seed %d: all that is salvaged is %+v", seed, r)
		}
	}
}
