package kernel_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rookery/internal/harness/seeds"
	"rookery/internal/kernel"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
	"rookery/internal/riscv/jit"
)

// TestBusyProcessesSpreadAndStay forks 256 busy processes on one of 64 kernels. The clock is the
// simulator's, so the two seconds do not depend on the host.
func TestBusyProcessesSpreadAndStay(t *testing.T) {
	t.Parallel()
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

func TestProcessesStayWithTheirBusyFiles(t *testing.T) {
	t.Parallel()
	runOnThreeKernels(t, "testdata/linkers.c")
}

func TestOnlyAProgramThatRunsOnIsPlaced(t *testing.T) {
	t.Parallel()
	runOnThreeKernels(t, "testdata/newborns.c")
}

func TestABriefProgramStaysAmongSleepers(t *testing.T) {
	t.Parallel()
	runOnThreeKernels(t, "testdata/newborns_among_sleepers.c")
}

func TestAProgramThatMakesAFileStaysToFillIt(t *testing.T) {
	t.Parallel()
	runOnThreeKernels(t, "testdata/archivers.c")
}

func TestScriptsPartBeforeTheyMakeFiles(t *testing.T) {
	t.Parallel()
	runOnKernels(t, 8, "testdata/scripts.c")
}

func TestForcedMovesLeaveAScriptWithItsFiles(t *testing.T) {
	t.Parallel()
	runWithMoves(t, 8, forcedRate, "testdata/logging_script.c")
}

func TestAThreadThatSpinsGivesWay(t *testing.T) {
	t.Parallel()
	runOnThreeKernels(t, "testdata/spinners.c")
}

func TestThreadsAreSpreadOnlyWhileItPays(t *testing.T) {
	t.Parallel()
	runOnThreeKernels(t, "testdata/sharers.c")
}

func TestThreadsGainNothingBySpinning(t *testing.T) {
	t.Parallel()
	runOnThreeKernels(t, "testdata/spinners_in_turn.c")
}

func TestEntangledThreadsHaveNoTrial(t *testing.T) {
	t.Parallel()
	runOnThreeKernels(t, "testdata/entangled.c")
}

func TestANewBatchOfThreadsHasANewTrial(t *testing.T) {
	t.Parallel()
	runOnThreeKernels(t, "testdata/batches.c")
}

func TestWorkersThatShareLittleSpreadWidely(t *testing.T) {
	t.Parallel()
	runOnKernels(t, 16, "testdata/workers.c")
}

func TestThreadsThatWorkInRoundsAreSpread(t *testing.T) {
	t.Parallel()
	runOnThreeKernels(t, "testdata/rounds.c")
}

func TestThreadsThatOnlyMakeCallsStayAtHome(t *testing.T) {
	t.Parallel()
	runOnThreeKernels(t, "testdata/callers.c")
}

// The guest would end if its twelve workers came to use eight kernels.
func TestThreadsKeepToAsManyKernelsAsTheHostHasCores(t *testing.T) {
	t.Parallel()
	const kernels, cores = 16, 3
	guest, engine := compile(t, "testdata/workers.c"), jit.New("")
	config := guest.config(kernels, 0)
	config.HostCores = cores
	chip := sim.New(sim.Options{Kernels: kernels, Unsynced: true, Factory: func(id int, send machine.Send) machine.Machine {
		return kernel.New(config, id, kernel.Host{Disk: &guest.disk, Engine: engine}, send)
	}})
	defer chip.Close()
	if _, err := start(chip); err != nil {
		t.Fatal(err)
	}
	if err := chip.RunFor(200 * time.Millisecond); err != nil {
		t.Fatal(err)
	}
	used := 0
	for id := range kernels {
		if k, hasRun := chip.Machine(id).(*kernel.Kernel); hasRun {
			used += len(proc.Of(k.Node()).Processes())
		}
	}
	if used < cores || used > 2*cores {
		t.Errorf("the process is on %d kernels", used)
	}
}

// Of the guest's 3,600 sections, 18 write. With no elision there are about 800 transfers.
func TestALockThatIsTakenToReadStaysShared(t *testing.T) {
	t.Parallel()
	const kernels, mostTransfers = 3, 400
	guest := compile(t, "testdata/readers.c")
	var runs, transfers uint64
	for seed := range seeds.Each(4) {
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Unsynced: true, Factory: guest.factory(kernels, 0)})
		defer chip.Close()
		finish, err := start(chip)
		if err == nil {
			err = finish()
		}
		if runs++; err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, n := range nodesOf(chip, kernels) {
			transfers += n.Counters.PageTransfers
		}
	}
	if transfers > runs*mostTransfers {
		t.Errorf("a run transferred %d pages on average", transfers/runs)
	}
}

// runOnThreeKernels runs a guest that checks for itself where it is.
func runOnThreeKernels(t *testing.T, source string) {
	t.Helper()
	runOnKernels(t, 3, source)
}

func runOnKernels(t *testing.T, kernels int, source string) {
	t.Helper()
	runWithMoves(t, kernels, 0, source)
}

func runWithMoves(t *testing.T, kernels, moves int, source string) {
	t.Helper()
	chip := sim.New(sim.Options{Kernels: kernels, Unsynced: true, Factory: compile(t, source).factory(kernels, moves)})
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
	t.Parallel()
	checkOneMessageAMove(t, "testdata/dozers.c")
}

// A reference to a shared mapping goes with its process, and its home need not hear of that.
func TestForcedMovesTakeTheirReferencesAlong(t *testing.T) {
	t.Parallel()
	checkOneMessageAMove(t, "testdata/mapping_dozers.c")
}

// A child that is moved just before it ends costs several messages more.
func TestForcedMovesSpareShortLivedChildren(t *testing.T) {
	t.Parallel()
	checkOneMessageAMove(t, "testdata/forking_dozers.c")
}

// A build that shared a chip with forced moves spent most of its time on moving young compilers.
func TestForcedMovesSpareHeavyProcesses(t *testing.T) {
	t.Parallel()
	const lightPages = 32
	if c := forceMoves(t, "testdata/heavy_dozers.c"); c.Migrations < 3*forcedRate || c.PageTransfers > c.Migrations*lightPages {
		t.Errorf("three seconds had %d moves of %d pages; want %d moves, of small processes", c.Migrations, c.PageTransfers, 3*forcedRate)
	}
}

// Forced moves go as deltas, into frames that siblings share. Both ends must keep what that takes through any fault.
func TestForcedMovesSurviveFaults(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/siblings.c")
	eachSeed(t, 1, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: sceneKernels, Seed: seed, Factory: guest.factory(sceneKernels, 300), Lossy: seed%2 == 0})
		defer chip.Close()
		finish, err := start(chip)
		if err != nil {
			return err
		}
		chip.Chaos(3 * time.Second)
		if err := errors.Join(finish(), chip.RunUntil(chip.Whole), chip.RunFor(time.Second)); err != nil {
			return err
		}
		// A frame that was lost is sent again only after more than a second. The wait is too short for a move's own timeout to tidy up.
		end := chip.Now().Add(3 * time.Second)
		return errors.Join(chip.RunUntil(func() bool { return leftovers(chip) == nil || chip.Now().After(end) }), leftovers(chip))
	})
}

func checkOneMessageAMove(t *testing.T, source string) {
	if c := forceMoves(t, source); c.Migrations < 3*forcedRate || c.Messages > c.Migrations*5/4 {
		t.Errorf("three seconds had %d moves and %d messages; want %d moves, of about one message each", c.Migrations, c.Messages, 3*forcedRate)
	}
}

const forcedRate = 160

// forceMoves runs a program on eight kernels, two of them fast, and counts three seconds of it once it has settled.
func forceMoves(t *testing.T, source string) machine.Counters {
	const kernels = 8
	guest := compile(t, source)
	config := guest.config(kernels, forcedRate)
	config.Cores[0].Hertz, config.Cores[1].Hertz = 3e9, 3e9
	chip := sim.New(sim.Options{Kernels: kernels, Unsynced: true, Factory: func(id int, send machine.Send) machine.Machine {
		return kernel.New(config, id, kernel.Host{Disk: &guest.disk}, send)
	}})
	defer chip.Close()
	if _, err := start(chip); err != nil {
		t.Fatal(err)
	}
	runFor := func(d time.Duration) (moves, messages, pages uint64) {
		if err := chip.RunFor(d); err != nil {
			t.Fatal(err)
		}
		for _, n := range nodesOf(chip, kernels) {
			moves, messages, pages = moves+n.Counters.Migrations, messages+n.Counters.Messages, pages+n.Counters.PageTransfers
		}
		return moves, messages, pages
	}
	moves, messages, pages := runFor(2 * time.Second)
	laterMoves, laterMessages, laterPages := runFor(3 * time.Second)
	return machine.Counters{Migrations: laterMoves - moves, Messages: laterMessages - messages, PageTransfers: laterPages - pages}
}
