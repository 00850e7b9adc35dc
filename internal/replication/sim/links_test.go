package sim_test

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// tour is a job that crosses every link between the kernels of a small chip.
var tour = toy.Job{Hops: 400}

func (s *script) detours() (count int) {
	s.each(func(id int) { count += len(s.Status(id).Detours) })
	return count
}

func (s *script) timeOf(client *sim.Client, job toy.Job) time.Duration {
	s.t.Helper()
	began := s.Now()
	s.call(client, job)
	return s.Now().Sub(began)
}

// The ends are any two instances, keepers too. Then the relay is lost, and at last the link is mended.
func TestTrafficGoesRoundABrokenLink(t *testing.T) {
	t.Parallel()
	const goesRoundWithin = 5 * time.Second
	found, slowest := 0, time.Duration(0)
	for seed := range seeds.Each(40) {
		s := begin(t, sim.Options{Kernels: []int{3, 4, 5, 8, 9}[seed%5], Seed: seed, Unsynced: seed%4 < 2})
		client := s.attach(0, sim.AnyInstance)
		usual := s.timeOf(client, tour)
		ends := rand.New(rand.NewPCG(seed, 6)).Perm(s.Layout().Instances())
		if s.CutLink(ends[0], ends[1]); seed%3 > 0 {
			s.CutLink(ends[1], ends[0])
		}
		took := s.timeOf(client, tour)
		if slowest = max(slowest, took-usual); took > usual+goesRoundWithin {
			t.Errorf("seed %d: with the link from %d to %d broken, a job of %v took %v", seed, ends[0], ends[1], usual, took)
		}
		if detours := s.Status(ends[0]).Detours; len(detours) == 1 && detours[0].To == ends[1] && len(ends) > 3 {
			found++
			s.Kill(detours[0].Via)
			s.call(client, tour)
			s.each(s.Restart)
			s.must(s.RunUntil(s.Whole))
		}
		s.Heal()
		s.must(client.Close())
		s.must(s.RunFor(10 * time.Second))
		before := s.Frames()
		s.must(s.RunFor(time.Minute))
		if sent := s.Frames() - before; sent > 0 || s.detours() > 0 || !s.Whole() {
			t.Errorf("seed %d: after the link was mended, %d detours are left and %d frames were sent", seed, s.detours(), sent)
		}
		s.Close()
	}
	if t.Logf("the longest hold-up was %v", slowest); found == 0 {
		t.Error("no instance told of its detour")
	}
}

// One instance is cut off link by link, so that it has detours when its last link goes.
func TestDetoursHideNoPartition(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 5})
	client := s.attach(0, 0)
	for other := 1; other < 4; other++ {
		s.CutLink(0, other)
		s.CutLink(other, 0)
	}
	s.call(client, tour)
	s.must(s.RunUntil(func() bool { return s.Whole() && len(s.Status(0).Detours) == 3 }))
	s.CutLink(0, 4)
	client.Send(toy.Job{}.Encode())
	if _, err := client.Recv(); err == nil {
		t.Error("an instance that nobody hears answered a client")
	}
	if s.must(s.Err()); s.detours() > 0 {
		t.Errorf("%d detours lead nowhere", s.detours())
	}
}

func TestChaosWithBrokenLinks(t *testing.T) {
	t.Parallel()
	eachSeed(t, 15, func(seed uint64, logf func(string, ...any)) error {
		kernels := []int{3, 4, 5, 8, 9}[seed%5]
		chip := sim.New(sim.Options{
			Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf, Links: true,
			Unsynced: seed%2 == 0, Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 7),
		})
		defer chip.Close()
		l, err := startLoad(chip, seed, kernels)
		if err != nil {
			return err
		}
		const stormy = 10 * time.Second
		chip.Chaos(stormy)
		return cmp.Or(chip.RunFor(stormy), l.finish())
	})
}
