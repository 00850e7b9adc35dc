package sim_test

import (
	"slices"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

func forTwoFailures(seed uint64, kernels, hosts int) sim.Options {
	opts := onHosts(seed)
	opts.Kernels, opts.Hosts, opts.Failures, opts.Factory = kernels, hosts, 2, toy.Factory(kernels, false)
	return opts
}

// twoHosts picks members other than that of the client which has no other way in.
func (s *script) twoHosts(l *load) (a, b int) {
	hosts := slices.DeleteFunc(s.Layout().Members(), func(host int) bool { return host == s.Layout().HostOf(l.via) })
	order := l.rand.Perm(len(hosts))
	return hosts[order[0]], hosts[order[1]]
}

// answersAll runs until every call that has been made is answered.
func (s *script) answersAll(l *load) {
	s.t.Helper()
	l.stopped = true
	s.must(s.RunUntil(func() bool { return len(l.pending) == 0 }))
}

func (s *script) wantSeats(want int) {
	s.t.Helper()
	if got := len(s.Layout().Seats(0)); got != want {
		s.t.Fatalf("a kernel has %d seats, want %d", got, want)
	}
}

func (s *script) moment(l *load) {
	s.must(s.RunFor(time.Duration(l.rand.Int64N(int64(time.Second) >> l.rand.IntN(20)))))
}

func TestChaosWithFiveSeats(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 12, func(t *testing.T, seed uint64) {
		const stormy = 15 * time.Second
		opts := forTwoFailures(seed, 10, []int{5, 4, 5, 6}[seed/2%4])
		opts.OldHosts = seed%3 == 1
		s, l := beginOnHosts(t, opts)
		defer s.Close()
		s.Chaos(stormy)
		s.must(s.RunFor(stormy))
		s.must(l.finish())
	})
}

func TestTwoHostsAreLostAtOnceDownToThreeAndAddedAgain(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 6, func(t *testing.T, seed uint64) {
		s, l := beginOnHosts(t, forTwoFailures(seed, 15, 7))
		defer s.Close()
		loseTwo := func() (a, b int) {
			s.must(s.RunUntil(s.Whole))
			for s.Layout().Allows(replica.Change{Kind: replica.PlanLevel}) {
				s.change(replica.PlanLevel, 0)
				s.change(replica.Finish, 0)
			}
			s.must(s.RunFor(time.Second))
			s.must(s.RunUntil(s.Whole))
			a, b = s.twoHosts(l)
			s.LoseHost(a, true)
			s.LoseHost(b, true)
			s.moment(l)
			if s.Layout().MustNarrow() {
				s.decree(replica.Change{Kind: replica.PlanNarrow, Host: a, Second: b})
				s.change(replica.Finish, 0)
			}
			s.change(replica.Lose, a)
			s.change(replica.Lose, b)
			return a, b
		}
		loseTwo()
		s.wantSeats(5)
		a, b := loseTwo()
		s.wantSeats(3)
		for _, host := range []int{a, b} {
			s.MendHost(host)
			s.change(replica.PlanAdd, host)
			s.change(replica.Finish, 0)
		}
		s.change(replica.PlanWiden, 0)
		s.change(replica.Finish, 0)
		s.wantSeats(5)
		loseTwo()
		s.must(l.finish())
	})
}

func TestFiveSeatsCarryOnWithoutTwoHosts(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 6, func(t *testing.T, seed uint64) {
		s, l := beginOnHosts(t, forTwoFailures(seed, 10, 5))
		defer s.Close()
		s.must(s.RunFor(time.Second))
		a, b := s.twoHosts(l)
		s.LoseHost(a, true)
		s.moment(l)
		s.LoseHost(b, true)
		s.must(s.RunFor(3 * time.Second))
		s.answersAll(l)
		for _, host := range s.Layout().Members() { // so that only the disks are left
			s.LoseHost(host, false)
			s.MendHost(host)
		}
		s.must(l.finish())
	})
}

// The new seats have nothing yet, so all that is confirmed must be on each of the three old ones.
func TestTwoDisksAreLostAsTheGroupsWiden(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 6, func(t *testing.T, seed uint64) {
		s, l := beginOnHosts(t, forTwoFailures(seed, 10, 4))
		defer s.Close()
		s.change(replica.PlanAdd, 4)
		s.change(replica.Finish, 0)
		s.change(replica.PlanWiden, 0)
		finish := replica.Change{Kind: replica.Finish}
		s.must(s.RunUntil(func() bool { return s.Census().Permits(s.Layout(), finish) }))
		census, order := s.Census(), l.rand.Perm(5)
		s.CutHost(order[0])
		s.must(s.RunFor(time.Second))
		s.LoseHost(order[1], true)
		s.LoseHost(order[2], true)
		s.ChangeAfter(census, finish)
		for _, host := range order {
			s.MendHost(host)
		}
		s.must(l.finish())
	})
}

// Four hosts are left of five, and a second is lost at any moment of the narrowing.
func TestASecondHostIsLostAsTheGroupsNarrow(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 8, func(t *testing.T, seed uint64) {
		s, l := beginOnHosts(t, forTwoFailures(seed, 10, 5))
		defer s.Close()
		s.must(s.RunFor(time.Second))
		a, b := s.twoHosts(l)
		s.LoseHost(a, true)
		s.decree(replica.Change{Kind: replica.PlanNarrow, Host: a, Second: a})
		if seed%4 != 0 {
			s.change(replica.Finish, 0)
		}
		s.moment(l)
		s.LoseHost(b, true)
		if s.Change(replica.Change{Kind: replica.Cancel}) {
			s.decree(replica.Change{Kind: replica.PlanNarrow, Host: a, Second: b})
			s.change(replica.Finish, 0)
		}
		s.change(replica.Lose, a)
		s.change(replica.Lose, b)
		s.must(l.finish())
	})
}

// The phantoms leave no quorum without the lost host, and the plan is given up.
func TestAHostIsLostWhileWideningIsPlanned(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 4, func(t *testing.T, seed uint64) {
		s, l := beginOnHosts(t, forTwoFailures(seed, 10, 4))
		defer s.Close()
		s.change(replica.PlanAdd, 4)
		s.change(replica.Finish, 0)
		s.change(replica.PlanWiden, 0)
		s.must(s.RunFor(time.Second >> l.rand.IntN(8)))
		lost, _ := s.twoHosts(l)
		s.LoseHost(lost, true)
		s.change(replica.Cancel, 0)
		s.answersAll(l)
		s.MendHost(lost)
		s.must(l.finish())
	})
}
