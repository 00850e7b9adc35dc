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

func TestASleepEndsOnTimeWhenTheClockIsSetBack(t *testing.T) {
	const length = 100 * time.Second
	guest := compile(t, "testdata/timekeepers.c", fmt.Sprintf("-DNAP=%dL", length))
	for _, back := range []time.Duration{time.Minute, time.Hour} {
		chip := sim.New(sim.Options{Kernels: 3, Factory: guest.factory(3, 0), Patience: 2 * time.Hour})
		defer chip.Close()
		began := chip.Now()
		chip.After(70*time.Second, func() { chip.Skew(-back, 0, 1, 2) })
		finish, err := start(chip, "1")
		if err == nil {
			err = finish()
		}
		if took := chip.Now().Sub(began); err != nil || took < length || took > length+length/16 {
			t.Errorf("set back by %v, a sleep of %v took %v: %v", back, length, took, err)
		}
	}
}
