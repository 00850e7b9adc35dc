// Memos checks when two seats of three may recover without the third: see internal/replication/replica/memo.go.
//
// Property: such a recovery has all that is committed, and leaves no quorum behind that could commit more.
//
// Each seat has two claimants, each with a disk and a memo of its own: a host and its replacement, or a copy of its folder. Both may
// be alive at once, and either may be let in at any time. Any number of disks may be put back. One seat may move, once, to a host that has two claimants too.
//
// Raft is taken as correct, and a log either has all that is committed or does not, so there is no bound on their length.
// A recovery is one step, and one that has every seat is taken to keep its promise: ../recovery checks both. That allows it
// one claimant that has been replaced, or is a replacement.
package main

import (
	"flag"

	"rookery/spec/search"
)

var variants = map[string]string{
	"no-mark":        "a memo is believed whatever the disk holds",
	"own-word":       "a seat is sure if its own memo says so",
	"swap-unnoted":   "a seat does not note whom an entry makes a voter",
	"fence-unnoted":  "a seat does not note with whom it is fenced",
	"settles-early":  "a seat takes the names anew in the middle of a swap",
	"any-heir":       "whoever has not held a moved seat before is sure of it",
	"stayers-by-ear": "a move names claimants of the other seats that need not be those that covered it",
}

// These are set by check.
var (
	variant   string
	maxRivals int
)

const (
	seats = 3
	// A claimant is known by its name, 1 or 2. departed is in the configuration for a seat that has moved, and is let in no more.
	nobody, departed = 0, 3
	// anybody is what the variant any-heir puts in a memo.
	anybody = 4
	heir    = 1 // whom a move names
)

type claimant struct {
	hasAll bool
	// votes says that its process has the id that the configuration names.
	votes bool
	names [seats]uint8 // its memo
}

// who is ten times a seat, and a name.
type who uint8

func (w who) seat() uint8 { return uint8(w) / 10 }
func (w who) name() uint8 { return uint8(w) % 10 }

var everyone = []who{1, 2, 11, 12, 21, 22}

type state struct {
	c      [seats][2]claimant
	voters [seats]uint8
	// latest has the claimant whose disk is good, as far as it has not been put back.
	latest [seats]uint8
	// incoming is being swapped in, unless it is nobody. ready says that its process still lives.
	incoming     who
	ready, moved bool
	rivals       uint8
}

func is(v string) bool { return variant == v }

func (s *state) at(w who) *claimant { return &s.c[w.seat()][w.name()-1] }

func (c *claimant) knows(w who) bool {
	return c.names[w.seat()] == w.name() || c.names[w.seat()] == anybody
}

func (c *claimant) note(w who) {
	if c.names[w.seat()] == anybody {
		c.names[w.seat()] = w.name()
	} else if !c.knows(w) {
		c.names[w.seat()] = nobody
	}
}

// check visits every state within the bounds that args give.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("memos", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	flags.IntVar(&maxRivals, "rivals", 2, "times that a claimant is let in in place of the other")
	_ = flags.Parse(args) // which exits on an error
	start := state{voters: [seats]uint8{1, 1, 1}, latest: [seats]uint8{1, 1, 1}}
	for seat := range start.c {
		start.c[seat][0] = claimant{hasAll: true, votes: true, names: start.voters}
	}
	return (&search.Model[state]{Start: start, Next: next}).Check()
}

func main() { search.Main(check) }
