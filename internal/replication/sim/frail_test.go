package sim_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

// TestFrailDisks is TestChaos with disks whose calls fail, and with losses of power that tear the files of many at once.
func TestFrailDisks(t *testing.T) {
	t.Parallel()
	usual := 40
	if testing.Short() {
		usual = 6
	}
	inParallel(t, usual, func(seed uint64, logf func(string, ...any)) (int, error) {
		kernels := []int{3, 8, 5, 3, 9}[seed%5]
		return chaosOn(sim.Options{
			Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf, Frail: true,
			Unsynced: seed%4 == 0, Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 7),
		})
	})
}

// The power of the whole chip fails while a call that nobody has been answered is being written. No disk is bad.
func TestATornLogIsNoBadDisk(t *testing.T) {
	t.Parallel()
	for _, kernels := range []int{1, 3, 5, 8} {
		for seed := range seeds.Each(24) {
			s := begin(t, sim.Options{Kernels: kernels, Seed: seed})
			client, job := s.attach(0, 0), toy.Job{Cargo: bytes.Repeat([]byte("cargo"), 600+int(seed))}
			for range 5 {
				s.call(client, job)
			}
			s.must(s.RunFor(time.Second))
			s.each(func(id int) { s.KillAtOperation(id, 1+int(seed%4)) })
			client.Send(job.Encode())
			s.must(s.RunFor(3 * time.Millisecond))
			s.each(s.LosePowerTearing)
			s.each(s.Restart)
			s.each(func(id int) {
				if sound := s.Status(id).Seating.Sound; len(sound) == 0 || sound[0] != 0 && id == 0 {
					t.Fatalf("%d kernels, seed %d: instance %d has a good disk only for %v", kernels, seed, id, sound)
				}
			})
			if count := s.answer(client); count != 6 {
				t.Errorf("%d kernels, seed %d: the kernel counts %d jobs of 6", kernels, seed, count)
			}
		}
	}
}

// A keeper dies twice in its start, each time before a sync, and then loses power.
func TestUnsyncedStartsLeaveNoGapInAJournal(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(16) {
		s := begin(t, sim.Options{Kernels: 8, Seed: seed})
		s.call(s.attach(0, 0), toy.Job{})
		s.SetFailing(keeperA, sim.Syncs)
		for range 2 {
			s.Kill(keeperA)
			s.Restart(keeperA)
		}
		s.LosePower(keeperA)
		s.SetFailing(keeperA, 0)
		s.allSound(0)
	}
}

// withCheckpoints returns a chip whose kernel 0 has done 20 jobs, and has a checkpoint on every seat.
func withCheckpoints(t *testing.T, opts sim.Options) (*script, *sim.Client) {
	opts.MaxLog = 20_000
	s := begin(t, opts)
	client := s.attach(0, sim.AnyInstance)
	for range 20 {
		s.call(client, toy.Job{Pages: 5, Cargo: make([]byte, 5000)})
		s.must(s.RunFor(50 * time.Millisecond))
	}
	s.must(s.RunFor(time.Second))
	return s, client
}

func onSmallAndLarge(t *testing.T, test func(t *testing.T, kernels int)) {
	t.Parallel()
	for _, kernels := range []int{3, 8} {
		t.Run(fmt.Sprint(kernels, " kernels"), func(t *testing.T) { test(t, kernels) })
	}
}

func TestReadsThatFailAtAStartLoseNothing(t *testing.T) {
	onSmallAndLarge(t, func(t *testing.T, kernels int) {
		for _, outage := range []time.Duration{3 * time.Second, time.Minute} {
			s, _ := withCheckpoints(t, sim.Options{Kernels: kernels, MayHalt: outage == time.Minute})
			for range 2 {
				s.each(s.Kill)
				s.each(func(id int) { s.SetFailing(id, sim.Reads) })
				s.each(s.Restart)
				s.must(s.RunFor(outage))
			}
			if reason := s.Status(0).Reason; outage == time.Minute && !strings.Contains(reason, "instance 0's is unreadable") {
				t.Errorf("after a minute it says %q", reason)
			}
			s.each(func(id int) { s.SetFailing(id, 0) })
			s.must(s.RunUntil(s.Whole))
			s.expectCount(s.attach(0, 0), 21)
		}
	})
}

// Each seat that takes over meets the same error in its own checkpoint.
func TestReadsThatFailInMidRunLoseNothing(t *testing.T) {
	onSmallAndLarge(t, func(t *testing.T, kernels int) {
		s, client := withCheckpoints(t, sim.Options{Kernels: kernels})
		s.each(func(id int) { s.SetFailing(id, sim.Reads) })
		s.Kill(0)
		s.must(s.RunFor(100 * time.Millisecond))
		s.Restart(0)
		s.must(s.RunFor(3 * time.Second))
		s.each(func(id int) { s.SetFailing(id, 0) })
		s.expectCount(client, 21)
		s.must(s.RunUntil(s.Whole))
	})
}

// The folders are fresh copies, which nobody has synced, and the power fails just after the start.
func TestAStartSyncsTheCheckpointsThatItFinds(t *testing.T) {
	onSmallAndLarge(t, func(t *testing.T, kernels int) {
		s, client := withCheckpoints(t, sim.Options{Kernels: kernels})
		s.each(s.Stop)
		s.each(s.Unsync)
		s.each(s.Restart)
		s.each(s.LosePower)
		s.allSound(0)
		s.expectCount(client, 21)
	})
}

func TestABadSectorKeepsNobodyOut(t *testing.T) {
	onSmallAndLarge(t, func(t *testing.T, kernels int) {
		s, client := withCheckpoints(t, sim.Options{Kernels: kernels})
		for i, id := range s.Layout().Seats(0) {
			s.each(s.Kill)
			s.SpoilSectors(id)
			s.each(s.Restart)
			s.must(s.RunUntil(s.Whole))
			s.expectCount(client, uint64(21+i))
		}
	})
}

// One disk has come back from a backup with its files read-only. Among them is the chain that its leader has.
func TestFilesThatCannotBeOpenedKeepNobodyOut(t *testing.T) {
	onSmallAndLarge(t, func(t *testing.T, kernels int) {
		for seat := range 3 {
			for _, allRestart := range []bool{false, true} {
				s, client := withCheckpoints(t, sim.Options{Kernels: kernels})
				id := s.Layout().Seats(0)[seat]
				if s.Kill(id); allRestart {
					s.each(s.Kill)
				}
				s.Forbid(id)
				s.each(s.Restart)
				s.must(s.RunUntil(s.Whole))
				s.each(s.Kill)
				s.allSound(0)
				s.expectCount(client, 21)
			}
		}
	})
}

func TestDamagedFilesStayUntilTheyAreReplaced(t *testing.T) {
	onSmallAndLarge(t, func(t *testing.T, kernels int) {
		s, client := withCheckpoints(t, sim.Options{Kernels: kernels})
		id := s.Layout().Seats(0)[1]
		s.each(s.Kill)
		for _, prefix := range []string{"k0.", "journal."} {
			s.Damage(id, prefix, func(data []byte) []byte { data[len(data)/2] ^= 1; return data })
		}
		before := s.Files(id)
		for range 2 {
			s.Kill(id)
			s.Restart(id)
			s.must(s.RunFor(time.Second))
		}
		for name, data := range before {
			if (strings.HasPrefix(name, "k0.") || strings.HasPrefix(name, "journal.")) && s.Files(id)[name] != data {
				t.Errorf("%s is gone, and nothing has taken its place", name)
			}
		}
		s.each(s.Restart)
		s.expectCount(client, 21)
		s.must(s.RunUntil(s.Whole))
		s.Kill(id)
		s.Restart(id)
		if sound := s.Status(id).Seating.Sound; len(sound) != kernels {
			t.Errorf("once it has caught up, its disk is good only for %v", sound)
		}
	})
}

// The other chip has been through more recoveries, so its log would win.
func TestADiskOfAnotherChipIsNotBelieved(t *testing.T) {
	onSmallAndLarge(t, func(t *testing.T, kernels int) {
		other, _ := withCheckpoints(t, sim.Options{Kernels: kernels, Name: "another"})
		other.each(other.Stop)
		other.each(other.Restart)
		other.must(other.RunUntil(other.Whole))
		s := begin(t, sim.Options{Kernels: kernels})
		client := s.attach(0, sim.AnyInstance)
		for i, id := range s.Layout().Seats(0) {
			s.expectCount(client, uint64(1+i))
			s.Restore(id, other.Image(id))
			s.Restart(id)
			s.must(s.RunFor(4 * time.Second))
			s.must(s.RunUntil(s.Whole))
		}
		s.expectCount(client, 4)
	})
}

// Where nothing is synced a loss of power may end the chip. But then it must refuse to start, and not go on from its last clean stop.
func TestTheMarkOfACleanStopStaysGone(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(150) {
		s := begin(t, sim.Options{Kernels: 8, Seed: seed, Unsynced: true, MayHalt: true})
		s.Unwatch()
		for _, end := range []func(int){s.Stop, s.Kill, s.LosePower} {
			client := s.attach(0, 0)
			s.call(client, toy.Job{})
			s.must(client.Close())
			s.each(end)
			s.each(s.Restart)
		}
		s.must(s.RunFor(2 * time.Second))
		if status := s.Status(0); status.State != replica.Refused {
			t.Fatalf("seed %d: the chip says %+v", seed, status)
		}
	}
}

// The chip is put back whole to a backup, and goes on. Then one disk of the history that was given up returns. That history went on in the
// backup's own epoch, or through as many recoveries as the present one, or through more.
func TestADiskOfAHistoryThatWasGivenUpIsNotBelieved(t *testing.T) {
	onSmallAndLarge(t, func(t *testing.T, kernels int) {
		for recoveries := range 3 {
			for _, allRestart := range []bool{false, true} {
				s, client := withCheckpoints(t, sim.Options{Kernels: kernels, MayHalt: true})
				s.Unwatch() // the shadow knows of one history
				s.must(client.Close())
				images := func() (all []sim.Image) {
					s.must(s.RunFor(time.Second))
					s.each(func(id int) { all = append(all, s.Image(id)) })
					return all
				}
				restartAll := func() {
					s.each(s.Kill)
					s.each(s.Restart)
					s.must(s.RunUntil(s.Whole))
				}
				backup := images()
				for range recoveries {
					restartAll()
				}
				client = s.attach(0, sim.AnyInstance)
				for range 40 {
					s.call(client, toy.Job{Pages: 5, Cargo: make([]byte, 5000)})
					s.must(s.RunFor(50 * time.Millisecond))
				}
				s.must(client.Close())
				givenUp := images()
				s.each(func(id int) { s.Restore(id, backup[id]) })
				restartAll()
				client = s.attach(0, sim.AnyInstance)
				for i, id := range s.Layout().Seats(0) {
					s.expectCount(client, uint64(21+i))
					s.Restore(id, givenUp[id])
					if allRestart {
						s.each(s.Kill)
					}
					s.each(s.Restart)
					s.must(s.RunFor(4 * time.Second))
					s.must(s.RunUntil(s.Whole))
				}
				restartAll()
				s.expectCount(client, 24)

				s.each(s.Kill) // beside an empty disk, nobody can tell which history is the chip's
				s.Restore(0, givenUp[0])
				s.Wipe(s.Layout().Seats(0)[1])
				s.each(s.Restart)
				s.must(s.RunUntil(func() bool { return recoveries == 0 || s.Status(0).State == replica.Refused }))
			}
		}
	})
}

// The chip is put back whole to a backup from before a client attached, and nobody else comes.
func TestAClientOfAHistoryThatWasGivenUpExpires(t *testing.T) {
	t.Parallel()
	s := begin(t, sim.Options{Kernels: 3})
	s.Unwatch() // the shadow knows of one history
	var backup []sim.Image
	s.each(func(id int) { backup = append(backup, s.Image(id)) })
	client := s.attach(0, sim.AnyInstance)
	s.call(client, toy.Job{})
	s.each(func(id int) { s.Restore(id, backup[id]) })
	s.each(s.Restart)
	if _, err := client.Recv(); err == nil || !strings.Contains(err.Error(), "expired") {
		t.Errorf("the client is told %v", err)
	}
}

// The backup has the client's very attachment. Since then the client has been told more: of a job that it has sent, or of one that
// the backup has too, and answers otherwise.
func TestAClientThatOutlivesABackupHaltsNoKernel(t *testing.T) {
	t.Parallel()
	for _, inBackup := range []bool{false, true} {
		s := begin(t, sim.Options{Kernels: 3})
		s.Unwatch() // the shadow knows of one history
		client := s.attach(0, sim.AnyInstance)
		job := toy.Job{Sleep: int64(time.Minute)}.Encode()
		if inBackup {
			client.Send(job)
		}
		s.must(s.RunFor(time.Second))
		var backup []sim.Image
		s.each(func(id int) { backup = append(backup, s.Image(id)) })
		s.call(s.attach(0, sim.AnyInstance), toy.Job{}) // which counts in the answer
		if !inBackup {
			client.Send(job)
		}
		s.must(s.RunFor(2 * time.Minute))
		if _, ok := client.TryRecv(); !ok {
			t.Fatal("the client has no answer")
		}
		s.each(func(id int) { s.Restore(id, backup[id]) })
		s.each(s.Restart)
		if _, err := client.Recv(); err == nil || !strings.Contains(err.Error(), "expired") {
			t.Fatalf("the client is told %v", err)
		}
		s.call(s.attach(0, sim.AnyInstance), toy.Job{Hops: 5})
	}
}
