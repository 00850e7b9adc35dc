package sim_test

import (
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// failWriteBacks has the disks of the blocked kernel take nothing more, or take it again.
func (s *script) failWriteBacks(calls sim.Calls) {
	for _, id := range s.Layout().Seats(blocked) {
		s.SetFailing(id, calls)
	}
}

// The disks of all seats of a kernel drop what they are given. Its mail has been acted on, and that is about to be shown.
func TestNoOutputRestsOnAFailedWriteBack(t *testing.T) {
	t.Parallel()
	fates := map[string]func(s *script, id int){
		"running":       func(*script, int) {},
		"paused":        (*script).Pause,
		"killed":        (*script).Kill,
		"with no memo":  func(s *script, id int) { s.Kill(id); s.DropMemo(id) },
		"with no cache": func(s *script, id int) { s.Pause(id); s.After(150*time.Millisecond, func() { s.FailAndEvict(id) }) },
	}
	for name, fate := range fates {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range seeds.Each(4) {
				s, client := withUnsyncedMail(t, sim.Options{Seed: seed})
				s.failWriteBacks(sim.WriteBacks)
				for _, id := range s.Layout().Seats(blocked) {
					fate(s, id)
				}
				s.must(s.RunFor(900 * time.Millisecond))
				s.Blackout()
				s.failWriteBacks(0)
				s.must(s.PowerOn())
				s.expectCount(client, s.answer(client)+1)
			}
		})
	}
}

// There is no loss of power, and so no rollback. The next processes must find all that other kernels have acted on.
func TestLogsOutliveAFailedWriteBackAndTheCache(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(4) {
		s, client := withUnsyncedMail(t, sim.Options{Seed: seed})
		s.failWriteBacks(sim.WriteBacks)
		s.must(s.RunFor(150 * time.Millisecond))
		for _, id := range s.Layout().Seats(blocked) {
			s.FailAndEvict(id)
		}
		s.must(s.RunFor(500 * time.Millisecond))
		s.failWriteBacks(0)
		s.expectCount(client, s.answer(client)+1)
		s.must(s.RunUntil(s.Whole))
	}
}

// The next process finds such chunks in the cache, and their syncs succeed.
func TestAChunkThatTheDiskDroppedIsWrittenAgain(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(4) {
		s := begin(t, sim.Options{Kernels: 3, Seed: seed, Factory: toy.ChunkingFactory(3)})
		client := s.attach(0, sim.AnyInstance)
		s.makeChunks(client, 3)
		s.settleChunks()
		s.Kill(1)
		s.Unsync(1)
		s.DropWriteBacks(1, "k0.chunk.")
		s.Restart(1)
		s.settleChunks()
		s.LosePower(1)
		for _, name := range s.chunkFiles(0) {
			if s.Files(1)[name] != s.Files(0)[name] {
				t.Fatalf("instance 1 was up, and its disk lacks %s", name)
			}
		}
	}
}

// With one seat, nothing else could make it again.
func TestNoLogIsCutBehindAChunkThatIsDamaged(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 1, Factory: toy.ChunkingFactory(1)})
	client := s.attach(0, sim.AnyInstance)
	s.SetHung(0, true)
	s.makeChunks(client, 1)
	s.Damage(0, "k0.chunk.", flipFirstBit)
	s.SetHung(0, false)
	s.settleChunks()
	s.call(client, toy.Job{})
}
