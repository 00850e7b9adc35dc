// Decrees checks one decision of the hosts on their members: Paxos, with hosts that start again on an empty disk or an old one.
//
// Property: no two proposers learn different decrees.
//
// Each round has a proposer and a decree of its own. Its requests may arrive at any time, also after it has ended, and it may
// take any time: nothing is assumed of clocks. A proposer that has a majority of grants asks again, and counts only the processes that
// answer both times. So a grant does not count if its host has started again before the last one was given. One host at a time is without its vote. The step from one decree to the next, at which the
// members change, is left to the tests of internal/replication/members.
//
// With -claims, host 0 has a second process, with a copy of its folder that has no vote. That is the one bad disk, so no host starts again. Either
// process may recall at any time, under a claim that the others note. A process votes only if it has heard of no greater claim than its own, and a
// proposer that asks again tells of all that were in the first answers.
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
	"no-claims":   "with -claims: a process that has recalled goes on voting, whatever other has since",
	"no-promise":  "it recalls the others' votes, and not their promises",
}

// These are set by check.
var (
	variant                    string
	hosts, rounds, maxRestarts int
	maxClaims                  int
)

// A vote names rounds by their number from 1, and a decree by the round that thought of it.
type vote struct{ promised, accepted, decree uint8 }

type round struct {
	begun, over bool
	// promises and votes have a bit for each host. best is the greatest vote in a promise.
	promises, votes uint8
	best            vote
	decree          uint8 // once it has asked for votes
	// Of those that it is gathering, by is the claim under which host 0 has granted, and seen the greatest that any has heard of.
	by, seen uint8
}

type state struct {
	h [6]vote
	r [3]round
	// A host that has started again is recalling, counted from 1. heard has a bit for each host that it has recalled from.
	recalling, heard  uint8
	restarts, learned uint8
	// known has the greatest claim that each process has heard of.
	known [6]uint8
	twins [2]twin
}

// A twin is one of host 0's processes. The second has the place after the last host.
type twin struct {
	claim, heard uint8
	recalled     bool
}

func (s *state) twinAt(p uint8) *twin {
	if p%uint8(hosts) != 0 {
		return nil
	}
	return &s.twins[min(p, 1)]
}

func (s *state) mayGrant(p uint8) bool {
	t := s.twinAt(p)
	return s.recalling != p+1 && (t == nil || t.recalled && (t.claim >= s.known[p] || is("no-claims")))
}

// count adds a process's grant to a set, and reports whether that is a majority when it is asked again.
func (s *state) count(r *round, set *uint8, p uint8) bool {
	*set, r.seen = *set|1<<(p%uint8(hosts)), max(r.seen, s.known[p])
	if t := s.twinAt(p); t != nil {
		r.by = t.claim
	}
	if r.by < r.seen && !is("no-claims") {
		*set &^= 1
	}
	return majority(*set)
}

func is(v string) bool { return variant == v }

func majority(set uint8) bool { return 2*bits.OnesCount8(set) > hosts }

type stepper struct{ *search.Stepper[state] }

func next(of *search.Stepper[state]) {
	x := stepper{of}
	for r := range uint8(rounds) {
		x.propose(r)
		for h := range uint8(hosts + 1) {
			if x.From.r[r].begun && x.From.mayGrant(h) && x.From.h[h].promised <= r+1 {
				x.promise(r, h)
				x.accept(r, h)
			}
		}
	}
	for h := range uint8(hosts) {
		x.restart(h)
		x.recall(h)
	}
	x.claim(0)
	x.claim(uint8(hosts))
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
		enough := t.count(p, &p.promises, h)
		if t.h[h].accepted > p.best.accepted {
			p.best = t.h[h]
		}
		if enough && p.best.accepted > 0 {
			*p = round{begun: true, decree: p.best.decree}
		} else if enough {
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
	if !p.over && t.count(p, &p.votes, h) {
		if t.learned != 0 && t.learned != p.decree {
			fault = "two decrees take one place"
		}
		t.learned = p.decree
	}
	x.do("%d votes in round %d", h, r+1, fault)
}

// restart empties the disk. Recalling only raises a vote, so an old one does no more harm.
func (x stepper) restart(h uint8) {
	if x.From.recalling != 0 || maxClaims > 0 || int(x.From.restarts) == maxRestarts {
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
	t.h[s.recalling-1].takeOver(s.h[from])
	if t.heard |= 1 << from; hasRecalled(t.heard) {
		t.recalling, t.heard = 0, 0
	}
	x.do("%d recalls from %d", s.recalling-1, from, "")
}

func (v *vote) takeOver(other vote) {
	if other.accepted > v.accepted {
		v.accepted, v.decree = other.accepted, other.decree
	}
	v.promised = max(v.promised, v.accepted)
	if !is("no-promise") {
		v.promised = max(v.promised, other.promised)
	}
}

func hasRecalled(from uint8) bool {
	heard := bits.OnesCount8(from)
	return heard > hosts-(hosts/2+1) || is("too-few") && heard == hosts/2
}

// claim has a twin make a greater claim than it has, which is never one of the other's, or recall under it.
func (x stepper) claim(p uint8) {
	s, now := &x.From, x.From.twinAt(p)
	for claim := now.claim + 1; int(claim) <= maxClaims; claim++ {
		if claim%2 == min(p, 1) {
			*x.Begin().twinAt(p) = twin{claim: claim}
			x.do("%d makes claim %d", p, claim, "")
		}
	}
	for from := uint8(1); int(from) < hosts; from++ {
		if now.claim == 0 || now.recalled || s.known[from] > now.claim {
			continue
		}
		t := x.Begin()
		t.known[from], t.known[p] = now.claim, now.claim
		t.h[p].takeOver(s.h[from])
		own := t.twinAt(p)
		own.heard |= 1 << from
		own.recalled = hasRecalled(own.heard)
		x.do("%d recalls from %d", p, from, "")
	}
}

// check visits every state within the bounds that args give.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("decrees", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	flags.IntVar(&hosts, "hosts", 3, "members, at most 5")
	flags.IntVar(&rounds, "rounds", 3, "rounds, at most 3")
	flags.IntVar(&maxRestarts, "restarts", 2, "restarts")
	flags.IntVar(&maxClaims, "claims", 0, "claims of the two processes of host 0")
	_ = flags.Parse(args) // which exits on an error
	return (&search.Model[state]{Start: state{twins: [2]twin{{recalled: true}}}, Next: next}).Check()
}

func main() { search.Main(check) }
