package kernel_test

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rookery/internal/codec"
	"rookery/internal/kernel"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
	"rookery/internal/tuning"
)

// TestBorrowing runs greedy guests on a pool of 4 times 4 MiB, in every other round with instances failing. The simulator
// replays each kernel, so every refusal and kill must come again.
func TestBorrowing(t *testing.T) {
	t.Parallel()
	onSmallPool(t, []greed{
		{args: "use 10"}, {args: "files 7"}, {args: "too_many_files 6"}, {args: "spread 5"},
		{"spread 2", message.Start{Memory: 6 << 20}}, {"share 3", message.Start{Memory: 6 << 20}}, {"tasks 6", message.Start{PIDs: 6}},
	})
}

// On a full chip the right one is refused or killed, and only while it is full.
func TestBlame(t *testing.T) {
	t.Parallel()
	onSmallPool(t, []greed{{args: "freed 0"}, {args: "inodes 1"}, {args: "pipes 6"}})
}

// A call that wants more for files than their eighth is refused, whoever holds most.
func TestNobodyIsKilledForAWrite(t *testing.T) {
	t.Parallel()
	onSmallPool(t, []greed{{args: "sleeper 8"}})
}

// Pages that other kernels have stored to go to the disk, by way of their file's home.
func TestMappedOutputsCanOutgrowThePool(t *testing.T) {
	t.Parallel()
	onSmallPool(t, []greed{{args: "linker 6"}})
}

func TestOneKernelsFilesCanHaveThePool(t *testing.T) {
	t.Parallel()
	onSmallPoolOf(t, 4<<20, []greed{{args: "many_files 8"}})
}

// Copies of a file's pages are no reason to refuse or kill.
func TestCopiesMakeWay(t *testing.T) {
	t.Parallel()
	onSmallPool(t, []greed{{args: "copies 5"}})
}

// When the chip is full a call fails or a process dies, soon, and the next one runs.
func TestAFullChipGoesOn(t *testing.T) {
	t.Parallel()
	eachOnSmallPool(t, greed{args: "killed_writer 15"}, greed{args: "signalled 0"}, greed{args: "mapped 0"}, greed{args: "attach 1"})
}

// Nothing is killed for pages that it has not touched, or for copies of its own.
func TestWhatFitsLives(t *testing.T) {
	t.Parallel()
	eachOnSmallPool(t, greed{args: "sparse 5"}, greed{args: "readers 6"}, greed{"readers 2", message.Start{Memory: 4 << 20}}, greed{args: "fork_afar 9"},
		greed{args: "read_after_fork 9"})
}

func TestEndedTraceesCountAgainstTheirTracer(t *testing.T) {
	t.Parallel()
	onSmallPool(t, []greed{{args: "tracees 8"}})
}

func TestWhatNoProcessHoldsIsBoundedToo(t *testing.T) {
	t.Parallel()
	onSmallPool(t, []greed{{args: "unowned 22"}})
}

func TestOnlyKillsThatHappenAreReported(t *testing.T) {
	t.Parallel()
	const kernels = 3
	guest := compile(t, "testdata/quitters.c")
	eachSeed(t, 1, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0)})
		defer chip.Close()
		// The delay closes in on the one at which the end and the kill meet.
		for early, late := 0, 100_000; late-early > 50; {
			delay := (early + late) / 2
			kills, notes, err := countKills(chip, message.Start{Args: []string{"/guest", fmt.Sprint(delay)}, Memory: 6 << 20})
			if err != nil || kills != len(notes) {
				return fmt.Errorf("with a delay of %d µs, %d were killed, and the notes are %q: %v", delay, kills, notes, err)
			} else if kills == 0 {
				early = delay
			} else {
				late = delay
			}
		}
		return nil
	})
}

func TestAMemoryLimitNeedsNoKernelThatTheJobHasLeft(t *testing.T) {
	t.Parallel()
	s := stageJob(t, compile(t, "testdata/leaver.c"), 1<<30, message.Start{Args: []string{"/guest"}, Memory: 6 << 20})
	for step := range 500 {
		if step == 100 {
			s.Held[nodetest.Link{From: 0, To: 3}] = true
		}
		s.pass(10 * node.Millisecond)
		s.Settle()
	}
	if s.exited == nil || *s.exited != (message.Exited{}) {
		t.Fatalf("the guest ended with %+v", s.exited)
	}
}

func countKills(chip *sim.Chip, job message.Start) (kills int, notes []string, _ error) {
	client, err := chip.Attach(0, sim.AnyInstance)
	if err != nil {
		return 0, nil, err
	}
	client.Send(codec.Append(nil, job))
	for {
		payload, err := client.Recv()
		if err != nil {
			return 0, nil, err
		}
		switch m, _ := codec.Decode(payload); m := m.(type) {
		case message.Data:
			kills += strings.Count(string(m.Bytes), "killed")
		case message.Done:
			return kills, m.Notes, client.Close()
		}
	}
}

func eachOnSmallPool(t *testing.T, cases ...greed) {
	for _, c := range cases {
		t.Run(c.args, func(t *testing.T) { onSmallPool(t, []greed{c}) })
	}
}

type greed struct {
	args  string
	quota message.Start
}

func onSmallPool(t *testing.T, cases []greed) { onSmallPoolOf(t, 0, cases) }

// onSmallPoolOf gives each core so much memory, unless that is 0.
func onSmallPoolOf(t *testing.T, memory uint64, cases []greed) {
	const kernels, share = 4, 4 << 20
	guest := compile(t, "testdata/greed.c")
	config := guest.config(kernels, 0)
	for id := range config.Cores {
		config.Cores[id].Share, config.Cores[id].Memory = share, cmp.Or(memory, config.Cores[id].Memory)
	}
	eachSeed(t, 1, func(seed uint64) error {
		c, copies := cases[int(seed)%len(cases)], make([]atomic.Uint32, kernels)
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: func(id int, send machine.Send) machine.Machine {
			return kernel.New(config, id, kernel.Host{Disk: &guest.disk, Switches: switchesOf(copies[id].Add(1), tuning.Set{})}, send)
		}})
		defer chip.Close()
		c.quota.Args = strings.Fields("/guest " + c.args)
		finish, err := startJob(chip, "ok\n", c.quota)
		if err != nil {
			return err
		}
		failing := int(seed)/len(cases)%2 == 1
		if failing {
			chip.Chaos(time.Second)
		}
		if err := errors.Join(finish(), chip.RunFor(time.Second)); err != nil {
			return fmt.Errorf("%s: %w\n%s", c.args, err, threadsOf(nodesOf(chip, kernels)))
		}
		if failing {
			return nil // a kernel may still be being replayed
		}
		var sum uint64
		for id := range kernels {
			if k, running := chip.Machine(id).(*kernel.Kernel); running {
				sum += vm.Of(k.Node()).Allowance()
			} else {
				sum += share // nothing has ever been sent to it
			}
		}
		if sum != kernels*share {
			return fmt.Errorf("%s: the allowances add up to %d", c.args, sum)
		}
		return leftovers(chip)
	})
}

// One window has time for many execs, and these give up the pages that would make the kernel look at its memory.
func TestCommandsAreCountedAsTheyCome(t *testing.T) {
	t.Parallel()
	const kernels, share, oneCommand = 4, 96 << 20, 32 << 20
	guest := compile(t, "../../test/testdata/commands.c")
	config := guest.config(kernels, 0)
	for id := range config.Cores {
		config.Cores[id].Share = share
	}
	var chip *sim.Chip
	chip = sim.New(sim.Options{Kernels: kernels, Seed: 1, Factory: guest.factoryOf(config), AfterStep: func() error {
		for id := range kernels {
			if k, running := chip.Machine(id).(*kernel.Kernel); running {
				if held, allowed := proc.Of(k.Node()).Overhead(), vm.Of(k.Node()).Allowance(); held > allowed+oneCommand {
					return fmt.Errorf("kernel %d holds %d MiB for commands, and is allowed %d", id, held>>20, allowed>>20)
				}
			}
		}
		return nil
	}})
	defer chip.Close()
	for _, kind := range []string{"kept", "shared"} {
		finish, err := start(chip, kind, "13")
		if err == nil {
			err = errors.Join(finish(), chip.RunFor(2*time.Second))
		}
		if err != nil {
			t.Fatal(kind, err)
		}
	}
}
