package main

import (
	"cmp"

	"rookery/spec/search"
)

type stepper struct{ *search.Stepper[state] }

func next(of *search.Stepper[state]) {
	x := stepper{of}
	for i := range uint8(3) {
		for j := range uint8(3) {
			if i != j {
				x.elect(i, j)
				x.reach(i, j)
				x.escort(i, j)
			}
		}
		x.lead(i)
		x.run(i)
		if checkpoints || is("checkpoint-final") {
			x.checkpoint(i)
		}
	}
}

func (x stepper) do(format string, a, b, c uint8, fault string) {
	x.Emit(search.Step{Format: format, A: a, B: b, C: c}, fault)
}

// elect has j vote for i.
func (x stepper) elect(i, j uint8) {
	n, p := &x.From.n[i], &x.From.n[j]
	mine, theirs := n.log[n.last].term, p.log[p.last].term
	upToDate := mine > theirs || mine == theirs && n.last >= p.last
	if term := max(n.term, p.term) + 1; upToDate && int(term) <= maxTerm {
		t := &x.Begin().n
		t[i].follow(term)
		t[j].follow(term)
		if t[i].leader = true; is("any-term") {
			t[i].led |= 1 << term
		}
		x.do("%d is elected by %d for term %d", i, j, term, "")
	}
}

// reach has a message of i's come to j, if i leads.
func (x stepper) reach(i, j uint8) {
	n, p := &x.From.n[i], &x.From.n[j]
	if n.leader && p.term <= n.term {
		t := &x.Begin().n
		x.do("%d brings %d up to entry %d", i, j, replicate(&t[i], &t[j]), "")
	}
	if is("forwarded") && n.leader && p.leader && p.term > n.term && int(p.last) < maxLog {
		t := &x.Begin().n
		t[i].follow(p.term)
		t[j].append(n.earliestCut())
		x.do("%d proposes a cut at %d, which is forwarded to %d", i, n.earliestCut(), j, "")
	}
}

func (x stepper) lead(i uint8) {
	n := &x.From.n[i]
	if n.leader && int(n.last) < maxLog {
		for cut := n.earliestCut(); int(cut) <= width; cut++ {
			x.Begin().n[i].append(cut)
			x.do("%d proposes entry %d, stopping the last window at %d", i, n.last+1, cut, "")
		}
	}
	for k := n.commit + 1; k <= n.acked; k++ {
		if n.owns(k) || is("two-hold") {
			t := x.Begin()
			t.n[i].commit = k
			x.do("%d learns that entry %d is committed", i, k, 0, t.show(n, k))
		}
	}
	if is("shown-early") && n.early() {
		x.do("%d shows window %d", i, n.at.index, 0, x.Begin().show(n, n.at.index))
	}
}

// escort has j pass on what i has made in a window that i does not know to be committed.
func (x stepper) escort(i, j uint8) {
	n, p := &x.From.n[i], &x.From.n[j]
	for k := n.commit + 1; k <= n.at.index; k++ {
		if n.owns(k) && p.term == n.term && (p.log[k] == n.log[k] || is("escort-unheld")) {
			x.do("%d passes on what %d has made in window %d", j, i, k, x.Begin().show(n, k))
		}
	}
}

// show makes history of what n has run ahead, up to a window.
func (s *state) show(n *node, last uint8) string {
	for w := n.commit + 1; w <= min(last, n.at.index); w++ {
		if old := s.applied[w]; old.term != 0 && old != n.log[w] {
			return "two different entries were applied at one index"
		}
		count := n.at.count
		if w < n.at.index {
			count = n.log[w+1].cut
		}
		s.applied[w], s.reached[w] = n.log[w], max(s.reached[w], count)
		if fault := cmp.Or(s.overrun(w-1), s.overrun(w)); fault != "" {
			return fault
		}
	}
	return ""
}

// run moves i's copy of the kernel on, or loses it.
func (x stepper) run(i uint8) {
	n := &x.From.n[i]
	w, count := n.at.index, n.at.count+1
	if count <= n.limit() && n.early() {
		x.Begin().n[i].at.count = count
		x.do("%d runs window %d ahead to %d", i, w, count, "")
	} else if count <= n.limit() {
		t := x.Begin()
		t.n[i].at.count, t.reached[w] = count, max(t.reached[w], count)
		x.do("%d runs window %d to %d", i, w, count, t.overrun(w))
	} else if n.commit > w {
		t := x.Begin()
		x.do("%d applies entry %d", i, w+1, 0, t.apply(&t.n[i]))
	} else if ahead && w < n.last && (n.owns(w+1) && (w == 0 || n.owns(w)) || is("heir-ahead") && n.leader) {
		x.Begin().n[i].at = place{index: w + 1}
		x.do("%d applies entry %d ahead", i, w+1, 0, "")
	}
	if n.leader || w > 0 {
		tn := &x.Begin().n[i]
		tn.follow(n.term)
		tn.at = place{}
		x.do("%d restarts", i, 0, 0, "")
	}
}

func (x stepper) checkpoint(i uint8) {
	n, c, final := &x.From.n[i], x.From.checkpoint, is("checkpoint-final")
	if w := n.at.index; c.index == 0 && n.owns(w) && !n.early() && (n.at.count == n.limit() || n.at.count == 0 && !final) {
		x.Begin().checkpoint = n.at
		x.do("%d checkpoints window %d at %d", i, w, n.at.count, "")
	} else if c.index > w && (n.commit > c.index || n.commit == c.index && c.count == 0 && !final) {
		t, fault := x.Begin(), ""
		if t.n[i].at = c; final {
			fault = t.apply(&t.n[i])
		}
		x.do("%d loads the checkpoint", i, 0, 0, fault)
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
	return s.overrun(w)
}

// overrun is the fault of a window that has been run too far.
func (s *state) overrun(w uint8) string {
	if e := s.applied[w+1]; e.term != 0 && s.reached[w] > e.cut {
		return "an instance ran instructions that are not in the history"
	}
	return ""
}
