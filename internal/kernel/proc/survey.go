package proc

import "rookery/internal/riscv"

// A Survey finds out which pages some threads would take from each other if they ran on different kernels, while they
// still run on one (sched/survey.go). Each is interpreted for a stretch, in which the core names the pages that it uses.
//
// Invariant: to be told of a use again changes nothing. So the outcome does not depend on where the core has stopped.
type Survey struct {
	// Threads take part until their Ticks have reached Plans.SurveyedUntil.
	Threads []*Thread
	// clashes counts the pages that one of them has written and another has used.
	clashes int
	uses    map[uint64]pageUse
}

// Entangled reports that the threads clash on so many pages that no more need be known. A lock or two are not enough: those
// may only be taken to read.
func (s *Survey) Entangled() bool {
	const leastClashes = 4
	return s.clashes >= leastClashes
}

// pageUse is what is known of a page. Its user is manyUsers once a second thread has been there.
type pageUse struct {
	user    PID
	written bool
}

const manyUsers PID = -1

func (u pageUse) clashes() bool { return u.user == manyUsers && u.written }

func (s *Survey) note(user PID, page uint64, access riscv.Access) {
	if s.Entangled() {
		return // the core may go on naming pages until it next stops
	}
	was, known := s.uses[page]
	if known && was.user != user {
		user = manyUsers
	}
	use := pageUse{user, was.written || access == riscv.Write}
	if use.clashes() && !was.clashes() {
		s.clashes++
	}
	s.uses[page] = use
}

// BeginSurvey has each of some threads surveyed for its next ticks.
func (p *Process) BeginSurvey(threads []*Thread, ticks uint64) {
	p.Score.Survey = &Survey{Threads: threads, uses: map[uint64]pageUse{}}
	for _, t := range threads {
		t.Plans.SurveyedUntil = t.Ticks + ticks
	}
}

// Surveyed reports whether a thread must be run by RunSurveyed.
func (t *Thread) Surveyed() bool {
	return t.Ticks < t.Plans.SurveyedUntil && t.Process.Score.Survey != nil && !t.Process.Score.Survey.Entangled()
}

// RunSurveyed is Core.RunWithVectors for such a thread. It may stop before the budget is used up.
func (t *Thread) RunSurveyed(budget uint64) (executed uint64, trap riscv.Trap) {
	p := t.Process
	return t.Task.Node.Core.Survey(p.Space.View(), &t.Registers, t.Vectors, min(budget, t.Plans.SurveyedUntil-t.Ticks),
		func(page uint64, access riscv.Access) { p.Score.Survey.note(t.TID, page, access) })
}
