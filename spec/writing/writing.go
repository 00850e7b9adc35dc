// Package writing is an exhaustive model of how a live folder's server learns that guests have a program open for writing
// (internal/kernel/fs/folder_writing.go).
//
// Two writers on different kernels open, write and close. An exit is a close that only a barrier waits for.
// The file's home asks each kernel for its count in a step of its own.
// Its messages to the gateway are in order. A barrier is assumed to begin only when none of those is on the way.
//
// Safety: the journal has the end once every writer's close has returned, and after a barrier that began when all had gone.
// It may have the end too soon, until the next write.
package writing

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// HastyClose returns while the end is on the way.
	HastyClose
	// LateCount counts a writer until its close has returned, so that each of two leaves the end to the other.
	LateCount
	// AnyEdit lets a change by a path tell of a beginning.
	AnyEdit
	// BlindBarrier asks no home.
	BlindBarrier
)

const writers, opens, barrier = 2, 3, writers

type phase uint8

const (
	idle phase = iota
	opening
	open
	closing
	counting
	telling
)

// An actor is a writer, or the barrier.
type actor struct {
	phase phase
	// asked counts the kernels that have answered with no writer.
	asked uint8
	// overlaps says that the barrier has met a writer, and so promises nothing.
	overlaps bool
}

// A message tells the gateway of an end for an actor, which is one less, or of the beginning.
type message uint8

const beginning message = barrier + 2

type state struct {
	actors      [writers + 1]actor
	opens       uint8
	told, busy  bool // at the home, and in the journal
	barrierPast bool // since the last open
	toGateway   [4 * opens]message
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	allClosed := s.actors[0].phase == idle && s.actors[1].phase == idle && s.actors[barrier].phase == idle
	if s.busy && (allClosed || s.barrierPast) {
		return "the host cannot run a program that no guest has open"
	}
	return ""
}

func (s *state) begin() {
	if !s.told {
		s.told = true
		search.Push(s.toGateway[:], beginning)
	}
}

func (s *state) finish(i int) {
	s.barrierPast = s.barrierPast || i == barrier && !s.actors[i].overlaps
	s.actors[i] = actor{}
}

func (v Variant) counts(a actor) bool {
	return a.phase == opening || a.phase == open || v == LateCount && a.phase != idle
}

func (v Variant) next(x *search.Stepper[state]) {
	f := &x.From
	for i, a := range f.actors {
		try := func(enabled bool, what string, act func(*state, *actor)) {
			if enabled {
				x.Try(search.Step{Format: "%d: " + what, A: uint8(i)}, func(s *state) { act(s, &s.actors[i]) })
			}
		}
		try(i != barrier && a.phase == idle && f.opens < opens, "opens", func(s *state, a *actor) {
			a.phase, s.opens, s.barrierPast, s.actors[barrier].overlaps = opening, s.opens+1, false, s.actors[barrier].phase != idle
		})
		try(a.phase == opening || a.phase == open, "the home has its open or write", func(s *state, a *actor) {
			a.phase = open
			s.begin()
		})
		try(a.phase == open, "closes", func(_ *state, a *actor) { a.phase = closing })
		try(i == barrier && a.phase == idle && f.toGateway[0] == 0, "a barrier begins", func(s *state, a *actor) {
			if a.phase, a.overlaps = counting, v.counts(s.actors[0]) || v.counts(s.actors[1]); !s.busy || v == BlindBarrier {
				s.finish(i)
			}
		})
		try(a.phase == closing, "the home has its close", func(s *state, a *actor) {
			if a.phase = counting; !s.told {
				s.finish(i)
			}
		})
		try(a.phase == counting && a.asked < writers, "a kernel answers", func(s *state, a *actor) {
			if other := int(a.asked); other != i && v.counts(s.actors[other]) {
				s.finish(i)
			} else {
				a.asked++
			}
		})
		try(a.phase == counting && a.asked == writers && f.toGateway[opens] == 0, "the home tells of the end", func(s *state, a *actor) {
			a.phase, s.told = telling, false
			if search.Push(s.toGateway[:], message(i+1)); v == HastyClose {
				s.finish(i)
			}
		})
	}
	if v == AnyEdit && f.opens > 0 && f.toGateway[0] == 0 {
		x.Try(search.Step{Format: "a chmod"}, (*state).begin)
	}
	if f.toGateway[0] != 0 {
		x.Try(search.Step{Format: "the gateway receives"}, func(s *state) {
			m := search.Take(s.toGateway[:], 0)
			if s.busy = m == beginning; !s.busy && s.actors[m-1].phase == telling {
				s.finish(int(m - 1))
			}
		})
	}
}
