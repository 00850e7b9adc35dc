package instance

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// Every commit waits for the loops of two instances, so on a busy host a loop must get a core ahead
// of the threads that run guests. Linux lets a waking thread preempt one with a longer time slice, and
// needs no privilege for either. Where it does not know these settings, nothing is lost but speed.

// preferWaking gives a short slice to every thread of the process, and so to those that they start. With a
// shorter one, loops would preempt each other in the middle of a window.
func preferWaking() {
	tasks, _ := os.ReadDir("/proc/self/task")
	for _, task := range tasks {
		if tid, err := strconv.Atoi(task.Name()); err == nil {
			schedule(tid, unix.SCHED_NORMAL, time.Millisecond)
		}
	}
}

// preferThroughput marks the calling thread as one that preempts nobody.
func preferThroughput() { schedule(0, unix.SCHED_BATCH, 3*time.Millisecond) }

func schedule(tid int, policy uint32, slice time.Duration) {
	if attr, err := unix.SchedGetAttr(tid, 0); err == nil && (attr.Policy == unix.SCHED_NORMAL || attr.Policy == unix.SCHED_BATCH) {
		attr.Policy, attr.Runtime = policy, uint64(slice)
		_ = unix.SchedSetAttr(tid, attr, 0)
	}
}

// crowd is replica.Config's Crowd.
func crowd() (runnable int) {
	text, _ := os.ReadFile("/proc/loadavg")
	var average float64
	_, _ = fmt.Sscanf(string(text), "%f %f %f %d/", &average, &average, &average, &runnable) // what cannot be read is no crowd
	return runnable / runtime.NumCPU()
}
