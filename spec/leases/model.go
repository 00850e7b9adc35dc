// Package leases is an exhaustive model of read copies that no store recalls (internal/kernel/vm/lease.go).
//
// Three kernels load from and store to two pages, whose homes are kernels 0 and 1. They ask for a page to write, to read, or on
// lease, and may drop a leased copy at any time. A home may recall its page as a range. Messages keep their order on each link.
//
// Safety: the loads and stores are sequentially consistent, which is checked from what each load saw, with no regard to epochs.
// And when a range has been recalled, no kernel has a copy.
//
// Not modelled: hand-overs, mappings and the rest, which package pages has. A home asks itself by a message, as others do.
package leases

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// SameEpoch lets a leased page be written without beginning a new epoch.
	SameEpoch
	// OnlyItsHome ends a lease only at a message from the page's own home.
	OnlyItsHome
	// AdmitLate takes a lease whose epoch is over when it comes.
	AdmitLate
	// MuteAnswers leaves the epoch out of the answers to recalls.
	MuteAnswers
	// ForgetLessees recalls a range from its holders alone.
	ForgetLessees
)

// Bounds says how many of each there may be in one run.
type Bounds struct {
	Asks, Accesses, Ranges uint8
	// Idle says that kernel 0 is only a home.
	Idle bool
}

const (
	kernels, pages = 3, 2
	mostAccesses   = 6
)

type mode uint8

const (
	absent mode = iota
	leased
	shared
	owned
)

type kind uint8

const (
	none kind = iota
	acquire
	grant
	recall
	recalled
)

type message struct {
	kind       kind
	page, from uint8
	// mode is what is asked for, granted, left by a recall, or was held before it. To acquire a page as absent is to recall its range.
	mode          mode
	version       uint8
	epoch, endsAt uint8
}

// A replica is a kernel's copy of a page. Its version counts the stores.
type replica struct {
	mode            mode
	version, endsAt uint8
}

type kernel struct {
	copies [pages]replica
	epoch  uint8
	asking [pages]bool
	// done has its accesses, in order.
	done [mostAccesses]access
}

type access struct {
	made, store   bool
	page, version uint8
}

// A line is what a page's home keeps. Each set has a bit for each kernel.
type line struct {
	holders, lessees, unanswered uint8
	exclusive, recalling         bool
	version, endsAt              uint8
	queue                        [kernels + 1]message
}

type state struct {
	variant  Variant
	left     Bounds
	kernels  [kernels]kernel
	lines    [pages]line
	links    [kernels][kernels][6]message
	outlived bool
}

// Check visits every state of a variant.
func Check(v Variant, b Bounds) search.Result {
	return (&search.Model[state]{Start: state{variant: v, left: b}, Next: next, Settle: (*state).violation}).Check()
}

var modeNames = [...]string{leased: "on lease", shared: "to read", owned: "to write"}

func next(x *search.Stepper[state]) {
	s := &x.From
	for on := range uint8(kernels) {
		for from := range uint8(kernels) {
			if s.links[from][on][0].kind != none {
				x.Try(search.Step{Format: "a message goes from k%d to k%d", A: from, B: on}, func(s *state) {
					s.receive(on, from, search.Take(s.links[from][on][:], 0))
				})
			}
		}
		for page := range uint8(pages) {
			s.pageSteps(on, page, x)
		}
	}
}

func (s *state) pageSteps(on, page uint8, x *search.Stepper[state]) {
	held := s.kernels[on].copies[page].mode
	for want := leased; want <= owned && s.left.Asks > 0 && (on != 0 || !s.left.Idle) && !s.kernels[on].asking[page]; want++ {
		if held == absent || want == owned && held != owned {
			x.Try(search.Step{Format: "k%d asks for page %d %s", A: on, B: page, Word: modeNames[want]}, func(s *state) {
				s.left.Asks--
				s.kernels[on].asking[page] = true
				s.send(on, page, message{kind: acquire, page: page, from: on, mode: want})
			})
		}
	}
	if held == leased {
		x.Try(search.Step{Format: "k%d drops page %d", A: on, B: page}, func(s *state) { s.kernels[on].copies[page] = replica{} })
	}
	if held != absent && s.left.Accesses > 0 {
		x.Try(search.Step{Format: "k%d loads from page %d", A: on, B: page}, func(s *state) { s.access(on, page, false) })
	}
	if held == owned && s.left.Accesses > 0 {
		x.Try(search.Step{Format: "k%d stores to page %d", A: on, B: page}, func(s *state) { s.access(on, page, true) })
	}
	if on == page && s.left.Ranges > 0 {
		x.Try(search.Step{Format: "the range of page %d is recalled", A: page}, func(s *state) {
			s.left.Ranges--
			s.receive(on, on, message{kind: acquire, page: page, from: on})
		})
	}
}

func (s *state) access(on, page uint8, store bool) {
	k := &s.kernels[on]
	if s.left.Accesses--; store {
		k.copies[page].version++
	}
	search.Push(k.done[:], access{true, store, page, k.copies[page].version})
}

func (s *state) send(from, to uint8, m message) {
	if m.kind != recalled || s.variant != MuteAnswers {
		m.epoch = s.kernels[from].epoch
	}
	search.Push(s.links[from][to][:], m)
}

// raise gives a kernel a later epoch, which it has heard of from another or from itself.
func (s *state) raise(on, from, epoch uint8) {
	k := &s.kernels[on]
	k.epoch = max(k.epoch, epoch)
	for page, c := range k.copies {
		if c.mode == leased && c.endsAt <= k.epoch && (s.variant != OnlyItsHome || int(from) == page) {
			k.copies[page] = replica{}
		}
	}
}

func (s *state) receive(on, from uint8, m message) {
	s.raise(on, from, m.epoch)
	k, l := &s.kernels[on], &s.lines[m.page]
	switch c := &k.copies[m.page]; m.kind {
	case acquire:
		m.epoch = 0
		search.Push(l.queue[:], m)
	case grant:
		if k.asking[m.page] = false; m.mode != leased || m.endsAt > k.epoch || s.variant == AdmitLate {
			*c = replica{m.mode, m.version, m.endsAt}
		}
	case recall:
		s.send(on, from, message{kind: recalled, page: m.page, mode: c.mode, version: c.version})
		if c.mode = min(c.mode, m.mode); c.mode == absent {
			*c = replica{}
		}
	case recalled:
		if l.unanswered &^= 1 << from; m.mode == owned {
			l.version = m.version
		}
	}
	for on == m.page && l.queue[0].kind != none && s.serve(l.queue[0]) {
		search.Take(l.queue[:], 0)
	}
}

// serve is a step of the first request on a line, and reports whether that has ended.
func (s *state) serve(r message) bool {
	l, home, asker := &s.lines[r.page], r.page, uint8(1)<<r.from
	others, keep := l.holders, absent
	switch {
	case r.mode == absent && s.variant != ForgetLessees:
		others |= l.lessees
	case r.mode == owned:
		others &^= asker
	case r.mode != absent && l.exclusive:
		keep = shared
	case r.mode != absent:
		others = 0
	}
	for k := uint8(0); k < kernels && !l.recalling; k++ {
		if others>>k&1 != 0 {
			l.unanswered |= 1 << k
			s.send(home, k, message{kind: recall, page: r.page, mode: keep})
		}
	}
	if l.recalling = l.unanswered != 0; l.recalling {
		return false
	}
	s.answer(r)
	return true
}

func (s *state) answer(r message) {
	l, home, asker := &s.lines[r.page], r.page, uint8(1)<<r.from
	answer := message{kind: grant, page: r.page, mode: r.mode, version: l.version}
	switch l.exclusive = r.mode == owned; r.mode {
	case absent:
		l.holders, l.lessees, l.endsAt = 0, 0, 0
		for _, k := range s.kernels {
			s.outlived = s.outlived || k.copies[r.page].mode != absent
		}
		return
	case leased:
		l.lessees, l.endsAt = l.lessees|asker, s.kernels[home].epoch+1
		answer.endsAt = l.endsAt
	case shared:
		l.holders |= asker
	case owned:
		if l.holders = asker; s.variant != SameEpoch {
			s.raise(home, home, l.endsAt)
		}
	}
	s.send(home, r.from, answer)
}

func (s *state) violation() string {
	if s.outlived {
		return "a copy has outlived the recall of its range"
	}
	if !s.explicable([kernels]uint8{}, [pages]uint8{}) {
		return "no one order explains what the loads saw"
	}
	return ""
}

// explicable reports whether the accesses from some places on can be put in one order, given the pages' versions by then.
func (s *state) explicable(places [kernels]uint8, versions [pages]uint8) bool {
	finished := true
	for k, place := range places {
		if place == mostAccesses || !s.kernels[k].done[place].made {
			continue
		}
		a, later, written := s.kernels[k].done[place], places, versions
		if later[k]++; a.store {
			written[a.page]++
		}
		if finished = false; written[a.page] == a.version && s.explicable(later, written) {
			return true
		}
	}
	return finished
}
