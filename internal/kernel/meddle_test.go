package kernel_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/sim"
)

// TestEachCase runs every case of some files of guest/tests, on any number of cores, and nothing may be left after it.
func TestEachCase(t *testing.T) {
	t.Parallel()
	for _, subject := range []string{"meddle", "answers"} {
		path := "../../guest/tests/" + subject + ".c"
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		guest := compile(t, path)
		for _, name := range caseName.FindAllStringSubmatch(string(source), -1) {
			t.Run(name[1], func(t *testing.T) {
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

func TestAParentKnowsWhatAPidfdHasTold(t *testing.T) {
	t.Parallel()
	s := stageJob(t, compile(t, "testdata/hearsay.c"), 1<<30, message.Start{Args: []string{"/guest"}})
	expectSuccessWithLinkHeldUp(t, s, nodetest.Link{From: 0, To: 2}, 0)
}
