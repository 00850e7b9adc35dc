// Seats checks the moving of one kernel's seats from host to host.
//
// Properties: no committed entry is ever lost in silence, however many disks are emptied and hosts removed. And a recovery is
// never refused if no disk was emptied, or if there was only one loss of a disk or a host, whatever moves were planned.
//
// Each host learns of versions in its own time, and may skip some. One that has been removed goes on until it does. A
// change is decided any time after the census that permitted it. Raft is taken as correct, with its changes of members: a
// log is only a length, and any two voters commit. ../recovery checks the passes of a recovery, which here is one step, and old disks.
package main

import (
	"flag"

	"rookery/spec/search"
)

var variants = map[string]string{
	"no-fence":     "hosts with different versions talk to each other",
	"old-files":    "a seat that comes back to a host uses the files that it left there",
	"no-census":    "a silent host is removed whatever the other disks are like",
	"one-step":     "a planned move is made like the removal of a lost host",
	"unproven":     "a planned move is finished without waiting for the other two seats to commit",
	"votes-vacant": "a vacant seat goes on acknowledging",
}

// These are set by check.
var (
	variant                       string
	maxLog, maxVersions, maxWipes int
)

const (
	hosts = 4
	seats = 3
	none  = 0xff
)

type layout struct {
	holder, since [seats]uint8
	covered       [seats]bool
	// vacant is the seat that is planned to go to the host with none, or none.
	vacant uint8
}

type host struct {
	version, log uint8
	doubt, votes bool
	// admitted says that the entry is committed that makes it a learner, and how long the log was with it.
	admitted uint8
}

type state struct {
	layouts [6]layout
	latest  uint8
	next    layout // has been permitted, if pending
	h       [hosts]host
	// voter is the host whose process, or dead process, is in the Raft configuration for each seat.
	voter                    [seats]uint8
	committed, wipes, losses uint8
	pending, nextIsLoss      bool
	// proven says that the two seats that stay have committed an entry in the latest version.
	proven bool
}

func is(v string) bool { return variant == v }

func (l *layout) seatOf(h uint8) uint8 {
	for seat, holder := range l.holder {
		if holder == h {
			return uint8(seat)
		}
	}
	return none
}

func (l *layout) spare() uint8 { return hosts*(hosts-1)/2 - l.holder[0] - l.holder[1] - l.holder[2] }

func (s *state) view(h uint8) *layout { return &s.layouts[s.h[h].version] }

// seat is the one in which a host takes part, as far as it knows, or none.
func (s *state) seat(h uint8) uint8 {
	if seat := s.view(h).seatOf(h); seat != s.view(h).vacant || is("votes-vacant") {
		return seat
	}
	return none
}

func (s *state) talk(a, b uint8) bool {
	return s.seat(a) != none && s.seat(b) != none && s.seat(a) != s.seat(b) && (s.h[a].version == s.h[b].version || is("no-fence"))
}

// check visits every state within the bounds that args give.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("seats", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	flags.IntVar(&maxLog, "log", 3, "entries")
	flags.IntVar(&maxVersions, "versions", 3, "changes, at most 5")
	flags.IntVar(&maxWipes, "wipes", 1, "disks that are emptied")
	_ = flags.Parse(args) // which exits on an error
	start := state{voter: [seats]uint8{0, 1, 2}, h: [hosts]host{{votes: true}, {votes: true}, {votes: true}}}
	start.layouts[0] = layout{holder: start.voter, vacant: none}
	return (&search.Model[state]{Start: start, Next: next}).Check()
}

func main() { search.Main(check) }
