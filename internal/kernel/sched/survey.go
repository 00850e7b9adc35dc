package sched

import (
	"slices"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// A trial that fails costs some tenths of a second, and uses up the credit that a later phase of the program would need.
// Threads that are sure to fight, as those do that free into one heap, can be told for a few milliseconds and without leaving: in a
// short stretch of each, they use pages that the others write. So a survey (proc/survey.go) comes before each trial.
//
// It sees too little to show that threads can part. That is still for the trial to find out.

const (
	// So many threads are surveyed, for so many ticks each. Together that is about as long as two round trips.
	mostSurveyed, surveyTicks = 4, 256 << 10
	// Threads that fight have their quiet moments, and the longer they have run, the more a wrong trial has to move. So it then
	// takes leastToClear surveys that find few clashes, and one more for each veteranTicks of the eldest, up to mostToClear.
	leastToClear, mostToClear = 2, 24
	// A thread that has run for veteranTicks may be handing its heap to the others, and is a suspect from the start.
	veteranTicks = 64 * proc.Slice
	// The next survey comes after entangledGap for each that is still needed, or after suspectGap if this one found few
	// clashes. A clearance stands for clearGap.
	entangledGap, suspectGap, clearGap = 60 * node.Millisecond, 15 * node.Millisecond, node.Second
	// A survey ends after longestSurvey, whatever its threads have done.
	longestSurvey = 200 * node.Millisecond
)

// isCleared reports whether a process's threads may go on trial. If that is not known, it begins a survey.
func (s *Scheduler) isCleared(p *proc.Process) bool {
	score, now := &p.Score, s.node.Now()
	if s.concludeSurvey(p); score.Survey != nil {
		return false
	}
	if !p.Together() {
		return true // they are on trial already, or pinned
	}
	if now < score.NextSurvey {
		return score.Entangled == 0
	}
	threads := computing(p, mostSurveyed)
	if len(threads) < 2 {
		// A scout that is alone has nobody to clash with. An older thread must first have company.
		return score.Entangled == 0 && (len(threads) == 0 || threads[0].TID == score.Scout)
	}
	if score.NextSurvey == 0 && seniority(threads) > 0 {
		score.Entangled = leastToClear + 1
	}
	p.BeginSurvey(threads, surveyTicks)
	score.NextSurvey = now + longestSurvey
	return false
}

// computing returns up to so many threads that want the core, and have had it for longer than it takes to start.
func computing(p *proc.Process, most int) (threads []*proc.Thread) {
	for _, t := range p.Threads() {
		if len(threads) < most && !t.Task.Busy() && t.Ticks >= proc.Slice {
			threads = append(threads, t)
		}
	}
	return threads
}

// seniority is how many times veteranTicks the eldest of some threads has run.
func seniority(threads []*proc.Thread) (most int) {
	for _, t := range threads {
		most = max(most, int(t.Ticks/veteranTicks))
	}
	return most
}

// concludeSurvey ends a process's survey, if it has one that is over.
func (s *Scheduler) concludeSurvey(p *proc.Process) {
	score, now := &p.Score, s.node.Now()
	goesOn := func(t *proc.Thread) bool { return !t.Gone() && !t.Task.Busy() && t.Surveyed() }
	if score.Survey == nil || now < score.NextSurvey && slices.ContainsFunc(score.Survey.Threads, goesOn) {
		return
	}
	switch {
	case score.Survey.Entangled():
		score.Entangled = min(leastToClear+seniority(score.Survey.Threads), mostToClear)
		score.NextSurvey = now + int64(score.Entangled)*entangledGap
	case score.Entangled > 1:
		score.Entangled--
		score.NextSurvey = now + int64(score.Entangled)*suspectGap
	default:
		score.Entangled, score.NextSurvey = 0, now+clearGap
	}
	score.Survey = nil
	s.nursery.waiting.WakeAll()
}

// forgetSurveys is for when a batch of threads begins. If no others are at work but their maker, what was found was of other threads.
func forgetSurveys(p *proc.Process) {
	if len(computing(p, 2)) < 2 {
		p.Score.Survey, p.Score.Entangled, p.Score.NextSurvey = nil, 0, 0
	}
}
