package instance

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/rawio"
)

// The loop does an engine's short work itself, but cannot know that a piece will be short: one window may
// have thousands of dear requests. Meanwhile it would answer no probe, and be taken for dead. So a second
// goroutine waits for an alarm, and if that finds the loop still in an engine, becomes the loop.
//
// Invariant: one goroutine is the loop. One that has been relieved touches nothing but its engine, and ends.

// reliefAfter is the least time in an engine after which the loop is relieved, and half of the most.
const reliefAfter = int64(100 * time.Millisecond)

type relief struct {
	loop    func()
	alarm   int   // a timer, read by the second goroutine
	alarmAt int64 // or zero

	mu      sync.Mutex
	working *runner // whose engine the loop is in
	closed  bool
}

func newRelief(loop func()) (*relief, error) {
	alarm, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	f := &relief{loop: loop, alarm: alarm}
	go f.standBy()
	return f, nil
}

// enter is called by the loop at time t, before it works r's engine.
func (f *relief) enter(r *runner, t int64) {
	if f.alarmAt < t+reliefAfter {
		f.alarmAt = t + 2*reliefAfter
		rawio.SetTimer(f.alarm, 2*reliefAfter)
	}
	f.mu.Lock()
	f.working = r
	f.mu.Unlock()
}

// leave returns only if the caller is still the loop.
func (f *relief) leave(r *runner) {
	f.mu.Lock()
	relieved := f.working != r
	if !relieved {
		f.working = nil
	}
	f.mu.Unlock()
	if relieved {
		r.holder.Store(heldByLoop)
		r.poller.Wake()
		runtime.Goexit()
	}
}

// rest spares the second goroutine a wake-up, when the loop expects to sleep.
func (f *relief) rest() {
	if f.alarmAt != 0 {
		f.alarmAt = 0
		rawio.SetTimer(f.alarm, 0)
	}
}

func (f *relief) standBy() {
	for {
		_, _ = unix.Read(f.alarm, make([]byte, 8)) // after a signal it only looks too early
		f.mu.Lock()
		r, closed := f.working, f.closed
		if f.working = nil; r != nil {
			r.holder.Store(heldByThread)
		}
		f.mu.Unlock()
		if closed {
			unix.Close(f.alarm)
			return
		}
		if r != nil {
			go f.loop()
		}
	}
}

// close is called when the loop has ended.
func (f *relief) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	rawio.SetTimer(f.alarm, 1)
}
