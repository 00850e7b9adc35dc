// Package aliases is an exhaustive model of a file that is both a job's output and a file of its live folder
// (internal/kernel/job/alias.go, internal/kernel/fs/alias.go).
//
// One thread makes a few calls of its choice: it opens and closes the file by name, appends to it through the output or through the
// name, and looks at it through either. Output waits in a transcript for the gate and the client, changes by name wait in a journal for the server,
// and the chip's copy follows the host's only when it is checked. Those steps come at any time. The client and the server do not fail.
//
// Safety: the host's file has the appends in the order in which they were made, and every look finds all of them.
package aliases

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// NoWaitAtOpen lets an open overtake earlier output.
	NoWaitAtOpen
	// NoWriteThrough lets a write to the output return early though the file is open by name.
	NoWriteThrough
	// NoCheck takes the client's word that it has written for the chip's having seen that.
	NoCheck
	// NoGate lets output overtake the journal.
	NoGate
	// NoShow asks the client about the file without showing the host the journal.
	NoShow
	// Impatient goes on without a client that is slow.
	Impatient
)

const calls = 8

// A set has a bit for each append, by its place in the thread's order.
type set uint8

// oldest is the set of its first member.
func (s set) oldest() set { return s & -s }

// What the thread waits for.
type wait uint8

const (
	nothing wait = iota
	forClient
	forCheck
	forJournal // and then it looks through the output
)

type state struct {
	transcript, journal, host, chip set
	appends, calls                  uint8
	open, rewritten, missed, jumped bool
	wait                            wait
}

func (s *state) all() set { return 1<<s.appends - 1 }

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	switch {
	case s.jumped:
		return "an append has overtaken another"
	case s.missed:
		return "a look has missed an append"
	}
	return ""
}

// land moves the oldest of some appends to the host.
func (s *state) land(from *set) {
	first := from.oldest()
	s.jumped = s.jumped || s.host != first-1
	*from, s.host = *from&^first, s.host|first
}

func (v Variant) next(x *search.Stepper[state]) {
	try := func(enabled bool, format string, act func(*state)) {
		if enabled {
			x.Try(search.Step{Format: format}, act)
		}
	}
	from := x.From
	gated := from.journal != 0 && from.journal.oldest() < from.transcript.oldest() && v != NoGate
	try(from.transcript != 0 && !gated, "the client writes", func(s *state) { s.land(&s.transcript) })
	try(from.journal != 0, "the server writes", func(s *state) { s.land(&s.journal) })
	try(from.wait == forClient && (from.transcript == 0 || v == Impatient), "the wait for the client ends", func(s *state) {
		if s.wait = forCheck; v == NoCheck {
			s.wait = nothing
		}
	})
	try(from.journal == 0, "the folder is checked", func(s *state) {
		if s.chip = s.host; s.wait == forCheck {
			s.wait = nothing
		}
	})
	shown := from.journal == 0 || !from.rewritten || v == NoShow
	try(from.wait == forJournal && shown && from.transcript == 0, "the client looks", func(s *state) { s.missed, s.wait = s.host != s.all(), nothing })

	call := func(enabled bool, format string, act func(*state)) {
		try(enabled && from.wait == nothing && from.calls < calls, format, func(s *state) {
			s.calls++
			act(s)
		})
	}
	call(!from.open, "open", func(s *state) {
		if s.open, s.rewritten = true, true; v != NoWaitAtOpen {
			s.wait = forClient
		}
	})
	call(from.open, "close", func(s *state) { s.open = false })
	call(true, "append to the output", func(s *state) {
		if s.transcript, s.appends = s.transcript|1<<s.appends, s.appends+1; s.open && v != NoWriteThrough {
			s.wait = forClient
		}
	})
	call(from.open, "append by name", func(s *state) {
		s.journal, s.chip, s.appends = s.journal|1<<s.appends, s.chip|1<<s.appends, s.appends+1
	})
	call(from.open, "look by name", func(s *state) { s.missed = s.chip != s.all() })
	call(true, "look through the output", func(s *state) { s.wait = forJournal })
}
