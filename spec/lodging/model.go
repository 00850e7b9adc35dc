// Package lodging is an exhaustive model of an open file that is kept away from its home (internal/kernel/caps/lodge.go).
//
// Kernel 0 is the home, and counts the references. Whoever has the file may send it to any kernel while no call waits on it.
// A call starts on any kernel, with any guess at where the file is, and may wait there for a while. The last reference goes at
// any time. Messages keep their order on each link.
//
// Safety: a call is refused only once the file is closed, a waiting call keeps it open, and the last close returns only when it has
// had its effect. Progress: a request passes a bounded number of kernels, the file is closed, and the home forgets it.
package lodging

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// MoveDirectly sends the file from one lodging to the next, and only tells the home.
	MoveDirectly
	// RelayByGuess lets a kernel pass another's request on by its own guess.
	RelayByGuess
	// ForgetEarly has the home forget the file with its last reference.
	ForgetEarly
	// MoveWhileCalled leaves a waiting call behind.
	MoveWhileCalled
)

const (
	home     = 0
	kernels  = 3
	calls    = 2
	moves    = 3
	mostHops = 4 + 2*moves // the caller, its guess, the home and the keeper, and the last two again for each move
)

type kind uint8

const (
	none kind = iota
	call
	letGo
	lodge
	leave // to the home, which passes the file on to the next kernel
	moved // of MoveDirectly
	gone
)

type message struct {
	kind       kind
	next, hops uint8
}

type state struct {
	links [kernels][kernels][6]message
	// has says where the file is, and waiting counts the calls that wait on it.
	has     [kernels]bool
	waiting [kernels]uint8
	// released says that the last reference has gone, and unreferenced that the file has been told so.
	released, unreferenced, closed bool
	// The home's record.
	known  bool
	keeper uint8

	begun, moved  uint8
	wrong, astray bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	start := state{known: true, has: [kernels]bool{home: true}}
	return (&search.Model[state]{Start: start, Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	switch {
	case s.wrong:
		return "a call or a close has an answer that no file would give"
	case s.astray:
		return "a request goes round and round"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	from := &x.From
	for k := range uint8(kernels) {
		for other := range uint8(kernels) {
			v.nextOf(x, k, other)
		}
		if from.waiting[k] > 0 {
			x.Try(search.Step{Format: "a call ends on kernel %d", A: k}, func(s *state) {
				s.waiting[k]--
				s.wrong = s.wrong || !s.has[k]
				s.sweep(k)
			})
		}
	}
	if !from.released {
		x.Try(search.Step{Format: "the last reference goes"}, func(s *state) {
			s.released = true
			v.serve(s, home, message{kind: letGo}, home)
			s.known = s.known && v != ForgetEarly
		})
	}
	if x.Steps == 0 && (!from.closed || from.known) {
		x.Stuck("the file is never closed, or never forgotten")
	}
}

func (v Variant) nextOf(x *search.Stepper[state], k, other uint8) {
	from := &x.From
	if from.begun < calls {
		x.Try(search.Step{Format: "kernel %d calls, and guesses kernel %d", A: k, B: other}, func(s *state) {
			s.begun++
			v.serve(s, k, message{kind: call}, other)
		})
	}
	if from.has[k] && other != k && from.moved < moves && (from.waiting[k] == 0 || v == MoveWhileCalled) {
		x.Try(search.Step{Format: "kernel %d sends the file to kernel %d", A: k, B: other}, func(s *state) { v.move(s, k, other) })
	}
	if from.links[other][k][0].kind == none {
		return
	}
	for guess := range uint8(kernels) {
		if guess == home || v == RelayByGuess {
			x.Try(search.Step{Format: "kernel %d hears from kernel %d", A: k, B: other}, func(s *state) {
				v.receive(s, k, search.Take(s.links[other][k][:], 0), guess)
			})
		}
	}
}

func (s *state) send(from, to uint8, m message) { search.Push(s.links[from][to][:], m) }

func (v Variant) move(s *state, from, to uint8) {
	s.has[from], s.moved = false, s.moved+1
	switch {
	case from == home:
		s.passOn(to)
	case v == MoveDirectly && to != home:
		s.send(from, to, message{kind: lodge})
		s.send(from, home, message{kind: moved, next: to})
	default:
		s.send(from, home, message{kind: leave, next: to})
	}
}

func (s *state) passOn(to uint8) {
	if s.keeper = to; to == home {
		s.has[home] = true
	} else {
		s.send(home, to, message{kind: lodge})
	}
}

func (v Variant) receive(s *state, k uint8, m message, guess uint8) {
	switch m.kind {
	case lodge:
		s.has[k] = true
	case leave:
		s.passOn(m.next)
	case moved:
		s.keeper = m.next
	case gone:
		s.known = false
	default:
		v.serve(s, k, m, guess)
	}
}

// serve serves a request where the file is, and elsewhere passes it on.
func (v Variant) serve(s *state, k uint8, m message, guess uint8) {
	m.hops++
	s.astray = s.astray || m.hops > mostHops
	switch {
	case s.has[k] && m.kind == call:
		s.waiting[k]++
	case s.has[k]:
		s.unreferenced = true
		s.sweep(k)
	case k != home && guess != k:
		s.send(k, guess, m)
	case k != home:
		s.send(k, home, m)
	case s.known && s.keeper != home:
		s.send(home, s.keeper, m)
	default:
		s.wrong = s.wrong || !s.closed
	}
}

func (s *state) sweep(k uint8) {
	if !s.has[k] || !s.unreferenced || s.waiting[k] > 0 {
		return
	}
	if s.has[k], s.closed = false, true; k == home {
		s.known = false
	} else {
		s.send(k, home, message{kind: gone})
	}
}
