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
// A checkpoint is taken at the leader's limit, or, as internal/replica does, just after an
// entry has been applied. One of that kind may be loaded as soon as its own entry is known
// to be committed.
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"

	"rookery/spec/search"
)

var variants = map[string]string{
	"design":           "the rule, with 'committed' in Raft's sense",
	"two-hold":         "an entry runs once two replicas hold it, whatever its term",
	"heir-runs-early":  "a new leader runs the inherited window before its own entry commits",
	"heir-cuts":        "a new leader cuts the inherited window",
	"past-cut":         "a leader runs past a cut that it has proposed",
	"newest-cut-only":  "with pipelined proposals, a leader remembers only its newest cut",
	"any-term":         "an instance cuts a window that it proposed in an earlier term",
	"forwarded":        "Raft forwards a deposed leader's proposal to the new leader",
	"checkpoint-final": "a checkpoint taken at a proposed cut is loaded as that window's end",
}

var (
	variant     = flag.String("variant", "design", fmt.Sprint("one of ", slices.Sorted(maps.Keys(variants))))
	maxLog      = flag.Int("log", 3, "entries, at most 5")
	maxTerm     = flag.Int("terms", 4, "terms")
	width       = flag.Int("window", 2, "instructions in a window")
	checkpoints = flag.Bool("checkpoints", false, "let one checkpoint be taken, and loaded by anyone")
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

func is(v string) bool { return *variant == v }

func (n *node) follow(term uint8) { n.term, n.leader, n.acked = term, false, 0 }

func (n *node) owns(i uint8) bool { return n.leader && n.log[i].term == n.term }

func (n *node) append(cut uint8) {
	n.last++
	n.log[n.last] = entry{n.term, cut}
}

// limit is how far n may run its current window.
func (n *node) limit() uint8 {
	i, full := n.at.index, uint8(*width)
	switch {
	case i == 0:
		return 0
	case n.commit > i:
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
		return uint8(*width)
	case n.at.index == n.last:
		return n.at.count
	}
	return 0
}

func next(s *state, emit search.Emit[state]) {
	var t state
	do := func(format string, a, b, c uint8, fault string) {
		emit(&t, search.Step{Format: format, A: a, B: b, C: c}, fault)
	}
	for i := range uint8(3) {
		n, tn := &s.n[i], &t.n[i]
		for j := range uint8(3) {
			if i == j {
				continue
			}
			p, tp := &s.n[j], &t.n[j]
			mine, theirs := n.log[n.last].term, p.log[p.last].term
			upToDate := mine > theirs || mine == theirs && n.last >= p.last
			if term := max(n.term, p.term) + 1; upToDate && int(term) <= *maxTerm {
				t = *s
				tn.follow(term)
				tp.follow(term)
				tn.leader = true
				if is("any-term") {
					tn.led |= 1 << term
				}
				do("%d is elected by %d for term %d", i, j, term, "")
			}
			if n.leader && p.term <= n.term {
				t = *s
				k := replicate(tn, tp)
				do("%d brings %d up to entry %d", i, j, k, "")
			}
			if is("forwarded") && n.leader && p.leader && p.term > n.term && int(p.last) < *maxLog {
				t = *s
				tn.follow(p.term)
				tp.append(n.earliestCut())
				do("%d proposes a cut at %d, which is forwarded to %d", i, n.earliestCut(), j, "")
			}
		}
		if n.leader && int(n.last) < *maxLog {
			for cut := n.earliestCut(); int(cut) <= *width; cut++ {
				t = *s
				tn.append(cut)
				do("%d proposes entry %d, stopping the last window at %d", i, tn.last, cut, "")
			}
		}
		for k := n.commit + 1; k <= n.acked; k++ {
			if n.owns(k) || is("two-hold") {
				t = *s
				tn.commit = k
				do("%d learns that entry %d is committed", i, k, 0, "")
			}
		}
		w := n.at.index
		if n.at.count < n.limit() {
			t = *s
			tn.at.count++
			t.reached[w] = max(t.reached[w], tn.at.count)
			do("%d runs window %d to %d", i, w, tn.at.count, t.check(w))
		} else if n.commit > w {
			t = *s
			fault := t.apply(tn)
			do("%d applies entry %d", i, w+1, 0, fault)
		}
		if n.leader || w > 0 {
			t = *s
			tn.follow(n.term)
			tn.at = place{}
			do("%d restarts", i, 0, 0, "")
		}
		if !*checkpoints && !is("checkpoint-final") {
			continue
		}
		if c := s.checkpoint; c.index == 0 && n.owns(w) && (n.at.count == n.limit() || n.at.count == 0 && !is("checkpoint-final")) {
			t = *s
			t.checkpoint = n.at
			do("%d checkpoints window %d at %d", i, w, n.at.count, "")
		} else if c.index > w && (n.commit > c.index || n.commit == c.index && c.count == 0 && !is("checkpoint-final")) {
			t = *s
			tn.at = c
			fault := ""
			if is("checkpoint-final") {
				fault = t.apply(tn)
			}
			do("%d loads the checkpoint", i, 0, 0, fault)
		}
	}
}

// replicate sends p the first entry that it lacks, and returns how far the logs now agree.
func replicate(l, p *node) uint8 {
	p.follow(l.term)
	k := uint8(0)
	for k < l.last && p.log[k+1].term == l.log[k+1].term {
		k++
	}
	if k < l.last {
		k++
		clear(p.log[k:])
		p.log[k], p.last = l.log[k], k
	}
	p.commit = max(p.commit, min(l.commit, k))
	if l.owns(k) || is("two-hold") {
		l.acked = max(l.acked, k)
	}
	return k
}

func (s *state) apply(n *node) string {
	w := n.at.index
	e := n.log[w+1]
	if old := s.applied[w+1]; old.term != 0 && old != e {
		return "two different entries were applied at one index"
	}
	if w > 0 && n.at.count != e.cut {
		return "an entry was applied at the wrong instruction count"
	}
	s.applied[w+1], n.at = e, place{index: w + 1}
	return s.check(w)
}

func (s *state) check(w uint8) string {
	if e := s.applied[w+1]; e.term != 0 && s.reached[w] > e.cut {
		return "an instance ran instructions that are not in the history"
	}
	return ""
}

func main() {
	flag.Parse()
	if variants[*variant] == "" {
		flag.Usage()
		os.Exit(2)
	}
	name := fmt.Sprintf("windows/%s (log %d, terms %d, window %d, checkpoints %v)", *variant, *maxLog, *maxTerm, *width, *checkpoints)
	key := func(s *state) uint64 { return search.Symmetric(s.n[:], s.global) }
	if search.Run(name, state{}, key, next) != is("design") {
		os.Exit(1) // the design failed, or a wrong variant went unnoticed
	}
}
