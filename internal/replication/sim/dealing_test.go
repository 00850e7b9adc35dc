package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

// standIns counts the kernels that run on other instances than their own.
func (s *script) standIns() (byInstance map[int]int, total int) {
	byInstance = map[int]int{}
	s.each(func(id int) {
		for _, k := range s.Status(id).Kernels {
			if k.ID != id && k.State == replica.Running {
				byInstance[id]++
				total++
			}
		}
	})
	return byInstance, total
}

// beginWithAllBusy has five seats, and a job on each kernel that sends to others now and then.
func beginWithAllBusy(t *testing.T, seed uint64, kernels, hosts int) *script {
	opts := forTwoFailures(seed, kernels, hosts)
	opts.Lossy, opts.Turns, opts.Unsynced = false, false, false
	s := begin(t, opts)
	s.must(s.RunUntil(s.Whole))
	for kernel := range kernels {
		s.attach(kernel, sim.AnyInstance).Send(toy.Job{Hops: 1000, Sleep: int64(100 * time.Millisecond)}.Encode())
	}
	s.must(s.RunFor(500 * time.Millisecond))
	return s
}

func (s *script) killHost(host int) {
	s.each(func(id int) {
		if s.Layout().HostOf(id) == host {
			s.Kill(id)
		}
	})
}

// One keeper is nearer to the others than they are to each other, so it is the first to be elected for every kernel.
func TestALostHostsKernelsAreSharedOutAmongTheKeepers(t *testing.T) {
	t.Parallel()
	const hosts, each, lost = 5, 12, 0
	const share, undealt = each / (hosts - 1), 2
	eachSeedAtOnce(t, 4, func(t *testing.T, seed uint64) {
		s, far := beginWithAllBusy(t, seed, hosts*each, hosts), []int(nil)
		layout := s.Layout()
		for keeper := layout.Kernels; keeper < layout.Instances(); keeper++ {
			if layout.HostOf(keeper) != 1+int(seed%4) {
				far = append(far, keeper)
			}
		}
		s.DelayFrom(30*time.Millisecond, far...)
		began := s.Now()
		s.killHost(lost)
		s.must(s.RunUntil(func() bool { _, total := s.standIns(); return total == each }))
		byKeeper, _ := s.standIns()
		if took := s.Now().Sub(began); slices.Max(slices.Collect(maps.Values(byKeeper))) > share+undealt || took > time.Second {
			t.Errorf("after %v the keepers stand in for so many kernels: %v", took, byKeeper)
		}
	})
}

// A vote takes longer to arrive than a seat waits, on a quick network, before it stands or stands again.
func TestAnElectionOnASlowNetworkIsGivenItsTime(t *testing.T) {
	t.Parallel()
	const hosts, each, lost = 5, 6, 0
	eachSeedAtOnce(t, 4, func(t *testing.T, seed uint64) {
		s := beginWithAllBusy(t, seed, hosts*each, hosts)
		s.Delay(100 * time.Millisecond)
		s.must(s.RunFor(2 * time.Second))
		began := s.Now()
		s.killHost(lost)
		s.must(s.RunUntil(func() bool { _, total := s.standIns(); return total == each }))
		terms := 0
		s.each(func(id int) {
			for _, k := range s.Status(id).Kernels {
				terms += int(k.Term) - 1
			}
		})
		if took := s.Now().Sub(began); terms > each+each/2 || took > 1500*time.Millisecond {
			t.Errorf("%d kernels took %v and %d terms to run again", each, took, terms)
		}
	})
}

// The keepers have entries that the leaders had spared their own disks.
func TestAfterALossOfPowerOnAllHostsNoKeeperReplays(t *testing.T) {
	t.Parallel()
	eachSeedAtOnce(t, 4, func(t *testing.T, seed uint64) {
		const kernels = 20
		s := beginWithAllBusy(t, seed, kernels, 5)
		s.each(s.LosePower)
		s.each(s.Restart)
		s.must(s.RunUntil(s.Whole))
		if count := s.takeovers(); count > 0 {
			t.Errorf("keepers have run %d of %d kernels", count, kernels)
		}
	})
}

// The own instance is deaf for a moment, at each stage of the dealing in turn. At one of them it misses the votes.
func TestASeatThatIsAskedToLeadSoonStandsAgain(t *testing.T) {
	t.Parallel()
	const kernel, delay, longest = 0, 20 * time.Millisecond, 900 * time.Millisecond
	eachSeedAtOnce(t, 12, func(t *testing.T, stage uint64) {
		s := beginWithAllBusy(t, 0, 10, 5)
		isIn := func(states ...string) func() bool {
			return func() bool {
				return slices.ContainsFunc(s.Layout().Seats(kernel), func(id int) bool {
					return slices.ContainsFunc(s.Status(id).Kernels, func(k replica.KernelStatus) bool { return k.ID == kernel && slices.Contains(states, k.State) })
				})
			}
		}
		s.each(s.LosePower)
		s.Delay(delay)
		s.each(s.Restart)
		s.must(s.RunUntil(isIn(replica.Replaying, replica.Waiting)))
		began := s.Now()
		s.must(s.RunFor(time.Duration(stage%12) * delay))
		s.Deafen(kernel)
		s.must(s.RunFor(2 * delay))
		s.Heal()
		s.must(s.RunUntil(isIn(replica.Running)))
		if took := s.Now().Sub(began); took > longest {
			t.Errorf("the kernel ran %v after its recovery", took)
		}
	})
}
