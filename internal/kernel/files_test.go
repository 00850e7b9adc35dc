package kernel_test

import (
	"errors"
	"testing"
	"time"

	"rookery/internal/kernel/shelf"
	"rookery/internal/kernel/vm"
	"rookery/internal/replication/sim"
)

// TestFiles runs the guest tests of the file tree with messages delayed at random, and in every other
// run with instances failing. Each case removes what it made, and then nothing may be left of it.
func TestFiles(t *testing.T) {
	t.Parallel()
	for _, subject := range []string{"files", "names", "locks", "long"} {
		eachCase(t, subject, 2, useFiles)
	}
}

func useFiles(guest *program, name string, seed uint64, round int) error {
	kernels := 3 + round%5
	chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, round%3*1000)})
	defer chip.Close()
	finish, err := startExpecting(chip, "", name)
	if err != nil {
		return err
	}
	if round%2 == 1 {
		chip.Chaos(time.Second)
	}
	return finishCleanly(chip, kernels, finish, filesLeft)
}

// Every simulation checks that no change to a record escapes the checkpoints, and that shed pages come back.
func init() {
	shelf.Doubt()
	vm.ShedAtOnce()
}

// sizes is a machine.Saver that counts the bytes of records, and not those of pages.
type sizes struct{ bytes int }

func (s *sizes) Root(data []byte) { s.bytes += len(data) }
func (s *sizes) Keep(uint64)      {}

func (s *sizes) Put(_ uint64, data []byte) {
	if len(data) != vm.PageSize {
		s.bytes += len(data)
	}
}

func TestFilesAtRestAreNotSavedAgain(t *testing.T) {
	t.Parallel()
	chip := sim.New(sim.Options{Kernels: 1, Unsynced: true, Factory: compile(t, "testdata/hoard.c").factory(1, 0)})
	defer chip.Close()
	_, err := start(chip)
	if err = errors.Join(err, chip.RunFor(5*time.Second)); err != nil {
		t.Fatal(err)
	}
	var whole, again sizes
	chip.Machine(0).Save(&whole, true)
	chip.Machine(0).Save(&again, false)
	if again.bytes > whole.bytes/20 {
		t.Errorf("with nothing changed, a checkpoint has %d bytes of records, of %d in all", again.bytes, whole.bytes)
	}
}

func TestAnOpenFileMovesWithItsProcess(t *testing.T) {
	t.Parallel()
	chip := sim.New(sim.Options{Kernels: 2, Factory: compile(t, "testdata/linker.c").factory(2, 0)})
	defer chip.Close()
	runSilent(t, chip)
	if sent := nodesOf(chip, 2)[1].Counters.Messages; sent > 100 {
		t.Errorf("1,000 seeks and reads after a move took %d requests", sent)
	}
}
