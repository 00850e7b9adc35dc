// Package holds is an exhaustive model of the hold of a read (internal/kernel/caps/hold.go).
//
// A stream of numbered bytes is written one at a time, and then ends. A file is the same, with its offset as the front.
// Readers on other kernels ask for one byte or two. Three have buffers that may go, so they ask for holds, and store any front part
// of what they get: two through a derived capability, which may be closed and revoked, and one through the root.
// The last has a buffer that stays. It asks for no hold, and may be lent bytes: spec/readahead has the messages of that.
// A call has one message under way at a time, so its phase stands for that. It may be interrupted at any moment.
//
// Safety: each byte is stored once and in order, and the end is seen only after the last. A release finds its description,
// and never has to wait. Nothing is stored through a capability whose revoke has returned.
// Progress: every call, hold and revoke ends, and all that was not stored is then in the stream.
package holds

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// ReadWhileHeld, EndWhileHeld and LendWhileHeld give later bytes, the end or a loan without waiting for the release.
	ReadWhileHeld
	EndWhileHeld
	LendWhileHeld
	// HoldWhileLent does not recall the loan first.
	HoldWhileLent
	// CloseWhileHeld and RevokeWhileHeld do not count the hold as a call.
	CloseWhileHeld
	RevokeWhileHeld
	// RefuseRelease treats a release as any other use of a revoked capability.
	RefuseRelease
	// ReleaseThenPutBack gives the bytes back in a second request.
	ReleaseThenPutBack
	// LeaveWhenInterrupted lets a call that has been answered end with no release.
	LeaveWhenInterrupted
)

const (
	// Readers below derived use the derived capability.
	derived = 2
	steady  = 3
	readers = steady + 1
	length  = 4
	calls   = 6
)

type phase uint8

const (
	idle      phase = iota
	asking          // its read is on the way
	waiting         // among the description's calls
	answered        // it has a hold, and has yet to store
	releasing       // its release is on the way
	puttingBack
)

// A call has count bytes from first on that it has taken and not stored. Until it is answered, count is its room.
type call struct {
	phase        phase
	first, count uint8
}

type state struct {
	calls [readers]call
	// written and stored count bytes, and front is the first that is in the stream.
	written, stored, front, begun uint8
	ended, held, lent             bool
	// These are of the derived capability. It is gone once its description has been swept.
	closed, gone, marked, revoked bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result { return (&search.Model[state]{Next: v.next}).Check() }

func (v Variant) next(x *search.Stepper[state]) {
	from := &x.From
	if from.written < length && !from.lent {
		x.Try(search.Step{Format: "a byte is written"}, func(s *state) { s.written++ })
	}
	if !from.ended && from.written == length && !from.lent {
		x.Try(search.Step{Format: "the writer closes"}, func(s *state) { s.ended = true })
	}
	v.nextOfLoan(x)
	v.nextOfCapability(x)
	for r := range uint8(readers) {
		v.nextOfReader(x, r)
	}
	if x.Steps > 0 {
		return
	}
	if from.calls != [readers]call{} || from.held || !from.revoked {
		x.Stuck("a call, a hold or a revoke never ends")
	} else if from.front != from.stored {
		x.Stuck("bytes are lost")
	}
}

// A loan costs one of the calls, so that a run has an end.
func (v Variant) nextOfLoan(x *search.Stepper[state]) {
	from := &x.From
	if from.lent {
		x.Try(search.Step{Format: "the loan comes back unread"}, func(s *state) { s.lent = false })
		s := x.Begin()
		first := s.front
		s.front, s.lent = s.front+1, false
		x.Emit(search.Step{Format: "a byte is read from the loan"}, s.store(first, 1))
	} else if from.front < from.written && from.begun < calls && (!from.held || v == LendWhileHeld) {
		x.Try(search.Step{Format: "the home lends"}, func(s *state) { s.lent, s.begun = true, s.begun+1 })
	}
}

func (v Variant) nextOfCapability(x *search.Stepper[state]) {
	from := &x.From
	if !from.closed {
		x.Try(search.Step{Format: "the descriptor is closed"}, func(s *state) { s.closed = true })
	} else if !from.gone && !from.inUse(v != CloseWhileHeld) {
		x.Try(search.Step{Format: "the description is swept"}, func(s *state) { s.gone = true })
	}
	if !from.marked {
		x.Try(search.Step{Format: "a revoke begins"}, func(s *state) { s.marked = true })
	} else if !from.revoked && !from.inUse(v != RevokeWhileHeld) {
		x.Try(search.Step{Format: "the revoke returns"}, func(s *state) { s.revoked = true })
	}
}

// inUse reports whether the derived capability's description has any calls.
func (s *state) inUse(withHolds bool) bool {
	for _, c := range s.calls[:derived] {
		if c.phase == waiting || withHolds && (c.phase == answered || c.phase == releasing) {
			return true
		}
	}
	return false
}

func (v Variant) nextOfReader(x *search.Stepper[state], r uint8) {
	from, c := &x.From, x.From.calls[r]
	step := func(format string) search.Step { return search.Step{Format: format, A: r} }
	switch c.phase {
	case idle:
		for room := uint8(1); room <= 2 && from.begun < calls; room++ {
			x.Try(step("reader %d asks"), func(s *state) { s.calls[r], s.begun = call{phase: asking, count: room}, s.begun+1 })
		}
	case asking:
		x.Try(step("the home hears reader %d"), func(s *state) {
			if s.calls[r].phase = waiting; r < derived && (s.gone || s.marked) {
				s.calls[r] = call{}
			}
		})
	case waiting:
		x.Try(step("reader %d is interrupted"), func(s *state) { s.calls[r] = call{} })
		v.serve(x, r)
	case answered:
		for count := range c.count + 1 {
			s := x.Begin()
			s.calls[r] = call{releasing, c.first + count, c.count - count}
			fault := s.store(c.first, count)
			if count > 0 && r < derived && s.revoked {
				fault = "a revoked capability is used"
			}
			x.Emit(search.Step{Format: "reader %d stores %d", A: r, B: count}, fault)
		}
		if v == LeaveWhenInterrupted {
			x.Try(step("reader %d leaves"), func(s *state) { s.calls[r] = call{} })
		}
	case releasing, puttingBack:
		fault := v.release(x.Begin(), r)
		x.Emit(step("the home hears what reader %d could not store"), fault)
	}
}

func (v Variant) serve(x *search.Stepper[state], r uint8) {
	from := &x.From
	count := min(from.calls[r].count, from.written-from.front)
	heedless := v == ReadWhileHeld && count > 0 || v == EndWhileHeld && count == 0
	if from.held && !heedless || from.lent && (v != HoldWhileLent || r == steady) || count == 0 && !from.ended {
		return
	}
	s, fault := x.Begin(), ""
	s.calls[r], s.front = call{}, s.front+count
	switch {
	case count == 0 && s.stored < s.written:
		fault = "the end overtakes some bytes"
	case r == steady:
		fault = s.store(from.front, count)
	case count > 0:
		s.calls[r], s.held = call{answered, from.front, count}, true
	}
	x.Emit(search.Step{Format: "the home gives reader %d %d", A: r, B: count}, fault)
}

func (s *state) store(first, count uint8) (fault string) {
	if count > 0 && first != s.stored {
		return "a byte is skipped, repeated or overtaken"
	}
	s.stored += count
	return ""
}

func (v Variant) release(s *state, r uint8) (fault string) {
	c := s.calls[r]
	s.calls[r] = call{}
	switch {
	case c.phase == puttingBack:
		s.front -= c.count
	case r < derived && s.gone:
		return "a release finds no description"
	case s.lent:
		return "a release has to wait for a loan"
	case r < derived && s.marked && v == RefuseRelease:
	case v == ReleaseThenPutBack:
		s.held, s.calls[r] = false, call{puttingBack, c.first, c.count}
	default:
		s.held, s.front = false, s.front-c.count
	}
	return ""
}
