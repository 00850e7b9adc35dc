package test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// The day is far more than two cores carry. In the middle of it the chip is taken down and up, and loses an instance.
func TestAnOverloadedChipIsOnlySlow(t *testing.T) {
	if os.Getenv(slowVariable) == "" {
		t.Skip("takes three minutes, and 5 GiB: set " + slowVariable)
	}
	debian(t)
	chip := must(rookery(t).Up(within(t, 1), "--kernels", "256", "--image", imageName, "--durability", "power", "--host-memory", "8GiB", "--least-moves", "128"))(t)
	t.Cleanup(func() { must(0, chip.Down())(t) })
	keepers := len(status(t, chip).Keepers)
	day := begin(t, chip.Binary.Command(within(t, 2), "bench", "day", "--state", chip.State, "--image", imageName, "--quick", "--scale", "0.256", "--rate", "60000", "--duration", "50s"))
	over, most := make(chan struct{}), make(chan int, 1)
	go func() {
		for seen := 0; ; {
			select {
			case <-time.After(500 * time.Millisecond):
				seen = max(seen, len(rescuersOf(chip)))
			case <-over:
				most <- seen
				return
			}
		}
	}()
	time.Sleep(20 * time.Second) // so far into the day
	run(t, on(t, chip, "down"))
	run(t, on(t, chip, "up"))
	must(0, rig.Signal(status(t, chip).Instances[160].PID, syscall.SIGKILL))(t)
	run(t, on(t, chip, "exec", "true"))
	day.ends(0)
	awaitWhole(t, chip)
	close(over)
	// Besides the keepers, the few kernels for which a client waits may have one.
	if n := <-most; n > 2*keepers {
		t.Errorf("there were %d rescuers at once, on a chip with %d keepers", n, keepers)
	}
}
