package kernel_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"rookery/internal/kernel/node"
	"rookery/internal/replication/sim"
)

func onManyHosts(config node.Config) node.Config {
	config.ManyHosts = true
	return config
}

// The simulator checks each window's clock, and the guest its sleeps and the order of its files' times.
func TestWrongClocksLeaveNoMark(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/timekeepers.c")
	eachSeed(t, 2, func(seed uint64) error {
		kernels := 3 + int(seed%3)
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factoryOf(onManyHosts(guest.config(kernels, 0))), Skews: true})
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
	t.Parallel()
	const length = 100 * time.Second
	guest := compile(t, "testdata/timekeepers.c", fmt.Sprintf("-DNAP=%dL", length))
	for _, back := range []time.Duration{time.Minute, time.Hour} {
		chip := sim.New(sim.Options{Kernels: 3, Factory: guest.factoryOf(onManyHosts(guest.config(3, 0))), Patience: 2 * time.Hour})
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

// Only a wait for a date ends early, and that at once.
func TestSettingTheDateForwardMovesOnlyTimersThatAreByTheDate(t *testing.T) {
	t.Parallel()
	const length, setAfter, slack = 100 * time.Second, 30 * time.Second, 2 * time.Second
	guest := compile(t, "testdata/sleepers.c")
	for _, way := range strings.Fields("smr sma sdr sda pmr fmr fma fda dmr dma ddr dda tmr tma tdr tda cma cda") {
		chip := sim.New(sim.Options{Kernels: 3, Factory: guest.factory(3, 0), Patience: time.Hour})
		began, want := chip.Now(), length
		if strings.HasSuffix(way, "da") {
			want = setAfter
		}
		chip.After(setAfter, func() { chip.Skew(time.Hour, 0, 1, 2) })
		finish, err := start(chip, way)
		if err == nil {
			err = finish()
		}
		if took := chip.Now().Sub(began); err != nil || took < want || took > want+slack {
			t.Errorf("%s: a wait that should take %v took %v: %v", way, want, took, err)
		}
		chip.Close()
	}
}

func TestNoTimerIsLateWhenTheDateIsSetBack(t *testing.T) {
	t.Parallel()
	const length, setAfter, slack = 100 * time.Second, 30 * time.Second, 200 * time.Millisecond
	guest := compile(t, "testdata/sleepers.c")
	for _, way := range strings.Fields("smr sma sdr sda pmr fmr fda dmr dda tmr tda") {
		for back, takenOver := range map[time.Duration]bool{900 * time.Millisecond: false, time.Minute: false, time.Hour: true} {
			chip := sim.New(sim.Options{Kernels: 3, Factory: guest.factoryOf(onManyHosts(guest.config(3, 0))), Patience: 2 * time.Hour})
			began := chip.Now()
			chip.After(setAfter, func() {
				if chip.Skew(-back, 0, 1, 2); takenOver {
					chip.Kill(0)
				}
			})
			// The stand-in's first window has begun the lead, and a date that has one runs slow.
			want := length
			if takenOver && (strings.HasSuffix(way, "da") || way == "sdr") {
				want += (length - setAfter) / 15
			}
			finish, err := start(chip, way)
			if err == nil {
				err = finish()
			}
			if took := chip.Now().Sub(began); err != nil || took < length || took > want+slack {
				t.Errorf("%s, set back by %v: a wait that should take %v took %v: %v", way, back, want, took, err)
			}
			chip.Close()
		}
	}
}

func TestTheClockIsFreshWhenItIsRead(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/stopwatch.c")
	config := guest.config(3, 0)
	config.Cores[0].Hertz = 32e9 // far faster than the simulated host, so that CPU time leaves the clock behind
	for _, way := range []string{"spin", "work"} {
		chip := sim.New(sim.Options{Kernels: 3, Factory: guest.factoryOf(config)})
		finish, err := start(chip, way)
		if err == nil {
			err = finish()
		}
		if err != nil {
			t.Errorf("%s: %v", way, err)
		}
		chip.Close()
	}
}

func TestAJobEndsOnlyWhenRealTimeHasReachedItsClock(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/compute.c")
	config := guest.config(3, 0)
	for i := range config.Cores {
		config.Cores[i].Hertz = 1e6 // far slower than the simulated host, so that the clock leads
	}
	chip := sim.New(sim.Options{Kernels: 3, Factory: guest.factoryOf(config)})
	defer chip.Close()
	finish, err := start(chip)
	if err == nil {
		err = finish()
	}
	if lead := time.Unix(0, chip.Machine(0).Clock()).Sub(chip.Now()); err != nil || lead > time.Millisecond {
		t.Errorf("the job has ended, and its clock is %v ahead: %v", lead, err)
	}
}
