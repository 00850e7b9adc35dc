package instance

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/cores"
	"rookery/internal/replication/rawio"
	"rookery/internal/replication/replica"
)

// The loop runs a kernel itself while that keeps coming to rest. Most windows answer a message or make a few
// calls, and for those waking a thread, and being woken by it, would cost more than the work.
const (
	// turnTime is for how long the loop starts slices of a kernel before it looks at its sockets again.
	turnTime = int64(100 * time.Microsecond)
	// pacedTurnTime is the same for a kernel with slack, whose mail can wait.
	pacedTurnTime = int64(time.Millisecond)
	// mostTurns is how many turns in a row it takes before the kernel goes to its thread.
	mostTurns = 10
	// mostOnLoop is how many kernels it runs so. A keeper that stands in for more leaves them all to their threads.
	mostOnLoop = 7
)

// An engine is the loop's until the loop offers it to one of its threads. A humble thread may wait long for a core before it
// takes the offer up, and all who need that kernel would wait with it. So the loop takes back an offer for work that has become urgent.
const (
	heldByLoop holder = iota
	offeredToThread
	offeredToHumbleThread
	offeredToPromptThread
	heldByThread // or by a loop that has been relieved
)

type holder = int32

// offer says which thread the engine's next work is for.
func (r *runner) offer() holder {
	switch {
	case r.engine.Humble():
		return offeredToHumbleThread
	case r.engine.Pressing():
		return offeredToPromptThread
	}
	return offeredToThread
}

// runner is the thread on which an engine does its long work, so that the loop stays free for Raft.
type runner struct {
	engine  *replica.Engine
	began   int64 // or zero, until it is admitted
	poller  *rawio.Poller
	relief  *relief
	binding *binding
	// signals wake its threads, by the offer that each takes up. Each is nil until it is first needed.
	signals map[holder]chan struct{}
	prompt  promptThread
	// holder says who may work the engine.
	holder atomic.Int32
	// turnEnds is when the loop's present turn with the engine ends, or zero.
	turnEnds int64
	crowded  bool // its keeper has more engines than the loop runs itself
	turns    int  // since the engine last had nothing to do
}

// drive works the engines that are the loop's. It returns Reported as soon as one has news for the Node,
// TooLong if one wants another turn, and otherwise Stalled.
func (s *server) drive() replica.Effort {
	result := replica.Stalled
	for i, r := range s.runners {
		if !r.reclaim() {
			s.poller.Park()
			continue
		}
		if r.began == 0 || !r.engine.Ready() {
			continue
		}
		r.crowded = len(s.runners) > mostOnLoop
		switch r.takeTurn() {
		case replica.Reported:
			return replica.Reported
		case replica.Spent:
			r.stop()
			s.runners = slices.Delete(s.runners, i, i+1)
			s.cfg.Gauge.shrink()
			return replica.Reported
		case replica.TooLong:
			result = replica.TooLong
		}
	}
	for _, r := range s.runners {
		r.turnEnds = 0
	}
	return result
}

// reclaim reports whether the engine is the loop's, as it is again if it need not wait for the humble thread.
func (r *runner) reclaim() bool {
	holder := r.holder.Load()
	return holder == heldByLoop || holder == offeredToHumbleThread && !r.engine.Humble() && r.holder.CompareAndSwap(holder, heldByLoop)
}

func (r *runner) takeTurn() replica.Effort {
	for {
		t, allowed := now(), replica.Brief
		if r.crowded || r.engine.Humble() {
			allowed, r.turns = replica.Nothing, mostTurns
		} else if r.turnEnds == 0 {
			r.turnEnds = t + r.turnTime()
		} else if t >= r.turnEnds {
			allowed = replica.Nothing
		}
		r.relief.enter(r, t)
		effort := r.engine.Work(allowed)
		r.relief.leave(r)
		switch {
		case effort == replica.Worked:
		case effort == replica.Stalled:
			r.turns = 0
			return effort
		case effort != replica.TooLong:
			return effort
		case allowed == replica.Nothing && r.turns < mostTurns:
			r.turns++
			return effort
		default:
			r.wake()
			return replica.Stalled
		}
	}
}

func (r *runner) turnTime() int64 {
	if r.engine.Hints().Paced {
		return pacedTurnTime
	}
	return turnTime
}

// thread returns the signal of the thread that takes up an offer, which it starts if need be.
func (r *runner) thread(offer holder) chan<- struct{} {
	if r.signals[offer] == nil {
		tid := make(chan int, 1)
		r.signals[offer] = make(chan struct{}, 1)
		go r.run(r.signals[offer], offer, tid)
		if offer == offeredToThread && r.crowded && r.engine.Hints().Paced {
			makeNicer(<-tid, pacedNice) // as on its own instance, or the keeper's loop would be one among dozens
		}
		if offer == offeredToPromptThread {
			r.prompt.tid = <-tid
		}
	}
	return r.signals[offer]
}

func (r *runner) wake() {
	offer := r.offer()
	signal := r.thread(offer)
	r.poller.Park()
	r.turns = 0 // what it is given next is other work
	r.holder.Store(offer)
	select {
	case signal <- struct{}{}:
	default: // it has yet to see the signal for an offer that was taken back
	}
}

func (r *runner) stop() {
	for _, signal := range r.signals {
		close(signal)
	}
}

func (r *runner) run(signal <-chan struct{}, offer holder, tid chan<- int) {
	humble := offer == offeredToHumbleThread
	defer becomeGuestThread(humble)()
	tid <- unix.Gettid()
	core := cores.Any
	for range signal {
		core = r.binding.follow(core) // which may wait for that core
		for r.holder.CompareAndSwap(offer, heldByThread) {
			if !r.work(offer) {
				break
			}
			if r.holder.Store(offer); humble {
				r.giveWay()
			}
			core = r.binding.follow(core)
		}
	}
}

// work does one piece on a guests' thread. Unless the next is for that thread too, it hands the engine back to the loop.
func (r *runner) work(offer holder) (more bool) {
	if offer == offeredToPromptThread {
		r.prompt.keepPace(r.engine.Replaying())
	}
	effort := r.engine.Work(replica.Anything)
	if effort == replica.Reported {
		r.poller.Wake()
	}
	if effort != replica.Stalled && effort != replica.Spent && r.offer() == offer {
		return true
	}
	// The loop may have fed the engine since it stalled, and left it to this thread.
	r.holder.Store(heldByLoop)
	if r.engine.Ready() {
		r.poller.Wake()
	}
	return false
}

// giveWay lets the loops that want this core have it, at a moment when this kernel's own can take its engine back.
func (r *runner) giveWay() {
	if !r.engine.Humble() { // the loop has just fed it, and found it held
		r.poller.Wake()
	}
	unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
}
