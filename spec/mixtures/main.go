// Mixtures checks three hosts whose folders are put back to a backup, each in the place of the later one or copied over it.
//
// Property: the chip never goes on from the later state once every folder has had the backup, nor from the backup while only one has.
//
// The operator starts and stops hosts, and puts folders right, in any order. A recovery is one step, which takes the latest of the
// three disks, and refuses if two are empty: ../recovery checks that step.
package main

import (
	"flag"

	"rookery/spec/search"
)

var variants = map[string]string{
	"keep-logs": "a host with a mixture goes on with it, once it hears of a folder in order and of no other mixture",
}

var variant string

const hosts = 3

// What a folder has.
const (
	later = iota
	backup
	mixture
	empty
)

type host struct {
	folder uint8
	// given says that it has had the backup. One that listens answers greetings, and one that runs has started its instances too.
	given, listens, runs bool
}

type state struct {
	hosts [hosts]host
	// went says that the chip has gone on, which is the end, and withLater from which state.
	went, withLater bool
}

// count returns how many hosts are so.
func (s *state) count(so func(host) bool) (n int) {
	for _, h := range s.hosts {
		if so(h) {
			n++
		}
	}
	return n
}

func next(x *search.Stepper[state]) {
	s := &x.From
	if s.went {
		return
	}
	for i, h := range s.hosts {
		try := func(format string, act func(*host)) {
			x.Try(search.Step{Format: format, A: uint8(i)}, func(t *state) { act(&t.hosts[i]) })
		}
		if !h.listens {
			try("%d is started", func(h *host) { h.listens = true })
			try("%d gets the backup in an empty folder", func(h *host) { h.folder, h.given = backup, true })
			if h.folder == later {
				try("%d has the backup copied over its folder", func(h *host) { h.folder, h.given = mixture, true })
			}
			continue
		}
		try("%d is stopped", func(h *host) { h.listens, h.runs = false, false })
		// It may not hear the other mixtures, so that it waits for those is no part of the proof.
		if h.folder != mixture {
			try("%d starts its instances", func(h *host) { h.runs = true })
		} else if variant != "keep-logs" {
			try("%d sets its logs aside", func(h *host) { h.folder = empty })
		} else if inOrder := s.count(func(h host) bool { return h.listens && h.folder != mixture }); inOrder > 0 &&
			s.count(func(h host) bool { return h.listens }) == inOrder+1 {
			try("%d takes its mixture for one old disk", func(h *host) { h.folder = later })
		}
	}
	if s.count(func(h host) bool { return h.runs }) == hosts && s.count(func(h host) bool { return h.folder == empty }) <= 1 {
		x.Try(search.Step{Format: "the chip recovers"}, func(t *state) {
			t.went, t.withLater = true, s.count(func(h host) bool { return h.folder == later }) > 0
		})
	}
}

func settle(s *state) (fault string) {
	switch given := s.count(func(h host) bool { return h.given }); {
	case s.went && s.withLater && given == hosts:
		return "the backup has been passed over"
	case s.went && !s.withLater && given <= 1:
		return "one old disk has put the chip back"
	}
	return ""
}

// check visits every state.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("mixtures", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	_ = flags.Parse(args) // which exits on an error
	return (&search.Model[state]{Next: next, Settle: settle}).Check()
}

func main() { search.Main(check) }
