// Package reaper is an exhaustive model of the end of a PID namespace's init (internal/kernel/proc/reaper.go).
//
// Two forks make processes in the namespace, each at a kernel of its own: it asks the namespace's home for a number, and then makes the
// process. Their parents are outside, so nothing else kills them. Init closes the namespace, has each pid that the home lists killed by the kernel
// that made it, and is reported once the home lists none. Messages arrive in any order.
//
// Safety: no process is there once init has been reported, and init does not wait for one that nothing will kill.
package reaper

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// StaysOpen gives out numbers after init has asked for the list.
	StaysOpen
	// NoMark only sends SIGKILL, which misses a process that is still being made.
	NoMark
	// NoWait reports init as soon as its kills have been answered.
	NoWait
)

const forks = 2

type stage uint8

const (
	asking stage = iota
	numbered
	running
	killed
	gone
)

type fork struct {
	stage stage
	// killDue says that init's request is on its way, and doomed that the kernel has had it.
	killDue, doomed bool
}

type state struct {
	forks            [forks]fork
	closed, reported bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (f *fork) listed() bool { return f.stage != asking && f.stage != gone }

func (s *state) violation() string {
	for _, f := range s.forks {
		switch {
		case s.reported && f.listed():
			return "a process outlives the report of its init"
		case s.closed && f.stage == running && !f.killDue:
			return "init waits for a process that nothing will kill"
		}
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	settled := x.From.closed
	for id := range uint8(forks) {
		from := x.From.forks[id]
		try := func(format string, act func(*state, *fork)) {
			x.Try(search.Step{Format: format, A: id}, func(s *state) { act(s, &s.forks[id]) })
		}
		switch from.stage {
		case asking:
			try("fork %d is answered", func(s *state, f *fork) {
				if f.stage = numbered; s.closed && v != StaysOpen {
					f.stage = gone
				}
			})
		case numbered:
			try("fork %d makes its process", func(_ *state, f *fork) {
				if f.stage = running; f.doomed {
					f.stage = killed
				}
			})
		case killed:
			try("process %d is reaped, and the home hears", func(_ *state, f *fork) { f.stage = gone })
		}
		if from.killDue {
			try("the kill of %d arrives", func(_ *state, f *fork) {
				if f.killDue, f.doomed = false, v != NoMark; f.stage == running {
					f.stage = killed
				}
			})
		}
		settled = settled && !from.killDue && (!from.listed() || v == NoWait)
	}
	if !x.From.closed {
		x.Try(search.Step{Format: "init closes the namespace"}, func(s *state) {
			s.closed = true
			for id := range s.forks {
				s.forks[id].killDue = s.forks[id].listed()
			}
		})
	} else if settled {
		x.Try(search.Step{Format: "init is reported"}, func(s *state) { s.reported = true })
	}
}
