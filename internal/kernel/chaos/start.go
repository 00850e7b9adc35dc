package chaos

import "slices"

// To make a thread takes longer than a short test runs, so the first would be done before the second began. So a new thread
// mostly gets only a head start, in which it can find what its parent has yet to set up, and then waits for its siblings.

// A startLine has the threads that wait so, until their parent sleeps or seems to be making no more.
type startLine struct {
	parent   uint32
	patience uint64
	extended bool // since the last birth
	runners  []runner
}

type runner struct {
	id        uint32
	headStart uint64
}

// These are in instructions. A parent may be a racer itself, so it gets more than firstPatience only if it maps memory, as for a stack.
const firstPatience, stackPatience, leastHeadStart = 1 << 8, 1 << 12, 1 << 7

// Born is for a thread or a process that the one which had the last turn has made. Now and then that one falls behind instead.
func (s *Search) Born(id, parent uint32) {
	const oneInLags, mostRunners, laggingTurns = 32, 16, 256
	if s.line.parent != parent || s.line.patience == 0 || len(s.line.runners) == mostRunners {
		s.line = startLine{parent: parent}
	}
	if s.beginPhase(nil); s.dice.OneIn(oneInLags) {
		s.line, s.phase.laggard, s.phase.turnsLeft = startLine{}, parent, laggingTurns
	} else {
		s.line.patience, s.line.extended = firstPatience, false
		s.line.runners = append(s.line.runners, runner{id, leastHeadStart + s.dice.Below(leastHeadStart)})
	}
}

// Maps is for a thread that calls mmap.
func (s *Search) Maps(id uint32) {
	if l := &s.line; id == l.parent && !l.extended {
		l.patience, l.extended = stackPatience, true
	}
}

// hold returns the threads that may have the next turn.
func (l *startLine) hold(ready []uint32) []uint32 {
	if l.patience == 0 || !slices.Contains(ready, l.parent) {
		*l = startLine{}
	}
	return slices.DeleteFunc(ready, func(id uint32) bool { return slices.Contains(l.runners, runner{id, 0}) })
}

func (l *startLine) ran(id uint32, executed uint64) {
	if id == l.parent && slices.ContainsFunc(l.runners, func(r runner) bool { return r.headStart == 0 }) {
		l.patience -= min(l.patience, executed)
	} else if at := slices.IndexFunc(l.runners, func(r runner) bool { return r.id == id }); at >= 0 {
		l.runners[at].headStart -= min(l.runners[at].headStart, executed)
	}
}
