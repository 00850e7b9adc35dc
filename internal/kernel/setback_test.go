package kernel_test

import (
	"strings"
	"testing"
	"time"

	"rookery/internal/replication/sim"
)

// As on Linux, a wait for a date lasts until the host's clock shows that date, and no other wait changes.
func TestSettingTheOneHostsClockBackMovesOnlyTimersThatAreByTheDate(t *testing.T) {
	t.Parallel()
	const length, setAfter, slack = 100 * time.Second, 30 * time.Second, 200 * time.Millisecond
	guest := compile(t, "testdata/sleepers.c")
	for _, way := range strings.Fields("smr sma sdr sda pmr fmr fda dmr ddr dda tmr tdr tda") {
		for back, takenOver := range map[time.Duration]bool{900 * time.Millisecond: false, 4 * time.Second: true} {
			chip := sim.New(sim.Options{Kernels: 3, Factory: guest.factory(3, 0), Patience: time.Hour, OneHost: true})
			began, want := chip.Now(), length
			if strings.HasSuffix(way, "da") {
				want += back
			}
			chip.After(setAfter, func() {
				if chip.Skew(-back, 0, 1, 2); takenOver {
					chip.Kill(0)
				}
			})
			finish, err := start(chip, way)
			if err == nil {
				err = finish()
			}
			if took := chip.Now().Sub(began); err != nil || took < want || took > want+slack {
				t.Errorf("%s, set back by %v: a wait that should take %v took %v: %v", way, back, want, took, err)
			}
			chip.Close()
		}
	}
}

func TestFilesAreDatedByTheOneHostsClockAfterItIsSetBack(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/setback.c")
	eachSeed(t, 3, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: 3, Seed: seed, Factory: guest.factory(3, 0), OneHost: true})
		defer chip.Close()
		chip.After(2*time.Second, func() { chip.Skew(-time.Hour, 0, 1, 2) })
		finish, err := start(chip)
		if err != nil {
			return err
		}
		return finish()
	})
}
