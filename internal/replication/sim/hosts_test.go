package sim_test

import (
	"fmt"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

// shapes are kernels and hosts, with keepers and without.
var shapes = [][2]int{{9, 4}, {12, 5}, {4, 4}, {8, 3}, {5, 5}, {7, 4}, {15, 6}}

func onHosts(seed uint64) sim.Options {
	shape := shapes[seed%uint64(len(shapes))]
	return sim.Options{
		Kernels: shape[0], Hosts: shape[1], Seed: seed, Factory: toy.Factory(shape[0], false), FarApart: true,
		Unsynced: seed%2 == 0, Lossy: seed%3 == 0, Links: seed%4 == 1, MaxLog: 2000 << (seed % 5),
	}
}

// beginOnHosts starts a chip under load. Only a seed that is run alone tells its story. The caller closes it:
// a subtest keeps its cleanups, and so its whole chip, until all its siblings have ended.
func beginOnHosts(t *testing.T, opts sim.Options) (*script, *load) {
	if _, alone := seeds.Only(); alone {
		opts.Logf = t.Logf
	}
	s := &script{sim.New(opts), t}
	l, err := startLoad(s.Chip, opts.Seed, opts.Kernels)
	s.must(err)
	return s, l
}

func eachSeedAtOnce(t *testing.T, count int, test func(t *testing.T, seed uint64)) {
	for seed := range seeds.Each(count) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func (s *script) change(kind replica.ChangeKind, host int) {
	s.t.Helper()
	s.decree(replica.Change{Kind: kind, Host: host})
}

func (s *script) decree(c replica.Change) {
	s.t.Helper()
	for range 600 {
		if s.Change(c) {
			return
		}
		s.must(s.RunFor(100 * time.Millisecond))
	}
	s.t.Fatalf("%s of host %d is never permitted", c.Kind, c.Host)
}

func TestChaosWhileHostsChange(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 42, func(t *testing.T, seed uint64) {
		const stormy = 15 * time.Second
		s, l := beginOnHosts(t, onHosts(seed))
		defer s.Close()
		s.Chaos(stormy)
		s.must(s.RunFor(stormy))
		s.must(l.finish())
	})
}

func TestOldHostsWhileHostsChange(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 42, func(t *testing.T, seed uint64) {
		const stormy = 15 * time.Second
		opts := onHosts(seed)
		opts.OldHosts = true
		s, l := beginOnHosts(t, opts)
		defer s.Close()
		s.Chaos(stormy)
		s.must(s.RunFor(stormy))
		s.must(l.finish())
		t.Logf("%d hosts were put back, amid %d changes", s.Aged, s.Layout().Version())
	})
}

func TestHostsAreLostDownToThreeAndAddedAgain(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 14, func(t *testing.T, seed uint64) {
		opts := onHosts(seed)
		s, l := beginOnHosts(t, opts)
		defer s.Close()
		var lost []int
		for members := s.Layout().Members(); len(members) > replica.LeastHosts; members = s.Layout().Members() {
			host := members[l.rand.IntN(len(members))]
			s.must(s.RunFor(time.Second))
			s.LoseHost(host, true)
			s.must(s.RunFor(time.Duration(l.rand.IntN(3)) * time.Second))
			s.change(replica.Lose, host)
			s.must(s.RunUntil(s.Whole))
			lost = append(lost, host)
		}
		for _, host := range append(lost, opts.Hosts)[:min(len(lost)+1, opts.Kernels-replica.LeastHosts)] {
			if host < opts.Hosts {
				s.MendHost(host)
			}
			s.change(replica.PlanAdd, host)
			s.change(replica.Finish, 0)
			s.must(s.RunUntil(s.Whole))
		}
		s.must(l.finish())
	})
}

// A drain must not use up the one loss that the chip can bear, however soon after it that comes.
func TestAHostIsLostWhileAnotherIsDrained(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 20, func(t *testing.T, seed uint64) {
		opts := onHosts(seed)
		opts.Kernels, opts.Hosts, opts.Factory = 10, 5, toy.Factory(10, false)
		s, l := beginOnHosts(t, opts)
		defer s.Close()
		s.must(s.RunFor(time.Second))
		s.CutHost(2) // so that it lacks entries
		s.must(s.RunFor(3 * time.Second))
		s.MendHost(2)
		s.change(replica.PlanRemove, 0)
		if seed%4 != 0 {
			s.change(replica.Finish, 0)
		}
		s.must(s.RunFor(time.Duration(l.rand.Int64N(int64(time.Second) >> l.rand.IntN(20)))))
		s.LoseHost(1, true)
		s.Change(replica.Change{Kind: replica.Cancel})
		s.change(replica.Lose, 1)
		s.must(l.finish())
	})
}

func TestAHostWhoseDiskIsFullCanBeDrained(t *testing.T) {
	t.Parallel()
	s, l := beginOnHosts(t, onHosts(0))
	defer s.Close()
	s.each(func(id int) { s.SetFull(id, s.Layout().HostOf(id) == 1) })
	s.must(s.RunFor(5 * time.Second))
	s.change(replica.PlanRemove, 1)
	s.change(replica.Finish, 0)
	s.must(l.finish())
}

// The second host's disks are all that some kernels have left, so it must not be written off.
func TestASecondLostHostIsWaitedFor(t *testing.T) {
	t.Parallel()
	s, l := beginOnHosts(t, sim.Options{Kernels: 10, Hosts: 5, Factory: toy.Factory(10, false)})
	defer s.Close()
	s.must(s.RunFor(time.Second))
	s.LoseHost(0, true)
	s.change(replica.Lose, 0)
	s.LoseHost(1, false)
	s.must(s.RunFor(10 * time.Second))
	if s.Change(replica.Change{Kind: replica.Lose, Host: 1}) {
		t.Fatal("it was removed")
	}
	for id, status := range s.Census() {
		if len(status.Seating.Unproven) > 0 {
			t.Fatalf("instance %d takes an empty seat for sound", id)
		}
	}
	s.MendHost(1)
	s.must(l.finish())
}

func TestAnAilingHostGivesUpItsKernelsAndGetsThemBack(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 14, func(t *testing.T, seed uint64) {
		opts := onHosts(seed)
		s, l := beginOnHosts(t, opts)
		defer s.Close()
		var ailing []int
		s.each(func(id int) {
			if s.Layout().HostOf(id) == 1 {
				ailing = append(ailing, id)
			}
		})
		s.must(s.RunFor(time.Second))
		s.SetAiling(1)
		s.must(s.RunFor(3 * time.Second))
		for range 20 {
			s.must(s.RunFor(time.Second))
			if s.runningApartFrom(ailing) != opts.Kernels {
				t.Fatalf("only %d kernels run on other hosts", s.runningApartFrom(ailing))
			}
		}
		s.SetAiling()
		s.must(l.finish())
	})
}

// Three hosts cannot write one off. So the seats that were vacated for a fourth must get their votes back.
func TestAHostIsLostWhileAFourthIsPlanned(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 12, func(t *testing.T, seed uint64) {
		opts := onHosts(seed)
		opts.Kernels, opts.Hosts, opts.Factory = 8, 3, toy.Factory(8, false)
		s, l := beginOnHosts(t, opts)
		defer s.Close()
		s.must(s.RunFor(time.Second))
		s.change(replica.PlanAdd, 3)
		s.must(s.RunFor(time.Duration(l.rand.Int64N(int64(time.Second) >> l.rand.IntN(20)))))
		lost := (s.Layout().HostOf(l.via) + 1 + int(seed%2)) % 3 // one client has no other way in
		s.LoseHost(lost, true)
		s.change(replica.Cancel, 0)
		s.must(s.RunFor(3 * time.Second))
		l.stopped = true
		s.must(s.RunUntil(func() bool { return len(l.pending) == 0 }))
		s.MendHost(lost)
		s.must(l.finish())
	})
}

// A recovery does not go on without the late host, so a removal must not do that for it.
func TestALateHostIsWaitedForBesideAnOldDisk(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 14, func(t *testing.T, seed uint64) {
		opts := onHosts(seed)
		opts.Hosts, opts.Unsynced = max(opts.Hosts, 4), false
		s, l := beginOnHosts(t, opts)
		defer s.Close()
		seats := s.Layout().Seats(0)
		old, late := s.Layout().HostOf(seats[1]), s.Layout().HostOf(seats[2])
		if len(seats) > 3 { // they bear one more bad disk
			s.LoseHost(s.Layout().HostOf(seats[3]), true)
		}
		s.must(s.RunFor(time.Second))
		putBack := s.ImageHost(old)
		s.must(s.RunFor(time.Second))
		for h := range opts.Hosts {
			s.LoseHost(h, false)
		}
		putBack()
		for h := range opts.Hosts {
			if h != late {
				s.MendHost(h)
			}
		}
		for range 6 {
			if s.must(s.RunFor(5 * time.Second)); s.Change(replica.Change{Kind: replica.Lose, Host: late}) {
				t.Fatal("it was removed")
			}
		}
		s.MendHost(late)
		s.must(l.finish())
	})
}
