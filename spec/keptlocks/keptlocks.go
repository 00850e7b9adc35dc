// Keptlocks checks what becomes of a job's lock in a live folder when servers are lost (internal/kernel/fs/folder_inquest.go).
//
// A job has a lock in one folder, under which it changes that folder and another. The process that serves both may die, with or without
// the lock's keeper. The gateway misses each folder's server, and hears of the next, at any later time. A program of the host's takes
// the lock when it can. The job may give the lock up. What it changes through a server that is dead meets the host's version as a conflict,
// which spec/folders checks, so here it changes a folder only through one that lives.
//
// Properties:
//   - The job changes nothing under the lock once the host has had that.
//   - The host gets a lock that the job has given up only after the job's changes, unless the keeper was lost.
//   - No job is stopped unless the keeper was lost.
package main

import (
	"flag"

	"rookery/spec/search"
)

var variants = map[string]string{
	"retake":       "a lock that was not kept is taken again, and the job goes on",
	"own-folder":   "a lock that is in doubt bars only its own folder",
	"when-missed":  "a lock is in doubt only once its own folder's server has been missed",
	"early-unlock": "a lock is given up before the other folder has its changes",
	"early-end":    "a keeper with no server ends as soon as the job has given the lock up",
	"no-keeper":    "the lock ends with its server",
}

var variant string

// The states of a folder's server.
const (
	serving uint8 = iota
	dead          // the gateway does not know that yet
	missed
)

const (
	own, other = 0, 1
	mostDeaths = 2
)

type state struct {
	servers [2]uint8
	deaths  uint8
	// onHost says that the job's lock has had no break there, and hostHad that a program of the host's has taken it.
	onHost, hostHad, keeperLost bool
	doubted                     bool
	// The job has given the lock up on the chip, or has been stopped.
	givenUp, stopped bool
	// behind says that the other folder lacks a change of the job's.
	behind bool
	fault  uint8
}

var faults = []string{"", "the job has changed a folder after the host's turn", "the host has the lock, and lacks a change that was made under it"}

func next(x *search.Stepper[state]) {
	s := &x.From
	for folder, server := range s.servers {
		switch server {
		case serving:
			if barred := s.doubted && (folder == own || variant != "own-folder"); !barred && !s.stopped && !s.givenUp {
				x.Try(search.Step{Format: "the job changes a folder"}, func(t *state) { t.change(folder) })
			}
		case dead:
			x.Try(search.Step{Format: "the gateway misses a server"}, func(t *state) { t.servers[folder], t.doubted = missed, t.doubted || folder == own })
		case missed:
			x.Try(search.Step{Format: "a folder gets another server"}, func(t *state) { t.servers[folder], t.doubted = serving, t.doubted || variant != "when-missed" })
		}
	}
	if s.deaths < mostDeaths {
		x.Try(search.Step{Format: "the servers die"}, (*state).die)
		x.Try(search.Step{Format: "the servers die with the keeper"}, func(t *state) { t.die(); t.onHost, t.keeperLost = false, true })
	}
	if s.behind && s.servers[other] == serving {
		x.Try(search.Step{Format: "the other folder gets its changes"}, func(t *state) { t.behind = false })
	}
	if s.doubted && s.servers[own] == serving {
		x.Try(search.Step{Format: "the inquest ends"}, func(t *state) {
			t.doubted, t.stopped = false, t.stopped || !t.onHost && !t.givenUp && variant != "retake"
		})
	}
	if !s.givenUp {
		x.Try(search.Step{Format: "the job gives the lock up"}, func(t *state) { t.givenUp = true })
	} else if s.servers[own] == serving && !s.doubted && (!s.behind || variant == "early-unlock") {
		x.Try(search.Step{Format: "the server gives the lock up"}, func(t *state) { t.onHost = false })
	} else if s.servers[own] == missed && (!s.behind || variant == "early-end") {
		x.Try(search.Step{Format: "the keeper ends"}, func(t *state) { t.onHost = false })
	}
	if !s.onHost {
		x.Try(search.Step{Format: "the host takes the lock"}, func(t *state) {
			if t.hostHad = true; t.behind && !t.keeperLost {
				t.fault = 2
			}
		})
	}
}

func (s *state) change(folder int) {
	if s.behind = s.behind || folder == other; s.hostHad {
		s.fault = 1
	}
}

func (s *state) die() {
	s.deaths++
	for folder, server := range s.servers {
		s.servers[folder] = max(server, dead)
	}
	s.onHost = s.onHost && variant != "no-keeper"
}

func settle(s *state) (fault string) {
	if s.stopped && !s.keeperLost {
		return "a job has been stopped, though the keeper lives"
	}
	return faults[s.fault]
}

// check visits every state.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("keptlocks", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	_ = flags.Parse(args) // which exits on an error
	return (&search.Model[state]{Start: state{onHost: true}, Next: next, Settle: settle}).Check()
}

func main() { search.Main(check) }
