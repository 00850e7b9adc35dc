package instance

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
)

// crowd tells how many threads want each of this process's cores. Linux counts them only for the whole machine. So where the chip is
// confined to a part of that, they are taken to be there only while that part is never idle.
type crowd struct {
	usage usage
	// allCores is the machine's number, once that has mattered.
	allCores int
}

// read is replica.Config's Crowd.
func (c *crowd) read() int { return c.onEachOf(runtime.NumCPU(), runnable(), c.usage.busy) }

func (c *crowd) onEachOf(cores, threads int, busy func() float64) int {
	const few, full = 8, 0.9
	if threads > few*cores && c.allCores == 0 {
		c.allCores = bytes.Count(c.usage.read(), []byte("\ncpu"))
	}
	if threads > few*cores && c.allCores > cores && busy() < full {
		return threads / c.allCores
	}
	return threads / cores
}

// runnable counts the machine's threads that run or wait for a core.
func runnable() (threads int) {
	text, _ := os.ReadFile("/proc/loadavg")
	var average float64
	_, _ = fmt.Sscanf(string(text), "%f %f %f %d/", &average, &average, &average, &threads) // what cannot be read is no crowd
	return threads
}
