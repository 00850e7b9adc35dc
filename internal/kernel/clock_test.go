package kernel_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"rookery/internal/sim"
)

// The simulator checks each window's clock, and the guest its sleeps and the order of its files' times.
func TestWrongClocksLeaveNoMark(t *testing.T) {
	guest := compile(t, "testdata/timekeepers.c")
	eachSeed(t, 2, func(seed uint64) error {
		kernels := 3 + int(seed%3)
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0), Skews: true})
		defer chip.Close()
		finish, err := start(chip, "100")
		if err != nil {
			return err
		}
		chip.Chaos(6 * time.Second)
		if err := errors.Join(finish(), chip.RunFor(sim.MostSkew+time.Minute)); err != nil {
			return err
		}
		if finish, err = start(chip, "1"); err != nil {
			return err
		}
		if err := finish(); err != nil {
			return err
		}
		if off := time.Unix(0, chip.Machine(0).Clock()).Sub(chip.Now()); off.Abs() > time.Second {
			return fmt.Errorf("long after the clocks were mended, the guests' is %v ahead", off)
		}
		return nil
	})
}
