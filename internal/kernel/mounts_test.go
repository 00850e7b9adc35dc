package kernel_test

import (
	"testing"
	"time"

	"rookery/internal/replication/sim"
)

// TestMounts is TestFiles and TestFilesWhileWatched for mounts and namespaces, none of which may outlive its job.
func TestMounts(t *testing.T) {
	t.Parallel()
	plain := func(guest *program, name string, seed uint64, round int) error {
		return useMounts(guest, name, seed, 3+round%5, round%3*1000, round%2 == 1)
	}
	watched := func(guest *program, name string, seed uint64, round int) error {
		return useMounts(guest, name, seed, 3+round%4, round%2*2000, round%3 == 1)
	}
	for _, subject := range []string{"mounts", "namespaces", "pids"} {
		eachCase(t, subject, 2, plain)
		t.Run(subject+"_watched", func(t *testing.T) {
			eachSeed(t, 1, casesOf(t, subject, watched, "testdata/watching.c", "-Wl,--wrap=chdir"))
		})
	}
}

func useMounts(guest *program, name string, seed uint64, kernels, leastMoves int, faults bool) error {
	chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, leastMoves)})
	defer chip.Close()
	finish, err := startExpecting(chip, "", name)
	if err != nil {
		return err
	}
	if faults {
		chip.Chaos(time.Second)
	}
	if err := finishCleanly(chip, kernels, finish, filesLeft, channelsLeft); err != nil {
		return err
	}
	return chip.RunUntil(chip.Whole)
}

// TestInPIDNamespaces runs the cases of the subjects that pass pids in a PID namespace, where any that is not translated is wrong.
func TestInPIDNamespaces(t *testing.T) {
	t.Parallel()
	run := func(guest *program, name string, seed uint64, round int) error {
		if name == "process_one_outlives_a_kill" { // the chip's
			return nil
		}
		return communicate(guest, name, seed, int(seed))
	}
	for _, subject := range []string{"process", "signal", "ptrace", "futex", "timer", "terminal", "sysv", "queue", "locks", "owners", "proc"} {
		t.Run(subject, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, 1, casesOf(t, subject, run, "testdata/numbered.c", "-Wl,--wrap=chdir"))
		})
	}
}
