// Spared checks the way of committing that a chip with keepers adds to Raft's own. Seat 0 is the kernel's instance, and
// seats 1 and 2 are keepers. Seat 0 may leave an entry off its own disk, if both keepers have synced it.
//
// Property: whoever comes to lead has every entry that was ever committed.
//
// Raft is reduced as in ../windows. A restart and a recovery are single steps, which ../recovery justifies:
// a seat that has restarted has no vote until it has caught up, and a recovery reads all the disks, or two that are sure to be good.
package main

import (
	"flag"

	"rookery/spec/search"
)

var variants = map[string]string{
	"counts-itself": "a leader counts an entry that it has not written towards a quorum",
}

// These are set by check.
var (
	variant         string
	maxLog, maxTerm int
)

const slots = 4

// A log is the terms of its entries, which name them.
type log struct {
	terms [slots]uint8
	last  uint8
}

type seat struct {
	log     log   // in memory
	written uint8 // how much of that is on its disk
	term    uint8
	leads   bool
	// outside says that it has restarted, and bad that its disk was emptied. Both end when it has caught up.
	outside, bad bool

	// match is how far the leader of the term knows that their logs agree.
	match uint8
}

type state struct {
	s         [3]seat
	committed log
	// newest is the greatest term so far. A new epoch comes after it, though no seat may remember it.
	newest uint8
}

func is(v string) bool { return variant == v }

func (l *log) add(term uint8) {
	l.terms[l.last] = term
	l.last++
}

func (l *log) cut(last uint8) {
	clear(l.terms[last:])
	l.last = last
}

func (l *log) lastTerm() uint8 { return l.terms[max(l.last, 1)-1] }

func (l *log) atLeast(other *log) bool {
	return l.lastTerm() > other.lastTerm() || l.lastTerm() == other.lastTerm() && l.last >= other.last
}

func (l *log) has(prefix log) bool {
	mine := *l
	mine.cut(min(mine.last, prefix.last))
	return mine == prefix
}

// check visits every state within the bounds that args give.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("spared", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	flags.IntVar(&maxLog, "log", 3, "entries, at most 4")
	flags.IntVar(&maxTerm, "terms", 3, "terms")
	_ = flags.Parse(args) // which exits on an error
	start := state{s: [3]seat{{term: 1, leads: true}, {term: 1}, {term: 1}}, newest: 1}
	return (&search.Model[state]{Start: start, Next: next}).Check()
}

func main() { search.Main(check) }
