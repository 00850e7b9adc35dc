package instance

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A priority is how a thread competes for a core of a busy host. Of those that wait, Linux picks the one with the
// shorter time slice first, and needs no privilege for that. Where it does not know these settings, nothing is lost but speed.
type priority struct {
	policy uint32 // with SCHED_BATCH, it takes no core from a thread that is running
	slice  time.Duration
}

var (
	// Every commit between hosts passes through two exchanges, twice.
	forExchanges = priority{unix.SCHED_NORMAL, time.Millisecond}
	// Every commit waits for two loops, so a loop takes the core from a guest. With a shorter slice, it would lose the
	// core in the middle of a window.
	forLoops = priority{unix.SCHED_NORMAL, time.Millisecond}
	// But one that keeps waking is only next in line. Beside a busy day, preempting cost a build a third of its speed
	// and shortened no wait (journal/workday.md).
	forRestlessLoops = priority{unix.SCHED_BATCH, time.Millisecond}
	forGuests        = priority{unix.SCHED_BATCH, 3 * time.Millisecond}
)

// humbleNice is how much nicer than the loops a humble thread is.
const humbleNice = 10

// A loop is restless from a second in which it slept restlessSleeps times, until one with less than half as many.
// Shorter bursts, such as the balancer's searches, are the ones that somebody waits for.
const restlessSleeps = 400

// manners chooses the loop's priority.
type manners struct {
	restless      bool
	since, sleeps int64
}

// slept is told of each sleep that ended at t, and reports whether the loop should now have another priority.
func (m *manners) slept(t int64) (next priority, changed bool) {
	if m.sleeps++; t-m.since < int64(time.Second) {
		return priority{}, false
	}
	was, rate := m.restless, m.sleeps*int64(time.Second)/(t-m.since)
	*m = manners{restless: rate >= restlessSleeps || was && rate >= restlessSleeps/2, since: t}
	if m.restless {
		return forRestlessLoops, !was
	}
	return forLoops, was
}

// guestThreads has the threads that setAll leaves alone.
var guestThreads = struct {
	sync.Mutex
	ids map[int]bool
}{ids: map[int]bool{}}

// becomeGuestThread gives the caller's thread to guests for the rest of its life, which ends with the goroutine.
// A humble one gives way to nearly everything. That cannot be undone without privilege, which is why it takes a thread of its own.
func becomeGuestThread(humble bool) (end func()) {
	runtime.LockOSThread()
	tid := unix.Gettid()
	guestThreads.Lock()
	defer guestThreads.Unlock()
	guestThreads.ids[tid] = true
	forGuests.set(tid)
	if inverse, err := unix.Getpriority(unix.PRIO_PROCESS, tid); humble && err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, tid, 20-inverse+humbleNice) // without it, waits are only longer
	}
	return func() {
		guestThreads.Lock()
		defer guestThreads.Unlock()
		delete(guestThreads.ids, tid)
	}
}

// setAll gives it to every thread of the process but the guests', and so to those that they start.
func (p priority) setAll() {
	tasks, _ := os.ReadDir("/proc/self/task")
	guestThreads.Lock()
	defer guestThreads.Unlock()
	for _, task := range tasks {
		if tid, err := strconv.Atoi(task.Name()); err == nil && !guestThreads.ids[tid] {
			p.set(tid)
		}
	}
}

func (p priority) set(tid int) {
	if attr, err := unix.SchedGetAttr(tid, 0); err == nil && (attr.Policy == unix.SCHED_NORMAL || attr.Policy == unix.SCHED_BATCH) {
		attr.Policy, attr.Runtime = p.policy, uint64(p.slice)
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
