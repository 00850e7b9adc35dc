package sim_test

import (
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

func beginGated(t *testing.T, opts sim.Options) *script {
	opts.Gated, opts.Blackouts = true, true
	return begin(t, opts)
}

// blackOut cuts the power now, and brings it back with one disk emptied.
func (s *script) blackOut(emptied int) {
	s.t.Helper()
	s.Blackout()
	s.Wipe(emptied)
	s.must(s.PowerOn())
}

// The power fails just as an answer arrives, while other jobs go round the kernels.
func TestAnAnswerOutlivesABlackoutAndABadDisk(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(60) {
		s := beginGated(t, sim.Options{Kernels: []int{8, 3, 48, 5}[seed%4], Seed: seed})
		client := s.attach(0, 0)
		const jobs = 30
		for i := range jobs {
			s.After(time.Duration(i)*700*time.Microsecond, func() { client.Send(toy.Job{Hops: i % 4}.Encode()) })
		}
		seen := 1 + int(seed/4)%(jobs/2)
		for range seen {
			s.answer(client)
		}
		seats := s.Layout().Seats(0)
		s.blackOut(seats[int(seed/4)%len(seats)])
		for range jobs - seen {
			s.answer(client)
		}
		s.expectCount(client, jobs+1)
	}
}

func TestInputThatWasAcknowledgedOutlivesABlackout(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(10) {
		s := beginGated(t, sim.Options{Kernels: 8, Seed: seed})
		client := s.attach(0, 0)
		client.Send(toy.Job{Sleep: int64(5 * time.Second)}.Encode())
		s.must(s.RunUntil(client.IsAcknowledged))
		s.blackOut(0)
		s.answer(client)
	}
}

func TestAnAttachmentAndItsEndOutliveABlackout(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(100) {
		s := beginGated(t, sim.Options{Kernels: 8, Seed: seed})
		client := s.attach(0, 0)
		s.blackOut(0)
		count := s.call(client, toy.Job{})
		s.must(s.RunUntil(s.Whole))
		client.Send(toy.Job{Sleep: int64(time.Second)}.Encode())
		s.must(client.Close())
		s.blackOut(0)
		s.must(s.RunFor(5 * time.Second))
		s.expectCount(s.attach(0, 0), count+2)
	}
}

// No client hears anything, so only checkpoints cause flushes.
func TestACheckpointOutlivesABlackout(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(20) {
		s := beginGated(t, sim.Options{Kernels: 48, Seed: seed, MaxLog: 20_000})
		client := s.attach(0, 0)
		client.Send(toy.Job{Hops: 1500, Cargo: make([]byte, 1000)}.Encode())
		s.must(s.RunFor(200*time.Millisecond + time.Duration(seed%20)*7*time.Millisecond))
		s.blackOut(int(seed % 48))
		s.answer(client)
	}
}

// On 48 kernels, kernel 3 has its backups on keepers 48 and 49. Kernel 1 has them on 49 and 50, and kernel 2 on 50 and 48.
const blocked, itsKeeperA, itsKeeperB, bystander = 3, 48, 49, 1

// withUnsyncedMail returns a chip whose kernels have all just taken mail, and a client of a bystander that has yet to hear of that.
func withUnsyncedMail(t *testing.T, opts sim.Options) (*script, *sim.Client) {
	opts.Kernels = 48
	s := beginGated(t, opts)
	client := s.attach(bystander, bystander)
	client.Send(toy.Job{Hops: 300, Cargo: []byte("mail")}.Encode())
	s.must(s.RunUntil(func() bool { return s.HasMade(client) }))
	return s, client
}

func TestABlockedKernelHoldsUpNoOthersOutput(t *testing.T) {
	t.Parallel()
	hang := func(s *script, id int) { s.SetHung(id, true); s.Pause(id) }
	faults := map[string]func(s *script, id int){
		"paused":  func(s *script, id int) { s.Pause(id) },
		"killed":  func(s *script, id int) { s.Kill(id) },
		"cut off": func(s *script, id int) { s.Cut(id) },
		"full":    func(s *script, id int) { s.SetFull(id, true); s.Kill(id); s.Restart(id) },
		"hung":    hang,
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range seeds.Each(6) {
				s, client := withUnsyncedMail(t, sim.Options{Seed: seed})
				lost := [][]int{{itsKeeperA, itsKeeperB}, {blocked, itsKeeperA}, {blocked, itsKeeperB}}[seed%3]
				for _, id := range lost {
					fault(s, id)
				}
				s.expectCount(client, s.answer(client)+1)
				s.Heal()
				s.each(func(id int) { s.SetFull(id, false) })
				s.blackOut(s.Layout().Seats(blocked)[seed/2%3])
				s.expectCount(client, 3)
				s.must(s.RunUntil(s.Whole))
			}
		})
	}
}

// A keeper cannot forward what it has relayed. The other's report must not make the flush ask for less.
func TestAFlushCoversWhatOnlyOneKeeperHas(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(12) {
		s, client := withUnsyncedMail(t, sim.Options{Seed: seed})
		s.CutLink(itsKeeperA, itsKeeperB)
		count := s.answer(client)
		s.Heal()
		s.blackOut(itsKeeperA)
		s.expectCount(client, count+1)
	}
}

// One keeper gets no entries, and so has nothing to sync. The other has them, and is slow.
func TestASeatThatIsBehindEndsNoFlush(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(12) {
		s := beginGated(t, sim.Options{Kernels: 48, Seed: seed})
		client := s.attach(bystander, bystander)
		s.SetHung(itsKeeperA, true)
		s.CutLink(itsKeeperA, itsKeeperB)
		s.CutLink(blocked, itsKeeperB)
		client.Send(toy.Job{Hops: 200}.Encode())
		s.must(s.RunUntil(func() bool { return s.HasMade(client) }))
		s.After(150*time.Millisecond, func() { s.SetHung(itsKeeperA, false) })
		s.answer(client)
		s.Heal()
		s.blackOut(blocked)
		s.expectCount(client, 2)
	}
}

// The flush ends while both keepers are stopped, and so before the entry has reached either.
func TestAFlushThatIsAheadOfAnEntryDoesNotCount(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(24) {
		s := beginGated(t, sim.Options{Kernels: 8, Seed: seed})
		client := s.attach(0, 0)
		count := s.call(client, toy.Job{})
		s.Pause(keeperA)
		s.Pause(keeperB)
		client.Send(toy.Job{}.Encode())
		s.must(s.RunFor(500 * time.Millisecond))
		for _, keeper := range []int{keeperA, keeperB} {
			s.Resume(keeper)
			s.SetHung(keeper, true)
			s.After(50*time.Millisecond, func() { s.SetHung(keeper, false) })
		}
		s.answer(client)
		s.blackOut(0)
		s.expectCount(client, count+2)
	}
}

func TestOneLostKeeperNeedsNoRescuer(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(4) {
		s, client := withUnsyncedMail(t, sim.Options{Seed: seed})
		s.Pause(itsKeeperA)
		count := s.answer(client)
		for i := range uint64(20) {
			if got := s.call(client, toy.Job{Hops: 10}); got != count+i+1 {
				t.Fatalf("the kernel counts %d jobs of %d", got, count+i+1)
			}
		}
		if s.Rescues() > 0 {
			t.Errorf("rescuers have done %d orders", s.Rescues())
		}
	}
}

func namesOf(files map[string]string, prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// Both keepers go on writing, and never sync.
func TestRescueCopiesStayUntilTheSeatsHaveSynced(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(6) {
		s := beginGated(t, sim.Options{Kernels: 8, Seed: seed, MaxLog: 20_000})
		client := s.attach(0, 0)
		s.SetHung(keeperA, true)
		s.SetHung(keeperB, true)
		before := namesOf(s.Files(0), "k0.log.")
		var count uint64
		for range 10 {
			count = s.call(client, toy.Job{Hops: 3, Cargo: make([]byte, 3000)})
		}
		s.must(s.RunFor(3 * time.Second))
		if s.Spares() == 0 || s.Whole() {
			t.Fatal("there are no copies, or every instance is up")
		}
		if len(namesOf(s.Files(0), "k0.chain.")) == 0 || !slices.Equal(namesOf(s.Files(0), "k0.log."), before) {
			t.Fatal("no checkpoint has been written, or a log names one that rests on copies")
		}
		if seed%2 == 0 {
			if seed%4 == 2 { // the process that has had them made ends
				s.Kill(0)
				s.Restart(0)
			}
			s.SetHung(keeperA, false)
			s.SetHung(keeperB, false)
			if s.must(s.RunUntil(s.Whole)); s.Spares() > 0 {
				t.Errorf("%d folders of copies are left", s.Spares())
			}
		}
		s.blackOut(0)
		s.expectCount(client, count+1)
	}
}

// One keeper can be neither synced nor read. The kernel's own instance is gone too, and only its memo can speak for its disk.
func TestTheRescuerBelievesNoDiskThatMayBeOld(t *testing.T) {
	t.Parallel()
	for _, isOld := range []bool{false, true} {
		s := beginGated(t, sim.Options{Kernels: 48})
		image, client := s.Image(blocked), s.attach(bystander, bystander)
		s.call(s.attach(blocked, blocked), toy.Job{})
		s.Pause(itsKeeperA)
		s.SetSealed(itsKeeperA, true)
		if s.Kill(blocked); isOld {
			s.Restore(blocked, image)
		}
		client.Send(toy.Job{}.Encode())
		s.must(s.RunFor(20 * time.Second))
		if _, answered := client.TryRecv(); answered == isOld {
			t.Errorf("with an old disk: %v; the answer has come: %v", isOld, answered)
		}
	}
}

// TestChaosWithHungSyncs is TestChaosWithBlackouts while flushes often end only by rescue copies.
func TestChaosWithHungSyncs(t *testing.T) {
	t.Parallel()
	usual := runtime.NumCPU() + 4
	if testing.Short() {
		usual = 4
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) {
		kernels := []int{8, 3, 9, 5, 2, 4, 1}[seed%7]
		return chaosOn(sim.Options{
			Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf, Gated: true, Blackouts: true, Hangs: true,
			Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 5),
		})
	})
}

// A job that answers without pause, to a client that says nothing more, does not keep the keepers syncing.
func TestOutputThatNobodyWaitsForIsPaced(t *testing.T) {
	t.Parallel()
	s := beginGated(t, sim.Options{Kernels: 8})
	client := s.attach(0, 0)
	const jobs, gap = 1000, 500 * time.Microsecond
	for i := range jobs {
		client.Send(toy.Job{Sleep: int64(time.Second + time.Duration(i)*gap)}.Encode())
	}
	s.answer(client)
	before := s.LogSyncs(keeperA)
	for range jobs - 1 {
		s.answer(client)
	}
	if syncs := s.LogSyncs(keeperA) - before; syncs < 10 || syncs > 100 {
		t.Errorf("half a second of output took %d syncs", syncs)
	}
}

// The first keeper to be paused is the witness of roll calls, whose late answers make every other timeout grow.
func TestAPausedKeeperHoldsUpOutputBrieflyAlsoAfterAnother(t *testing.T) {
	t.Parallel()
	s := beginGated(t, sim.Options{Kernels: 48})
	client := s.attach(bystander, bystander)
	slowestAnswer := func() (slowest time.Duration) {
		for end := s.Now().Add(2 * time.Second); s.Now().Before(end); s.must(s.RunFor(10 * time.Millisecond)) {
			began := s.Now()
			s.call(client, toy.Job{})
			slowest = max(slowest, s.Now().Sub(began))
		}
		return slowest
	}
	s.Pause(itsKeeperA)
	slowestAnswer()
	s.Resume(itsKeeperA)
	slowestAnswer()
	s.Pause(50)
	if took := slowestAnswer(); took > 250*time.Millisecond {
		t.Errorf("an answer took %v", took)
	}
}
