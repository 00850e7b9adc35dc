// Package blocks is an exhaustive model of delegated descriptors (internal/kernel/caps, delegate.go and block.go).
//
// Kernel 0 is home to a table of three descriptors. A thread on each of three kernels opens, derives, closes and creates. A create
// sets a descriptor aside, and later fills or frees it. The home may answer any call from afar but a close with a block of one descriptor,
// and a holder may give its block back at any time. Messages keep their order on each link. The model keeps the one table that Linux would have, and changes it where a call takes effect.
// The answer to a create that is escorted (escort.go) comes by way of another kernel, and so in no order with the home's other messages.
//
// Safety: open and create give the lowest free descriptor of that table, derive a free one, either fails only if there is none, and close finds
// what is there. Progress: when nothing more can happen, every call has returned.
//
// Not modelled: the timer by which a brief block comes back with no recall, copies of single slots, longer blocks, limits, and the calls that recall every block.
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
	// FreeTakenHere closes, with no message, a descriptor that the home counts as taken.
	FreeTakenHere
	// TakenIsEmpty has the home treat a descriptor that it set aside as not filled yet, and not recall it.
	TakenIsEmpty
	// ForgetAside gives a block back without saying that its descriptor is set aside.
	ForgetAside
	// StayFresh has open pass over a brief block that its holder may have heard of.
	StayFresh
	// LowestAboveBrief gives a block for open above a brief one.
	LowestAboveBrief
	// IgnoreEarlyRecall drops the recall of a block that is still on its way with an escort.
	IgnoreEarlyRecall
	// KeepForgone takes such a block in, though it has been given back ahead.
	KeepForgone
	// ForgoAny takes the recall of any escorted block for that of the one that is on its way.
	ForgoAny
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
	create
	fill
	free
	done
	setAside    // at the home
	takenBlock  // set aside, at its holder
	briefBlock  // for an open, which its holder closes alone
	lowestAside // a lowestBlock that is set aside
	block       // for derive
	lowestBlock // for open too
	recall
	returned
	returnedFilled
	returnedAside
)

type message struct {
	kind kind
	fd   uint8
	// escort numbers a create that is escorted, and is in the recall of its block.
	escort uint8
}

// A set holds descriptors, one bit each.
type set uint8

func (s set) has(fd uint8) bool { return s>>fd&1 != 0 }
func (s set) lowestFree() uint8 { return uint8(bits.TrailingZeros8(^uint8(s))) }

type state struct {
	// linux are the descriptors that are not free, and linuxAside those of them that are not open either.
	linux, linuxAside set
	// filling is 0, or one more than the descriptor that a kernel's create has set aside.
	filling  [kernels]uint8
	begun    uint8
	busy     [kernels]bool
	up, down [kernels][6]message
	// filled are the slots that each kernel has: the home's own, and those of a holder's blocks.
	filled, aside, held, heldLowest, heldTaken [kernels]set
	// expects is the escort that a kernel has out, and detour the answer to that. forgone says that its block has been recalled already.
	expects [kernels]uint8
	detour  [kernels]message
	forgone [kernels]bool

	// At the home:
	serving                  [kernels]message
	holder, escort           [descriptors]uint8
	lowest, taken, recalling set
	// fresh are the brief blocks that the home has given since anybody last heard anything.
	fresh set
}

// Check visits every state of a variant.
func Check(v Variant) search.Result { return (&search.Model[state]{Next: v.next}).Check() }

func (v Variant) next(x *search.Stepper[state]) {
	for k := range uint8(kernels) {
		if !x.From.busy[k] && x.From.begun < calls {
			v.begin(x, k, message{kind: open}, "open")
			v.begin(x, k, message{kind: derive}, "derive")
			v.begin(x, k, message{kind: create}, "create")
			if k == 1 { // the others are alike
				v.begin(x, k, message{kind: create, escort: x.From.begun + 1}, "an escorted create")
			}
			for fd := range uint8(descriptors) {
				v.begin(x, k, message{kind: closing, fd: fd}, "close")
			}
		}
		if fd := x.From.filling[k]; fd != 0 {
			x.Try(search.Step{Format: "kernel %d has made its file", A: k}, func(s *state) { s.endCreate(k, message{kind: fill, fd: fd - 1}) })
			x.Try(search.Step{Format: "kernel %d fails to make its file", A: k}, func(s *state) { s.endCreate(k, message{kind: free, fd: fd - 1}) })
		}
		for fd := range uint8(descriptors) {
			if x.From.held[k].has(fd) {
				x.Try(search.Step{Format: "kernel %d gives up %d", A: k, B: fd}, func(s *state) { v.giveUp(s, k, fd) })
			}
		}
		for place, m := range x.From.down[k] {
			if m.kind != none && place == 0 || m.kind == recall && v == RecallOvertakes {
				x.Try(search.Step{Format: "kernel %d hears from the home", A: k}, func(s *state) { v.hear(s, k, search.Take(s.down[k][:], place)) })
			}
		}
		if x.From.detour[k].kind != none {
			x.Try(search.Step{Format: "kernel %d has its escort back", A: k}, func(s *state) { v.endEscort(s, k) })
		}
		if x.From.up[k][0].kind != none {
			x.Try(search.Step{Format: "the home hears from kernel %d", A: k}, func(s *state) { v.receive(s, k, search.Take(s.up[k][:], 0)) })
		}
		for _, offer := range []kind{none, block, lowestBlock} {
			if s := x.Begin(); s.serving[k].kind != none && (offer == none || k != home) {
				if fault := v.serve(s, k, offer); *s != x.From || fault != "" {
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
	if s.begun++; call.kind == create {
		s.begun++ // for its second half
	}
	usable := s.held[k] &^ s.filled[k] &^ s.aside[k]
	if call.kind != derive && v != OpenAnywhere {
		usable &= s.heldLowest[k]
	}
	switch {
	case call.kind == closing && s.held[k].has(call.fd) && (!s.heldTaken[k].has(call.fd) || v == FreeTakenHere):
		fault = s.empty(k, call.fd)
	case call.kind != closing && usable != 0:
		fd := (^usable).lowestFree()
		fault = s.take(call.kind, fd)
		if s.occupy(k, call.kind, fd); call.kind == create {
			s.busy[k], s.filling[k] = true, fd+1
		}
	default:
		s.busy[k], s.expects[k] = true, call.escort
		search.Push(s.up[k][:], call)
	}
	x.Emit(search.Step{Format: "kernel %d begins %s %d", A: k, B: call.fd, Word: name}, fault)
}

// take is the moment at which a call gets a descriptor, or fails if that is beyond the table.
func (s *state) take(call kind, fd uint8) string {
	want := s.linux.lowestFree()
	if s.linux.has(fd) || fd != want && (call != derive || fd == descriptors) {
		return "a call does not get the descriptor that it should"
	}
	if fd < descriptors {
		s.linux |= 1 << fd
	}
	if fd < descriptors && call == create {
		s.linuxAside |= 1 << fd
	}
	return ""
}

// occupy puts what a call has made in a slot that kernel k keeps.
func (s *state) occupy(k uint8, call kind, fd uint8) {
	if call == create {
		s.aside[k] |= 1 << fd
	} else {
		s.filled[k] |= 1 << fd
	}
}

// endCreate fills or frees the descriptor in its block if it may, and otherwise at the home.
func (s *state) endCreate(k uint8, end message) {
	if s.filling[k] = 0; s.held[k].has(end.fd) && (end.kind == fill || !s.heldTaken[k].has(end.fd)) {
		s.busy[k] = false
		s.settle(k, end)
	} else {
		search.Push(s.up[k][:], end)
	}
}

func (s *state) settle(k uint8, end message) {
	s.aside[k] &^= 1 << end.fd
	if s.linuxAside &^= 1 << end.fd; end.kind == fill {
		s.filled[k] |= 1 << end.fd
	} else {
		s.linux &^= 1 << end.fd
	}
}

func (s *state) empty(k, fd uint8) string {
	if s.filled[k].has(fd) != (s.linux &^ s.linuxAside).has(fd) {
		return "close is wrong about whether the descriptor was open"
	}
	s.filled[k] &^= 1 << fd
	s.linux &^= 1 << fd &^ s.linuxAside
	return ""
}

func (v Variant) giveUp(s *state, k, fd uint8) {
	m := message{kind: returned, fd: fd}
	if s.filled[k].has(fd) {
		m.kind = returnedFilled
	} else if s.aside[k].has(fd) && v != ForgetAside {
		m.kind = returnedAside
	}
	s.aside[k] &^= 1 << fd
	s.heldTaken[k] &^= 1 << fd
	s.filled[k] &^= 1 << fd
	s.held[k] &^= 1 << fd
	s.heldLowest[k] &^= 1 << fd
	search.Push(s.up[k][:], m)
}

func (v Variant) hear(s *state, k uint8, m message) {
	bit := set(1) << m.fd
	v.age(s)
	switch m.kind {
	case recall:
		early := m.escort != 0 && s.expects[k] != 0 && (m.escort == s.expects[k] || v == ForgoAny)
		if early && v != IgnoreEarlyRecall {
			s.forgone[k] = true
			search.Push(s.up[k][:], message{kind: returnedAside, fd: m.fd})
		} else if s.held[k].has(m.fd) {
			v.giveUp(s, k, m.fd)
		}
	case done:
		s.busy[k] = false
	case setAside:
		s.filling[k] = m.fd + 1
	case block, lowestBlock, briefBlock:
		s.busy[k], s.held[k], s.filled[k] = false, s.held[k]|bit, s.filled[k]|bit
	case takenBlock, lowestAside:
		s.filling[k], s.held[k], s.aside[k] = m.fd+1, s.held[k]|bit, s.aside[k]|bit
	}
	switch m.kind {
	case lowestBlock, lowestAside:
		s.heldLowest[k] |= bit
	case takenBlock:
		s.heldTaken[k] |= bit
	}
}

func (v Variant) endEscort(s *state, k uint8) {
	answer := s.detour[k]
	if s.forgone[k] && answer.kind != done && v != KeepForgone {
		answer.kind = setAside
	}
	s.expects[k], s.detour[k], s.forgone[k] = 0, message{}, false
	v.hear(s, k, answer)
}

func (v Variant) age(s *state) {
	if v != StayFresh {
		s.fresh = 0
	}
}

func (v Variant) receive(s *state, k uint8, m message) {
	v.age(s)
	switch m.kind {
	case returned:
	case returnedFilled:
		s.filled[home] |= 1 << m.fd
	case returnedAside:
		s.aside[home] |= 1 << m.fd
	default:
		s.serving[k] = m
		return
	}
	s.taken &^= 1 << m.fd
	s.fresh &^= 1 << m.fd
	s.holder[m.fd], s.escort[m.fd] = home, 0
	s.lowest &^= 1 << m.fd
	s.recalling &^= 1 << m.fd
}

// reclaim recalls those of some descriptors that are delegated, and reports whether there are none.
func (s *state) reclaim(fds set) bool {
	for fd := range uint8(descriptors) {
		if (fds & s.out() &^ s.recalling).has(fd) {
			s.recalling |= 1 << fd
			search.Push(s.down[s.holder[fd]][:], message{recall, fd, s.escort[fd]})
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

// serve is one step of kernel k's call at the home, which answers with the kind of block that is on offer if it can.
func (v Variant) serve(s *state, k uint8, offer kind) (fault string) {
	call, answer := s.serving[k], message{kind: done}
	if s.recalling != 0 || offer == lowestBlock && s.fresh != 0 && v != LowestAboveBrief {
		offer = none
	}
	notFree := s.filled[home] | s.aside[home] | s.taken | s.fresh
	fd, vacant := notFree.lowestFree(), ^(notFree|s.out())&(1<<descriptors-1)
	switch {
	case call.kind == closing, call.kind == fill, call.kind == free:
		needed := set(1) << call.fd
		if v == TakenIsEmpty && call.kind == closing {
			needed &^= s.taken
		}
		if v != CloseBelow && call.kind != fill {
			needed |= s.lowest
		}
		if !s.reclaim(needed) {
			return ""
		}
		if call.kind == closing {
			fault = s.empty(home, call.fd)
		} else {
			s.settle(home, call)
		}
	case call.kind == derive && offer == block && vacant != 0:
		fd = uint8(bits.Len8(uint8(vacant)) - 1)
		fault, answer, s.holder[fd] = s.take(derive, fd), message{kind: block, fd: fd}, k
	case call.kind == derive && offer == none && vacant != 0:
		fd = (^vacant).lowestFree()
		fault = s.take(derive, fd)
		s.occupy(home, derive, fd)
	default:
		if v == SkipBlocks {
			fd = (notFree | s.out()).lowestFree()
		}
		if !s.reclaim(1 << fd) {
			return ""
		}
		if fault = s.take(call.kind, fd); fd < descriptors {
			answer = s.place(k, call.kind, fd, offer)
		}
	}
	if s.serving[k] = (message{}); call.escort == 0 || answer.kind == done {
		s.expects[k] = 0
		search.Push(s.down[k][:], answer)
	} else if s.detour[k] = answer; answer.kind != setAside {
		s.escort[answer.fd] = call.escort
	}
	return fault
}

// place decides who keeps the slot of the lowest descriptor, which a call has just got, and returns the answer.
func (s *state) place(k uint8, call kind, fd uint8, offer kind) message {
	switch {
	case offer == lowestBlock:
		if s.holder[fd], s.lowest = k, s.lowest|1<<fd; call == create {
			return message{kind: lowestAside, fd: fd}
		}
		return message{kind: lowestBlock, fd: fd}
	case offer == block && call == open:
		s.holder[fd], s.fresh = k, s.fresh|1<<fd
		return message{kind: briefBlock, fd: fd}
	case offer == block && call == create:
		s.holder[fd], s.taken = k, s.taken|1<<fd
		return message{kind: takenBlock, fd: fd}
	}
	if s.occupy(home, call, fd); call == create {
		return message{kind: setAside, fd: fd}
	}
	return message{kind: done}
}
