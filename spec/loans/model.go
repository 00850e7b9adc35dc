// Package loans is an exhaustive model of lending a range of memory (internal/kernel/vm/loan.go).
//
// Kernel 0 is home to one page and its mapping, which travel together and are on one kernel at a time. A thread on each of three kernels
// touches it, protects it, unmaps it and maps it anew. The home lends it to any other kernel that protects it. A holder may surrender
// it at any time, as when a thread moves. Messages keep their order on each link. Each mapping has a number of its own.
// A loan may be lasting (vm/lasting.go): its borrower then protects or maps anew with no message. Either makes a new mapping.
// It may unmap too. The home may also send such a loan unasked, as an enclosure (vm/enclose.go), and that may cross any call.
//
// Safety: no kernel can use any mapping but the one that is there now, so none after an unmap; and the home never answers
// from a wrong belief. Progress: when nothing more can happen, every call has returned.
//
// Not modelled: readers, hand-overs and the rest of the protocol of pages, which package pages has. A page is lent only when none of that is under way.
// That also has the loan of a reserve (vm/reserve.go), which is lent and recalled by the same messages.
package loans

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// GrantWhileLent recalls only the page before it grants it to another.
	GrantWhileLent
	// ChangeWhileLent recalls only the page before it changes the mapping.
	ChangeWhileLent
	// UnmapSurrendered lets a borrower unmap what it no longer owns.
	UnmapSurrendered
	// RecallOvertakes sends the recalls of loans by a faster way than loans.
	RecallOvertakes
	// UseWhileLasting leaves the home's mapping usable during a lasting loan.
	UseWhileLasting
	// ForgetProtection takes a lasting loan back as it was lent.
	ForgetProtection
	// EncloseWhatIsAway encloses a range of which another kernel has the page.
	EncloseWhatIsAway
)

const (
	kernels = 3
	home    = 0
	calls   = 7 // of which an enclosure is one
)

type kind uint8

const (
	none kind = iota
	touch
	protect
	unmap
	replace
	done
	grant
	lend
	lendLasting
	enclosure
	recallPage
	pageReturned
	surrender
	recallLoan
	endedLive
	endedUnmapped
	endedLasting
)

var names = [...]string{touch: "touches", protect: "protects", unmap: "unmaps", replace: "maps anew"}

type message struct {
	kind    kind
	mapping uint8
}

type link [8]message

type state struct {
	// truth is the mapping that is there now, or 0.
	truth, made, begun uint8
	busy               [kernels]bool
	up, down           [kernels]link
	// copies are what the other kernels can use, and borrowed is how each would end its loan, if it has one.
	copies   [kernels]uint8
	borrowed [kernels]kind
	// reported is the mapping that the borrower of a lasting loan will give back.
	reported uint8

	// At the home:
	mapping, owner, borrower     uint8
	recallingPage, recallingLoan bool
	serving                      [kernels]kind
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Start: state{truth: 1, made: 1, mapping: 1}, Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	usable := s.copies
	if s.owner == home {
		usable[home] = s.mapping
	}
	for _, mapping := range usable {
		if mapping != 0 && mapping != s.truth {
			return "a kernel can use a mapping that has gone"
		}
	}
	if s.borrower == home && s.mapping != s.truth {
		return "the home is wrong about what is mapped"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	for k := range uint8(kernels) {
		for call := touch; call <= replace && !x.From.busy[k] && x.From.begun < calls; call++ {
			x.Try(search.Step{Format: "kernel %d %s", A: k, Word: names[call]}, func(s *state) { v.begin(s, k, call) })
		}
		if x.From.copies[k] != 0 {
			x.Try(search.Step{Format: "kernel %d surrenders the page", A: k}, func(s *state) {
				s.copies[k] = 0
				search.Push(s.up[k][:], message{kind: surrender})
			})
		}
		if v.mayEnclose(&x.From, k) {
			x.Try(search.Step{Format: "the home sends kernel %d an enclosure", A: k}, func(s *state) {
				s.begun++
				search.Push(s.down[k][:], v.lend(s, k, enclosure))
			})
		}
		for place, m := range x.From.down[k] {
			if m.kind != none && place == 0 || m.kind == recallLoan && v == RecallOvertakes {
				x.Try(search.Step{Format: "kernel %d hears from the home", A: k}, func(s *state) { s.hear(k, search.Take(s.down[k][:], place)) })
			}
		}
		if x.From.up[k][0].kind != none {
			x.Try(search.Step{Format: "the home hears from kernel %d", A: k}, func(s *state) { s.receive(k, search.Take(s.up[k][:], 0)) })
		}
		for _, offer := range [...]kind{lend, lendLasting} {
			if s := x.Begin(); s.serving[k] == protect || s.serving[k] != none && offer == lend {
				if v.serve(s, k, offer); *s != x.From {
					x.Emit(search.Step{Format: "the home serves kernel %d", A: k}, "")
				}
			}
		}
	}
	if x.Steps == 0 && x.From.busy != [kernels]bool{} {
		x.Stuck("a call never returns")
	}
}

func (v Variant) mayEnclose(s *state, k uint8) bool {
	return k != home && s.begun < calls && s.mapping != 0 && s.borrower == home && !s.recallingPage && (s.owner == home || v == EncloseWhatIsAway)
}

func (v Variant) lend(s *state, k uint8, how kind) message {
	loan := message{how, s.mapping}
	if s.owner, s.borrower = k, k; how != lend && v != UseWhileLasting {
		s.mapping = 0
	}
	return loan
}

func (v Variant) begin(s *state, k uint8, call kind) {
	s.begun++
	if call == unmap && (s.borrowed[k] == endedLive || s.borrowed[k] == endedLasting) && (s.copies[k] != 0 || v == UnmapSurrendered) {
		s.truth, s.copies[k], s.borrowed[k], s.reported = 0, 0, endedUnmapped, 0
		return
	}
	if (call == protect || call == replace) && s.borrowed[k] == endedLasting {
		s.made++
		if s.truth = s.made; s.copies[k] != 0 {
			s.copies[k] = s.made
		}
		if v != ForgetProtection {
			s.reported = s.made
		}
		return
	}
	if call != touch {
		s.endLoan(k)
	}
	s.busy[k] = true
	search.Push(s.up[k][:], message{kind: call})
}

func (s *state) endLoan(k uint8) {
	if s.borrowed[k] != none {
		search.Push(s.up[k][:], message{s.borrowed[k], s.reported})
		s.borrowed[k], s.reported = none, 0
	}
}

func (s *state) hear(k uint8, m message) {
	switch m.kind {
	case recallLoan:
		s.endLoan(k)
	case recallPage:
		s.copies[k] = 0
		search.Push(s.up[k][:], message{kind: pageReturned})
	case lend:
		s.busy[k], s.copies[k], s.borrowed[k] = false, m.mapping, endedLive
	case lendLasting, enclosure:
		s.busy[k] = s.busy[k] && m.kind == enclosure
		s.copies[k], s.borrowed[k], s.reported = m.mapping, endedLasting, m.mapping
	case grant:
		s.busy[k], s.copies[k] = false, m.mapping
	case done:
		s.busy[k] = false
	}
}

func (s *state) receive(k uint8, m message) {
	switch m.kind {
	case endedLasting:
		s.mapping, s.borrower, s.recallingLoan = m.mapping, home, false
	case endedUnmapped:
		s.mapping, s.owner, s.borrower, s.recallingLoan = 0, home, home, false
	case endedLive:
		s.borrower, s.recallingLoan = home, false
	case pageReturned:
		s.owner, s.recallingPage = home, false
	case surrender:
		s.owner = home
	default:
		s.serving[k] = m.kind
	}
}

// serve is one step of kernel k's call at the home.
func (v Variant) serve(s *state, k uint8, offer kind) {
	call, answer := s.serving[k], message{kind: done}
	heedless := v == GrantWhileLent && call == touch || v == ChangeWhileLent && call != touch
	switch {
	case s.borrower != home && !heedless:
		if !s.recallingLoan {
			s.recallingLoan = true
			search.Push(s.down[s.borrower][:], message{kind: recallLoan})
		}
		return
	case s.recallingPage:
		return
	case s.owner != home:
		s.recallingPage = true
		search.Push(s.down[s.owner][:], message{kind: recallPage})
		return
	case call == unmap:
		s.truth, s.mapping = 0, 0
	case call == replace:
		s.made++
		s.truth, s.mapping = s.made, s.made
	case k == home || s.mapping == 0:
	case call == protect:
		answer = v.lend(s, k, offer)
	default:
		answer, s.owner = message{grant, s.mapping}, k
	}
	s.serving[k] = none
	search.Push(s.down[k][:], answer)
}
