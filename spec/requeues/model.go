// Package requeues is an exhaustive model of a requeue between the homes of two futexes (internal/kernel/vm/requeue.go).
//
// Two threads sleep on the first futex. A requeue wakes one and moves the other, whose time may run out at any moment. The second
// futex is woken by whoever can know of the requeue: its caller, the thread that it woke, or one whose wake of the first futex
// found nobody. No two messages share a link, so they arrive in any order.
//
// Safety: that wake finds the moved sleeper unless it has timed out, and one that has been woken does not time out.
//
// Not modelled: the word and its page, which spec/pages has, and a second requeue of the same sleeper.
package requeues

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// WakeFirst wakes the one thread before the other has its new place.
	WakeFirst
	// OpenMeanwhile serves wakes of the first futex while the sleeper is on its way.
	OpenMeanwhile
	// TimeOutMeanwhile lets the first home end a sleep that is on its way.
	TimeOutMeanwhile
)

// Where the moved sleeper's call is.
const (
	atFirst uint8 = iota
	following
	atSecond
	woken
	timedOut
)

// How far the requeue has got.
const (
	unbegun uint8 = iota
	asked
	placed
	ended
)

type state struct {
	call, requeue uint8
	// known says that somebody may wake the second futex, and queued that the sleeper has a place there.
	known, queued bool
	waked, found  bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.waked && s.found == (s.call == timedOut) {
		return "a wake has missed the sleeper, or has been spent on one that timed out"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	from := &x.From
	step := func(possible bool, what string, change func(*state)) {
		if possible {
			x.Try(search.Step{Format: what}, change)
		}
	}
	underWay := from.requeue == asked || from.requeue == placed
	step(from.requeue == unbegun && from.call == atFirst, "the requeue begins", func(s *state) { s.requeue, s.known = asked, v == WakeFirst })
	step(from.requeue == asked, "the second home makes a place", func(s *state) { s.requeue, s.queued = placed, true })
	step(from.requeue == placed, "the requeue ends", func(s *state) { s.requeue, s.known, s.call = ended, true, max(s.call, following) })
	step(underWay && v == OpenMeanwhile, "a wake of the first futex finds nobody", func(s *state) { s.known = true })
	step(from.call == following, "the call takes its place", func(s *state) { s.call = atSecond })
	step(from.known && !from.waked, "the second futex is woken", func(s *state) { s.waked, s.found, s.queued = true, s.queued, false })
	step(from.call == atSecond && from.found, "the call returns", func(s *state) { s.call = woken })
	step(from.call == atSecond && from.queued, "it times out at the second home", func(s *state) { s.call, s.queued = timedOut, false })
	step(from.call == atFirst && (!underWay || v == TimeOutMeanwhile), "it times out at the first home", func(s *state) { s.call = timedOut })
}
