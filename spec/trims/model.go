// Package trims is an exhaustive model of taking a reader off a page's line with no turn (internal/kernel/vm/trim.go).
//
// A reader fetches one page and drops it as it likes, while the home asks it to forget the page. Each link keeps its order.
//
// Safety: a reader that has a copy is listed. Writers and recalls are in spec/pages.
package trims

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// TrustAnswer takes the reader off the line though it has been granted the page since.
	TrustAnswer
)

type message uint8

const (
	none message = iota
	fetch
	grant
	forget
	forgotten
)

type state struct {
	up, down               [3]message
	copy, fetching         bool
	listed, asked, changed bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.copy && !s.listed {
		return "the home does not know of a copy"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	from := &x.From
	if from.copy {
		x.Try(search.Step{Format: "the reader drops its copy"}, func(s *state) { s.copy = false })
	} else if !from.fetching {
		x.Try(search.Step{Format: "the reader asks"}, func(s *state) { s.fetching = true; search.Push(s.up[:], fetch) })
	}
	if from.listed && !from.asked {
		x.Try(search.Step{Format: "a trim begins"}, func(s *state) { s.asked, s.changed = true, false; search.Push(s.down[:], forget) })
	}
	if from.up[0] != none {
		x.Try(search.Step{Format: "the home receives"}, v.receiveAtHome)
	}
	if from.down[0] != none {
		x.Try(search.Step{Format: "the reader receives"}, (*state).receive)
	}
}

func (v Variant) receiveAtHome(s *state) {
	if search.Take(s.up[:], 0) == fetch {
		s.listed, s.changed = true, true
		search.Push(s.down[:], grant)
	} else {
		s.asked, s.listed = false, s.changed && v != TrustAnswer
	}
}

func (s *state) receive() {
	if s.copy = search.Take(s.down[:], 0) == grant; s.copy {
		s.fetching = false
	} else {
		search.Push(s.up[:], forgotten)
	}
}
