package chip

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"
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
func compute() {
	const steps = 150_000
	var sum [sha256.Size]byte
	for range steps {
		sum = sha256.Sum256(sum[:])
	}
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
