// Package advances is an exhaustive model of sending a stream's bytes ahead of its reader while it is written (internal/kernel/caps/advance.go).
//
// The keeper has a stream of numbered bytes with room for three, and a thread that writes a byte at a time, with or without
// blocking, reads, and counts what is unread. Another kernel reads one byte or two, and may hold a byte of an advance that it then stores or puts back. The keeper may begin an advance, or add to
// it, at any time, and the reader may report at any time. Messages keep their order on each link.
//
// Safety: each byte is read once and in order, a read gets all that was written and that it has room for, the stream never
// holds too much, and a count or a refusal is right. Progress: a call waits for ever only if it would on one kernel.
package advances

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// ReadShort serves a read from an advance that does not fill it.
	ReadShort
	// RefuseUnsettled and ReadUnsettled do not recall first.
	RefuseUnsettled
	ReadUnsettled
	// KeepLateBytes takes more of an advance that the reader has ended for the start of one.
	KeepLateBytes
	// NeverReport tells of reads only when the advance ends.
	NeverReport
	// EndWhileHeld answers a recall while a byte is held.
	EndWhileHeld
)

const (
	room         = 3
	calls        = 9
	mostAdvances = 3
)

type kind uint8

const (
	none kind = iota
	read
	answer
	first // bytes of an advance
	more
	recall
	report
	end
	write
	tryWrite
	count
)

var names = [...]string{read: "reads", write: "writes", tryWrite: "writes without blocking", count: "counts"}

type message struct {
	kind       kind
	from, size uint8
}

type state struct {
	// written and taken count bytes, as a stream with no advances would.
	written, taken, begun, advances uint8
	wrong                           bool
	up, down                        [10]message

	// At the reader.
	reading, has, holds, wanted bool
	next, left, unreported      uint8

	// At the keeper.
	own                 kind
	serving             uint8 // the size of the reader's read
	front, sent         uint8
	advancing, recalled bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.wrong || s.written-s.taken > room {
		return "a call has an answer that no stream would give"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	v.nextOfKeeper(x)
	v.nextOfReader(x)
	from := &x.From
	if full := from.own == write && from.written-from.taken == room; x.Steps == 0 && (from.own != none && !full || from.reading) {
		x.Stuck("a call never returns")
	}
}

func (v Variant) nextOfKeeper(x *search.Stepper[state]) {
	from := &x.From
	for _, call := range [...]kind{read, write, tryWrite, count} {
		if from.own == none && from.begun < calls {
			x.Try(search.Step{Format: "the keeper %s", Word: names[call]}, func(s *state) { s.own, s.begun = call, s.begun+1 })
		}
	}
	if s := x.Begin(); s.own != none {
		if v.serveOwn(s); *s != *from {
			x.Emit(search.Step{Format: "the keeper serves its own thread"}, "")
		}
	}
	if s := x.Begin(); s.serving != 0 {
		if s.settled() {
			s.readAtKeeper(s.serving)
			s.serving = 0
			search.Push(s.down[:], message{kind: answer})
		}
		if *s != *from {
			x.Emit(search.Step{Format: "the keeper serves the reader"}, "")
		}
	}
	if unsent := from.written - from.front - from.sent; unsent > 0 && !from.recalled && (from.advancing || from.advances < mostAdvances) {
		x.Try(search.Step{Format: "the keeper sends bytes ahead"}, func(s *state) {
			m := message{more, s.front + s.sent, unsent}
			if !s.advancing {
				m.kind, s.advancing, s.advances = first, true, s.advances+1
			}
			s.sent += unsent
			search.Push(s.down[:], m)
		})
	}
	if from.up[0].kind != none {
		x.Try(search.Step{Format: "the keeper hears"}, func(s *state) { s.receive(search.Take(s.up[:], 0)) })
	}
}

func (v Variant) nextOfReader(x *search.Stepper[state]) {
	from := &x.From
	for _, size := range [...]uint8{1, 2} {
		if !from.reading && from.begun < calls {
			x.Try(search.Step{Format: "the reader reads %d", A: size}, func(s *state) { v.begin(s, size) })
		}
	}
	if from.left > 0 && !from.holds && from.begun < calls {
		x.Try(search.Step{Format: "the reader holds a byte"}, func(s *state) { s.holds, s.begun = true, s.begun+1 })
	}
	for stored := range uint8(2) {
		if from.holds {
			x.Try(search.Step{Format: "the reader stores %d", A: stored}, func(s *state) { s.release(stored) })
		}
	}
	if from.unreported > 0 && v != NeverReport {
		x.Try(search.Step{Format: "the reader reports"}, func(s *state) { s.tell(report) })
	}
	if from.down[0].kind != none {
		x.Try(search.Step{Format: "the reader hears"}, func(s *state) { v.hear(s, search.Take(s.down[:], 0)) })
	}
}

// take is the effect of a read of this size that gets so many bytes from first on.
func (s *state) take(first, count, size uint8) {
	s.wrong = s.wrong || first != s.taken || count != min(size, s.written-s.taken)
	s.taken += count
}

func (v Variant) begin(s *state, size uint8) {
	if s.begun++; !s.holds && (s.left >= size || s.left > 0 && v == ReadShort) {
		s.readAhead(size)
		return
	}
	if s.has && !s.holds {
		s.tell(end)
	}
	s.reading = true
	search.Push(s.up[:], message{kind: read, size: size})
}

func (s *state) readAhead(size uint8) {
	count := min(size, s.left)
	s.take(s.next, count, size)
	s.next, s.left, s.unreported = s.next+count, s.left-count, s.unreported+count
}

func (s *state) release(stored uint8) {
	if s.holds = false; stored > 0 {
		s.readAhead(stored)
	}
	if s.wanted {
		s.tell(end)
	}
}

func (s *state) tell(kind kind) {
	search.Push(s.up[:], message{kind: kind, size: s.unreported})
	if s.unreported = 0; kind == end {
		s.has, s.wanted, s.next, s.left = false, false, 0, 0
	}
}

func (v Variant) hear(s *state, m message) {
	switch {
	case m.kind == answer:
		s.reading = false
	case m.kind == first, m.kind == more && !s.has && v == KeepLateBytes:
		s.has, s.next, s.left = true, m.from, m.size
	case m.kind == more && s.has:
		s.left += m.size
	case m.kind == recall && s.holds && v != EndWhileHeld:
		s.wanted = true
	case m.kind == recall && s.has:
		s.tell(end)
	}
}

func (s *state) receive(m message) {
	if m.kind == read {
		s.serving = m.size
		return
	}
	if s.front, s.sent = s.front+m.size, s.sent-m.size; m.kind == end {
		s.sent, s.advancing, s.recalled = 0, false, false
	}
}

// settled reports that there is no advance, or else recalls it.
func (s *state) settled() bool {
	if s.advancing && !s.recalled {
		s.recalled = true
		search.Push(s.down[:], message{kind: recall})
	}
	return !s.advancing
}

func (s *state) readAtKeeper(size uint8) {
	count := min(size, s.written-s.front)
	s.take(s.front, count, size)
	s.front += count
}

// serveOwn is a step of the keeper's thread.
func (v Variant) serveOwn(s *state) {
	heedless := s.own == tryWrite && v == RefuseUnsettled || s.own == read && v == ReadUnsettled
	switch {
	case (s.own == write || s.own == tryWrite) && s.written-s.front < room:
		s.written++
	case s.own == write, !heedless && !s.settled():
		return
	case s.own == read:
		s.readAtKeeper(2)
	default:
		s.wrong = s.wrong || s.front != s.taken
	}
	s.own = none
}
