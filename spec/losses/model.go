// Package losses is an exhaustive model of files that a kernel finds, or finds to be lost (internal/replication/replica/losses.go).
//
// In each window the kernel reads one file, which the host may lose and get back at any time. Raft is reduced to a log of which a prefix
// is committed, and of which an heir inherits at least that. ../windows checks the rest. A read that is taken to succeed waits for the
// file, where the real kernel halts. An heir may begin at any checkpoint, and has only the log after that. A standby replays committed
// windows by the verdicts that were in the log when it began.
//
// Safety: no two leaders show different outcomes of one window's read, and no read waits for a file that nobody has found.
package losses

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// LossShownAtOnce shows a failed read before its verdict has committed, and FindShownAtOnce one that has succeeded.
	LossShownAtOnce
	FindShownAtOnce
	// HeirTrusts has a replay take a file for found unless the log says that it was lost.
	HeirTrusts
	// FoundForEver logs a find only once, though a checkpoint may leave that entry behind.
	FoundForEver
	// StandbyKept takes over with a standby whatever it has been told, and whatever it has missed.
	StandbyKept
)

const windows = 5

// A set has a bit for each window.
type set uint8

func (s set) has(window uint8) bool { return s>>window&1 == 1 }

// verdicts has the windows in which the file was missed, and those in which it was found.
type verdicts struct{ lost, found set }

func (a verdicts) or(b verdicts) verdicts { return verdicts{a.lost | b.lost, a.found | b.found} }

// An engine began at window from, and has run those below next. since is the last of those that saves.
type engine struct {
	from, next, since uint8
	// hasFound says that it has found the file since then.
	hasFound   bool
	known, own verdicts
}

type state struct {
	// log has the verdicts that each window tells of, and saves the windows at which a checkpoint may be taken.
	log                         [windows]verdicts
	saves                       set
	length, committed, inherits uint8
	leader, standby             engine
	gone, everFound             bool
	// The leader has shown the windows below told. shown and shownFailed are the history of all leaders.
	told               uint8
	shown, shownFailed set
	forked, inVain     bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	switch {
	case s.forked:
		return "a read is shown both to have failed and to have succeeded"
	case s.inVain:
		return "a read waits for a file that nobody has found"
	}
	return ""
}

// logged returns the verdicts in a stretch of the log.
func (s *state) logged(from, to uint8) (all verdicts) {
	for _, told := range s.log[from:to] {
		all = all.or(told)
	}
	return all
}

// hasCheckpoint reports whether an engine can begin at a window. A checkpoint is shown like anything else.
func (s *state) hasCheckpoint(w uint8) bool {
	return w == 0 || w < s.committed && s.saves.has(w) && s.shown.has(w-1)
}

func (s *state) engineAt(w uint8) engine {
	return engine{from: w, next: w, since: w, known: s.logged(w, s.length)}
}

func (v Variant) next(x *search.Stepper[state]) {
	f := x.From
	x.Try(search.Step{Format: "the file goes, or comes back"}, func(s *state) { s.gone = !s.gone })
	if f.length < windows {
		x.Try(search.Step{Format: "window %d is proposed", A: f.length}, (*state).propose)
	}
	if 0 < f.length && f.length < windows && f.saves == 0 {
		x.Try(search.Step{Format: "window %d is proposed, and saves", A: f.length}, func(s *state) {
			s.saves = 1 << s.length
			s.propose()
		})
	}
	if f.committed < f.length {
		x.Try(search.Step{Format: "window %d commits", A: f.committed}, func(s *state) { s.committed++ })
	}
	if w := f.leader.next; w < f.length && f.committed >= f.inherits {
		x.Try(search.Step{Format: "the leader runs window %d", A: w}, func(s *state) { v.run(s, &s.leader, w >= s.inherits) })
	}
	if w := f.standby.next; w < f.committed {
		x.Try(search.Step{Format: "the standby runs window %d", A: w}, func(s *state) { v.run(s, &s.standby, false) })
	}
	if w := f.told; w < min(f.leader.next, f.committed) && f.committed >= f.inherits && v.mayShow(&f, w) {
		x.Try(search.Step{Format: "the leader shows window %d", A: w}, (*state).show)
	}
	for w := range uint8(windows) {
		if f.hasCheckpoint(w) {
			x.Try(search.Step{Format: "a standby begins at window %d", A: w}, func(s *state) { s.standby = s.engineAt(w) })
		}
	}
	for kept := f.committed; kept <= f.length; kept++ {
		x.Try(search.Step{Format: "an heir takes over with %d windows", A: kept}, func(s *state) { v.takeOver(s, kept) })
	}
}

func (s *state) propose() {
	told := s.logged(s.inherits, s.length)
	s.log[s.length] = verdicts{s.leader.own.lost &^ told.lost, s.leader.own.found &^ told.found}
	s.length++
}

func (v Variant) run(s *state, e *engine, firstRun bool) {
	w := e.next
	if s.saves.has(w) && v != FoundForEver {
		e.since, e.hasFound = w, false
	}
	switch {
	case e.known.lost.has(w):
	case !firstRun && (e.hasFound || e.known.found>>e.since != 0 || v == HeirTrusts):
		if s.gone {
			s.inVain = !s.everFound
			return
		}
		e.hasFound = true
	case s.gone:
		e.own.lost |= 1 << w
	case !e.hasFound:
		e.own.found |= 1 << w
		e.hasFound, s.everFound = true, true
	}
	e.next++
}

// mayShow reports whether the leader's own verdict in a window, if it has one, has committed.
func (v Variant) mayShow(s *state, w uint8) bool {
	own, committed := s.leader.own, s.logged(0, s.committed)
	return (!own.lost.has(w) || committed.lost.has(w) || v == LossShownAtOnce) && (!own.found.has(w) || committed.found.has(w) || v == FindShownAtOnce)
}

func (s *state) show() {
	w, failed := s.told, s.leader.known.lost|s.leader.own.lost
	s.forked = s.shown.has(w) && s.shownFailed.has(w) != failed.has(w)
	s.told, s.shown, s.shownFailed = w+1, s.shown|1<<w, s.shownFailed|failed&(1<<w)
}

func (v Variant) takeOver(s *state, kept uint8) {
	clear(s.log[kept:])
	s.saves &= 1<<kept - 1
	s.length, s.inherits = kept, kept
	e, fresh := s.standby, s.engineAt(s.standby.from)
	switch {
	case v == StandbyKept:
	case e.own.lost == 0 && e.known.lost == fresh.known.lost && e.known.found&^fresh.known.found == 0:
		e.known = fresh.known
	default:
		e = fresh
	}
	s.leader, s.standby, s.told = e, engine{}, e.from
}
