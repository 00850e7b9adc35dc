package sim_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

func blackoutOptions(seed uint64, logf func(string, ...any)) sim.Options {
	kernels := []int{8, 3, 9, 5, 3, 12, 2, 4, 8, 7, 1}[seed%11]
	return sim.Options{
		Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf, Gated: true, Blackouts: true,
		Frail: seed%4 == 0 && kernels > 2, Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 7),
	}
}

// TestChaosWithBlackouts is TestChaos while the whole host loses power every second or so, also during a rollback and beside a bad disk.
func TestChaosWithBlackouts(t *testing.T) {
	t.Parallel()
	usual := 2*runtime.NumCPU() + 12
	if testing.Short() {
		usual = 6
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) { return chaosOn(blackoutOptions(seed, logf)) })
}

// TestChaosWithOrphans is the same, but shorter, and with mail that never stops. So most losses of power leave orphans.
func TestChaosWithOrphans(t *testing.T) {
	t.Parallel()
	usual := runtime.NumCPU() + 8
	if testing.Short() {
		usual = 4
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) {
		const stormy = 2 * time.Second
		opts := blackoutOptions(seed, logf)
		chip := sim.New(opts)
		defer chip.Close()
		l, err := startLoad(chip, seed, opts.Kernels)
		if err != nil {
			return 0, err
		}
		var wander func()
		wander = func() {
			if l.next++; !l.stopped {
				l.pending[l.next] = nil
				l.clients[l.next%3].Send(toy.Job{ID: l.next, Hops: 150, Ticks: 100_000}.Encode())
				chip.After(100*time.Millisecond, wander)
			}
		}
		wander()
		chip.Chaos(stormy)
		if err := chip.RunFor(stormy); err != nil {
			return 0, err
		}
		return 0, l.finish()
	})
}

// A busy chip has answered some jobs, and has one under way that has made many hops since the last flush.
type busy struct {
	*script
	client *sim.Client
	jobs   uint64
}

func beginBusy(t *testing.T, kernels int, seed uint64) *busy {
	s := begin(t, sim.Options{Kernels: kernels, Seed: seed, Gated: true, Blackouts: true, MaxLog: 4000 << (seed % 2 * 8)})
	s.Hush()
	b := &busy{script: s, client: s.attach(0, sim.AnyInstance)}
	b.work()
	return b
}

func (b *busy) work() {
	for range 3 {
		b.call(b.client, toy.Job{Hops: 12, Cargo: bytes.Repeat([]byte("confirmed"), 30)})
	}
	b.client.Send(toy.Job{Hops: 60, Ticks: 100_000}.Encode())
	b.jobs += 4
	b.must(b.RunFor(8 * time.Millisecond))
}

// goesOn wants each job to have been done once.
func (b *busy) goesOn() {
	b.t.Helper()
	b.must(b.Err())
	if count := b.answer(b.client); count != b.jobs {
		b.t.Errorf("the kernel counts %d jobs of %d", count, b.jobs)
	}
	b.must(b.RunUntil(b.Whole))
}

func (s *script) allFiles() (all []map[string]string) {
	s.each(func(id int) { all = append(all, s.Files(id)) })
	return all
}

// The power fails again, or the supervisor alone dies, in the middle of each call that a rollback makes on each disk. Then one disk may go bad.
func TestARollbackMayBeCutShortAnywhere(t *testing.T) {
	for _, kernels := range []int{3, 8} {
		t.Run(fmt.Sprint(kernels), func(t *testing.T) {
			t.Parallel()
			var cuts, orphans int
			for _, id := range []int{0, kernels - 1 + kernels/8} {
				for call, cutShort := 1, true; cutShort; call++ {
					for way := range uint64(4) {
						b := beginBusy(t, kernels, uint64(call)*4+way)
						b.Blackout()
						b.KillAtOperation(id, call)
						if cutShort = b.PowerOn() != nil; cutShort {
							if b.KillAtOperation(id, 0); way%2 == 0 {
								b.Blackout()
							}
							if way >= 2 {
								b.Wipe((id + call) % b.Layout().Instances())
							}
							b.must(b.PowerOn())
							cuts, orphans = cuts+1, orphans+b.Orphans
							b.goesOn()
						}
						b.Close()
					}
				}
			}
			if cuts < 40 || orphans == 0 && kernels == 3 { // two keepers each have all the logs, in order
				t.Errorf("only %d rollbacks were cut short, with %d orphans", cuts, orphans)
			}
		})
	}
}

// The power fails while the chip is going down. A rollback then writes the few logs that were not sealed, and is cut short.
// Those that were sealed have its orphans.
func TestHalfARollbackIsBegunAgain(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(60) {
		b := beginBusy(t, 2, seed)
		b.Unwatch() // the shadows would object to any start without a whole rollback
		b.Stop(0)
		b.Blackout()
		b.KillAtOperation(0, 1)
		if b.PowerOn() == nil {
			t.Errorf("seed %d: no rollback has written to the sealed disk", seed)
		}
		b.KillAtOperation(0, 0)
		b.must(b.PowerOn())
		b.goesOn()
	}
}

func TestASealedChipIsNotRolledBack(t *testing.T) {
	t.Parallel()
	b := beginBusy(t, 8, 1)
	b.each(b.Stop)
	b.Blackout()
	b.must(b.PowerOn())
	if b.goesOn(); b.Rollbacks != 0 {
		t.Error("it was")
	}
}

// What a rollback keeps may have been on one disk only, by luck. It is shown, and that disk is then lost in another blackout.
func TestWhatARollbackKeepsOutlivesABadDisk(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(24) {
		b := beginBusy(t, []int{3, 8}[seed/2%2], seed)
		for round := range 3 {
			old := b.Image(round)
			b.goesOn()
			b.work()
			b.Blackout()
			switch (int(seed) + round) % 4 {
			case 0:
				b.Wipe(round)
			case 1:
				b.Restore(round, old)
			case 2:
				b.Corrupt(b.Layout().Instances() - 1)
			case 3:
				b.SpoilSectors(b.Layout().Instances() - 1)
			}
			b.must(b.PowerOn())
		}
		b.goesOn()
	}
}

func (b *busy) expectRefusal(words ...string) {
	b.t.Helper()
	before := b.allFiles()
	err := b.PowerOn()
	for _, word := range words {
		if err == nil || !strings.Contains(err.Error(), word) {
			b.t.Errorf("the rollback does not refuse with %q: %v", word, err)
		}
	}
	if !reflect.DeepEqual(before, b.allFiles()) {
		b.t.Error("it has written to the disks")
	}
}

func TestARollbackRefusesTwoBadDisks(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(8) {
		b := beginBusy(t, 8, seed)
		b.Blackout()
		good := b.Image(keeperB)
		b.Wipe(keeperA)
		b.Damage(keeperB, "journal.", func(data []byte) []byte {
			data[max(0, bytes.LastIndex(data[:len(data)/4], []byte("k0.")))] ^= 1
			return data
		})
		b.expectRefusal("2 of its 3 disks are bad", "instance 8's is empty", "instance 9's is corrupt")
		b.Restore(keeperB, good)
		b.must(b.PowerOn())
		b.goesOn()
	}
}

// Old copies cannot be told from good disks. But kernel 0 knows that it has shown what rests on the entries that they lack.
func TestARollbackRefusesToUndoWhatWasShown(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(8) {
		b := beginBusy(t, 2, seed|1)
		old := b.Image(1)
		b.goesOn()
		b.work()
		b.Blackout()
		b.Restore(1, old)
		b.expectRefusal("kernel 1 cannot be recovered", "kernel 0 had confirmed")
	}
}

// The syncs of all of a kernel's disks hang, so that what clients see is synced only in the rescuer's copies.
func TestARollbackReadsTheRescueCopies(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(8) {
		b := beginBusy(t, []int{3, 8}[seed/2%2], seed|1)
		b.goesOn()
		for _, id := range b.Layout().Seats(1) {
			b.SetHung(id, true)
		}
		b.work()
		b.Blackout()
		b.must(b.PowerOn())
		b.goesOn()
	}
}

// A disk misses the rollback, since it cannot be read or is full. It is back, with its orphans, before the kernels are recovered.
func TestADiskThatMissedARollbackBringsNoOrphanBack(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(24) {
		b, id := beginBusy(t, 3, seed), int(seed%3)
		b.Blackout()
		if seed%4 < 2 {
			b.SetFailing(id, sim.Reads)
		} else {
			b.SetFull(id, true)
		}
		b.must(b.PowerOn())
		b.SetFailing(id, 0)
		b.SetFull(id, false)
		b.Kill(id)
		b.Restart(id)
		b.goesOn()
	}
}

// No instance may start then: it would take its log for one that has missed a rollback.
func TestARollbackWaitsForRoom(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(8) {
		b := beginBusy(t, []int{3, 8}[seed/2%2], seed)
		b.Blackout()
		b.each(func(id int) { b.SetFull(id, id > 0) })
		if err := b.PowerOn(); err == nil || !strings.Contains(err.Error(), "make room") {
			t.Fatalf("seed %d: %v", seed, err)
		}
		b.each(func(id int) { b.SetFull(id, false) })
		b.must(b.PowerOn())
		b.goesOn()
	}
}

// One disk is empty, and another too far behind to be given the log. Try after try is cut short. If one overlooked the
// name that an earlier had left, the two good disks would seem to be of different histories.
func TestManyTriesOfARollbackMakeOneHistory(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(60) {
		b, random := beginBusy(t, 3, 2*seed), rand.New(rand.NewPCG(seed, 0))
		b.goesOn()
		b.Kill(2)
		for range 5 {
			b.work()
			b.answer(b.client)
		}
		b.work()
		b.Blackout()
		b.Wipe(0)
		for range 12 {
			b.each(func(id int) { b.KillAtOperation(id, 0) })
			b.KillAtOperation(1+random.IntN(2), 1+random.IntN(14))
			if err := b.PowerOn(); err == nil {
				b.Blackout()
			} else if !strings.Contains(err.Error(), "the process is dead") {
				t.Fatalf("seed %d: %v", seed, err)
			} else if random.IntN(3) == 0 {
				b.Blackout()
			}
		}
		b.each(func(id int) { b.KillAtOperation(id, 0) })
		b.must(b.PowerOn())
		b.goesOn()
	}
}

// The only two disks that have a confirmed job end in zeros. With the gate their last record is the note that follows a sync, so few
// zeros hide nothing, and more reach the job. However many there are, the job is kept or the chip is refused.
func TestZeroedTailsLoseNoJobInSilence(t *testing.T) {
	t.Parallel()
	kept, refused := 0, 0
	for zeros := 1; zeros < 160; zeros += 3 {
		s := begin(t, sim.Options{Kernels: 3, Gated: true, MayHalt: true, Seed: uint64(zeros)})
		s.Cut(2)
		s.call(s.attach(0, 0), toy.Job{Cargo: bytes.Repeat([]byte("confirmed"), 20)})
		s.each(s.Kill)
		s.zeroTailBy(0, zeros)
		s.zeroTailBy(1, zeros)
		s.Heal()
		s.each(s.Restart)
		s.must(s.RunUntil(func() bool { return s.Whole() || strings.Contains(s.Status(0).Reason, "2 of its 3 disks are bad") }))
		if s.Whole() {
			s.expectCount(s.attach(0, 0), 2)
			kept++
		} else {
			refused++
		}
	}
	if t.Logf("%d kept, %d refused", kept, refused); refused == 0 {
		t.Error("the zeros never reached the job")
	}
}
