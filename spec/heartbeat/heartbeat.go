// Heartbeat checks for how long a kernel uses what it has of a live folder (internal/kernel/fs/folder_heartbeat.go).
//
// The host writes one file, once. A server that runs reports that, and answers the gateway's questions. It may stand still for
// any time, or be lost, and the next lists the file anew. A job on another kernel calls at any time. The gateway and that kernel
// are taken to be quick, so time passes only while they have nothing to do. The least trust, which a late answer earns, is one call.
//
// Properties:
//   - A call that begins a span or more after the host's write gets the new bytes.
//   - No call returns that began after the kernel had been told of a server's loss, until the next has caught up.
//   - A call returns if some server runs, however slowly that answers.
//   - No question is put unless a call waits.
package main

import (
	"flag"

	"rookery/spec/search"
)

var variants = map[string]string{
	"for-ever":     "trust lasts until the server is known to be lost",
	"answer-first": "a server answers before it reports what it has been notified of",
	"no-catch-up":  "a new server's answers count before it has listed what the chip has",
	"no-end":       "trust outlasts the loss of the server",
	"no-least":     "an answer that has taken longer than a span lets no call through",
	"periodic":     "the gateway asks whenever its trust has lapsed",
}

var variant string

// Times count in half spans, up to horizon.
const span, horizon = 2, 7

// The states of the server.
const (
	serving uint8 = iota
	lost
	fresh // it has yet to list the file
)

type state struct {
	now, server uint8
	// written says that the host has, at writtenAt. notified says that the server has yet to report that, and known that the chip has it.
	written, notified, known bool
	writtenAt                uint8
	// asked says that a question has no answer, since askedAt.
	asked   bool
	askedAt uint8
	until   uint8
	calling bool
	// beganAt is that of the call, and barred says that the folder was known to be away then.
	beganAt uint8
	barred  bool
	// answered says that the call has had an answer from a server that had caught up.
	answered bool
	fault    uint8
}

var faults = []string{"", "a call has got old bytes a span after the write", "a call has returned with no server"}

func next(x *search.Stepper[state]) {
	s := &x.From
	trusted := s.now < s.until
	switch {
	case s.calling && trusted:
		x.Try(search.Step{Format: "the call returns"}, (*state).finish)
		return
	case !s.asked && !trusted && s.isPresent() && (s.calling || variant == "periodic"):
		x.Try(search.Step{Format: "the gateway asks"}, func(t *state) { t.asked, t.askedAt = true, t.now })
		return
	case !s.calling:
		x.Try(search.Step{Format: "the job calls"}, func(t *state) { t.calling, t.beganAt, t.barred = true, t.now, t.server != serving })
	}
	if s.now < horizon {
		x.Try(search.Step{Format: "time passes"}, func(t *state) { t.now++ })
	}
	if !s.written {
		x.Try(search.Step{Format: "the host writes"}, func(t *state) { t.written, t.writtenAt, t.notified = true, t.now, t.server == serving })
	}
	if s.notified {
		x.Try(search.Step{Format: "the server reports"}, func(t *state) { t.notified, t.known = false, true })
	}
	if s.asked {
		x.Try(search.Step{Format: "the server answers"}, (*state).answer)
	}
	switch s.server {
	case lost:
		x.Try(search.Step{Format: "another server comes"}, func(t *state) { t.server = fresh })
		return
	case fresh:
		x.Try(search.Step{Format: "the server lists the file"}, func(t *state) { t.server, t.known, t.barred = serving, t.written, false })
	}
	x.Try(search.Step{Format: "the server is lost"}, func(t *state) {
		if t.server, t.notified, t.asked, t.answered = lost, false, false, false; variant != "no-end" {
			t.until = 0
		}
	})
}

func (s *state) isPresent() bool {
	return s.server == serving || s.server == fresh && variant == "no-catch-up"
}

func (s *state) answer() {
	if s.notified && variant != "answer-first" {
		s.notified, s.known = false, true
	}
	if s.asked, s.until, s.answered = false, s.askedAt+span, s.calling; variant == "for-ever" {
		s.until = horizon + 1
	}
	if s.calling && (s.now < s.until || variant != "no-least") {
		s.finish()
	}
}

func (s *state) finish() {
	if s.barred {
		s.fault = 2
	} else if s.written && !s.known && s.beganAt >= s.writtenAt+span {
		s.fault = 1
	}
	s.calling, s.answered, s.barred, s.beganAt = false, false, false, 0
}

func settle(s *state) (fault string) {
	switch {
	case s.calling && s.answered:
		return "a slow server has answered, and the call still waits"
	case s.asked && !s.calling:
		return "a question is put for no call"
	}
	return faults[s.fault]
}

// check visits every state.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("heartbeat", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	_ = flags.Parse(args) // which exits on an error
	return (&search.Model[state]{Next: next, Settle: settle}).Check()
}

func main() { search.Main(check) }
