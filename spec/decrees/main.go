// Decrees checks one decision of the hosts on their members: Paxos, with hosts that start again on an empty disk or an old one.
//
// Property: no two proposers learn different decrees.
//
// Each round has a proposer and a decree of its own. Its requests may arrive at any time, also after it has ended, and it may
// take any time: nothing is assumed of clocks. A proposer that has a majority of grants asks again, and counts only the processes that
// answer both times. So a grant does not count if its host has started again before the last one was given. One host at a time is without its vote. The step from one decree to the next, at which the
// members change, is left to the tests of internal/members.
package main

import (
	"flag"
	"math/bits"

	"rookery/spec/search"
)

var variants = map[string]string{
	"trusts-disk": "a host votes as soon as it starts",
	"asks-once":   "a proposer counts the grant of a process that has since ended",
	"too-few":     "it recalls from as many hosts as make a majority with itself",
	"no-promise":  "it recalls the others' votes, and not their promises",
}

// These are set by check.
var (
	variant                    string
	hosts, rounds, maxRestarts int
)

// A vote names rounds by their number from 1, and a decree by the round that thought of it.
type vote struct{ promised, accepted, decree uint8 }

type round struct {
	begun, over bool
	// promises and votes have a bit for each host. best is the greatest vote in a promise.
	promises, votes uint8
	best            vote
	decree          uint8 // once it has asked for votes
}

type state struct {
	h [5]vote
	r [3]round
	// A host that has started again is recalling, counted from 1. heard has a bit for each host that it has recalled from.
	recalling, heard  uint8
	restarts, learned uint8
}

func is(v string) bool { return variant == v }

func majority(set uint8) bool { return 2*bits.OnesCount8(set) > hosts }

type stepper struct{ *search.Stepper[state] }

func next(of *search.Stepper[state]) {
	x := stepper{of}
	for r := range uint8(rounds) {
		x.propose(r)
		for h := range uint8(hosts) {
			if x.From.r[r].begun && x.From.recalling != h+1 && x.From.h[h].promised <= r+1 {
				x.promise(r, h)
				x.accept(r, h)
			}
		}
	}
	for h := range uint8(hosts) {
		x.restart(h)
		x.recall(h)
	}
}

func (x stepper) do(format string, a, b uint8, fault string) {
	x.Emit(search.Step{Format: format, A: a, B: b}, fault)
}

func (x stepper) propose(r uint8) {
	switch now := x.From.r[r]; {
	case !now.begun:
		x.Begin().r[r].begun = true
		x.do("round %d begins", r+1, 0, "")
	case !now.over:
		x.Begin().r[r] = round{begun: true, over: true, decree: now.decree}
		x.do("round %d ends", r+1, 0, "")
	}
}

func (x stepper) promise(r, h uint8) {
	t := x.Begin()
	t.h[h].promised = r + 1
	if p := &t.r[r]; !p.over && p.decree == 0 {
		p.promises |= 1 << h
		if t.h[h].accepted > p.best.accepted {
			p.best = t.h[h]
		}
		if majority(p.promises) && p.best.accepted > 0 {
			*p = round{begun: true, decree: p.best.decree}
		} else if majority(p.promises) {
			*p = round{begun: true, decree: r + 1}
		}
	}
	x.do("%d promises round %d", h, r+1, "")
}

func (x stepper) accept(r, h uint8) {
	if x.From.r[r].decree == 0 {
		return
	}
	t, fault := x.Begin(), ""
	p := &t.r[r]
	t.h[h] = vote{r + 1, r + 1, p.decree}
	if !p.over {
		p.votes |= 1 << h
	}
	if majority(p.votes) {
		if t.learned != 0 && t.learned != p.decree {
			fault = "two decrees take one place"
		}
		t.learned = p.decree
	}
	x.do("%d votes in round %d", h, r+1, fault)
}

// restart empties the disk. Recalling only raises a vote, so an old one does no more harm.
func (x stepper) restart(h uint8) {
	if x.From.recalling != 0 || int(x.From.restarts) == maxRestarts {
		return
	}
	t := x.Begin()
	t.h[h], t.restarts = vote{}, t.restarts+1
	if !is("trusts-disk") {
		t.recalling = h + 1
	}
	for r := range t.r {
		if p := &t.r[r]; !is("asks-once") {
			p.promises, p.votes = p.promises&^(1<<h), p.votes&^(1<<h)
		}
	}
	x.do("%d starts again, and has forgotten its vote", h, 0, "")
}

func (x stepper) recall(from uint8) {
	s := &x.From
	if s.recalling == 0 || s.recalling == from+1 || s.heard>>from&1 == 1 {
		return
	}
	t := x.Begin()
	v, other := &t.h[s.recalling-1], s.h[from]
	if other.accepted > v.accepted {
		v.accepted, v.decree = other.accepted, other.decree
	}
	v.promised = max(v.promised, v.accepted)
	if !is("no-promise") {
		v.promised = max(v.promised, other.promised)
	}
	t.heard |= 1 << from
	if heard := bits.OnesCount8(t.heard); heard > hosts-(hosts/2+1) || is("too-few") && heard == hosts/2 {
		t.recalling, t.heard = 0, 0
	}
	x.do("%d recalls from %d", s.recalling-1, from, "")
}

// check visits every state within the bounds that args give.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("decrees", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	flags.IntVar(&hosts, "hosts", 3, "members, at most 5")
	flags.IntVar(&rounds, "rounds", 3, "rounds, at most 3")
	flags.IntVar(&maxRestarts, "restarts", 2, "restarts")
	_ = flags.Parse(args) // which exits on an error
	return (&search.Model[state]{Next: next}).Check()
}

func main() { search.Main(check) }
