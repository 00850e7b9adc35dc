package sim_test

import (
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// On eight kernels, kernel 0 has its backups on these keepers.
const keeperA, keeperB = 8, 9

// beginUnsynced returns a chip with keepers whose kernel 0 has just answered a job, and the count of its jobs.
func beginUnsynced(t *testing.T, opts sim.Options) (*script, *sim.Client, uint64) {
	opts.Kernels, opts.Unsynced = 8, true
	s := begin(t, opts)
	client := s.attach(0, 0)
	return s, client, s.call(client, toy.Job{})
}

func (s *script) expectCount(client *sim.Client, want uint64) {
	s.t.Helper()
	if count := s.call(client, toy.Job{}); count != want {
		s.t.Fatalf("the kernel counts %d jobs of %d", count, want)
	}
}

func TestAJobThatWasJustConfirmedSurvives(t *testing.T) {
	t.Parallel()
	faults := map[string]func(s *script){
		"all are killed":                             func(s *script) { s.each(s.Kill) },
		"both keepers are killed":                    func(s *script) { s.Kill(keeperA); s.Kill(keeperB) },
		"the leader's disk is lost":                  func(s *script) { s.Wipe(0) },
		"and the first keeper is killed":             func(s *script) { s.Kill(keeperA); s.Wipe(0) },
		"and the second keeper is killed":            func(s *script) { s.Kill(keeperB); s.Wipe(0) },
		"all are killed, and a keeper's disk lost":   func(s *script) { s.each(s.Kill); s.Wipe(keeperA) },
		"all are killed, and the leader's disk lost": func(s *script) { s.each(s.Kill); s.Wipe(0) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			for seed := range seeds.Each(8) {
				s, client, count := beginUnsynced(t, sim.Options{Seed: seed})
				fault(s)
				s.must(s.RunFor(time.Duration(seed%2) * time.Second))
				s.each(s.Restart)
				s.expectCount(client, count+1)
				s.must(s.RunUntil(s.Whole))
			}
		})
	}
}

// The keeper is back at once, and the next window comes while it is being admitted.
func TestAKeeperRejoinsBetweenTwoWindows(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(40) {
		s, client, count := beginUnsynced(t, sim.Options{Seed: seed})
		s.Kill(keeperA)
		s.Restart(keeperA)
		s.must(s.RunFor(time.Duration(seed%40) * 250 * time.Microsecond))
		s.expectCount(client, count+1)
		s.expectCount(client, count+2)
		s.must(s.RunUntil(s.Whole))
	}
}

// The keepers wrongly hear that the leader has died. It learns of the new term only later, and has more to propose meanwhile.
func TestADeposedLeaderLosesNoJob(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(40) {
		s, client, count := beginUnsynced(t, sim.Options{Seed: seed})
		const jobs = 200
		for i := range jobs {
			s.After(time.Duration(i)*100*time.Microsecond, func() { client.Send(toy.Job{}.Encode()) })
		}
		s.HangUp(0)
		for range jobs {
			s.answer(client)
		}
		s.expectCount(client, count+jobs+1)
		s.must(s.RunUntil(s.Whole))
	}
}

// What is sent to keepers that are paused is no word from a majority.
func TestPausedKeepersRenewNoLease(t *testing.T) {
	t.Parallel()
	s, client, _ := beginUnsynced(t, sim.Options{})
	client.Send(forever.Encode())
	s.must(s.RunFor(time.Second))
	s.each(func(id int) {
		if id != 0 {
			s.Pause(id)
		}
	})
	s.must(s.RunFor(2 * time.Second))
	if ticks := s.ticksIn(0, 3*time.Second); ticks != 0 {
		t.Fatalf("a kernel ran %d ticks more than two seconds after all others had stopped", ticks)
	}
}

// Only one keeper hears of a job. If that were enough to answer it, the loss of power and one bad disk would undo it.
func TestSparedDiskIsNotCounted(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(8) {
		s := begin(t, sim.Options{Kernels: 8, Seed: seed})
		client := s.attach(0, 0)
		count := s.call(client, toy.Job{})
		s.must(s.RunFor(100 * time.Millisecond))
		s.Pause(keeperB)
		s.expectCount(client, count+1)
		s.each(s.LosePower)
		s.Wipe(keeperA)
		s.each(s.Restart)
		s.expectCount(client, count+2)
	}
}

// Neither keeper can write a job. If they had answered for it first, the client would hear of what the loss of power undoes.
func TestAKeeperAnswersOnlyForWhatItHasWritten(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 8})
	client := s.attach(0, 0)
	count := s.call(client, toy.Job{})
	s.must(s.RunFor(100 * time.Millisecond))
	s.SetFull(keeperA, true)
	s.SetFull(keeperB, true)
	client.OnMessage = func([]byte) { t.Error("a job was answered that is on no disk") }
	client.Send(toy.Job{}.Encode())
	s.must(s.RunFor(100 * time.Millisecond))
	client.OnMessage = nil
	s.each(s.LosePower)
	s.SetFull(keeperA, false)
	s.SetFull(keeperB, false)
	s.each(s.Restart)
	if got := s.answer(client); got != count+1 {
		t.Errorf("the kernel counts %d jobs of %d", got, count+1)
	}
}

// One busy kernel fills the journal, and the idle ones must not hold on to it.
func TestJournalStaysLevel(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 8, MaxLog: 20_000})
	s.call(s.attach(1, 1), toy.Job{Hops: 50})
	client := s.attach(0, 0)
	for range 1000 {
		s.call(client, toy.Job{Cargo: make([]byte, 20_000)})
		if use := s.DiskUse(keeperA); use > 8<<20 {
			t.Fatalf("a keeper of eight small kernels has %d bytes on its disk", use)
		}
	}
	s.each(s.LosePower)
	s.Wipe(1)
	s.Kill(keeperB)
	s.each(s.Restart)
	s.expectCount(client, 1001)
	s.expectCount(s.attach(1, 1), 2)
}

// The keepers are prompt, so only the passing of time has the leader write.
func TestASparedDiskSoonHasAllEntries(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 8})
	client := s.attach(0, 0)
	for range 20 {
		s.call(client, toy.Job{})
	}
	s.must(s.RunFor(1100 * time.Millisecond))
	s.each(s.LosePower)
	all := s.Salvage()[0].Entries
	s.Wipe(keeperA)
	s.Wipe(keeperB)
	if own := s.Salvage()[0].Entries; own != all {
		t.Errorf("the leader's disk has %d entries of %d", own, all)
	}
}
