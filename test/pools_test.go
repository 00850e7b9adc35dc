package test

import (
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// The first host is paused, and the second presides meanwhile. Every kernel keeps its pool, so a guest can have most of that on a
// stand-in whose own guest has most of its own.
func TestAFaultChangesNoPool(t *testing.T) {
	t.Parallel()
	needDisk(t)
	c := (&cluster{t: t, flags: []string{"--host-memory", "320m"}}).found(3, threeKernels)
	program := compile(t, crossCompiler, "testdata/heap.c")
	total := func() string {
		line, _, _ := strings.Cut(run(t, on(t, c.hosts[1], "exec", "--via", "1", "cat", "/proc/meminfo")), "\n")
		return line
	}
	atFirst := total()
	var guests []*session
	func() {
		for _, pid := range processesNaming(c.hosts[0].State + "\x00") {
			resume, _ := rig.Pause(pid) // it may have ended
			defer resume()
		}
		time.Sleep(4 * time.Second) // the length of the fault before the guests come
		for _, core := range []string{"1", "2", "0"} {
			guests = append(guests, begin(t, on(t, c.hosts[1], "exec", "--via", "1", program, core, "130")))
			guests[len(guests)-1].await("round 1\n")
		}
		expect(t, "the chip's memory during the fault", total(), atFirst)
	}()
	awaitWhole(t, c.hosts[1])
	expect(t, "the chip's memory after it", total(), atFirst)
	for _, guest := range guests {
		guest.stdin.Close()
		guest.ends(0)
	}
}
