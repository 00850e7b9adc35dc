package insight

import (
	"math"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
)

// At a barrier, the thread that came last on the host wakes the others, and makes no wait of its own. On the chip another may be last.
// So once a futex has shown itself to be a barrier, whoever opens it first waits for all that have come to it. It shows that when a
// thread which has woken all its waiters becomes one of them. Condition variables wait in another way, and do not count.
//
// OpenMP's threads poll the word before they wait on it, and often instead. The kernels count those instructions apart
// (kernel/proc/polling.go). They stand for a wait, and are dropped if the model can tell what that was for.

// A barrier is what a futex has of being one.
type barrier struct {
	// isPlain says that threads wait for it as they do for one, and that it has woken all of them.
	known, isPlain bool
	opener         int32  // the last
	come           []mark // since then
	// owed are the waits of its openers, until it is known.
	owed []owedWait
}

type owedWait struct {
	thread *thread
	step   int
	cause  mark
}

// mostAtBarrier bounds both lists.
const mostAtBarrier = 4096

// A polling is a thread's wait for a word to change.
type polling struct {
	futex *futex
	wake  mark  // the futex's last, when it began
	since int64 // the end of the event before that
	steps []int // with its instructions
}

// strayInstructions is how many outside the loop still count as the same wait.
const strayInstructions = 256

func isPlainWait(e *event.Event) bool {
	return e.IsFutexWait() && e.Args[1]&0x7f == abi.FUTEX_WAIT && e.Args[3] == 0
}

func wakesAll(e *event.Event) bool {
	return e.Args[1]&0x7f == abi.FUTEX_WAKE && int32(e.Args[2]) == math.MaxInt32
}

// arrive is for a thread that begins to wait for a word.
func (b *barrier) arrive(t *thread) {
	if b.come = append(lastOf(b.come, mostAtBarrier), t.sofar()); b.opener == t.tid {
		b.known = true
		for _, w := range b.owed {
			if s := w.thread.step(w.step); s != nil {
				w.cause.noteAwaited()
				s.after = w.cause
			}
		}
		b.owed = nil
	}
	t.inPhases = t.inPhases || b.known
}

// open comes before a thread wakes all who wait.
func (b *barrier) open(t *thread) {
	for _, come := range b.come {
		if b.known {
			come.noteAwaited()
			t.steps = append(t.steps, step{after: come})
		} else {
			b.owed = append(lastOf(b.owed, mostAtBarrier), owedWait{t, t.sofar().count, come})
			t.steps = append(t.steps, step{})
		}
	}
	b.isPlain = b.isPlain || len(b.come) > 0
	b.opener, b.come, t.inPhases = t.tid, b.come[:0], t.inPhases || b.known
}

// addPolling goes before a thread's work, and adds what it has spent on polling since its last event.
func (s *script) addPolling(t *thread, e *event.Event, work, polled uint64) {
	p, movedOn := &t.polling, work > strayInstructions
	switch f := p.futex; {
	case f == nil:
	case f.wake != p.wake || movedOn && f.wokenAt > p.since: // it may have been told of only after the wake
		t.dropPolling()
		s.awaitWake(t, f)
		return
	case movedOn:
		*p = polling{}
		s.guess(t)
	}
	if polled > 0 {
		p.steps = append(lastOf(p.steps, mostAtBarrier), t.sofar().count)
		t.steps = append(t.steps, step{instructions: polled, allowed: t.allowed, program: t.layout.program, company: t.layout.company, kernel: e.Kernel, doubt: doubtBusy})
	}
	if e.IsFutexWait() || e.Kind == event.End && t.inPhases {
		t.dropPolling()
	} else if p.futex == nil && e.Kind != event.Poll {
		p.steps = nil
	}
}

// beginPolling is for a Poll.
func (s *script) beginPolling(t *thread, e *event.Event) {
	if f := s.futexOf(e); t.polling.futex != f {
		t.polling.futex, t.polling.wake, t.polling.since = f, f.wake, t.since
		f.arrive(t)
	}
}

func (t *thread) dropPolling() {
	for _, number := range t.polling.steps {
		if s := t.step(number); s != nil {
			s.instructions, s.doubt = 0, 0
		}
	}
	t.polling = polling{}
}

// awaitWake has a thread wait for a futex's last. Unless barriers order the thread, it might have been served in another order.
func (s *script) awaitWake(t *thread, f *futex) {
	s.await(t, f.wake)
	t.doubtLast(doubtOrder)
	t.steps[len(t.steps)-1].ofTeam = f.isPlain
}

// trustBarriers is for a step of a thread that has turned out to work between barriers, and so is taken to wait for its team only there.
func (s *step) trustBarriers() {
	if s.doubt == doubtRelay || s.doubt == doubtMemory {
		s.after, s.doubt = mark{}, 0
	} else if s.ofTeam {
		s.doubt = 0
	}
}
