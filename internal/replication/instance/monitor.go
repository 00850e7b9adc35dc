package instance

import (
	"errors"
	"os"
	"strconv"
	"time"
)

// monitorSlack is how late Linux may wake the Go runtime's monitor thread.
//
// Each time that a goroutine blocks in a system call, the monitor begins again to poll every 20 µs, and on a full host every
// poll takes a core from a guest. Nothing that it does is urgent here: an instance has places to spare for its goroutines.
const monitorSlack = 2 * time.Millisecond

// SlowMonitor gives the monitor that slack. It takes CAP_SYS_NICE. A slack for the whole process would not, but the
// runtime's other threads sleep for microseconds when they hand a goroutine over.
func SlowMonitor() error {
	tid, err := monitorThread()
	if err != nil {
		return err
	}
	return os.WriteFile("/proc/"+tid+"/timerslack_ns", strconv.AppendInt(nil, monitorSlack.Nanoseconds(), 10), 0)
}

// monitorThread finds the first thread that the runtime started. Linux lists threads in that order.
func monitorThread() (tid string, _ error) {
	tasks, err := os.Open("/proc/self/task")
	if err != nil {
		return "", err
	}
	defer tasks.Close()
	tids, err := tasks.Readdirnames(2)
	if len(tids) < 2 {
		return "", errors.Join(errors.New("the process has no second thread"), err)
	}
	return tids[1], nil
}
