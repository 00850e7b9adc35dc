// Package blocks is an exhaustive model of delegated descriptors (internal/kernel/caps, delegate.go and block.go).
//
// Kernel 0 is home to a table of three descriptors. A thread on each of three kernels opens, derives and closes. The home may
// answer any open or derive from afar with a block of one descriptor, and a holder may give its block back at any time. Messages
// keep their order on each link. The model keeps the one table that Linux would have, and changes it where a call takes effect.
//
// Safety: open gives the lowest free descriptor of that table, derive a free one, either fails only if there is none, and close finds
// what is there. Progress: when nothing more can happen, every call has returned.
//
// Not modelled: copies of single slots, longer blocks, limits, and the calls that recall every block.
package blocks

import (
	"math/bits"

	"rookery/spec/search"
)

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// SkipBlocks has open pass over delegated descriptors, and not recall them.
	SkipBlocks
	// CloseBelow closes a descriptor without recalling the block above it that open is served from.
	CloseBelow
	// OpenAnywhere serves open from a block that was given for derive.
	OpenAnywhere
	// RecallOvertakes sends recalls by a faster way than blocks.
	RecallOvertakes
)

const (
	kernels     = 3
	descriptors = 3
	home        = 0
	calls       = 5
)

type kind uint8

const (
	none kind = iota
	open
	derive
	closing
	done
	block       // for derive
	lowestBlock // for open too
	recall
	returned
	returnedFilled
)

type message struct {
	kind kind
	fd   uint8
}

// A set holds descriptors, one bit each.
type set uint8

func (s set) has(fd uint8) bool { return s>>fd&1 != 0 }
func (s set) lowestFree() uint8 { return uint8(bits.TrailingZeros8(^uint8(s))) }

type state struct {
	linux    set
	begun    uint8
	busy     [kernels]bool
	up, down [kernels][6]message
	// filled are the slots that each kernel has: the home's own, and those of a holder's blocks.
	filled, held, heldLowest [kernels]set

	// At the home:
	serving           [kernels]message
	holder            [descriptors]uint8
	lowest, recalling set
}

// Check visits every state of a variant.
func Check(v Variant) search.Result { return (&search.Model[state]{Next: v.next}).Check() }

func (v Variant) next(x *search.Stepper[state]) {
	for k := range uint8(kernels) {
		if !x.From.busy[k] && x.From.begun < calls {
			v.begin(x, k, message{kind: open}, "open")
			v.begin(x, k, message{kind: derive}, "derive")
			for fd := range uint8(descriptors) {
				v.begin(x, k, message{closing, fd}, "close")
			}
		}
		for fd := range uint8(descriptors) {
			if x.From.held[k].has(fd) {
				x.Try(search.Step{Format: "kernel %d gives up %d", A: k, B: fd}, func(s *state) { s.giveUp(k, fd) })
			}
		}
		for place, m := range x.From.down[k] {
			if m.kind != none && place == 0 || m.kind == recall && v == RecallOvertakes {
				x.Try(search.Step{Format: "kernel %d hears from the home", A: k}, func(s *state) { s.hear(k, search.Take(s.down[k][:], place)) })
			}
		}
		if x.From.up[k][0].kind != none {
			x.Try(search.Step{Format: "the home hears from kernel %d", A: k}, func(s *state) { s.receive(k, search.Take(s.up[k][:], 0)) })
		}
		for _, delegates := range []bool{false, true} {
			if s := x.Begin(); s.serving[k].kind != none && (!delegates || k != home) {
				if fault := v.serve(s, k, delegates); *s != x.From || fault != "" {
					x.Emit(search.Step{Format: "the home serves kernel %d", A: k}, fault)
				}
			}
		}
	}
	if x.From.stuck() {
		x.Stuck("a call waits for a block that its holder has not been asked for")
	}
}

// stuck does not count on a holder's giving up a block unasked.
func (s *state) stuck() bool {
	var quiet [kernels][6]message
	return s.recalling != 0 && s.up == quiet && s.down == quiet
}

// begin makes a call in one of the kernel's blocks if it can, and otherwise sends it home.
func (v Variant) begin(x *search.Stepper[state], k uint8, call message, name string) {
	s, fault := x.Begin(), ""
	s.begun++
	usable := s.held[k] &^ s.filled[k]
	if call.kind == open && v != OpenAnywhere {
		usable &= s.heldLowest[k]
	}
	switch {
	case call.kind == closing && s.held[k].has(call.fd):
		fault = s.empty(k, call.fd)
	case call.kind != closing && usable != 0:
		fd := (^usable).lowestFree()
		fault = s.take(call.kind, fd)
		s.filled[k] |= 1 << fd
	default:
		s.busy[k] = true
		search.Push(s.up[k][:], call)
	}
	x.Emit(search.Step{Format: "kernel %d begins %s %d", A: k, B: call.fd, Word: name}, fault)
}

// take is the moment at which a call gets a descriptor, or fails if that is beyond the table.
func (s *state) take(call kind, fd uint8) string {
	want := s.linux.lowestFree()
	if s.linux.has(fd) || fd != want && (call == open || fd == descriptors) {
		return "a call does not get the descriptor that it should"
	}
	if fd < descriptors {
		s.linux |= 1 << fd
	}
	return ""
}

func (s *state) empty(k, fd uint8) string {
	if s.filled[k].has(fd) != s.linux.has(fd) {
		return "close is wrong about whether the descriptor was open"
	}
	s.filled[k] &^= 1 << fd
	s.linux &^= 1 << fd
	return ""
}

func (s *state) giveUp(k, fd uint8) {
	m := message{returned, fd}
	if s.filled[k].has(fd) {
		m.kind = returnedFilled
	}
	s.filled[k] &^= 1 << fd
	s.held[k] &^= 1 << fd
	s.heldLowest[k] &^= 1 << fd
	search.Push(s.up[k][:], m)
}

func (s *state) hear(k uint8, m message) {
	if m.kind == recall {
		if s.held[k].has(m.fd) {
			s.giveUp(k, m.fd)
		}
		return
	}
	s.busy[k] = false
	if m.kind != done {
		s.held[k] |= 1 << m.fd
		s.filled[k] |= 1 << m.fd
	}
	if m.kind == lowestBlock {
		s.heldLowest[k] |= 1 << m.fd
	}
}

func (s *state) receive(k uint8, m message) {
	if m.kind != returned && m.kind != returnedFilled {
		s.serving[k] = m
		return
	}
	if m.kind == returnedFilled {
		s.filled[home] |= 1 << m.fd
	}
	s.holder[m.fd] = home
	s.lowest &^= 1 << m.fd
	s.recalling &^= 1 << m.fd
}

// reclaim recalls those of some descriptors that are delegated, and reports whether there are none.
func (s *state) reclaim(fds set) bool {
	for fd := range uint8(descriptors) {
		if (fds & s.out() &^ s.recalling).has(fd) {
			s.recalling |= 1 << fd
			search.Push(s.down[s.holder[fd]][:], message{recall, fd})
		}
	}
	return fds&s.out() == 0
}

func (s *state) out() (out set) {
	for fd, holder := range s.holder {
		if holder != home {
			out |= 1 << fd
		}
	}
	return out
}

// serve is one step of kernel k's call at the home.
func (v Variant) serve(s *state, k uint8, delegates bool) (fault string) {
	call, answer := s.serving[k], message{kind: done}
	delegates = delegates && s.recalling == 0
	fd, vacant := s.filled[home].lowestFree(), ^(s.filled[home]|s.out())&(1<<descriptors-1)
	switch {
	case call.kind == closing:
		needed := set(1) << call.fd
		if v != CloseBelow {
			needed |= s.lowest
		}
		if !s.reclaim(needed) {
			return ""
		}
		fault = s.empty(home, call.fd)
	case call.kind == derive && delegates && vacant != 0:
		fd = uint8(bits.Len8(uint8(vacant)) - 1)
		fault, answer, s.holder[fd] = s.take(derive, fd), message{block, fd}, k
	default:
		if v == SkipBlocks {
			fd = (s.filled[home] | s.out()).lowestFree()
		}
		if !s.reclaim(1 << fd) {
			return ""
		}
		fault = s.take(call.kind, fd)
		switch {
		case fd < descriptors && delegates:
			answer, s.holder[fd] = message{lowestBlock, fd}, k
			s.lowest |= 1 << fd
		case fd < descriptors:
			s.filled[home] |= 1 << fd
		}
	}
	s.serving[k] = message{}
	search.Push(s.down[k][:], answer)
	return fault
}
