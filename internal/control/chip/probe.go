package chip

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"rookery/internal/control/controller"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/instance"
	"rookery/internal/replication/members"
	"rookery/internal/wait"
)

const (
	diskEvery = controller.HeartbeatEvery / 2
	// The store may be on another disk, which is tried every storeEvery. That may well be a slower one, so it counts only from
	// diskHangs on: a kernel that wants a file stands still with it.
	storeEvery, diskHangs = time.Second, 5 * time.Second
)

// meter is a controller's Meter.
type meter struct {
	device                 string
	reserve                int64
	disk, store, processor probe
	room, unqueued, pace   atomic.Int64
	busy                   atomic.Bool
}

func (c ownProcesses) Measure(ctx context.Context, watched func() bool) controller.Meter {
	m := &meter{device: instance.Device(c.Instances()), reserve: instance.Reserve(c.Instances())}
	m.room.Store(instance.Room(c.Instances()))
	go m.disk.repeat(ctx, diskEvery, func() error {
		m.room.Store(instance.Room(c.Instances()))
		return instance.ProbeDisk(c.Instances())
	})
	go m.store.repeat(ctx, storeEvery, c.Store.Probe) // its failures are for keepStocked to find
	go c.watchLoad(ctx, &m.busy)
	var pacer members.Pacer
	m.processor.mayRest = func() bool {
		return !m.busy.Load() && m.processor.reading() < 2*time.Duration(m.pace.Load()) && !watched()
	}
	go m.processor.repeat(ctx, controller.HeartbeatEvery, func() error {
		took := timeOutsideRunQueue(compute)
		m.unqueued.Store(int64(took))
		m.pace.Store(int64(pacer.Add(took)))
		return nil
	})
	return m
}

func (m *meter) Device() string { return m.device }

func (m *meter) Read() (members.Vitals, error) {
	v := members.Vitals{
		Disk: m.disk.reading(), Processor: m.processor.reading(), Unqueued: time.Duration(m.unqueued.Load()),
		Room: m.room.Load(), Reserve: m.reserve, Cores: runtime.GOMAXPROCS(0), Pace: time.Duration(m.pace.Load()),
	}
	if m.busy.Load() {
		v.Backlog = max(0, v.Processor-v.Unqueued)
	}
	if took := m.store.reading(); took >= diskHangs {
		v.Disk = max(v.Disk, took)
	}
	return v, m.disk.lastError()
}

// A probe times a task again and again. One that is still under way counts for as long as it has taken so far.
type probe struct {
	took, began atomic.Int64 // the latter since the start, or zero
	failure     atomic.Pointer[error]
	// mayRest, if set, reports that the task is hardly worth its cost now. It is then left out up to mostRests times in a row.
	mayRest func() bool
}

const mostRests = 3

var started = time.Now()

func (p *probe) repeat(ctx context.Context, gap time.Duration, task func() error) {
	for rests := 0; wait.Sleep(ctx, gap); {
		if rests++; rests <= mostRests && p.mayRest != nil && p.mayRest() {
			continue
		}
		rests = 0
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

// watchLoad keeps busy set while the chip's processes get a fair part of this host's cores. Whatever else runs there, it is then not so many
// times slower that it should have no kernels.
func (c *Chip) watchLoad(ctx context.Context, busy *atomic.Bool) {
	const fairPart = 4
	var before map[int]time.Duration // by pid
	for since := time.Now(); wait.Sleep(ctx, controller.HeartbeatEvery); since = time.Now() {
		var used time.Duration
		now := map[int]time.Duration{}
		pids := []int{os.Getpid(), c.FolderServer()}
		for _, id := range c.Local() {
			pids = append(pids, c.Process(id).PID())
		}
		for _, pid := range pids {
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

// timeOutsideRunQueue is how long a task takes, less what it waits for a core. Go may also have it wait for one of its own
// processors, which Linux takes for sleep, while the threads that have those run or wait for cores themselves.
func timeOutsideRunQueue(task func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	allBefore := allThreadsRunnable()
	began, before := time.Now(), threadTimesIn("/proc/thread-self")
	task()
	after, took := threadTimesIn("/proc/thread-self"), time.Since(began)
	ran, queued := after.ran-before.ran, after.queued-before.queued
	others := max(0, allThreadsRunnable()-allBefore-ran-queued)
	return max(min(ran, took), took-queued-others/time.Duration(runtime.GOMAXPROCS(0)))
}

// threadTimes is how long a thread has run, and waited for a core. Both are zero if Linux does not count that.
type threadTimes struct{ ran, queued time.Duration }

func threadTimesIn(dir string) (t threadTimes) {
	text, _ := os.ReadFile(dir + "/schedstat")
	_, _ = fmt.Sscan(string(text), &t.ran, &t.queued)
	return t
}

// allThreadsRunnable sums both times over this process.
func allThreadsRunnable() (sum time.Duration) {
	const threads = "/proc/self/task/"
	entries, _ := os.ReadDir(threads)
	for _, e := range entries {
		t := threadTimesIn(threads + e.Name())
		sum += t.ran + t.queued
	}
	return sum
}
