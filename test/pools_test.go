package test

import (
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

// The second host presides meanwhile, and tells of pools without the first. That one has missed nobody when it wakes.
func TestThePoolsAreWholeAgainAfterTheFirstHostWasPaused(t *testing.T) {
	t.Parallel()
	c := (&cluster{t: t, flags: []string{"--host-memory", "512m"}}).found(3, threeKernels)
	total := func() string {
		line, _, _ := strings.Cut(run(t, on(t, c.hosts[1], "exec", "--via", "1", "cat", "/proc/meminfo")), "\n")
		return line
	}
	atFirst := total()
	func() {
		for _, pid := range processesNaming(c.hosts[0].State + "\x00") {
			resume, _ := rig.Pause(pid) // it may have ended
			defer resume()
		}
		waitUntil(t, "the pools lack the paused host", func() bool { return total() != atFirst })
	}()
	awaitWhole(t, c.hosts[1])
	waitUntil(t, "the chip has all its memory again", func() bool { return total() == atFirst })
}
