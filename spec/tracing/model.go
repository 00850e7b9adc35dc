// Package tracing is an exhaustive model of ptrace's stops (internal/kernel/proc/tracer.go and tracee.go).
//
// A tracer with one thread attaches, continues, detaches and exits. Its tracee asks to be traced, stops, moves between two other
// kernels and is killed. Messages keep their order on each link, and a request that misses the thread follows it, in no order.
// The tracer's home stays where it is. Signals, exec and PTRACE_LISTEN are left out.
//
// Safety: the home records no stop while it has one, and none after the end. Once all has arrived, it has a record just if the
// thread is traced, which says that it is stopped just if it is. So no thread waits for a tracer that does not know, or has gone.
package tracing

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// DropAnyRecord has an attach that fails drop the record, though a PTRACE_TRACEME has made another meanwhile.
	DropAnyRecord
	// LateRecord makes the record when the attach is answered.
	LateRecord
	// DieAtOnce lets a killed thread end before its stop is recorded.
	DieAtOnce
	// NoChase gives up a release that misses the thread.
	NoChase
)

const kernels, mostStops, mostMoves, mostAttaches = 2, 3, 2, 3

type message uint8

const (
	none message = iota
	// The home's requests.
	attach
	resume
	detach
	release
	// The thread's.
	enrol
	news
	// The answers to either.
	done
	failed
)

var words = [...]string{attach: "attach", resume: "continue", detach: "detach", release: "release", enrol: "enrol", news: "news", done: "done", failed: "failed"}

type record struct{ exists, byAttach, stopped, ended bool }

type thread struct {
	at                            uint8
	traced, stopped, killed, gone bool
	// awaits is its request that has had no answer. It does nothing meanwhile.
	awaits message
}

type state struct {
	record record
	exited bool
	call   message
	thread thread

	down, up [kernels][4]message
	chasing  message
	// ending is the news of the thread's end, which comes by way of its own home.
	ending bool

	stops, moves, attaches uint8
	doubled                bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	switch t, r := s.thread, s.record; {
	case s.doubled:
		return "a stop is recorded on top of another, or after the end"
	case s.call != none || t.awaits != none || s.ending:
	case t.gone && r.exists && !r.ended:
		return "the tracer waits for a thread that has gone"
	case !t.gone && (t.traced != r.exists || t.stopped != r.stopped):
		return "the tracer and the thread disagree for ever"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	v.stepTracer(x)
	v.stepThread(x)
	for k := range uint8(kernels) {
		if m := x.From.down[k][0]; m != none {
			x.Try(search.Step{Format: "kernel %d gets %s", A: k, Word: words[m]}, func(s *state) { v.atKernel(s, k, search.Take(s.down[k][:], 0)) })
		}
		if m := x.From.up[k][0]; m != none {
			x.Try(search.Step{Format: "the home gets %s", Word: words[m]}, func(s *state) { v.atHome(s, k, search.Take(s.up[k][:], 0)) })
		}
	}
	if m := x.From.chasing; m != none {
		x.Try(search.Step{Format: "%s finds the thread", Word: words[m]}, func(s *state) {
			s.chasing = none
			v.atKernel(s, s.thread.at, m)
		})
	}
	if x.From.ending {
		x.Try(search.Step{Format: "the home hears of the end"}, func(s *state) {
			s.ending, s.record.stopped, s.record.ended = false, false, s.record.exists
		})
	}
}

func (v Variant) stepTracer(x *search.Stepper[state]) {
	if x.From.exited || x.From.call != none {
		return
	}
	call := func(m message, act func(*state)) {
		x.Try(search.Step{Format: "the tracer sends %s", Word: words[m]}, func(s *state) {
			act(s)
			s.call = m
			search.Push(s.down[s.thread.at][:], m)
		})
	}
	if !x.From.record.exists {
		x.Try(search.Step{Format: "the tracer exits"}, func(s *state) { s.exited = true })
		if x.From.attaches < mostAttaches {
			call(attach, func(s *state) { s.record, s.attaches = record{exists: v != LateRecord, byAttach: true}, s.attaches+1 })
		}
		return
	}
	call(release, func(s *state) { s.record, s.exited = record{}, true })
	if x.From.record.stopped {
		call(resume, func(s *state) { s.record.stopped = false })
		call(detach, func(s *state) { s.record = record{} })
	}
}

func (v Variant) stepThread(x *search.Stepper[state]) {
	try := func(format string, act func(*state, *thread)) {
		x.Try(search.Step{Format: format}, func(s *state) { act(s, &s.thread) })
	}
	t := x.From.thread
	if t.killed {
		if !t.gone && (t.awaits == none || t.awaits == news && v == DieAtOnce) {
			try("the thread ends", func(s *state, t *thread) { s.ending, t.gone, t.traced, t.stopped = t.traced, true, false, false })
		}
		return
	}
	try("the thread is killed", func(_ *state, t *thread) { t.killed = true })
	if t.stopped || t.awaits != none {
		return
	}
	if x.From.moves < mostMoves {
		try("the thread moves", func(s *state, t *thread) { t.at, s.moves = 1-t.at, s.moves+1 })
	}
	if t.traced && x.From.stops < mostStops {
		try("the thread stops", func(s *state, t *thread) {
			t.stopped, t.awaits, s.stops = true, news, s.stops+1
			search.Push(s.up[t.at][:], news)
		})
	}
	if !t.traced && x.From.attaches < mostAttaches {
		try("the thread asks to be traced", func(s *state, t *thread) {
			t.traced, t.awaits, s.attaches = true, enrol, s.attaches+1
			search.Push(s.up[t.at][:], enrol)
		})
	}
}

func (v Variant) atKernel(s *state, k uint8, m message) {
	t, answer := &s.thread, done
	switch {
	case m == done || m == failed:
		if m == failed && (t.stopped || t.awaits == enrol) {
			t.traced, t.stopped = false, false
		}
		t.awaits = none
		return
	case t.at != k && (m != release || v != NoChase):
		s.chasing = m
		return
	case t.at != k, t.gone, t.traced == (m == attach):
		answer = failed
	case m == attach && t.awaits == news: // it has yet to leave its last stop
		s.chasing = m
		return
	default:
		t.traced, t.stopped = m == attach || m == resume, false
	}
	search.Push(s.up[k][:], answer)
}

func (v Variant) atHome(s *state, k uint8, m message) {
	r, answer := &s.record, done
	switch {
	case m == done || m == failed:
		if s.call == attach && m == failed && (r.byAttach || v == DropAnyRecord) {
			*r = record{}
		} else if s.call == attach && m == done && v == LateRecord {
			r.exists = true
		}
		s.call = none
		return
	case m == enrol && !s.exited:
		*r = record{exists: true}
	case m == news && r.exists:
		s.doubled, r.stopped = r.stopped || r.ended, true
	default:
		answer = failed
	}
	search.Push(s.down[k][:], answer)
}
