// Package jobnames is an exhaustive model of jobs that want one name (internal/kernel/job/names.go).
//
// Three jobs claim it at its home. Each may be discarded at any time, and sends its release once its claim has been answered,
// even with a refusal. Messages arrive in any order.
//
// Safety: no two jobs that have started and are not discarded have the name, and it leads to the one that has. A job is not refused
// for one that was discarded before it came. Once all are forgotten, the name is free.
package jobnames

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// NoQuestion refuses a claim without asking the holder's anchor.
	NoQuestion
	// NoSecondLook takes the name on hearing that its holder has gone, though another may have it by then.
	NoSecondLook
	// AnyRelease frees the name whoever has it.
	AnyRelease
)

// Jobs are numbered from 1.
const jobs = 3

type stage uint8

const (
	unborn stage = iota
	claiming
	asking
	holderGone
	named
	refused
	forgotten
)

type job struct {
	stage stage
	asked uint8
	// before is the set of jobs that had been discarded when it came.
	before uint8
}

type state struct {
	jobs              [1 + jobs]job
	holder, discarded uint8
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	for id, j := range s.jobs {
		switch holds := int(s.holder) == id; {
		case j.stage == named && s.discarded&(1<<id) == 0 && !holds:
			return "a job has lost its name"
		case j.stage == refused && j.before&(1<<j.asked) != 0:
			return "a job is refused for one that had been discarded"
		case j.stage == forgotten && holds:
			return "the name is never freed"
		}
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	for id := uint8(1); id <= jobs; id++ {
		try := func(format string, act func(*state, *job)) {
			x.Try(search.Step{Format: format, A: id}, func(s *state) { act(s, &s.jobs[id]) })
		}
		switch x.From.jobs[id].stage {
		case unborn:
			try("job %d comes", func(s *state, j *job) { j.stage, j.before = claiming, s.discarded })
			continue
		case claiming:
			try("the claim of job %d arrives", func(s *state, _ *job) { v.claim(s, id) })
		case asking:
			try("the holder's anchor answers for job %d", func(s *state, j *job) {
				if j.stage = refused; s.discarded&(1<<j.asked) != 0 {
					j.stage = holderGone
				}
			})
		case holderGone:
			try("the claim of job %d goes on", func(s *state, j *job) {
				if s.holder == j.asked || v == NoSecondLook {
					s.holder = 0
				}
				v.claim(s, id)
			})
		case named, refused:
			if x.From.discarded&(1<<id) != 0 {
				try("the release of job %d arrives", func(s *state, j *job) {
					if *j = (job{stage: forgotten}); s.holder == id || v == AnyRelease {
						s.holder = 0
					}
				})
			}
		}
		try("job %d is discarded", func(s *state, _ *job) { s.discarded |= 1 << id })
	}
}

func (v Variant) claim(s *state, id uint8) {
	j := &s.jobs[id]
	switch j.asked = s.holder; {
	case s.holder == 0:
		s.holder, j.stage = id, named
	case v == NoQuestion:
		j.stage = refused
	default:
		j.stage = asking
	}
}
