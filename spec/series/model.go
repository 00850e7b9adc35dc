// Package series is an exhaustive model of notices that are sent as deltas (internal/kernel/node/series.go).
//
// A kernel sends numbered notices to two others, in any order. Some are too long for a series, and go whole. Messages keep
// their order on each link, and the links are independent. A delta names its base, which real ones do not, so that a wrong one shows.
//
// Safety: each delta meets the notice that it was made against, and once all has arrived, at most one kernel still keeps a notice.
package series

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// KeepBase goes on from the last notice, though that went to another kernel.
	KeepBase
	// NoEnd does not tell a kernel that its series has ended.
	NoEnd
	// LongIsBase takes a notice that went whole as the next base.
	LongIsBase
)

const receivers, notices = 2, 7

type kind uint8

const (
	none kind = iota
	delta
	whole
	end
)

// Notices are numbered from 1, and a base of 0 is the empty one.
type message struct {
	kind         kind
	notice, base uint8
}

type state struct {
	made, to, sent uint8
	links          [receivers][2 * notices]message
	received       [receivers]uint8
	wrong          bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	switch {
	case s.wrong:
		return "a delta is applied to another notice than it was made against"
	case s.links[0][0].kind == none && s.links[1][0].kind == none && s.received[0] != 0 && s.received[1] != 0:
		return "two kernels keep a notice"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	for k := range uint8(receivers) {
		if x.From.made < notices {
			x.Try(search.Step{Format: "a short notice leaves for kernel %d", A: k}, func(s *state) { v.sendShort(s, k) })
			x.Try(search.Step{Format: "a long notice leaves for kernel %d", A: k}, func(s *state) { v.sendLong(s, k) })
		}
		if x.From.links[k][0].kind != none {
			x.Try(search.Step{Format: "kernel %d receives", A: k}, func(s *state) { s.receive(k, search.Take(s.links[k][:], 0)) })
		}
	}
}

func (v Variant) sendShort(s *state, k uint8) {
	if s.to != k && s.sent != 0 {
		if v != NoEnd {
			search.Push(s.links[s.to][:], message{kind: end})
		}
		if v != KeepBase {
			s.sent = 0
		}
	}
	s.made++
	search.Push(s.links[k][:], message{delta, s.made, s.sent})
	s.to, s.sent = k, s.made
}

func (v Variant) sendLong(s *state, k uint8) {
	s.made++
	search.Push(s.links[k][:], message{kind: whole, notice: s.made})
	if v == LongIsBase && s.to == k {
		s.sent = s.made
	}
}

func (s *state) receive(k uint8, m message) {
	switch m.kind {
	case delta:
		s.wrong = s.wrong || m.base != 0 && m.base != s.received[k]
		s.received[k] = m.notice
	case end:
		s.received[k] = 0
	}
}
