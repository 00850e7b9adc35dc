// Package readahead is an exhaustive model of lending a stream's bytes to its reader (internal/kernel/caps/readahead.go).
//
// Kernel 0 is home to a stream of numbered bytes, and has a thread that writes one byte at a time, reads and polls. Two other kernels
// each have two threads that read one byte or all. The home may lend whenever the stream holds one byte and no read
// of that kernel is waiting. Messages keep their order on each link. A read may end with nothing, as when it is interrupted.
// A read that comes just before a moving stream does is relayed: it returns by way of other kernels, and so does its answer.
//
// Safety: each byte is read once and in order, a read gets all that was written and that it has room for, and a poll is right.
// A read takes effect when its data is chosen: one that crosses a loan, as soon as either has arrived.
// Progress: every call returns, and so does every loan.
package readahead

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// WriteWhileLent, ReadWhileLent and PollWhileLent do not recall first.
	WriteWhileLent
	ReadWhileLent
	PollWhileLent
	// LendToWaiter lends although the borrower's read is waiting at the home.
	LendToWaiter
	// EveryReadBorrows lets a kernel have two borrowing reads under way.
	EveryReadBorrows
	// LendWhileRelaying lends although the borrower's read, or its answer, is on its way round.
	LendWhileRelaying
)

const (
	borrowers = 2
	threads   = 2
	calls     = 6
	mostLoans = 3
	all       = calls // as the size of a read
)

type kind uint8

const (
	none kind = iota
	read
	borrowingRead
	answer
	loan
	recall
	giveBack
	write
	poll
)

var names = [...]string{read: "reads", write: "writes", poll: "polls"}

// A message's size is that of a read. That of a loan is the number of its one byte.
type message struct {
	kind         kind
	thread, size uint8
	// spent marks a loan that a crossing read has had its effect on. No kernel looks at it.
	spent bool
}

// A leg says how far a relayed read has got.
type leg uint8

const (
	direct leg = iota
	outward
	served
	homeward
)

type state struct {
	// written and taken count bytes, as a stream with no loans would.
	written, taken, begun, loans uint8
	wrong                        bool
	up, down                     [borrowers][10]message

	// At the borrowers: each thread's call, and the number of the byte on loan.
	calling [borrowers][threads]message
	loan    [borrowers]uint8

	// At the home: its thread's call, the reads that it has been sent, how many bytes have left, and the borrower plus one.
	own         kind
	serving     [borrowers][threads]message
	front, lent uint8
	recalled    bool
	// One read of the first borrower's may be relayed.
	relayed message
	leg     leg
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.wrong {
		return "a call has an answer that no stream would give"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	from := &x.From
	for _, call := range [...]kind{read, write, poll} {
		if from.own == none && from.begun < calls {
			x.Try(search.Step{Format: "kernel %d %s", Word: names[call]}, func(s *state) { s.own, s.begun = call, s.begun+1 })
		}
	}
	if s := x.Begin(); s.own != none {
		if v.serveOwn(s); *s != *from {
			x.Emit(search.Step{Format: "the home serves its own thread"}, "")
		}
	}
	for k := range uint8(borrowers) {
		v.nextOf(x, k)
	}
	if x.Steps == 0 && (from.own != none || from.calling != [borrowers][threads]message{} || from.lent != 0 && from.loan[from.lent-1] == 0) {
		x.Stuck("a call or a loan never returns")
	}
}

func (v Variant) nextOf(x *search.Stepper[state], k uint8) {
	relaying := k == 0 && x.From.leg != direct
	if relaying && x.From.leg != served {
		x.Try(search.Step{Format: "the relay for kernel %d goes on", A: k + 1}, (*state).relay)
	}
	if s := &x.From; k == 0 && s.up[k][0].kind == borrowingRead && s.lent == 0 && s.leg == direct {
		x.Try(search.Step{Format: "the home relays a read of kernel %d", A: k + 1}, func(s *state) {
			s.relayed, s.leg = search.Take(s.up[k][:], 0), outward
		})
	}
	if s := &x.From; (!relaying || v == LendWhileRelaying) && s.lent == 0 && s.written == s.front+1 && s.loans < mostLoans && (s.serving[k] == [threads]message{} || v == LendToWaiter) {
		x.Try(search.Step{Format: "the home lends to kernel %d", A: k + 1}, func(s *state) {
			s.lent, s.loans = k+1, s.loans+1
			search.Push(s.down[k][:], message{kind: loan, size: s.written})
		})
	}
	for thread := range uint8(threads) {
		for _, size := range [...]uint8{1, all} {
			if x.From.calling[k][thread].kind == none && x.From.begun < calls {
				x.Try(search.Step{Format: "kernel %d reads", A: k + 1}, func(s *state) { v.begin(s, k, message{kind: read, thread: thread, size: size}) })
			}
		}
		if s := x.Begin(); s.serving[k][thread].kind != none {
			if v.serveRead(s, k, thread); *s != x.From {
				x.Emit(search.Step{Format: "the home serves kernel %d", A: k + 1}, "")
			}
		}
	}
	if x.From.down[k][0].kind != none {
		x.Try(search.Step{Format: "kernel %d hears from the home", A: k + 1}, func(s *state) { s.hear(k, search.Take(s.down[k][:], 0)) })
	}
	if x.From.up[k][0].kind != none {
		x.Try(search.Step{Format: "the home hears from kernel %d", A: k + 1}, func(s *state) { s.receive(k, search.Take(s.up[k][:], 0)) })
	}
}

// relay brings the relayed read back, as a plain one, or its answer.
func (s *state) relay() {
	thread := s.relayed.thread
	if s.leg == outward {
		s.serving[0][thread], s.leg = message{kind: read, thread: thread, size: s.relayed.size}, served
		return
	}
	search.Push(s.down[0][:], message{kind: answer, thread: thread})
	s.relayed, s.leg = message{}, direct
}

// take is the effect of a read of this size that gets so many bytes from first on.
func (s *state) take(first, count, size uint8) {
	s.wrong = s.wrong || first != s.taken || count != min(size, s.written-s.taken)
	s.taken += count
}

func (v Variant) begin(s *state, k uint8, m message) {
	s.begun++
	if s.loan[k] != 0 {
		s.take(s.loan[k]-1, 1, m.size)
		s.loan[k] = 0
		search.Push(s.up[k][:], message{kind: giveBack, size: m.size})
		return
	}
	if s.calling[k][1-m.thread].kind != borrowingRead || v == EveryReadBorrows {
		m.kind = borrowingRead
	}
	s.calling[k][m.thread] = m
	search.Push(s.up[k][:], m)
}

func (s *state) hear(k uint8, m message) {
	switch m.kind {
	case answer:
		s.wrong = s.wrong || s.calling[k][m.thread].kind == none
		s.calling[k][m.thread] = message{}
	case recall:
		if s.loan[k] != 0 {
			s.loan[k] = 0
			search.Push(s.up[k][:], message{kind: giveBack})
		}
	case loan:
		for thread, call := range s.calling[k] {
			if call.kind == borrowingRead {
				if !m.spent {
					s.take(m.size-1, 1, call.size)
				}
				s.calling[k][thread] = message{}
				return
			}
		}
		s.loan[k], s.wrong = m.size, s.wrong || m.spent
	}
}

func (s *state) receive(k uint8, m message) {
	if m.kind == giveBack || m.kind == borrowingRead && s.lent == k+1 {
		for i, sent := range s.down[k] {
			if sent.kind == loan && !sent.spent {
				s.take(sent.size-1, 1, m.size)
				s.down[k][i].spent = true
			}
		}
		s.front, s.lent, s.recalled = s.front+min(m.size, 1), 0, false
		return
	}
	s.serving[k][m.thread] = m
}

// settled reports that nothing is lent, or else recalls it.
func (s *state) settled() bool {
	if s.lent != 0 && !s.recalled {
		s.recalled = true
		search.Push(s.down[s.lent-1][:], message{kind: recall})
	}
	return s.lent == 0
}

func (s *state) readAtHome(size uint8) {
	count := min(size, s.written-s.front)
	s.take(s.front, count, size)
	s.front += count
}

func (v Variant) serveRead(s *state, k, thread uint8) {
	if v == ReadWhileLent || s.settled() {
		s.readAtHome(s.serving[k][thread].size)
		s.serving[k][thread] = message{}
		if k == 0 && s.leg == served && s.relayed.thread == thread {
			s.leg = homeward
		} else {
			search.Push(s.down[k][:], message{kind: answer, thread: thread})
		}
	}
}

// serveOwn is a step of the home's thread.
func (v Variant) serveOwn(s *state) {
	heedless := s.own == write && v == WriteWhileLent || s.own == poll && v == PollWhileLent
	if !heedless && !s.settled() {
		return
	}
	switch s.own {
	case read:
		s.readAtHome(all)
	case poll:
		s.wrong = s.wrong || (s.front < s.written) != (s.taken < s.written)
	case write:
		s.written++
	}
	s.own = none
}
