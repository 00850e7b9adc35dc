package sim_test

import (
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/machine"
	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// beginCounting starts eight kernels that never rest, and counts the machines that are made from then on.
func beginCounting(t *testing.T, seed uint64, made *int) *script {
	const kernels = 8
	s := begin(t, sim.Options{Kernels: kernels, Seed: seed, Shadows: toy.Factory(kernels, false), Factory: func(id int, send machine.Send) machine.Machine {
		*made++
		return toy.Factory(kernels, false)(id, send)
	}})
	s.attach(0, 0).Send(forever.Encode())
	s.must(s.RunFor(time.Second))
	*made = 0
	return s
}

// A leader goes unheard again and again, and never for so long that it is taken over. In the end it does stop.
func TestFalseAlarmsBeginEverFewerStandbys(t *testing.T) {
	t.Parallel()
	const alarms, keepers = 30, 2
	for seed := range seeds.Each(2) {
		var made int
		s := beginCounting(t, seed, &made)
		for range alarms {
			s.Mute(0)
			s.must(s.RunFor(900 * time.Millisecond))
			s.Heal()
			s.must(s.RunFor(time.Second))
		}
		t.Logf("seed %d: %d standbys", seed, made)
		if made == 0 || made > 7*keepers || s.takeovers() != 0 {
			t.Errorf("seed %d: %d false alarms have begun %d standbys and %d take-overs", seed, alarms, made, s.takeovers())
		}
		s.Pause(0)
		if s.must(s.RunFor(2 * time.Second)); s.runningApartFrom([]int{0}) != 8 {
			t.Errorf("seed %d: the kernel does not run two seconds after its leader has stopped", seed)
		}
		s.Close()
	}
}

// A keeper's host stands still again and again, and each time takes a while to hear the others.
func TestAKeeperThatStallsBeginsNoStandby(t *testing.T) {
	t.Parallel()
	for seed := range seeds.Each(2) {
		var made int
		s := beginCounting(t, seed, &made)
		for range 10 {
			s.Pause(keeperA)
			s.must(s.RunFor(2 * time.Second))
			s.Deafen(keeperA)
			s.Resume(keeperA)
			s.must(s.RunFor(900 * time.Millisecond))
			s.Heal()
			s.must(s.RunFor(time.Second))
		}
		if made > 0 || s.takeovers() != 0 {
			t.Errorf("seed %d: it has begun %d standbys and %d take-overs", seed, made, s.takeovers())
		}
		s.Close()
	}
}

// Sixteen kernels are saved all the time, and their keepers then stand still. No client waits for anything.
func TestCheckpointsStartNoRescuers(t *testing.T) {
	t.Parallel()
	const kernels = 16
	for seed := range seeds.Each(2) {
		s := begin(t, sim.Options{Kernels: kernels, Seed: seed, Gated: true, Rehearse: 100 * time.Millisecond})
		for kernel := range kernels {
			s.attach(kernel, kernel).Send(forever.Encode())
		}
		s.must(s.RunFor(2 * time.Second))
		forKeepers := func(do func(id int)) {
			s.each(func(id int) {
				if id >= kernels {
					do(id)
				}
			})
		}
		before := s.Rescues()
		forKeepers(s.Pause)
		if s.must(s.RunFor(10 * time.Second)); s.Rescues() > before {
			t.Errorf("seed %d: rescuers have done %d orders", seed, s.Rescues()-before)
		}
		forKeepers(s.Resume)
		s.must(s.RunUntil(s.Whole))
		s.Close()
	}
}
