package insight

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/event"
)

// A wait on a futex is either for work that another thread hands over, or for a lock. On the chip the first must be waited
// for too. But two threads meet at a lock only because the host ran them just so, and a model that kept that meeting would tie
// them to the host's pace. So a wait is dropped once the word has shown itself to be a lock that is held briefly: all its waiters
// expect "locked, with waiters", and one that is woken soon wakes the next.

// A hold is brief up to briefHold instructions. Footprints then say how much of the time a mutex of glibc's is held. For another
// lock, the fight over its page covers holds up to slightHold, and a wait for a longer one is kept as a guess.
const slightHold, briefHold = 5000, 100_000

type futexKey struct {
	pid     int32
	address uint64
}

// A futex is what the calls have shown of one.
type futex struct {
	wake    mark  // the last
	wokenAt int64 // on the host
	barrier
	// ordersWork says that it is no lock, or one that has been held for long.
	ordersWork bool
	// measured says that a footprint has shown it as a mutex.
	measured bool
}

// A holding is a thread's waits for what may be a lock, until it lets that go.
type holding struct {
	futex *futex
	waits []int  // steps
	since uint64 // instructions
}

func (s *script) futexOf(e *event.Event) *futex {
	return obtain(&s.futexes, futexKey{e.PID, e.Args[0]})
}

// beginFutex is for any call on one, as it begins.
func (s *script) beginFutex(t *thread, e *event.Event) {
	f := s.futexOf(e)
	if e.IsFutexWait() {
		f.ordersWork = f.ordersWork || !e.IsLockWait()
		if isPlainWait(e) {
			f.arrive(t)
		}
		if foundNothing(e) {
			t.vigil.futex, t.vigil.wake = e, f.wake
		}
		return
	}
	if e.Errno == 0 {
		if wakesAll(e) {
			f.open(t)
		}
		f.wake, f.wokenAt = t.sofar(), e.Began
	}
	if h := t.holding; h.futex == f {
		t.holding = holding{}
		f.ordersWork = f.ordersWork || e.Instructions-h.since > briefHold
		for _, wait := range h.waits {
			switch step := t.step(wait); {
			case step == nil || f.ordersWork:
			case f.measured || e.Instructions-h.since <= slightHold:
				step.after, step.doubt = mark{}, 0
			default:
				step.doubt = doubtUnseen
			}
		}
	}
}

// wake is for a wait on a futex that another thread has ended.
func (s *script) wake(t *thread, e *event.Event) {
	const mostTries = 64
	switch p, f := t.process, s.futexOf(e); {
	case f.wake != mark{}:
		if t.holding.futex != f && !f.ordersWork {
			t.holding = holding{futex: f}
		}
		if h := &t.holding; h.futex == f {
			h.waits, h.since = append(lastOf(h.waits, mostTries), t.sofar().count), e.Instructions
		}
		s.awaitWake(t, f)
	case len(p.unjoined) > 0: // a thread's end wakes those who join it
		for _, end := range p.unjoined {
			s.await(t, end)
		}
		p.unjoined = nil
	case abi.Errno(e.Errno) == 0: // by another process
		s.guess(t)
	}
}
