package sim_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"rookery/internal/machine"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

const heavyHeap = 64 << 20

// heavy says that it holds much memory.
type heavy struct{ *toy.Machine }

func (h heavy) Hints() machine.Hints {
	hints := h.Machine.Hints()
	hints.Size = heavyHeap
	return hints
}

func withHeavy(kernels int, which ...int) machine.Factory {
	usual := toy.Factory(kernels, false)
	return func(id int, send machine.Send) machine.Machine {
		m := usual(id, send)
		if slices.Contains(which, id) {
			return heavy{m.(*toy.Machine)}
		}
		return m
	}
}

// standIn returns the host that leads kernel 0, other than its own instance, and what it says of it.
func (s *script) standIn() (host int, _ replica.KernelStatus) {
	for _, id := range s.Layout().Seats(0)[1:] {
		for _, k := range s.Status(id).Kernels {
			if k.ID == 0 {
				return s.Layout().HostOf(id), k
			}
		}
	}
	return -1, replica.KernelStatus{}
}

// Each host has room for one heavy kernel. A kernel whose instance fails runs on a host that has none, or else waits until it is back.
func TestAStandInNeedsRoom(t *testing.T) {
	for name, c := range map[string]struct {
		hosts  int
		heavy  []int
		pause  bool
		runsOn int // or -1
	}{
		"killed on one host":  {1, []int{0}, false, 0},
		"paused on one host":  {1, []int{0}, true, -1},
		"the second has room": {3, []int{0, 2}, false, 1},
		"the third has room":  {3, []int{0, 1}, false, 2},
		"none has room":       {3, []int{0, 1, 2}, false, -1},
	} {
		t.Run(name, func(t *testing.T) {
			const kernels = 3
			s := begin(t, sim.Options{Kernels: kernels, Hosts: c.hosts, HostMemory: heavyHeap * 3 / 2, Factory: withHeavy(kernels, c.heavy...)})
			defer s.Close()
			for kernel := range kernels {
				s.call(s.attach(kernel, 1), toy.Job{Pages: 1})
			}
			fail, mend := s.Kill, s.Restart
			if c.pause {
				fail, mend = s.Pause, s.Resume
			}
			fail(0)
			s.must(s.RunFor(20 * time.Second))
			if host, k := s.standIn(); c.runsOn < 0 && (!k.Wait.Memory || k.Wait.Seats != nil || k.State != replica.Waiting) || c.runsOn >= 0 && (host != c.runsOn || k.State != replica.Running) {
				t.Errorf("host %d says %+v", host, k)
			}
			mend(0)
			s.call(s.attach(0, 1), toy.Job{Pages: 1})
			s.must(s.RunUntil(s.Whole))
		})
	}
}

// swelling is heavy while it has many pages.
type swelling struct{ *toy.Machine }

func (s swelling) Hints() machine.Hints {
	if s.Pages > 8 {
		return heavy(s).Hints()
	}
	return s.Machine.Hints()
}

// Kernel 0 was heavy for too short a time to be saved, and another has had the memory since.
func TestAKernelThatHasShrunkNeedsNoRoomForItsPast(t *testing.T) {
	const kernels = 3
	toys := toy.Factory(kernels, false)
	s := begin(t, sim.Options{Kernels: kernels, HostMemory: heavyHeap * 3 / 2, Factory: func(id int, send machine.Send) machine.Machine {
		return swelling{toys(id, send).(*toy.Machine)}
	}})
	defer s.Close()
	first := s.attach(0, 1)
	s.call(first, toy.Job{Pages: 16})
	s.call(first, toy.Job{})
	s.call(s.attach(1, 1), toy.Job{Pages: 16})
	s.must(s.RunFor(time.Second))
	s.Kill(0)
	s.must(s.RunFor(5 * time.Second))
	if _, k := s.standIn(); k.State != replica.Running {
		t.Errorf("its stand-in says %+v", k)
	}
}

// Kernel 0 is small when it is taken over, and every host that could run it has a heavy one.
func TestAStandInThatOutgrowsItsHostWaits(t *testing.T) {
	const kernels = 3
	toys := toy.Factory(kernels, false)
	s := begin(t, sim.Options{Kernels: kernels, Hosts: kernels, HostMemory: heavyHeap * 3 / 2, Factory: func(id int, send machine.Send) machine.Machine {
		return swelling{toys(id, send).(*toy.Machine)}
	}})
	defer s.Close()
	s.call(s.attach(1, 1), toy.Job{Pages: 16})
	s.call(s.attach(2, 1), toy.Job{Pages: 16})
	s.Kill(0)
	s.call(s.attach(0, 1), toy.Job{Pages: 16})
	s.must(s.RunFor(5 * time.Second))
	if _, k := s.standIn(); !k.Wait.Memory || k.State != replica.Waiting {
		t.Fatalf("its stand-in says %+v", k)
	}
	s.call(s.attach(2, 1), toy.Job{})
	s.must(s.RunFor(5 * time.Second))
	if host, k := s.standIn(); host != 2 || k.State != replica.Running {
		t.Errorf("host 2 has room now, but host %d says %+v", host, k)
	}
}

// TestChaosWithNoRoomToStandIn is TestChaos where a heavy kernel can stand in only for one that has gone.
func TestChaosWithNoRoomToStandIn(t *testing.T) {
	t.Parallel()
	usual := runtime.NumCPU() + 4
	if testing.Short() {
		usual = 2
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) {
		kernels := []int{8, 3, 9, 5, 3}[seed%5]
		return chaosOn(sim.Options{
			Kernels: kernels, Seed: seed, Factory: withHeavy(kernels, 0, 2), Logf: logf, HostMemory: heavyHeap * int64(1+seed%2),
			Unsynced: seed%4 != 0, FarApart: seed%4 == 2, Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 7),
		})
	})
}
