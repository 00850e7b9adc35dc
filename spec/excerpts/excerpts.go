// Excerpts checks that reads of open files show a busy host's writes in order (internal/kernel/fs/folder_restless.go).
//
// The host writes two files in any order. The server looks at a file, then names those that have events as restless, and then answers.
// The chip keeps a fetched file until a report takes it away, and an excerpt only until the server's next message.
// A job writes other bytes of the first file. The chip then overlooks a report of that, and the file lags until it has been asked about again.
//
// Property: once a read has shown a write, no later read lacks an earlier one.
package main

import (
	"flag"

	"rookery/spec/search"
)

var variants = map[string]string{
	"cached-reads":    "a read of a restless file takes the bytes that the chip has",
	"events-first":    "the server names the restless files before it looks",
	"lasting-excerpt": "an excerpt is kept until its own file is reported",
	"early-rest":      "a file ceases to be restless before its events have been reported",
	"lagging-reads":   "a read takes the bytes of a file whose report has been overlooked",
}

var variant string

const files, mostWrites = 2, 4

// The kinds of message.
const (
	fetch = iota + 1
	read
	restless
	report
)

// A message has a set of files, or one file and the number of the last write that was found in it.
type message struct{ kind, files, file, write uint8 }

// cached is what the chip has of a file.
type cached struct{ has, write uint8 }

type state struct {
	// written has the file of each write so far, from 1.
	written [mostWrites + 1]uint8
	writes  uint8

	// These are the server's. looked is the answer that it has yet to send.
	events, named    uint8
	question, looked message
	toChip           [4]message

	marked            uint8
	fetched, excerpts [files]cached
	// dirty and lags are sets of files.
	dirty, lags uint8
	// asking says that the guest waits. shown is the latest write that it has seen.
	asking, outOfOrder bool
	shown              uint8
}

// lastWrite is that of a file, among those up to a number.
func (s *state) lastWrite(file, upTo uint8) uint8 {
	for ; upTo > 0 && s.written[upTo] != file; upTo-- {
	}
	return upTo
}

func (s *state) show(file, write uint8) {
	s.outOfOrder = s.outOfOrder || write < s.lastWrite(file, s.shown)
	s.shown = max(s.shown, write)
}

func (s *state) name(set uint8) {
	if set != s.named {
		s.named = set
		search.Push(s.toChip[:], message{kind: restless, files: set})
	}
}

func next(x *search.Stepper[state]) {
	for file := range uint8(files) {
		if x.From.writes < mostWrites {
			x.Try(search.Step{Format: "the host writes file %d", A: file}, func(t *state) {
				t.writes++
				t.written[t.writes], t.events = file, t.events|1<<file
			})
		}
		if !x.From.asking {
			x.Try(search.Step{Format: "the guest reads file %d", A: file}, func(t *state) { t.read(file) })
		}
	}
	x.Try(search.Step{Format: "the job writes, or the host answers its writes"}, func(t *state) { t.dirty ^= 1 })
	if x.From.lags != 0 && x.From.dirty == 0 {
		x.Try(search.Step{Format: "the chip takes the version that it had overlooked"}, func(t *state) { t.lags, t.fetched[0] = 0, cached{} })
	}
	if x.From.toChip[len(x.From.toChip)-2].kind == 0 {
		server(x)
	}
	if m := x.From.toChip[0]; m.kind != 0 {
		x.Try(search.Step{Format: "the chip takes a message of kind %d", A: m.kind}, func(t *state) { t.take(search.Take(t.toChip[:], 0)) })
	}
}

func (s *state) read(file uint8) {
	kind, had := uint8(fetch), s.fetched[file]
	if s.marked&(1<<file) != 0 && variant != "cached-reads" {
		kind, had = read, s.excerpts[file]
	} else if s.lags&(1<<file) != 0 && variant != "lagging-reads" {
		return
	}
	if had.has != 0 {
		s.show(file, had.write)
	} else {
		s.asking, s.question = true, message{kind: kind, file: file}
	}
}

func server(x *search.Stepper[state]) {
	s := &x.From
	if s.looked.kind != 0 {
		x.Try(search.Step{Format: "the server answers"}, func(t *state) {
			if variant != "events-first" {
				t.name(t.named | t.events)
			}
			search.Push(t.toChip[:], t.looked)
			t.looked = message{}
		})
		return
	}
	if s.question.kind != 0 && (variant != "events-first" || s.question.files != 0) {
		x.Try(search.Step{Format: "the server looks"}, func(t *state) {
			t.looked, t.question = t.question, message{}
			t.looked.write = t.lastWrite(t.looked.file, t.writes)
		})
	} else if s.question.kind != 0 {
		x.Try(search.Step{Format: "the server names the restless files"}, func(t *state) {
			t.name(t.named | t.events)
			t.question.files = 1
		})
	}
	if s.events != 0 {
		x.Try(search.Step{Format: "the server reports its events"}, func(t *state) {
			search.Push(t.toChip[:], message{kind: report, files: t.events})
			t.events = 0
		})
	}
	x.Try(search.Step{Format: "the server tells which files have come to rest"}, func(t *state) {
		if variant == "early-rest" {
			t.name(0)
		}
		t.name(t.named & t.events)
	})
}

func (s *state) take(m message) {
	if variant != "lasting-excerpt" {
		s.excerpts = [files]cached{}
	}
	switch m.kind {
	case restless:
		s.marked = m.files
	case report:
		for file := range files {
			if m.files&s.dirty&(1<<file) != 0 {
				s.lags |= 1 << file
			} else if m.files&(1<<file) != 0 {
				s.fetched[file], s.excerpts[file] = cached{}, cached{}
			}
		}
	case fetch:
		s.fetched[m.file] = cached{1, m.write}
	case read:
		s.excerpts[m.file] = cached{1, m.write}
	}
	if m.kind == fetch || m.kind == read {
		s.asking = false
		s.show(m.file, m.write)
	}
}

func settle(s *state) (fault string) {
	if s.outOfOrder {
		return "a read lacks a write that came before one that has been shown"
	}
	return ""
}

// check visits every state.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("excerpts", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	_ = flags.Parse(args) // which exits on an error
	return (&search.Model[state]{Next: next, Settle: settle}).Check()
}

func main() { search.Main(check) }
