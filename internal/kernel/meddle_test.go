package kernel_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"rookery/internal/kernel"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
)

// TestEachCase runs every case of some files of guest/tests, on any number of cores, and nothing may be left after it.
func TestEachCase(t *testing.T) {
	t.Parallel()
	for _, subject := range []string{"meddle", "answers", "figures", "network"} {
		path := "../../guest/tests/" + subject + ".c"
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		guest := compile(t, path)
		for _, name := range caseName.FindAllStringSubmatch(string(source), -1) {
			t.Run(name[1], func(t *testing.T) {
				t.Parallel()
				eachSeed(t, 2, func(seed uint64) error { return communicate(guest, name[1], seed, int(seed)) })
			})
		}
	}
}

// A quota makes each fork wait for the job's anchor.
func TestNoChildEscapesWhileItsParentAsksForQuota(t *testing.T) {
	t.Parallel()
	guest := compile(t, "../../guest/tests/meddle.c")
	eachSeed(t, 2, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: sceneKernels, Seed: seed, Factory: guest.factory(sceneKernels, 0)})
		defer chip.Close()
		finish, err := startJob(chip, "", message.Start{Args: []string{"/guest", "no_child_escapes_a_signal_to_its_group"}, PIDs: 1000})
		if err != nil {
			return err
		}
		if err := errors.Join(finish(), chip.RunFor(time.Second), leftovers(chip)); err != nil {
			return fmt.Errorf("%w\n%s", err, threadsOf(nodesOf(chip, sceneKernels)))
		}
		return nil
	})
}

func TestWhatWaitingCallsKeepIsPaidFor(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/hoarders.c")
	config := guest.config(1, 0)
	config.Cores[0].Memory = 24 << 20
	for _, kind := range []string{"poll", "epoll", "glance", "queue", "locks", "watches"} {
		t.Run(kind, func(t *testing.T) {
			chip := sim.New(sim.Options{Kernels: 1, Factory: guest.factoryOf(config)})
			defer chip.Close()
			finish, err := startExpecting(chip, "", kind)
			if err != nil {
				t.Fatal(err)
			}
			if err := errors.Join(finish(), chip.RunFor(time.Second)); err != nil {
				t.Fatal(err)
			}
			if left := caps.Leftovers(nodesOf(chip, 1)[0]); left != 0 {
				t.Errorf("%d bytes or capabilities are left", left)
			}
		})
	}
}

func TestWhatIsKeptForAnotherKernelIsPaidFor(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/afar.c")
	for kind, memory := range map[string]uint64{"queue": 12 << 20, "msg": 12 << 20, "watches": 4 << 20} {
		t.Run(kind, func(t *testing.T) {
			config := guest.config(2, 0)
			config.Cores[0].Memory = memory
			chip := sim.New(sim.Options{Kernels: 2, Factory: guest.factoryOf(config)})
			defer chip.Close()
			finish, err := startExpecting(chip, "", kind)
			if err != nil {
				t.Fatal(err)
			}
			if err := errors.Join(finish(), chip.RunFor(time.Second)); err != nil {
				t.Fatal(err)
			}
			if n := nodesOf(chip, 2)[0]; caps.Leftovers(n)+fs.WatchLeftovers(n) != 0 {
				t.Errorf("%d bytes or capabilities and %d watches are left", caps.Leftovers(n), fs.WatchLeftovers(n))
			}
		})
	}
}

func TestAParentKnowsWhatAPidfdHasTold(t *testing.T) {
	t.Parallel()
	s := stageJob(t, compile(t, "testdata/hearsay.c"), 1<<30, message.Start{Args: []string{"/guest"}})
	expectSuccessWithLinkHeldUp(t, s, nodetest.Link{From: 0, To: 2}, 0)
}

// guessable is a kernel whose first windows have seeds that are known.
type guessable struct {
	*kernel.Kernel
	windows int
}

func (g *guessable) Apply(now, set int64, seed uint64, inputs []machine.Input) {
	if g.windows++; g.windows < 4 {
		seed = 0
	}
	g.Kernel.Apply(now, set, seed, inputs)
}

func TestAKernelsFirstProgramWaitsForAWholeKey(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/canary.c")
	canary := func(seed uint64) string {
		chip := sim.New(sim.Options{Kernels: 1, Seed: seed, Factory: func(id int, send machine.Send) machine.Machine {
			return &guessable{Kernel: guest.factory(1, 0)(id, send).(*kernel.Kernel)}
		}})
		defer chip.Close()
		finish, err := startExpecting(chip, "")
		if err != nil {
			t.Fatal(err)
		}
		return fmt.Sprint(finish()) // which says what was printed
	}
	if first := canary(1); first == canary(2) {
		t.Errorf("on both chips, %s", first)
	}
}
