// Windows checks "commit first, then run" for one kernel with three replicas.
//
// Property: whatever any instance has executed is a prefix of one history. Instances
// apply the same entry at each index, and nobody ever runs a window past the place
// where the next entry stops it.
//
// Raft is reduced to elections, one-entry appends and late news of commits. A deposed
// leader goes on until it hears of a later term, so zombies are covered. Proposals are
// pipelined. A restart loses the running kernel and keeps the log; ../recovery checks
// what makes that true.
//
// A checkpoint is taken at the leader's limit, or, as internal/replication/replica does, just after an
// entry has been applied. One of that kind may be loaded as soon as its own entry is known
// to be committed.
//
// With -ahead a leader applies and runs its own entries before they commit. What it has executed then counts only once it
// is shown: by the leader when it knows of the commit, or by a keeper that holds the entry.
package main

import (
	"flag"

	"rookery/spec/search"
)

var variants = map[string]string{
	"two-hold":         "an entry runs once two replicas hold it, whatever its term",
	"heir-runs-early":  "a new leader runs the inherited window before its own entry commits",
	"heir-cuts":        "a new leader cuts the inherited window",
	"past-cut":         "a leader runs past a cut that it has proposed",
	"newest-cut-only":  "with pipelined proposals, a leader remembers only its newest cut",
	"any-term":         "an instance cuts a window that it proposed in an earlier term",
	"forwarded":        "Raft forwards a deposed leader's proposal to the new leader",
	"checkpoint-final": "a checkpoint taken at a proposed cut is loaded as that window's end",
	"shown-early":      "a leader shows what it has run ahead before that commits",
	"ahead-kept":       "a deposed leader keeps what it has run ahead",
	"heir-ahead":       "a new leader runs ahead through entries that it has inherited",
	"escort-unheld":    "a keeper passes messages on without holding their entry",
}

// These are set by check.
var (
	variant                string
	maxLog, maxTerm, width int
	checkpoints, ahead     bool
)

const slots = 7 // index 0 is unused, and one spare follows the last entry

type entry struct{ term, cut uint8 } // cut: where the previous window stops

type place struct{ index, count uint8 }

type node struct {
	log          [slots]entry
	last, commit uint8
	term         uint8
	leader       bool
	acked        uint8 // highest entry acknowledged; the leader may not have heard yet
	led          uint8 // bit per term led; kept only for any-term
	at           place // how far its copy of the kernel has got
}

type global struct {
	applied    [slots]entry // history: the entry that was applied at each index
	reached    [slots]uint8 // history: the furthest that anyone ran each window
	checkpoint place
}

type state struct {
	n [3]node
	global
}

func is(v string) bool { return variant == v }

func (n *node) follow(term uint8) {
	if n.early() && !is("ahead-kept") {
		n.at = place{}
	}
	n.term, n.leader, n.acked = term, false, 0
}

// early reports that n has applied an entry which it does not know to be committed.
func (n *node) early() bool { return n.at.index > n.commit }

func (n *node) owns(i uint8) bool { return n.leader && n.log[i].term == n.term }

func (n *node) append(cut uint8) {
	n.last++
	n.log[n.last] = entry{n.term, cut}
}

// limit is how far n may run its current window.
func (n *node) limit() uint8 {
	i, full := n.at.index, uint8(width)
	switch {
	case i == 0:
		return 0
	case n.commit > i, is("heir-ahead") && n.leader && n.last > i:
		return n.log[i+1].cut
	case !n.owns(i) && !(is("heir-runs-early") && n.leader):
		return 0
	case n.last == i, is("past-cut"), is("newest-cut-only") && n.last > i+1:
		return full
	}
	return n.log[i+1].cut
}

// earliestCut is the least count at which n may stop the last window of its log.
func (n *node) earliestCut() uint8 {
	mayCut := n.owns(n.last) || is("heir-cuts") || n.led>>n.log[n.last].term&1 == 1
	switch {
	case !mayCut || n.last == 0:
		return uint8(width)
	case n.at.index == n.last:
		return n.at.count
	}
	return 0
}

// check visits every state within the bounds that args give.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("windows", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	flags.IntVar(&maxLog, "log", 3, "entries, at most 5")
	flags.IntVar(&maxTerm, "terms", 4, "terms")
	flags.IntVar(&width, "window", 2, "instructions in a window")
	// Each of these adds a part of the protocol to the model, and the tests turn each on at small bounds. They are off because they
	// multiply the states, by a factor that was not measured. Turn one on after a change to that part. See
	// journal/checking-the-models.md and journal/running-ahead.md.
	flags.BoolVar(&checkpoints, "checkpoints", false, "let one checkpoint be taken, and loaded by anyone")
	flags.BoolVar(&ahead, "ahead", false, "let leaders run their entries before they commit")
	_ = flags.Parse(args) // which exits on an error
	key := func(s *state) search.Fingerprint { return search.Symmetric(s.n[:], &s.global) }
	return (&search.Model[state]{Next: next, Key: key}).Check()
}

func main() { search.Main(check) }
