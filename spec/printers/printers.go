// Package printers is an exhaustive model of one job's use of a file of a live folder that is another job's output
// (internal/kernel/fs/printers.go). spec/aliases has a job's use of its own.
//
// The printer starts, and prints a few times. The reader looks at the file at any time, and may have heard of any print that has returned,
// as through /tmp. Its kernel may have been granted the file's attributes. The chip's copy follows the host's only when it is checked.
//
// Safety: a look finds every print that had returned when it began, and every look ends.
package printers

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// HastyStart lets the printer run before the file lists it.
	HastyStart
	// NoRecall leaves a grant that was made before that.
	NoRecall
	// GrantsAnyway grants the attributes of a file that lists an output.
	GrantsAnyway
	// NoCheck takes the client's word that it has written for the chip's having seen that.
	NoCheck
)

const prints, looks = 3, 3

// What the reader waits for.
type wait uint8

const (
	nothing wait = iota
	forHome
	forClient
	forCheck
	forAnswer
)

// The numbers count prints.
type state struct {
	printed, host, chip, cached uint8
	// needed had returned when the look began, and awaited when it reached the home.
	needed, awaited, looks  uint8
	listed, granted, missed bool
	wait                    wait
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.missed {
		return "a look has missed a print"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	f := &x.From
	try := func(enabled bool, what string, act func(*state)) {
		if enabled {
			x.Try(search.Step{Format: what}, act)
		}
	}
	try(!f.listed, "the file lists the output", func(s *state) { s.listed, s.granted = true, s.granted && v == NoRecall })
	try(f.printed < prints && (f.listed || v == HastyStart), "a print returns", func(s *state) { s.printed++ })
	try(f.host < f.printed, "the client writes", func(s *state) { s.host++ })
	try(f.chip < f.host || f.wait == forCheck, "the folder is checked", func(s *state) {
		if s.granted, s.chip = s.granted && s.chip == s.host, s.host; s.wait == forCheck {
			s.wait = forAnswer
		}
	})
	try(f.wait == nothing && f.looks < looks, "a look begins", func(s *state) {
		if s.looks, s.needed = s.looks+1, s.printed; s.granted {
			s.missed = s.cached < s.needed
		} else {
			s.wait = forHome
		}
	})
	try(f.wait == forHome, "it reaches the home", func(s *state) {
		if s.awaited, s.wait = s.printed, forAnswer; s.listed {
			s.wait = forClient
		}
	})
	try(f.wait == forClient && f.host >= f.awaited, "the wait for the client ends", func(s *state) {
		if s.wait = forCheck; v == NoCheck {
			s.wait = forAnswer
		}
	})
	try(f.wait == forAnswer, "the home answers", func(s *state) {
		s.wait, s.missed = nothing, s.chip < s.needed
		s.granted, s.cached = !s.listed || v == GrantsAnyway, s.chip
	})
	if x.Steps == 0 && f.wait != nothing {
		x.Stuck("a look never ends")
	}
}
