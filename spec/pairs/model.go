// Package pairs is an exhaustive model of two kernels that pass a page between them (internal/kernel/vm/pair.go).
//
// Kernel 0 is home to one page, which it grants to kernel 1 or 2 and recalls at any time. Either of those asks the home or the other for it, changes its word and
// then wakes the futex, or checks the word and asks to sleep. Each grant begins an owner epoch in which the two are a pair. Messages keep their order on each link.
//
// Safety: at most one kernel has the page, the home gets it back from each recall, and no wake is missed.
// Progress: when nothing more can happen, every request has been answered.
//
// Not modelled: holds, which only delay a request, and the rest of the protocol of pages, which package pages has. To that, a pair is one owner.
package pairs

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// AnswerWhileAway answers a recall without the page, as an owner does that has surrendered it.
	AnswerWhileAway
	// OwnerSleepsPaired lets an owner pass the page after it has asked to sleep.
	OwnerSleepsPaired
	// GuestSleepsInOwnerEpoch dates a guest's copy by its partner's owner epoch.
	GuestSleepsInOwnerEpoch
	// AskOvertakes asks for the page back by a faster way than it was passed.
	AskOvertakes
)

const (
	kernels = 3
	home    = 0
	actions = 9
)

type kind uint8

const (
	none kind = iota
	acquire
	grant
	recall
	returned
	returnedNothing
	askPartner
	askBack
	wantBack // for the home's sake
	passed
	passedBack
	answer // to a thread that has asked its partner
	sleep
	wake
)

type message struct {
	kind       kind
	ownerEpoch uint8
}

type holder struct {
	ownerEpoch                            uint8
	has, guest, away, paired              bool
	asking, recalled, askedBack, owesWake bool
}

type state struct {
	links   [kernels][kernels][6]message
	holders [kernels]holder
	acted   uint8
	// There is one sleep and one change. stale says that the change came after the sleeper's check.
	checked, changed, stale, asleep, woke bool

	// At the home:
	owner, ownerEpoch, soundFrom uint8
	recalling, lost              bool
	waiting                      [kernels]bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	switch one, two := s.holders[1].has, s.holders[2].has; {
	case s.lost:
		return "a recall did not bring the page"
	case one && two, s.owner == home && (one || two):
		return "two kernels have the page"
	case s.asleep && s.stale && s.woke:
		return "a wake was missed"
	}
	return ""
}

func (s *state) send(from, to uint8, k kind, ownerEpoch uint8) {
	search.Push(s.links[from][to][:], message{k, ownerEpoch})
}

func (v Variant) next(x *search.Stepper[state]) {
	for from := range uint8(kernels) {
		for to := range uint8(kernels) {
			for place, m := range x.From.links[from][to] {
				if m.kind != none && place == 0 || m.kind == wantBack && v == AskOvertakes {
					x.Try(search.Step{Format: "kernel %d hears from %d", A: to, B: from}, func(s *state) {
						v.deliver(s, from, to, search.Take(s.links[from][to][:], place))
					})
				}
			}
		}
	}
	if x.Steps == 0 && (x.From.recalling || x.From.holders[1].asking || x.From.holders[2].asking) {
		x.Stuck("a request is never answered")
	}
	if x.From.owner != home && !x.From.recalling && x.From.acted < actions {
		x.Try(search.Step{Format: "the home wants the page"}, func(s *state) {
			s.acted, s.recalling = s.acted+1, true
			s.send(home, s.owner, recall, 0)
		})
	}
	for k := uint8(1); k < kernels && x.From.acted < actions; k++ {
		v.act(x, k)
	}
}

func (v Variant) act(x *search.Stepper[state], k uint8) {
	try := func(possible bool, name string, act func(*state, *holder)) {
		if possible {
			x.Try(search.Step{Format: "kernel %d %s", A: k, Word: name}, func(s *state) {
				s.acted++
				act(s, &s.holders[k])
			})
		}
	}
	was := x.From.holders[k]
	try(!was.has && !was.away && !was.asking, "asks the home", func(s *state, h *holder) {
		h.asking = true
		s.send(k, home, acquire, 0)
	})
	try(!was.has && !was.asking, "asks its partner", func(s *state, h *holder) {
		request := askPartner
		if h.away {
			request = askBack
		}
		h.asking = true
		s.send(k, 3-k, request, 0)
	})
	try(was.has && !x.From.changed, "changes the word", func(s *state, h *holder) { s.changed, s.stale, h.owesWake = true, s.checked, true })
	try(was.owesWake, "wakes", func(s *state, h *holder) {
		h.owesWake = false
		s.send(k, home, wake, 0)
	})
	try(was.has && !x.From.checked, "asks to sleep", func(s *state, h *holder) {
		sight := h.ownerEpoch
		if h.guest {
			sight = 0
			if v == GuestSleepsInOwnerEpoch {
				sight = s.holders[3-k].ownerEpoch
			}
			s.giveBack(k)
		}
		s.checked, h.paired = true, h.paired && v == OwnerSleepsPaired
		s.send(k, home, sleep, sight)
	})
}

func (s *state) giveBack(k uint8) {
	if h := &s.holders[k]; h.guest {
		h.has, h.guest = false, false
		s.send(k, 3-k, passedBack, 0)
	}
}

func (v Variant) deliver(s *state, from, to uint8, m message) {
	if to == home {
		s.serve(from, m)
		return
	}
	h := &s.holders[to]
	switch m.kind {
	case grant:
		h.has, h.paired, h.asking, h.ownerEpoch = true, true, false, m.ownerEpoch
	case recall:
		h.recalled = true
	case askPartner:
		if h.has && !h.guest && h.paired {
			h.has, h.away = false, true
			s.send(to, from, passed, 0)
		}
		s.send(to, from, answer, 0)
	case askBack:
		s.giveBack(to)
		s.send(to, from, answer, 0)
	case wantBack:
		s.giveBack(to)
	case passed:
		h.has, h.guest = true, true
	case passedBack:
		h.has, h.away, h.askedBack = true, false, false
	case answer:
		h.asking = false
	}
	v.heedRecall(s, to)
}

func (v Variant) heedRecall(s *state, k uint8) {
	switch h := &s.holders[k]; {
	case !h.recalled || h.askedBack:
	case !h.away:
		h.has, h.recalled = false, false
		s.send(k, home, returned, 0)
	case v == AnswerWhileAway:
		h.recalled = false
		s.send(k, home, returnedNothing, 0)
	default:
		h.paired, h.askedBack = false, true
		s.send(k, 3-k, wantBack, 0)
	}
}

func (s *state) serve(from uint8, m message) {
	switch m.kind {
	case acquire:
		s.waiting[from] = true
	case returned, returnedNothing:
		s.owner, s.recalling, s.lost = home, false, m.kind == returnedNothing
	case sleep:
		s.asleep = m.ownerEpoch >= s.soundFrom
	case wake:
		s.soundFrom, s.asleep, s.woke = s.ownerEpoch, false, true
	}
	for k := uint8(1); k < kernels; k++ {
		if s.waiting[k] && s.owner == home {
			s.ownerEpoch++
			s.owner, s.waiting[k] = k, false
			s.send(home, k, grant, s.ownerEpoch)
		}
	}
	if s.waiting != [kernels]bool{} && !s.recalling {
		s.recalling = true
		s.send(home, s.owner, recall, 0)
	}
}
