package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

// stutter pauses instances again and again, and lets them run only briefly in between. They are cut
// off during the last pause, and wake more than two seconds later.
func (s *script) stutter(ids []int, pauses int, between time.Duration) {
	for i := range pauses {
		for _, id := range ids {
			s.Pause(id)
		}
		s.must(s.RunFor(time.Second))
		if i == pauses-1 {
			s.Cut(ids...)
		}
		s.must(s.RunFor(3 * time.Second))
		for _, id := range ids {
			s.Resume(id)
		}
		s.must(s.RunFor(between))
	}
}

// All three seats of kernel 0 are in the minority, so nobody takes it over during a pause.
var strandedSeats = []int{0, 4, 8, 12, 13}

// forEachStrandedQuorum tries every way in which kernel 0 has a quorum in the minority, and none outside. It matters
// which keeper is left outside: only with the first witness there is the others' news of roll calls always fresh.
func forEachStrandedQuorum(t *testing.T, test func(t *testing.T, minority []int)) {
	for _, minority := range [][]int{{0, 4, 8, 12}, {0, 4, 8, 13}, strandedSeats} {
		t.Run(fmt.Sprint(minority), func(t *testing.T) { test(t, minority) })
	}
}

// Pauses in a row cannot be told from overload. Even so, no call that is sent behind the cut is answered.
func TestMinorityAnswersNothingAfterManyPauses(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(48) {
		s := begin(t, sim.Options{Kernels: 12, Seed: seed})
		client := s.attach(0, 0)
		client.Send(forever.Encode())
		s.must(s.RunFor(time.Second))
		s.stutter(strandedSeats, 2+int(seed%3), 20*time.Microsecond<<(seed%16))
		client.Send(toy.Job{}.Encode())
		s.must(s.RunFor(10 * time.Second))
		if _, answered := client.TryRecv(); answered {
			t.Fatalf("seed %d: a call that was sent 3 s into a cut was answered", seed)
		}
		s.Heal()
		s.answer(client)
	}
}

// What is running finishes the window that was committed before the pause, and starts no other.
func TestMinorityStopsAfterManyPauses(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(24) {
		s := begin(t, sim.Options{Kernels: 12, Seed: seed})
		s.attach(0, 0).Send(forever.Encode())
		s.must(s.RunFor(time.Second))
		s.stutter(strandedSeats, 2+int(seed%3), 10*time.Millisecond<<(seed%4))
		if ticks := s.ticksIn(0, 10*time.Second); ticks > 150_000_000 {
			t.Fatalf("seed %d: the minority side ran %d ticks, more than a window, 3 s into a cut", seed, ticks)
		}
	}
}

// Checkpoints reach one backup, and then both, far more slowly than they are made. With both, the
// kernel has to wait for them.
func TestSlowBackupKeepsItsDiskLevel(t *testing.T) {
	t.Parallel()
	for _, slow := range [][]int{{2}, {1, 2}} {
		s := begin(t, sim.Options{Kernels: 3, MaxLog: 20_000})
		client := s.attach(0, sim.AnyInstance)
		s.SlowCheckpoints(2*time.Second, slow...)
		for range 1500 {
			s.call(client, toy.Job{Pages: 2000, Cargo: make([]byte, 20_000)})
			if use := s.DiskUse(2); use > 12<<20 {
				t.Fatalf("with %v slow, a backup of one small kernel has %d bytes on its disk", slow, use)
			}
		}
		if state := s.Status(2).State; len(slow) == 1 && state != replica.CatchingUp {
			t.Errorf("a backup that is far behind says that it is %s", state)
		}
		s.Kill(0)
		if count := s.call(client, toy.Job{}); count != 1501 {
			t.Errorf("after a take-over the kernel counts %d jobs of 1501", count)
		}
		s.Heal()
		s.Restart(0)
		s.must(s.RunUntil(s.Whole))
	}
}

// Only the last byte of what a replay sends differs, so the hashes in the log agree.
func TestDivergenceInTheLastWindowHalts(t *testing.T) {
	t.Parallel()
	for _, job := range []toy.Job{{Cargo: []byte("echo")}, {Cargo: []byte("echo"), Hops: 1, Sleep: int64(time.Second)}} {
		replaying := false
		s := begin(t, sim.Options{Kernels: 3, MayHalt: true, Factory: func(id int, send machine.Send) machine.Machine {
			wayward := replaying
			return toy.Factory(3, false)(id, func(to machine.Peer, payload []byte) {
				if wayward {
					payload[len(payload)-1]++
				}
				send(to, payload)
			})
		}})
		s.Unwatch()
		client := s.attach(0, sim.AnyInstance)
		client.Send(job.Encode())
		s.must(s.RunFor(1500 * time.Millisecond))
		replaying = true
		s.Kill(0)
		s.must(s.RunUntil(func() (halted bool) {
			s.each(func(id int) {
				for _, k := range s.Status(id).Kernels {
					halted = halted || k.ID == 0 && strings.Contains(k.Reason, "diverged")
				}
			})
			return halted
		}))
	}
}

// Word of a closed socket comes when the restarted instance has already caught up, and the kernel has nothing
// more to do.
func TestIdleKernelIsHandedBack(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(8) {
		s := begin(t, sim.Options{Kernels: 3, Seed: seed})
		client := s.attach(0, sim.AnyInstance)
		s.Kill(0)
		s.call(client, toy.Job{})
		s.must(client.Close())
		s.must(s.RunFor(5 * time.Second))
		s.Restart(0)
		s.must(s.RunUntil(func() bool { return s.Status(0).State == replica.Up }))
		s.must(s.RunFor(50 * time.Millisecond))
		s.HangUp(0)
		s.must(s.RunUntil(s.Whole))
	}
}

// The minority hears the others and itself, but is not heard. The others' messages tell it of roll calls all the while.
func TestMinorityThatStillHearsStops(t *testing.T) {
	t.Parallel()
	forEachStrandedQuorum(t, minorityThatStillHearsStops)
}

func minorityThatStillHearsStops(t *testing.T, minority []int) {
	for seed := range seeds.Each(12) {
		s := begin(t, sim.Options{Kernels: 12, Seed: seed})
		client, outside := s.attach(0, 0), s.attach(1, 1)
		client.Send(forever.Encode())
		s.must(s.RunFor(time.Second + time.Duration(seed%12)*50*time.Millisecond))
		s.Mute(minority...)
		for at := range 100 {
			s.After(time.Duration(at)*50*time.Millisecond, func() {
				for range 5 {
					outside.Send(toy.Job{Hops: 1}.Encode())
				}
			})
		}
		s.must(s.RunFor(2 * time.Second))
		client.Send(toy.Job{}.Encode())
		if ticks := s.ticksIn(0, 3*time.Second); ticks != 0 {
			t.Fatalf("seed %d: the minority side ran %d ticks more than two seconds after the cut", seed, ticks)
		}
		if _, answered := client.TryRecv(); answered {
			t.Fatalf("seed %d: a call that was sent 2 s into a cut was answered", seed)
		}
		s.Heal()
		s.answer(client)
	}
}

// Each frame of a restart in turn comes again when the instance has caught up. One of them is its refusal of the
// first append. TestChaos found that, with seeds 128580, 1020315 and 1054674 at b9aa312.
func TestIdleKernelIsHandedBackAfterAnEcho(t *testing.T) {
	t.Parallel()
	for idle := range 8 { // where the restart falls among the stand-in's retries
		for n, frames := 1, 1; n <= frames; n++ {
			s := begin(t, sim.Options{Kernels: 3})
			client := s.attach(0, sim.AnyInstance)
			s.Kill(0)
			s.call(client, toy.Job{})
			s.must(client.Close())
			s.must(s.RunFor(time.Duration(idle) * 50 * time.Millisecond))
			before := s.Frames()
			s.Echo(n, 190*time.Millisecond)
			s.Restart(0)
			s.must(s.RunUntil(s.Whole))
			frames = s.Frames() - before
		}
	}
}

// Instance 2 is far behind, and has begun to copy a checkpoint that instance 1 lacks too, when their leader dies.
// The successor needs it for a quorum, and has only an earlier checkpoint of the same chain to offer.
func TestBackupTakesAnEarlierCheckpointFromASuccessor(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(8) {
		s := begin(t, sim.Options{Kernels: 3, Seed: seed, MaxLog: 20_000})
		client := s.attach(0, sim.AnyInstance)
		work := func() {
			for range 20 {
				s.call(client, toy.Job{Cargo: make([]byte, 20_000)})
				s.must(s.RunFor(50 * time.Millisecond))
			}
		}
		s.Cut(2)
		work()
		s.SlowCheckpoints(time.Hour, 1, 2)
		work()
		s.Heal()
		s.SlowCheckpoints(time.Hour, 1, 2)
		s.must(s.RunFor(5 * time.Second))
		s.Kill(0)
		s.Heal()
		if count := s.call(client, toy.Job{}); count != 41 {
			t.Errorf("seed %d: after a take-over the kernel counts %d jobs of 41", seed, count)
		}
	}
}

// On a crowded host a leader may wait seconds for a core, while its backups' timers are all on time.
func TestCrowdedHostIsGivenLonger(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name      string
		crowd     int
		fault     func(*sim.Chip, int)
		wait      time.Duration
		takeovers uint64
	}{
		{"held up on a usual host", 16, (*sim.Chip).Pause, 2 * time.Second, 1},
		{"held up on a crowded host", 100, (*sim.Chip).Pause, 3 * time.Second, 0},
		{"hung on a crowded host", 100, (*sim.Chip).Pause, 5 * time.Second, 1},
		{"dead on a crowded host", 100, (*sim.Chip).Kill, 200 * time.Millisecond, 1},
	} {
		s := begin(t, sim.Options{Kernels: 3, Crowd: c.crowd})
		s.attach(0, sim.AnyInstance).Send(forever.Encode())
		s.must(s.RunFor(time.Second))
		c.fault(s.Chip, 0)
		s.must(s.RunFor(c.wait))
		if n := s.takeovers(); n != c.takeovers {
			t.Errorf("%s for %v, a leader had %d take-overs, and should have had %d", c.name, c.wait, n, c.takeovers)
		}
	}
}

// All that the seats of kernel 0 send to the others takes longer than a lease, while the others' news of roll calls is fresh.
func TestSlowSenderThatHearsWellCarriesOn(t *testing.T) {
	t.Parallel()
	forEachStrandedQuorum(t, slowSenderCarriesOn)
}

func slowSenderCarriesOn(t *testing.T, minority []int) {
	for seed := range seeds.Each(2) {
		s := begin(t, sim.Options{Kernels: 12, Seed: seed})
		outside := s.attach(1, 1)
		s.attach(0, 0).Send(forever.Encode())
		s.must(s.RunFor(time.Second))
		s.DelayFrom(1500*time.Millisecond, minority...)
		for at := range 400 {
			s.After(time.Duration(at)*50*time.Millisecond, func() {
				for range 5 {
					outside.Send(toy.Job{Hops: 1}.Encode())
				}
			})
		}
		s.must(s.RunFor(10 * time.Second))
		if ticks := s.ticksIn(0, 10*time.Second); ticks < 5_000_000_000 {
			t.Fatalf("seed %d: a kernel ran %d ticks in ten seconds, though a majority answers it", seed, ticks)
		}
	}
}

// Kernel 0's frames take 1.5 s to reach keeper 12, whose answers keep coming. Its own disk and keeper 13 are a quorum.
func TestKeeperThatAnswersLateIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(2) {
		s := begin(t, sim.Options{Kernels: 12, Seed: seed})
		outside := s.attach(1, 1)
		s.attach(0, 0).Send(forever.Encode())
		s.must(s.RunFor(time.Second))
		s.DelayFrom(1500*time.Millisecond, 0, 4, 8, 13)
		for at := range 400 {
			s.After(time.Duration(at)*50*time.Millisecond, func() {
				for range 5 {
					outside.Send(toy.Job{Hops: 1}.Encode())
				}
			})
		}
		s.must(s.RunFor(10 * time.Second))
		if ticks := s.ticksIn(0, 10*time.Second); ticks < 8_500_000_000 {
			t.Fatalf("seed %d: a kernel ran %d ticks in ten seconds, though it has a quorum close by", seed, ticks)
		}
	}
}
