// Opens checks that a file of a live folder stays the file of a guest that has opened it (internal/kernel/fs/folder_open.go).
//
// The guest opens a name that the chip has cached, or makes it. It may cut the file as it opens it, and then writes and closes it. Its write is flushed later. At any time the
// host moves the file to where the chip knows no name, and may put another at the old one. Once the open has returned, the server may be lost.
// A keeper has a copy of what it held, unless that is lost too.
// The server may also retain the file before any open. The open then returns at once, and is told of late, or when the gateway recalls that.
//
// Properties:
//   - Each change reaches the file that the guest has opened, and no other. It may be rescued elsewhere instead only after a lost keeper, or if the file
//     was only retained as the server was lost.
//   - An open that fails has changed nothing, and one that has made its file does not fail.
package main

import (
	"flag"

	"rookery/spec/search"
)

var variants = map[string]string{
	"late-hold":   "an open returns before the server has answered its Hold",
	"unchecked":   "the server holds whatever file is at the path",
	"no-retry":    "an open returns though the server could not hold its file",
	"early-cut":   "an open cuts its file before the server holds it",
	"early-close": "the server lets go of a file before its last changes have come",
	"by-name":     "the next server changes whatever file is at the path",
	"dropped":     "the next server drops a change of a file that has left its path",
	"late-keep":   "the server answers, and sends the keeper its descriptor later",
	"bare-create": "a file that an open makes is held only by a later Hold",
	"early-drop":  "the server drops a retained file before the guest's kernel has answered the recall",
	"mute-recall": "a kernel answers that recall, and does not tell of its open",
	"offered":     "a kernel counts a file as retained before the server has taken it",
}

var variant string

// The files. The guest means the one that the chip has at the name.
const (
	none = iota
	first
	second
)

// The stages of the guest.
const (
	looking = iota
	holding
	open
	failed
)

// The messages to the server.
const (
	create = iota + 1
	hold
	change
	release
	retain
	drop
)

// The stages of a retention.
const (
	offered = iota + 1
	granted
	recalling
	dropped
)

type state struct {
	stage, cached, opened        uint8
	made, wrote, flushed, closed bool
	toServer                     [7]uint8
	// answer is that of a Hold or a Create: 1 if the file is held, and 2 if it is not.
	answer uint8

	// untold says that the open has returned with no Hold.
	retention uint8
	untold    bool

	atPath, held uint8
	retained     uint8
	kept         uint8
	// relied says that the open has returned on the answer to a Hold or a Create.
	relied      bool
	moved, died bool
	// lost says that the next server may do without the file.
	lost    bool
	changed [3]bool
	strayed bool
}

func next(x *search.Stepper[state]) {
	guest(x)
	server(x)
	retention(x)
	s := &x.From
	if s.atPath == none && !s.moved && !s.made {
		x.Try(search.Step{Format: "the host makes the file"}, func(t *state) { t.atPath = first })
	}
	if s.atPath == first && !s.moved {
		x.Try(search.Step{Format: "the host moves it away"}, func(t *state) { t.atPath, t.moved = none, true })
		x.Try(search.Step{Format: "the host moves it away, and puts another there"}, func(t *state) { t.atPath, t.moved = second, true })
	}
	if s.stage == open && !s.died {
		x.Try(search.Step{Format: "the server is lost"}, func(t *state) { t.held, t.retained, t.died, t.lost = t.kept, none, true, !t.relied })
		x.Try(search.Step{Format: "the server is lost with its keeper"}, func(t *state) { t.held, t.kept, t.retained, t.died, t.lost = none, none, none, true, true })
	}
	if s.kept != s.held {
		x.Try(search.Step{Format: "the keeper is sent what is held"}, func(t *state) { t.kept = t.held })
	}
	if s.cached != s.atPath {
		x.Try(search.Step{Format: "the chip hears of the name"}, func(t *state) { t.cached = t.atPath })
	}
}

func retention(x *search.Stepper[state]) {
	s := &x.From
	try := func(format string, act func(*state)) { x.Try(search.Step{Format: format}, act) }
	tell := func(t *state) {
		if t.untold {
			t.untold = false
			search.Push(t.toServer[:], hold)
		}
	}
	switch {
	case s.retention == none && s.stage == looking && s.cached == first:
		try("the gateway offers the file", func(t *state) {
			t.retention = offered
			search.Push(t.toServer[:], retain)
		})
	case s.retention == offered && (s.retained != none || variant == "offered"):
		try("the kernel hears that it is retained", func(t *state) { t.retention = granted })
	case s.retention == granted:
		try("the gateway recalls that", func(t *state) {
			if t.retention = recalling; variant == "early-drop" {
				search.Push(t.toServer[:], drop)
			}
		})
	case s.retention == recalling:
		try("the kernel answers, and the gateway has the file dropped", func(t *state) {
			if variant != "mute-recall" {
				tell(t)
			}
			t.retention = dropped
			search.Push(t.toServer[:], drop)
		})
	}
	if s.stage == looking && s.cached == first && (s.retention == granted || s.retention == recalling) {
		try("the guest opens the retained file", func(t *state) { t.stage, t.opened, t.untold = open, first, true })
	}
	if s.untold {
		try("the open is told of", tell)
	}
}

func guest(x *search.Stepper[state]) {
	s := &x.From
	try := func(format string, act func(*state)) { x.Try(search.Step{Format: format}, act) }
	switch {
	case s.stage == looking && s.cached != none:
		try("the guest finds the name, and sends a Hold", func(t *state) {
			t.stage, t.opened = holding, t.cached
			if search.Push(t.toServer[:], hold); variant == "early-cut" {
				search.Push(t.toServer[:], change)
			}
		})
	case s.stage == looking && s.moved:
		try("the open fails", func(t *state) { t.stage = failed })
	case s.stage == looking && s.atPath == none:
		try("the guest sends a Create", func(t *state) {
			t.stage, t.opened, t.made = holding, first, true
			search.Push(t.toServer[:], create)
		})
	case s.stage == holding && s.answer == 2 && variant != "no-retry":
		try("the open starts again", func(t *state) { t.stage, t.answer, t.cached = looking, 0, t.atPath })
	case s.stage == holding && (s.answer != 0 || variant == "late-hold"):
		try("the open returns", func(t *state) { t.stage, t.relied = open, true })
	case s.stage == open && !s.wrote:
		try("the guest writes", func(t *state) { t.wrote = true })
	case s.wrote && !s.closed && !s.untold && (s.flushed || variant == "early-close"):
		try("the server is told of the close", func(t *state) {
			t.closed = true
			search.Push(t.toServer[:], release)
		})
	}
	if s.wrote && !s.flushed {
		try("the write is flushed", func(t *state) {
			t.flushed = true
			search.Push(t.toServer[:], change)
		})
	}
}

func server(x *search.Stepper[state]) {
	message := x.From.toServer[0]
	if message == 0 {
		return
	}
	x.Try(search.Step{Format: "the server takes a message of kind %d", A: message}, func(t *state) {
		copy(t.toServer[:], append(t.toServer[1:], 0))
		switch {
		case message == create && variant == "bare-create":
			t.atPath = first
			search.Push(t.toServer[:], hold)
		case message == create:
			t.atPath, t.held, t.answer = first, first, 1
		case message == hold && (t.atPath == t.opened || variant == "unchecked" && t.atPath != none):
			t.held, t.answer = t.atPath, 1
		case message == hold && t.retained == t.opened:
			t.held = t.retained
		case message == hold:
			t.answer = 2
		case message == release:
			t.held = none
		case message == retain && t.atPath == first:
			t.retained = first
		case message == retain, message == drop:
			t.retained = none
		case t.held != none:
			t.changed[t.held] = true
		case t.retained == t.opened:
			t.changed[t.opened] = true
		case t.atPath == t.opened:
			t.changed[t.opened] = true
		case t.lost && variant == "by-name" && t.atPath != none:
			t.changed[t.atPath] = true
		case t.lost && variant != "dropped": // it goes to the refuge, and the job is told
		default:
			t.strayed = true
		}
		if variant != "late-keep" {
			t.kept = t.held
		}
	})
}

func settle(s *state) (fault string) {
	switch {
	case s.strayed || s.stage == open && s.changed[first+second-s.opened]:
		return "a change has missed the file that the guest opened"
	case s.stage == failed && (s.made || s.changed != [3]bool{}):
		return "an open has failed, and left a trace"
	}
	return ""
}

// check visits every state.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("opens", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	_ = flags.Parse(args) // which exits on an error
	return (&search.Model[state]{Next: next, Settle: settle}).Check()
}

func main() { search.Main(check) }
