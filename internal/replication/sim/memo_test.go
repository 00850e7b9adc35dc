package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

// A bare majority has restarted, all or some of it, and the last job is on only one of its disks.
func TestABareMajorityRecoversByItsMemos(t *testing.T) {
	t.Parallel()
	for _, opts := range []sim.Options{{Kernels: 3}, {Kernels: 5}, {Kernels: 7}, {Kernels: 9}, {Kernels: 9, Unsynced: true}, {Kernels: 9, Hosts: 3, FarApart: true}} {
		for how, leave := range away {
			t.Run(fmt.Sprint(opts.Kernels, opts.Hosts, opts.Unsynced, " ", how), func(t *testing.T) {
				t.Parallel()
				for first := range 3 {
					s := begin(t, opts)
					seats := slices.Concat(s.Layout().Seats(0)[first:], s.Layout().Seats(0)[:first])
					absent, rest := seats[:len(seats)/2], seats[len(seats)/2:]
					client := s.attach(0, sim.AnyInstance)
					s.call(client, toy.Job{})
					s.must(s.RunFor(time.Second))
					s.Cut(rest[1:]...)
					s.call(client, toy.Job{})
					var returns []func()
					for _, id := range absent {
						returns = append(returns, leave(s, id))
					}
					s.Kill(rest[0])
					s.Heal()
					for _, id := range absent {
						leave(s, id)
					}
					s.restart(rest[:max(1, first*len(rest)/2)]...)
					s.expectCount(client, 3)
					for _, back := range returns {
						back()
					}
					s.must(s.RunUntil(s.Whole))
				}
			})
		}
	}
}

func (s *script) expectNoAnswer(client *sim.Client) {
	s.t.Helper()
	client.Send(toy.Job{}.Encode())
	s.must(s.RunFor(time.Minute))
	if _, answered := client.TryRecv(); answered {
		s.t.Fatal("the kernel went on without a good copy of its log")
	}
}

// The replacement of host 1 confirms a job with host 0. Then the machine that it replaced is back, with a disk that is just as its memo says.
func TestTheMemoOfAReplacedMachineDoesNotCount(t *testing.T) {
	t.Parallel()
	for _, byRecovery := range []bool{false, true} {
		s := begin(t, sim.Options{Kernels: 3, Hosts: 3})
		client := s.attach(0, sim.AnyInstance)
		s.call(client, toy.Job{})
		s.must(s.RunFor(time.Second))
		putBack := s.SetAside(1)
		if byRecovery {
			s.restart(0)
		}
		s.must(s.RunUntil(func() bool { return s.Status(1).State == replica.Up }))
		s.Cut(2)
		s.call(client, toy.Job{})
		s.Kill(0)
		s.Heal()
		putBack()
		s.expectNoAnswer(client)
		s.Restart(0)
		if count := s.answer(client); count != 3 {
			t.Errorf("the kernel counts %d jobs of 3", count)
		}
	}
}

// No host can be removed from three, and none is here. So the seats that stay must do with those that have just moved.
func TestAHostIsLostJustAfterAMove(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 24, func(t *testing.T, seed uint64) {
		opts, plan := onHosts(seed), replica.PlanRemove
		opts.Kernels, opts.Hosts = []int{8, 9, 7, 5}[seed%4], 4
		if seed%3 == 1 {
			opts.Hosts, plan = 3, replica.PlanAdd
		}
		opts.Factory = toy.Factory(opts.Kernels, false)
		s, l := beginOnHosts(t, opts)
		defer s.Close()
		s.must(s.RunFor(time.Second))
		s.change(plan, 3)
		s.change(replica.Finish, 0)
		s.must(s.RunFor(time.Duration(l.rand.Int64N(int64(time.Second) >> l.rand.IntN(12)))))
		lost := (s.Layout().HostOf(l.via) + 1 + int(seed%2)) % 3 // one client has no other way in
		s.LoseHost(lost, true)
		s.must(s.RunFor(3 * time.Second))
		l.stopped = true
		s.must(s.RunUntil(func() bool { return len(l.pending) == 0 }))
		s.MendHost(lost)
		s.must(l.finish())
	})
}

// A seat that has moved recovers with one that stayed. Its host is then put back to before the move, and so takes it for new once more.
func TestAMovedSeatIsSureOnlyOnce(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 8, Hosts: 4})
	s.must(s.RunFor(time.Second))
	hostsOf := func(l replica.Layout, kernel int) (hosts []int) {
		for _, id := range l.Seats(kernel) {
			hosts = append(hosts, l.HostOf(id))
		}
		return hosts
	}
	const kernel = 3 // whose own instance moves
	client := s.attach(kernel, sim.AnyInstance)
	s.change(replica.PlanRemove, 3)
	hosts := hostsOf(s.Layout().Apply(replica.Change{Kind: replica.Finish}), kernel)
	s.must(s.RunFor(2 * time.Second))
	putBack := s.ImageHost(hosts[0])
	s.change(replica.Finish, 0)
	s.CutHost(hosts[2])
	s.expectCount(client, 1)
	s.LoseHost(hosts[1], false)
	putBack()
	s.MendHost(hosts[2])
	s.expectNoAnswer(client)
	s.MendHost(hosts[1])
	if count := s.answer(client); count != 2 {
		t.Errorf("the kernel counts %d jobs of 2", count)
	}
}

// TestChaosWithHastyMajorities is TestChaosWithHastyRecoveries for groups of three seats, which leave one out only by their memos.
func TestChaosWithHastyMajorities(t *testing.T) {
	t.Parallel()
	usual := 48
	if testing.Short() {
		usual = 6
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) {
		opts := sim.Options{
			Kernels: 8, Seed: seed, Logf: logf, AbsentAfter: time.Millisecond << (seed % 7),
			Unsynced: seed%5 < 2, Lossy: seed%11 < 3, MaxLog: 2000 << (seed % 7), Frail: seed%13 < 3,
		}
		switch seed % 6 {
		case 0, 1:
			opts.Kernels = 3
		case 2:
			opts.Unsynced, opts.Frail = true, false
		case 4, 5:
			opts.Hosts, opts.FarApart, opts.OldHosts, opts.Frail = 4, true, seed%6 == 5, false
		}
		opts.Factory = toy.Factory(opts.Kernels, false)
		return chaosOn(opts)
	})
}
