// Package reliance is an exhaustive model of calls that rely on a directory's mode (internal/kernel/fs, reliance.go and ownership.go).
//
// Kernel 0 is the home of two directories. On each of kernels 0 and 1 a rename needs both modes, checks them, relies on them, and has its
// name changed by a shard elsewhere, which takes any time. A chmod shuts each directory. Messages keep their order on each link.
//
// Safety: no name changes once a chmod that forbids it has been applied. Nothing waits for ever.
//
// Not modelled: more holders, which do not affect each other, and grants that a kernel drops unasked.
package reliance

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// AnswerAtOnce answers a recall while a call relies on the grant.
	AnswerAtOnce
	// IgnoreHome changes the mode while a call on the home relies on it.
	IgnoreHome
	// NoSecondLook relies on a mode that was checked before the call waited for the other.
	NoSecondLook
	// RelyEarly relies on each mode as it is checked, and then asks for the next.
	RelyEarly
)

const home, holder, directories = 0, 1, 2

type kind uint8

const (
	none kind = iota
	fetch
	grantOpen
	grantShut
	recall
	recalled
)

type message struct {
	kind kind
	dir  uint8
}

type copyOfMode uint8

const (
	absent copyOfMode = iota
	open
	shut
)

// A call has checked so many directories. Call 0 takes them in order, and call 1 in reverse.
type call struct {
	checked        uint8
	relies         [directories]bool
	asking         bool
	underWay, over bool
}

type chmodPhase uint8

const (
	notBegun chmodPhase = iota
	recalling
	awaitingHome
	applied
)

type directory struct {
	chmod chmodPhase
	// listed says that the holder may have a copy, and queued that its fetch waits for the chmod.
	listed, queued bool
	copy           copyOfMode
	// recallWaits says that the holder has dropped its copy, and not answered.
	recallWaits bool
}

func (d *directory) busy() bool { return d.chmod == recalling || d.chmod == awaitingHome }

type state struct {
	dirs     [directories]directory
	calls    [2]call
	up, down [2 * directories]message
	late     bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.late {
		return "a name changes after the chmod that forbids it"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	from := &x.From
	for k, c := range from.calls {
		k := uint8(k)
		switch {
		case c.underWay:
			x.Try(search.Step{Format: "the shard changes the name for kernel %d", A: k}, func(s *state) {
				s.late = s.dirs[0].chmod == applied || s.dirs[1].chmod == applied
				s.calls[k] = call{over: true}
			})
		case !c.over && !c.asking:
			if next := *from; v.advance(&next, k) {
				x.Try(search.Step{Format: "the call on kernel %d goes on", A: k}, func(s *state) { *s = next })
			}
		}
	}
	for dir := range uint8(directories) {
		v.changeMode(x, dir)
	}
	if from.up[0].kind != none {
		x.Try(search.Step{Format: "the home receives"}, func(s *state) { s.receive(search.Take(s.up[:], 0)) })
	}
	if from.down[0].kind != none {
		x.Try(search.Step{Format: "the holder receives"}, func(s *state) { s.receive(search.Take(s.down[:], 0)) })
	}
	if x.Steps == 0 && !(from.calls[0].over && from.calls[1].over && from.dirs[0].chmod == applied && from.dirs[1].chmod == applied) {
		x.Stuck("a call or a chmod waits for ever")
	}
}

// look returns what kernel k knows of a mode.
func (s *state) look(k, dir uint8) copyOfMode {
	switch d := &s.dirs[dir]; {
	case k == holder:
		return d.copy
	case d.busy():
		return absent
	case d.chmod == applied:
		return shut
	}
	return open
}

// advance checks one directory, or looks at both again and relies on them. It reports whether anything has happened.
func (v Variant) advance(s *state, k uint8) bool {
	c := &s.calls[k]
	dirs := []uint8{c.checked ^ k}
	if c.checked == directories {
		if dirs = []uint8{0, 1}; v == NoSecondLook || v == RelyEarly {
			dirs = nil
		}
	}
	for _, dir := range dirs {
		switch s.look(k, dir) {
		case shut:
			*c = call{over: true}
			return true
		case absent:
			if c.asking = k == holder; c.asking {
				search.Push(s.up[:], message{fetch, dir})
			}
			return c.asking
		}
		c.relies[dir] = v == RelyEarly
	}
	if c.checked++; c.checked > directories {
		c.relies, c.underWay = [directories]bool{true, true}, true
	}
	return true
}

func (v Variant) changeMode(x *search.Stepper[state], dir uint8) {
	d, calls := x.From.dirs[dir], &x.From.calls
	if d.chmod == notBegun {
		x.Try(search.Step{Format: "a chmod of directory %d begins", A: dir}, func(s *state) {
			if s.dirs[dir].chmod = awaitingHome; d.listed {
				s.dirs[dir].chmod = recalling
				search.Push(s.down[:], message{recall, dir})
			}
		})
	}
	if d.recallWaits && (!calls[holder].relies[dir] || v == AnswerAtOnce) {
		x.Try(search.Step{Format: "the holder answers the recall of %d", A: dir}, func(s *state) {
			s.dirs[dir].recallWaits = false
			search.Push(s.up[:], message{recalled, dir})
		})
	}
	if d.chmod == awaitingHome && (!calls[home].relies[dir] || v == IgnoreHome) {
		x.Try(search.Step{Format: "directory %d is shut", A: dir}, func(s *state) {
			if s.dirs[dir].chmod, s.dirs[dir].queued = applied, false; d.queued {
				s.receive(message{fetch, dir})
			}
		})
	}
}

func (s *state) receive(m message) {
	switch d := &s.dirs[m.dir]; m.kind {
	case fetch:
		if d.queued = d.busy(); d.queued {
			return
		}
		if d.listed, m.kind = true, grantOpen; d.chmod == applied {
			m.kind = grantShut
		}
		search.Push(s.down[:], m)
	case grantOpen:
		d.copy, s.calls[holder].asking = open, false
	case grantShut:
		d.copy, s.calls[holder].asking = shut, false
	case recall:
		d.copy, d.recallWaits = absent, true
	case recalled:
		d.listed, d.chmod = false, awaitingHome
	}
}
