// Package silence is an exhaustive model of the order between a job's output and its writes to open files of a folder
// (internal/kernel/fs/silence.go).
//
// One thread prints and writes as it likes, on a kernel that is not the job's anchor. Another thread there only asks for the grant. Output waits for the
// earlier writes and for the client, and a flush takes all writes that have been made. Messages between the two kernels are in order.
// A print's bytes go into the transcript before the recall that it needs, or beside that. It then returns only once the recall has been answered.
//
// Safety: the host gets the prints and writes in the order in which they were made, and nothing waits for ever.
package silence

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// NoWait lets a write go on with no grant.
	NoWait
	// HastyPrint returns while its recall is on the way.
	HastyPrint
	// AnyLapse takes a kernel off the list whichever of its grants has lapsed.
	AnyLapse
	// EarlyGrant grants the silence again during a recall, which a later print takes for its own.
	EarlyGrant
)

const calls, grants = 4, 3

type kind uint8

const (
	ask kind = iota + 1
	grant
	recall
	recalled
	lapsed
)

type message struct {
	kind   kind
	serial uint8
}

type state struct {
	// Each has a bit for a call, by its place in the thread's order.
	transcript, dirty, host uint8
	calls, asks, serials    uint8
	// listed is the serial of the grant that the anchor knows of, and held of the one that the kernel has.
	listed, held        uint8
	recalling, overtook bool
	printing            bool // the thread waits for the recall
	up, down            [2*grants + 1]message
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.overtook {
		return "a call has reached the host before an earlier one"
	}
	return ""
}

func (s *state) land(from *uint8, some uint8) {
	*from, s.host = *from&^some, s.host|some
	s.overtook = s.host&(s.host+1) != 0
}

func (s *state) call(into *uint8) { *into, s.calls = *into|1<<s.calls, s.calls+1 }

func (s *state) recall() {
	if s.listed != 0 && !s.recalling {
		s.listed, s.recalling = 0, true
		search.Push(s.down[:], message{kind: recall})
	}
}

func (v Variant) next(x *search.Stepper[state]) {
	f := &x.From
	try := func(enabled bool, what string, act func(*state)) {
		if enabled {
			x.Try(search.Step{Format: what}, act)
		}
	}
	oldest, more := f.transcript&-f.transcript, f.calls < calls && !f.printing
	try(oldest != 0 && f.dirty&(oldest-1) == 0, "the client writes", func(s *state) { s.land(&s.transcript, oldest) })
	try(f.dirty != 0, "the file is flushed", func(s *state) { s.land(&s.dirty, s.dirty) })
	try(more && (f.held != 0 || v == NoWait), "the job writes", func(s *state) { s.call(&s.dirty) })
	try(more, "the job prints", func(s *state) {
		s.call(&s.transcript)
		s.recall()
		s.printing = s.recalling && v != HastyPrint
	})
	try(more && f.listed != 0, "a print recalls the grant first", (*state).recall)
	try(f.held == 0 && f.asks < grants, "a write asks", func(s *state) {
		s.asks++
		search.Push(s.up[:], message{kind: ask})
	})
	try(f.held != 0, "the grant lapses", func(s *state) {
		search.Push(s.up[:], message{lapsed, s.held})
		s.held = 0
	})
	try(f.up[0].kind != 0 && (f.up[0].kind != ask || f.transcript == 0), "the anchor receives", func(s *state) {
		switch m := search.Take(s.up[:], 0); {
		case m.kind == ask && (!s.recalling || v == EarlyGrant):
			s.serials++
			s.listed = s.serials
			search.Push(s.down[:], message{grant, s.listed})
		case m.kind == recalled:
			s.recalling, s.printing = false, false
		case m.kind == lapsed && (m.serial == s.listed || v == AnyLapse):
			s.listed = 0
		}
	})
	try(f.down[0].kind != 0, "the kernel receives", func(s *state) {
		m := search.Take(s.down[:], 0)
		if s.held = m.serial; m.kind == recall {
			search.Push(s.up[:], message{kind: recalled})
		}
	})
	if x.Steps == 0 && f.host != 1<<calls-1 {
		x.Stuck("a call never reaches the host")
	}
}
