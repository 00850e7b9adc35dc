// Package spares is an exhaustive model of closing a duplicate with no wait (closeSpare, in internal/kernel/caps/brief.go).
//
// A table's home has a descriptor. Another kernel, the holder, has a copy of that slot, and a duplicate in a brief block. Each
// of the two is a reference. The holder closes the duplicate, and either kernel closes the original. Messages keep their order on each link.
//
// Safety: once both closes have returned, no reference is left, so the file is closed. Progress: both return.
package spares

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// WithoutCopy does not wait although the original's copy has been recalled.
	WithoutCopy
	// WhileClosing trusts the copy of a descriptor that the holder is closing itself.
	WhileClosing
	// Directly sends the reference to the file's home, and not by way of the table's.
	Directly
)

type message uint8

const (
	none message = iota
	spare
	recall
	recalled
	closeOriginal
	closed
)

type state struct {
	givenUp                  uint8 // references
	copyGone, closing, begun bool
	duplicateDone, done      bool
	up, down                 [3]message
	direct                   bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.duplicateDone && s.done && s.givenUp != 2 {
		return "the last close has returned, and the file is still open"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	try := func(possible bool, what string, do func(*state)) {
		if possible {
			x.Try(search.Step{Format: what}, do)
		}
	}
	try(!x.From.duplicateDone, "the holder closes the duplicate", v.closeDuplicate)
	try(!x.From.begun, "the home closes the original", func(s *state) {
		s.begun = true
		search.Push(s.down[:], recall)
	})
	try(!x.From.begun, "the holder closes the original", func(s *state) {
		s.begun, s.closing = true, true
		search.Push(s.up[:], closeOriginal)
	})
	try(x.From.direct, "the file's home hears", func(s *state) { s.direct, s.givenUp = false, s.givenUp+1 })
	try(x.From.up[0] != none, "the home hears", func(s *state) { s.receive(search.Take(s.up[:], 0)) })
	try(x.From.down[0] != none, "the holder hears", func(s *state) { s.receive(search.Take(s.down[:], 0)) })
	if x.Steps == 0 && !x.From.done {
		x.Stuck("a close never returns")
	}
}

func (v Variant) closeDuplicate(s *state) {
	switch s.duplicateDone = true; {
	case s.copyGone && v != WithoutCopy, s.closing && v != WhileClosing:
		s.givenUp++ // it waits for that
	case v == Directly:
		s.direct = true
	default:
		search.Push(s.up[:], spare)
	}
}

func (s *state) receive(m message) {
	switch m {
	case spare:
		s.givenUp++
	case recall:
		s.copyGone = true
		search.Push(s.up[:], recalled)
	case recalled:
		s.givenUp, s.done = s.givenUp+1, true
	case closeOriginal:
		s.givenUp++
		search.Push(s.down[:], closed)
	case closed:
		s.copyGone, s.closing, s.done = true, false, true
	}
}
