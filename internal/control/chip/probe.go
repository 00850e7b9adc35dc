package chip

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A probe times a task again and again. One that is still under way counts for as long as it has taken so far.
type probe struct {
	took, began atomic.Int64 // the latter since the start, or zero
	failure     atomic.Pointer[error]
}

var started = time.Now()

func (p *probe) repeat(ctx context.Context, gap time.Duration, task func() error) {
	for sleep(ctx, gap) {
		began := time.Since(started)
		p.began.Store(int64(began))
		p.failure.Store(new(task()))
		p.took.Store(int64(time.Since(started) - began))
		p.began.Store(0)
	}
}

// lastError is that of the last task that has ended.
func (p *probe) lastError() error {
	if err := p.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (p *probe) reading() time.Duration {
	if began := p.began.Load(); began != 0 {
		return max(time.Duration(p.took.Load()), time.Since(started)-time.Duration(began))
	}
	return time.Duration(p.took.Load())
}

// compute is 10 ms of work on a fast processor. A third of it would often fit into the turn that Linux gives to any thread that wakes.
// Like a guest's, it is sums and loads, for which no processor has special instructions.
func compute() {
	const steps = 2_500_000
	var table [1 << 9]uint64
	sum := computed.Load()
	for range steps {
		slot := &table[sum>>55]
		sum = (sum^*slot)*0x9e3779b97f4a7c15 + 1
		*slot += sum >> 32
	}
	computed.Store(sum)
}

// computed keeps the compiler from leaving that work out.
var computed atomic.Uint64

// watchLoad keeps busy set while this host's instances get a fair part of its cores. Whatever else runs there, it is then not so many
// times slower that it should have no kernels.
func (c *Chip) watchLoad(ctx context.Context, busy *atomic.Bool) {
	const fairPart = 4
	var before map[int]time.Duration // by pid
	for since := time.Now(); sleep(ctx, heartbeatEvery); since = time.Now() {
		var used time.Duration
		now := map[int]time.Duration{}
		for _, id := range c.local() {
			pid := c.process(id).pid()
			now[pid] = processorTime(pid)
			if earlier, known := before[pid]; known {
				used += max(0, now[pid]-earlier)
			}
		}
		busy.Store(used*fairPart >= time.Since(since)*time.Duration(runtime.GOMAXPROCS(0)))
		before = now
	}
}

// processorTime is what a process has used, or zero if there is none.
func processorTime(pid int) time.Duration {
	const schedulerClock = 2 // as in clock_getcpuclockid(3)
	var used unix.Timespec
	if pid == 0 || unix.ClockGettime(int32(^pid<<3|schedulerClock), &used) != nil {
		return 0
	}
	return time.Duration(used.Nano())
}

// timeOutsideRunQueue is how long a task takes, less what it waits for a core.
func timeOutsideRunQueue(task func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began, before := time.Now(), runQueueTime()
	task()
	queued := runQueueTime() - before
	return time.Since(began) - queued
}

// runQueueTime is how long this thread has waited for a core, or zero if Linux does not count that.
func runQueueTime() (queued time.Duration) {
	var ran time.Duration
	text, _ := os.ReadFile("/proc/thread-self/schedstat")
	_, _ = fmt.Sscan(string(text), &ran, &queued)
	return queued
}
