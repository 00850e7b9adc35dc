// Package tenures is an exhaustive model of a job's client that another displaces (internal/control/client/tenure.go), and of the input
// that a lost one has sent ahead (internal/kernel/job/stranded.go).
//
// The earlier client has messages yet to handle, and may be stopped or killed between any two of its steps. The job has one byte of
// input, which that client has sent ahead, and which a rival may read on the host. The successor has the same input, or another.
//
// Safety: the earlier client does not act once its successor has. The byte goes to both readers only if the job fails.
package tenures

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// LookFirst looks at the tenure before it takes the lock.
	LookFirst
	// NoWait has a successor that does not wait for the lock.
	NoWait
	// ReadOn has a job that reads with no client.
	ReadOn
	// Silent has a job that does not fail for a byte which no client can take from the host.
	Silent
)

// The steps of the earlier client, and those of its successor.
const (
	idle uint8 = iota
	halfway
	ready
	acted
	gone
)

const (
	absent uint8 = iota
	attached
	told
	serving
)

type state struct {
	earlier, successor uint8
	locked, overlap    bool
	// taken says that the host no longer has the byte, and rivalHas and jobHas who has read it.
	taken, rivalHas, jobHas bool
	sameInput, failed       bool
}

// Check searches every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).fault}).Check()
}

func (s *state) fault() string {
	switch {
	case s.overlap:
		return "a displaced client acts after its successor has"
	case s.rivalHas && s.jobHas && !s.failed:
		return "a byte goes to both readers, and the job does not fail"
	}
	return ""
}

func (s *state) look() {
	if s.successor >= told {
		s.earlier, s.locked = gone, false
	}
}

func (v Variant) next(x *search.Stepper[state]) {
	f := &x.From
	for _, step := range []struct {
		enabled bool
		what    string
		act     func(*state)
	}{
		{f.earlier < ready && (f.earlier == idle) == (v != LookFirst), "the earlier client locks", func(s *state) { s.earlier, s.locked = s.earlier+1, true }},
		{f.earlier < ready && (f.earlier == idle) == (v == LookFirst), "it looks", func(s *state) { s.earlier++; s.look() }},
		{f.earlier == ready, "it acts", func(s *state) { s.earlier, s.overlap = acted, s.successor == serving }},
		{f.earlier == acted, "it unlocks", func(s *state) { s.earlier, s.locked = idle, false }},
		{f.earlier != gone, "it is killed", func(s *state) { s.earlier, s.locked = gone, false }},
		{f.successor == absent, "a client attaches with the same input", func(s *state) { s.successor, s.sameInput = attached, true }},
		{f.successor == absent, "a client attaches with another input", func(s *state) { s.successor = attached }},
		{f.successor == attached, "it ends the tenure", func(s *state) { s.successor = told }},
		{f.successor == told && (!f.locked || v == NoWait), "it begins to serve", func(s *state) { s.successor = serving }},
		{!f.taken, "the rival reads", func(s *state) { s.taken, s.rivalHas = true, true }},
		{!f.taken && f.successor == serving && f.sameInput, "the job reads through the successor", func(s *state) { s.taken, s.jobHas = true, true }},
		{f.successor != absent && !f.sameInput, "the job reads what was sent ahead", func(s *state) { s.jobHas, s.failed = true, v != Silent }},
		{f.successor == absent && f.earlier == gone && v == ReadOn, "the job reads with no client", func(s *state) { s.jobHas = true }},
	} {
		if step.enabled {
			x.Try(search.Step{Format: step.what}, step.act)
		}
	}
}
