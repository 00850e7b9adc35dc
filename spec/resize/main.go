// Resize checks a kernel's group as it goes from three seats to five, and back.
//
// Properties: no committed entry is ever lost in silence, however many disks are emptied. And a recovery is never refused while
// the emptied disks are a minority of the seats, so a change of size costs no disk.
//
// Each seat learns of versions in its own time, and may skip some. A change is decided any time after the census that permitted it.
// Raft is taken as correct, with its joint changes of voters, and a log is only a length. ../seats has the moves from host to host, and
// ../recovery the passes of a recovery, which here is one step.
package main

import (
	"flag"
	"math/bits"

	"rookery/spec/search"
)

var variants = map[string]string{
	"no-phantoms":       "two seats are added as soon as the three have one entry in common, though two of those still commit",
	"recovers-widening": "a recovery founds three voters while two seats are about to be added",
	"none-vacant":       "seats that are to go acknowledge until they do",
	"unproven":          "a plan is finished without waiting for three seats to commit",
}

// These are set by check.
var (
	variant                       string
	maxLog, maxVersions, maxWipes int
)

// A set has a bit for each seat.
type set uint8

const (
	seats = 5
	// The seats that a narrow group keeps are the first three here. In the code they are the kernel's own and any two.
	own, narrow, wide set = 1, 1<<3 - 1, 1<<seats - 1
)

func (s set) has(seat uint8) bool     { return s>>seat&1 == 1 }
func (s set) len() int                { return bits.OnesCount8(uint8(s)) }
func (s set) isMostOf(whole set) bool { return 2*(s&whole).len() > whole.len() }

type layout struct {
	// planned is what a Finish would make of held, or empty. renewed are the seats whose tenure it would end.
	held, planned, vacant, renewed set
	since                          [seats]uint8
}

func (l *layout) widens() bool { return l.planned&^l.held != 0 }

type seat struct {
	version, log uint8
	doubt, votes bool
}

type state struct {
	layouts [7]layout
	latest  uint8
	at      [seats]seat
	// voters are the seats that Raft counts. One whose process does not vote is dead, or a phantom that never was.
	voters           set
	committed, wipes uint8
	// proven says that a census could have found the latest plan covered.
	proven bool
}

func is(v string) bool { return variant == v }

// check visits every state within the bounds that args give.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("resize", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	flags.IntVar(&maxLog, "log", 3, "entries")
	flags.IntVar(&maxVersions, "versions", 2, "changes, at most 6")
	flags.IntVar(&maxWipes, "wipes", 2, "disks that are emptied")
	isWide := flags.Bool("wide", false, "begin with five seats")
	_ = flags.Parse(args) // which exits on an error
	start := state{voters: narrow}
	if *isWide {
		start.voters = wide
	}
	start.layouts[0].held = start.voters
	for i := range uint8(seats) {
		start.at[i].votes = start.voters.has(i)
	}
	return (&search.Model[state]{Start: start, Next: next}).Check()
}

func main() { search.Main(check) }
