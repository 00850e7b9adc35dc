// Writeback checks what a folder's server makes of a disk that refuses a write (internal/storage/folder/sync.go).
//
// A job writes once, and calls fsync. Linux may fail the write-back, after which the page is clean. It tells of that to each descriptor
// that is open, and to a later one only if nobody has been told. It keeps a second such mark for the file system, which syncfs takes.
// Servers are killed at any step. Another program takes one of the two marks: if it took both, no later server could know.
//
// Properties:
//   - The chip forgets the change only when it is on the disk.
//   - Once a server has met a failure and left, fsync does not succeed until the change is on the disk.
package main

import (
	"flag"

	"rookery/spec/search"
)

var variants = map[string]string{
	"late-descriptor": "the server opens the file only when it syncs",
	"only-fsync":      "a later server does not sync the file system",
	"only-syncfs":     "a later server does not sync the file",
	"no-rewrite":      "after a failure, bytes that are found in the cache are not written again",
	"silent-leave":    "a server that has met a failure only leaves",
}

var variant string

const mostServers = 3

// The steps of a server.
const (
	absent = iota
	attached
	written
	recalled
)

type state struct {
	// Linux. The marks are of failures that nobody has been told of, and pending is one for the server's descriptor.
	dirty, onDisk, fileMark, systemMark, pending, markTaken bool
	// The ledger.
	made, failed bool
	// The server.
	step, term uint8
	// The chip. leftFailed says that a server has left for a failure, and unsynced that the chip has heard why.
	forgotten, leftFailed, unsynced, falselySaved bool
}

func (s *state) failWriteBack() {
	s.dirty, s.fileMark, s.systemMark, s.pending = false, true, true, s.step == written
}

func (s *state) write() {
	if s.made && !s.failed {
		s.step = recalled
		return
	}
	if !s.made || variant != "no-rewrite" {
		s.dirty = true
	}
	s.step, s.made, s.failed, s.pending = written, true, false, false
}

// sync is for a page that is clean by now.
func (s *state) sync() {
	fails := s.pending && variant != "late-descriptor"
	if s.step == written || variant != "only-syncfs" {
		fails, s.fileMark = fails || s.fileMark, false
	}
	if s.step == recalled && variant != "only-fsync" {
		fails, s.systemMark = fails || s.systemMark, false
	}
	s.step, s.forgotten = absent, !fails
	if fails {
		s.failed, s.leftFailed, s.unsynced = true, true, variant != "silent-leave"
	}
}

func next(x *search.Stepper[state]) {
	s := &x.From
	try := func(can bool, what string, act func(*state)) {
		if can && !s.forgotten {
			x.Try(search.Step{Format: what}, act)
		}
	}
	try(s.dirty, "the page is written back", func(t *state) { t.dirty, t.onDisk = false, true })
	try(s.dirty, "the write-back fails", (*state).failWriteBack)
	try(s.fileMark && !s.markTaken, "another program calls fsync", func(t *state) { t.fileMark, t.markTaken = false, true })
	try(s.systemMark && !s.markTaken, "another program calls syncfs", func(t *state) { t.systemMark, t.markTaken = false, true })
	try(s.step == absent && s.term < mostServers, "a server attaches", func(t *state) { t.step, t.term = attached, t.term+1 })
	try(s.step == attached, "it takes the change", (*state).write)
	try(s.step >= written && !s.dirty, "it syncs", (*state).sync)
	try(s.step != absent, "it is killed", func(t *state) { t.step, t.pending = absent, false })
	try(s.step == absent && !s.unsynced, "fsync succeeds, as the folder is out of reach", func(t *state) { t.falselySaved = t.leftFailed && !t.onDisk })
}

func settle(s *state) (fault string) {
	switch {
	case s.forgotten && !s.onDisk:
		return "the chip has forgotten a change that is not on the disk"
	case s.falselySaved:
		return "fsync has hidden a failure"
	}
	return ""
}

// check visits every state.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("writeback", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	_ = flags.Parse(args) // which exits on an error
	return (&search.Model[state]{Next: next, Settle: settle}).Check()
}

func main() { search.Main(check) }
