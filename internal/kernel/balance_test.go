package kernel_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rookery/internal/kernel"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
	"rookery/internal/riscv/jit"
	"rookery/internal/seeds"
	"rookery/internal/sim"
)

// TestBusyProcessesSpreadAndStay forks 256 busy processes on one of 64 kernels. The clock is the
// simulator's, so the two seconds do not depend on the host.
func TestBusyProcessesSpreadAndStay(t *testing.T) {
	const kernels, processes = 64, 256
	guest, engine := compile(t, "testdata/busy.c"), jit.New("")
	if engine == nil || testing.Short() {
		t.Skip("takes 100 billion ticks a seed")
	}
	config := node.Config{Image: guest.image, Cores: slices.Repeat([]node.Core{{Type: "test", Hertz: 1e9, Memory: 1 << 30}}, kernels)}
	for seed := range seeds.Each(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Unsynced: true, Factory: func(id int, send machine.Send) machine.Machine {
				return kernel.New(config, id, kernel.Host{Disk: &guest.disk, Engine: engine}, send)
			}})
			defer chip.Close()
			if _, err := start(chip); err != nil {
				t.Fatal(err)
			}
			runFor := func(d time.Duration) (loads []int, moves uint64) {
				if err := chip.RunFor(d); err != nil {
					t.Fatal(err)
				}
				for _, n := range nodesOf(chip, kernels) {
					loads, moves = append(loads, len(proc.Of(n).Processes())), moves+n.Counters.Migrations
				}
				return loads, moves
			}
			const step = 100 * time.Millisecond
			loads, moves := runFor(step)
			took := step
			for ; slices.Min(loads) != processes/kernels; took += step {
				if took >= 2*time.Second {
					t.Fatalf("after %v the kernels have %v", took, loads)
				}
				loads, moves = runFor(step)
			}
			t.Logf("even after %v and %d moves", took, moves)
			if _, later := runFor(time.Second); later != moves {
				t.Errorf("%d more moves followed", later-moves)
			}
		})
	}
}

func TestProcessesStayWithTheirBusyFiles(t *testing.T) { runOnThreeKernels(t, "testdata/linkers.c") }

func TestOnlyAProgramThatRunsOnIsPlaced(t *testing.T) { runOnThreeKernels(t, "testdata/newborns.c") }

// runOnThreeKernels runs a guest that checks for itself where it is.
func runOnThreeKernels(t *testing.T, source string) {
	t.Helper()
	chip := sim.New(sim.Options{Kernels: 3, Unsynced: true, Factory: compile(t, source).factory(3, 0)})
	defer chip.Close()
	finish, err := start(chip)
	if err == nil {
		err = finish()
	}
	if err != nil {
		t.Fatal(err)
	}
}

// Forced moves must not gather the processes on the fast cores, which would leave the others nothing to move.
func TestForcedMovesKeepTheirRate(t *testing.T) {
	const kernels, rate = 8, 160
	guest := compile(t, "testdata/dozers.c")
	config := guest.config(kernels, rate)
	config.Cores[0].Hertz, config.Cores[1].Hertz = 3e9, 3e9
	chip := sim.New(sim.Options{Kernels: kernels, Unsynced: true, Factory: func(id int, send machine.Send) machine.Machine {
		return kernel.New(config, id, kernel.Host{Disk: &guest.disk}, send)
	}})
	defer chip.Close()
	if _, err := start(chip); err != nil {
		t.Fatal(err)
	}
	runFor := func(d time.Duration) (moves, messages uint64) {
		if err := chip.RunFor(d); err != nil {
			t.Fatal(err)
		}
		for _, n := range nodesOf(chip, kernels) {
			moves, messages = moves+n.Counters.Migrations, messages+n.Counters.Messages
		}
		return moves, messages
	}
	moves, messages := runFor(2 * time.Second)
	laterMoves, laterMessages := runFor(3 * time.Second)
	if moves, messages = laterMoves-moves, laterMessages-messages; moves < 3*rate || messages > moves*5/4 {
		t.Errorf("three seconds had %d moves and %d messages; want %d moves, of about one message each", moves, messages, 3*rate)
	}
}
