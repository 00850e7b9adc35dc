package insight

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
)

// This file keeps the host's time from coming in through sleeps and timeouts. A thread that waits for
// another in a loop, a little at a time, goes round it for as long as the host takes.

// An attempt is a call that may find nothing, and what it looks at.
type attempt struct{ call, subject uint64 }

// A vigil is a thread's attempts since the first that found nothing. It ends when one of them succeeds and the
// model knows the cause. The thread then waits for that cause, and not for the time that the host let pass.
type vigil struct {
	failed   []attempt
	pauses   []pause
	answered bool
	answer   attempt
	// futex is the last wait on one, and wake the last wake of it before that began.
	futex *event.Event
	wake  mark
}

// A pause is a step that lets time pass: the timeout of an attempt, or else a plain sleep.
type pause struct {
	step int
	of   attempt
}

func attemptOf(e *event.Event) (a attempt, is bool) {
	const condition = 64 // bytes, within which one condition variable has all its futexes
	switch nameOf(e) {
	case "futex":
		return attempt{e.Number, e.Args[0] / condition}, e.IsFutexWait() && e.Args[3] != 0
	case "ppoll":
		return attempt{call: e.Number}, e.Args[1] > 0
	case "pselect6":
		return attempt{call: e.Number}, e.Args[0] > 0
	case "epoll_pwait", "epoll_pwait2", "rt_sigtimedwait":
		return attempt{call: e.Number}, true
	case "wait4":
		return attempt{call: e.Number}, e.Args[2]&abi.WNOHANG != 0
	case "read", "readv", "recvfrom", "recvmsg":
		return attempt{e.Number, e.Args[0]}, true
	}
	return a, false
}

func foundNothing(e *event.Event) bool {
	switch errno := abi.Errno(e.Errno); nameOf(e) {
	case "futex":
		return errno == abi.ETIMEDOUT
	case "ppoll", "pselect6", "epoll_pwait", "epoll_pwait2", "wait4":
		return errno == 0 && e.Result == 0
	default:
		return errno == abi.EAGAIN
	}
}

// noteAttempt comes before any step for the end of e.
func (v *vigil) noteAttempt(e *event.Event) {
	switch a, is := attemptOf(e); {
	case !is:
	case !foundNothing(e):
		if slices.Contains(v.failed, a) {
			v.answered, v.answer = true, a
		}
	case v.answered && v.answer == a: // by something from outside the job, so the time did pass
		*v = vigil{failed: []attempt{a}}
	case !slices.Contains(v.failed, a) && len(v.failed) < mostAttempts:
		v.failed = append(v.failed, a)
	}
}

// mostAttempts bounds how many things a vigil looks at.
const mostAttempts = 64

// endVigil is for a thread that is about to wait for cause.
func (t *thread) endVigil(cause mark) {
	v := &t.vigil
	if !v.answered {
		return
	}
	for _, p := range v.pauses {
		switch s := t.step(p.step); {
		case s == nil || p.step < t.awaited: // what it did afterwards may have brought the cause about
		case p.of == v.answer:
			s.delay, s.doubt = 0, 0
		default:
			s.unless, s.doubt = cause, 0
		}
	}
	*v = vigil{}
}

// noteMissedWake ends a vigil whose wake came between two waits, so that no call returned it.
func (s *script) noteMissedWake(t *thread) {
	v := &t.vigil
	if v.futex == nil || len(v.pauses) == 0 {
		return
	}
	if wake := s.futexOf(v.futex).wake; wake != v.wake && wake != (mark{}) && wake.tally != &t.progress {
		v.answer, v.answered = attemptOf(v.futex)
		s.await(t, wake)
		t.doubtLast(doubtOrder)
	}
}

// asked is how long a call that ran out of time meant to wait. The host adds its lateness to that.
// A deadline gives the length only if the thread has just read the clock. Otherwise it is what the host had left.
func (t *thread) asked(e *event.Event) (length int64, doubt doubts) {
	const millisecond, justNow = 1e6, 100_000 // nanoseconds, and instructions
	length, from := e.Timeout, e.Began
	switch name := nameOf(e); {
	case name == "epoll_pwait":
		length = int64(int32(e.Args[3])) * millisecond
	case name == "clock_nanosleep" && e.Args[1]&abi.TIMER_ABSTIME != 0, name == "futex" && e.Args[1]&0x7f == abi.FUTEX_WAIT_BITSET:
		if t.clockRead != nil && e.Instructions-t.clockRead.Instructions < justNow {
			from = t.clockRead.Began
		} else {
			doubt = doubtTimer
		}
		length, t.clockRead = length-from, nil
	}
	return max(0, min(length, e.Ended-from)), doubt
}

// A lull is a sleep, while it is not known whether the job worked meanwhile.
type lull struct {
	thread *thread
	step   int
	ended  int64
}

// The job worked during a sleep if one stretch of longCompute instructions overlaps it, or if shorter ones
// came to one in every busyPace nanoseconds.
const (
	longCompute = 1_000_000
	busyPace    = 50
)

// sleep adds the step for a call that ran out of time.
func (s *script) sleep(t *thread, e *event.Event) {
	length, doubt := t.asked(e)
	if length == 0 {
		return
	}
	l := lull{t, t.sofar().count, e.Ended}
	t.wait(step{delay: float64(length), sleeps: true, doubt: doubt})
	if v := &t.vigil; len(v.failed) > 0 {
		p := pause{step: l.step}
		if a, is := attemptOf(e); is {
			p.of = a
		}
		v.pauses = append(lastOf(v.pauses, 2*partEvents), p)
	}
	if s.executed-t.executedBefore > uint64((e.Ended-e.Began)/busyPace) {
		s.overlaps(l)
	} else {
		s.lulls = append(s.lulls, l)
	}
}

// noteWork takes in a stretch of computing that ends now.
func (s *script) noteWork(began int64, instructions uint64) {
	s.executed += instructions
	for n := len(s.lulls); instructions >= longCompute && n > 0 && s.lulls[n-1].ended > began; n-- {
		s.overlaps(s.lulls[n-1])
		s.lulls = s.lulls[:n-1]
	}
}

// overlaps notes a sleep that may have been a wait for the work that went on during it.
func (s *script) overlaps(l lull) {
	if step := l.thread.step(l.step); step.unless == (mark{}) && step.doubt == 0 {
		step.doubt = doubtSleeps
	}
}

// busyLooks is how many calls in a row that only look make a busy wait.
const busyLooks = 64

// noteLook doubts the instructions of a busy wait. It follows the step that leads up to e.
func (t *thread) noteLook(e *event.Event) {
	_, attempts := attemptOf(e)
	name := nameOf(e)
	if name == "clock_gettime" || name == "gettimeofday" {
		t.clockRead = e
	}
	switch {
	case e.Kind == event.Spin, name == "sched_yield", name == "clock_gettime", name == "gettimeofday", attempts && foundNothing(e):
		t.looks++
		if t.looks > busyLooks {
			t.steps[len(t.steps)-1].doubt = doubtBusy
		}
	case e.Kind == event.Call && name != "nanosleep" && name != "clock_nanosleep":
		t.looks = 0
	}
}

// trimBackground is for a thread that goes on until it is killed. How far it got depends on the host, so the
// sleeps that nobody waited for are dropped, and the instructions doubted.
func (t *thread) trimBackground() {
	for i := max(0, t.awaited-t.progress.played); i < len(t.steps) && !t.exits; i++ {
		if s := &t.steps[i]; s.sleeps {
			s.delay, s.doubt = 0, 0
		} else if s.instructions > 0 {
			s.doubt = doubtKilled
		}
	}
}
