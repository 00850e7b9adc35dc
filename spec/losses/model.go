// Package losses is an exhaustive model of files that a kernel finds to be lost (internal/replica/losses.go).
//
// In each window the kernel reads one file, which the host may lose and get back at any time. Raft is reduced to a log of which a prefix
// is committed, and of which an heir inherits at least that. ../windows checks the rest. A read that is taken to succeed waits for the
// file, where the real kernel halts. A standby replays committed windows by the losses that were in the log when it began.
//
// Safety: no two leaders show different outcomes of one window's read.
package losses

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// ShownAtOnce shows a failed read before its loss has committed.
	ShownAtOnce
	// HeirLooks lets a replay find losses of its own.
	HeirLooks
	// StandbyKept takes over with a standby that did not know of a loss.
	StandbyKept
)

const windows = 5

// A set has a bit for each window.
type set uint8

func (s set) has(window uint8) bool { return s>>window&1 == 1 }

// An engine has run the windows below next.
type engine struct {
	next          uint8
	known, failed set
}

type state struct {
	// log has the losses that each window tells of.
	log                         [windows]set
	length, committed, inherits uint8
	leader, standby             engine
	gone                        bool
	// The leader has shown the windows below told. shown and shownFailed are the history of all leaders.
	told               uint8
	shown, shownFailed set
	forked             bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.forked {
		return "a read is shown both to have failed and to have succeeded"
	}
	return ""
}

// logged returns the losses in the first so many windows.
func (s *state) logged(count uint8) (all set) {
	for _, told := range s.log[:count] {
		all |= told
	}
	return all
}

func (v Variant) next(x *search.Stepper[state]) {
	f := x.From
	x.Try(search.Step{Format: "the file goes, or comes back"}, func(s *state) { s.gone = !s.gone })
	if f.length < windows {
		x.Try(search.Step{Format: "window %d is proposed", A: f.length}, func(s *state) {
			s.log[s.length] = s.leader.failed &^ s.logged(s.length)
			s.length++
		})
	}
	if f.committed < f.length {
		x.Try(search.Step{Format: "window %d commits", A: f.committed}, func(s *state) { s.committed++ })
	}
	if w := f.leader.next; w < f.length && f.committed >= f.inherits {
		x.Try(search.Step{Format: "the leader runs window %d", A: w}, func(s *state) { s.leader.run(s.gone, w >= s.inherits || v == HeirLooks) })
	}
	if w := f.standby.next; w < f.committed {
		x.Try(search.Step{Format: "the standby runs window %d", A: w}, func(s *state) { s.standby.run(s.gone, false) })
	}
	x.Try(search.Step{Format: "a standby begins"}, func(s *state) { s.standby = engine{known: s.logged(s.length)} })
	if w := f.told; w < min(f.leader.next, f.committed) && (!f.leader.failed.has(w) || f.logged(f.committed).has(w) || v == ShownAtOnce) {
		x.Try(search.Step{Format: "the leader shows window %d", A: w}, (*state).show)
	}
	for kept := f.committed; kept <= f.length; kept++ {
		x.Try(search.Step{Format: "an heir takes over with %d windows", A: kept}, func(s *state) { v.takeOver(s, kept) })
	}
}

func (e *engine) run(gone, firstRun bool) {
	if e.known.has(e.next) || gone && firstRun {
		e.failed |= 1 << e.next
	} else if gone {
		return
	}
	e.next++
}

func (s *state) show() {
	w := s.told
	s.forked = s.shown.has(w) && s.shownFailed.has(w) != s.leader.failed.has(w)
	s.told, s.shown, s.shownFailed = w+1, s.shown|1<<w, s.shownFailed|s.leader.failed&(1<<w)
}

func (v Variant) takeOver(s *state, kept uint8) {
	clear(s.log[kept:])
	s.length, s.inherits, s.told = kept, kept, 0
	s.leader, s.standby = s.standby, engine{}
	if known := s.logged(kept); s.leader.known != known && v != StandbyKept {
		s.leader = engine{known: known}
	}
}
