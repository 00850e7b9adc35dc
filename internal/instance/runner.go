package instance

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"rookery/internal/replica"
)

// inlineTime is for how long in one turn the loop starts slices of a kernel itself. Most windows
// answer a message and end within it, and for those waking a thread would cost more than the work.
const inlineTime = int64(100 * time.Microsecond)

// runner is the thread on which an engine does its long work, so that the loop stays free for Raft.
type runner struct {
	engine *replica.Engine
	poller *poller
	signal chan struct{} // nil until the thread is first needed
	// awake says that the engine is the thread's. Otherwise it is the loop's.
	awake atomic.Bool
	// inlineUntil is when the loop's present turn with the engine ends, or zero.
	inlineUntil int64
}

// drive works the engines that are the loop's until one has news for the Node, and reports whether
// one has. Those that need longer go to their threads.
func (s *server) drive() bool {
	for i, r := range s.runners {
		if r.awake.Load() || !r.engine.Ready() {
			continue
		}
		switch r.inline() {
		case replica.Reported:
			return true
		case replica.Spent:
			r.stop()
			s.runners = slices.Delete(s.runners, i, i+1)
			return true
		}
	}
	for _, r := range s.runners {
		r.inlineUntil = 0
	}
	return false
}

func (r *runner) inline() replica.Effort {
	if r.inlineUntil == 0 {
		r.inlineUntil = now() + inlineTime
	}
	for {
		allowed := replica.Brief
		if now() >= r.inlineUntil {
			allowed = replica.Nothing
		}
		effort := r.engine.Work(allowed)
		if effort == replica.TooLong {
			r.wake()
		}
		if effort != replica.Worked {
			return effort
		}
	}
}

func (r *runner) wake() {
	if r.signal == nil {
		r.signal = make(chan struct{}, 1)
		go r.run()
	}
	r.awake.Store(true)
	r.signal <- struct{}{}
}

func (r *runner) stop() {
	if r.signal != nil {
		close(r.signal)
	}
}

func (r *runner) run() {
	runtime.LockOSThread() // never undone, so the thread and its priority end with the goroutine
	preferThroughput()
	for range r.signal {
		for effort := replica.Worked; effort != replica.Stalled && effort != replica.Spent; {
			if effort = r.engine.Work(replica.Anything); effort == replica.Reported {
				r.poller.wake()
			}
		}
		// The loop may have fed the engine since it stalled, and left it to this thread.
		if r.awake.Store(false); r.engine.Ready() {
			r.poller.wake()
		}
	}
}
