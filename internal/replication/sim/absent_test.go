package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

func (s *script) restart(ids ...int) {
	for _, id := range ids {
		s.Kill(id)
	}
	for _, id := range ids {
		s.Restart(id)
	}
}

// away are the ways for an instance to be absent. Each returns how it comes back.
var away = map[string]func(s *script, id int) func(){
	"killed": func(s *script, id int) func() { s.Kill(id); return func() { s.Restart(id) } },
	"paused": func(s *script, id int) func() { s.Pause(id); return func() { s.Resume(id) } },
	"cut":    func(s *script, id int) func() { s.Cut(id); return s.Heal },
	"mute":   func(s *script, id int) func() { s.Mute(id); return s.Heal },
}

// The last job is on a bare majority of the disks: those of the absent seats, one that is then put back, and no more than one other.
func TestARecoveryDoesWithoutAbsentSeats(t *testing.T) {
	t.Parallel()
	for kernels := 4; kernels <= 7; kernels++ {
		for how, leave := range away {
			t.Run(fmt.Sprint(kernels, " ", how), func(t *testing.T) {
				t.Parallel()
				s := begin(t, sim.Options{Kernels: kernels, Seed: uint64(kernels)})
				ids := []int{0, 1, 2, 3, 4, 5, 6}[:kernels]
				absent, rest, lagging := ids[:kernels/2-1], ids[kernels/2-1:], ids[kernels/2+1:]
				client := s.attach(0, sim.AnyInstance)
				s.call(client, toy.Job{Hops: 30})
				s.must(s.RunFor(time.Second))
				old := s.Image(rest[0])
				s.Cut(lagging...)
				s.call(client, toy.Job{})
				for _, id := range rest {
					s.Kill(id)
				}
				s.Heal()
				var returns []func()
				for _, id := range absent {
					returns = append(returns, leave(s, id))
				}
				s.Restore(rest[0], old)
				s.restart(rest...)
				if count := s.call(client, toy.Job{Hops: 30}); count != 3 {
					t.Errorf("the kernel counts %d jobs of 3", count)
				}
				s.must(s.RunFor(5 * time.Second))
				for _, back := range returns {
					back()
				}
				s.must(s.RunUntil(s.Whole))
				s.call(client, toy.Job{Hops: 30})
			})
		}
	}
}

// The last job is only on the disks that are absent or put back. To the others it is just as if there had been no such job.
func TestARecoveryWaitsForASeatThatMayHaveTheOnlyCopy(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		kernels, hosts       int
		absent, old, lagging []int
	}{
		{3, 0, []int{0}, []int{1}, []int{2}},
		{5, 0, []int{0, 1}, []int{2}, []int{3, 4}},
		{7, 0, []int{0, 1, 2}, []int{3}, []int{4, 5, 6}},
		{5, 4, []int{1}, []int{0, 4}, []int{2, 3}}, // 0 and 4 share a host
	} {
		s := begin(t, sim.Options{Kernels: c.kernels, Hosts: c.hosts})
		client := s.attach(0, sim.AnyInstance)
		s.must(s.RunFor(time.Second))
		images := map[int]sim.Image{}
		for _, id := range c.old {
			images[id] = s.Image(id)
		}
		s.Cut(c.lagging...)
		s.call(client, toy.Job{})
		s.each(s.Kill)
		s.Heal()
		for _, id := range c.old {
			s.Restore(id, images[id])
		}
		s.restart(append(c.old, c.lagging...)...)
		client.Send(toy.Job{}.Encode())
		s.must(s.RunFor(time.Minute))
		if _, answered := client.TryRecv(); answered {
			t.Fatalf("%v: the kernel went on without a good copy of its log", c)
		}
		s.each(s.Restart)
		if count := s.answer(client); count != 2 {
			t.Errorf("%v: the kernel counts %d jobs of 2", c, count)
		}
	}
}

// Five seats bear two bad disks. One that is empty is no sign that it is the only one, and the absent seat may then have the only copy.
func TestARecoveryWaitsBesideAnEmptyDisk(t *testing.T) {
	t.Parallel()
	const old, emptied, absent = 0, 1, 2
	s := begin(t, sim.Options{Kernels: 5})
	client := s.attach(0, sim.AnyInstance)
	s.must(s.RunFor(time.Second))
	image := s.Image(old)
	s.Cut(3, 4)
	s.call(client, toy.Job{})
	s.each(s.Kill)
	s.Heal()
	s.Restore(old, image)
	s.Wipe(emptied)
	s.restart(old, emptied, 3, 4)
	s.expectNoAnswer(client)
	s.Restart(absent)
	if count := s.answer(client); count != 2 {
		t.Errorf("the kernel counts %d jobs of 2", count)
	}
}

// The winner of a round begins its epoch and is heard no more, so the next round does without it. Its disk is of no other history for that.
func TestAWinnerThatIsLeftOutKeepsItsDisk(t *testing.T) {
	t.Parallel()
	var s *script
	won := false
	s = &script{sim.New(sim.Options{Kernels: 5, Factory: toy.Factory(5, false), Logf: func(format string, args ...any) {
		switch said := fmt.Sprintf(format, args...); {
		case strings.Contains(said, "two histories"):
			t.Error(said)
		case strings.Contains(said, "kernel 0: recovered") && !won:
			won = true
			s.Cut(0)
		}
	}}), t}
	defer s.Close()
	client := s.attach(0, sim.AnyInstance)
	s.call(client, toy.Job{Hops: 30})
	s.must(s.RunFor(time.Second))
	s.restart(0, 1, 2, 3, 4)
	s.call(client, toy.Job{Hops: 30})
	s.Heal()
	s.must(s.RunUntil(s.Whole))
}

// TestChaosWithHastyRecoveries is TestChaos with recoveries that leave a seat out as soon as it is late, on one host and on many.
func TestChaosWithHastyRecoveries(t *testing.T) {
	t.Parallel()
	usual := 48
	if testing.Short() {
		usual = 4
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) {
		kernels := 4 + int(seed%4)
		opts := sim.Options{
			Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf, AbsentAfter: time.Millisecond << (seed % 7),
			Unsynced: seed%5 < 2, Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 7),
		}
		switch seed / 4 % 6 {
		case 1:
			opts.Frail = true
		case 3:
			opts.Links = true
		case 5:
			opts.Hosts, opts.FarApart, opts.OldHosts = max(4, kernels-int(seed%3)), true, seed%5 != 0
		}
		return chaosOn(opts)
	})
}
