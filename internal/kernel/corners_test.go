package kernel_test

import (
	"testing"
	"time"

	"rookery/internal/kernel/job/message"
	"rookery/internal/sim"
)

func TestCorners(t *testing.T) {
	for _, subject := range []string{"corners", "watch", "queue", "rare"} {
		eachCase(t, subject, 2, communicate)
	}
}

func TestNoRunnerIsMissed(t *testing.T) {
	guest := compile(t, "testdata/runners.c")
	for _, how := range []string{"forking", "loading"} {
		t.Run(how, func(t *testing.T) {
			eachSeed(t, 1, func(seed uint64) error {
				chip := sim.New(sim.Options{Kernels: 4, Seed: seed, Factory: guest.factory(4, 0)})
				defer chip.Close()
				finish, err := startJob(chip, "", message.Start{Args: []string{"/guest", how}, Folder: guest.image})
				if err != nil {
					return err
				}
				chip.After(time.Second, func() { chip.CutLink(0, 3) })
				chip.After(2*time.Second, chip.Heal)
				return finish()
			})
		})
	}
}

func TestLoadIsAnAverage(t *testing.T) {
	chip := sim.New(sim.Options{Kernels: 2, Factory: compile(t, "testdata/load.c").factory(2, 0)})
	defer chip.Close()
	finish, err := startExpecting(chip, "")
	if err == nil {
		err = finish()
	}
	if err != nil {
		t.Fatal(err)
	}
}
