package main

import "rookery/spec/search"

type stepper struct{ *search.Stepper[state] }

func next(of *search.Stepper[state]) {
	x := stepper{of}
	for i := range uint8(3) {
		for j := range uint8(3) {
			if i != j {
				x.elect(i, j)
				x.replicate(i, j)
			}
		}
		x.lead(i)
		x.fail(i)
	}
	x.recover()
	for i := range uint8(3) {
		x.recoverWithout(i)
	}
}

func (x stepper) do(format string, a, b uint8, fault string) {
	x.Emit(search.Step{Format: format, A: a, B: b}, fault)
}

func (s *seat) follow(term uint8) {
	if term > s.term {
		s.term, s.leads, s.match, s.written = term, false, 0, s.log.last
	}
}

func (t *state) commit(l log) string {
	if l.has(t.committed) {
		t.committed = l
	} else if !t.committed.has(l) {
		return "two different entries were committed at one index"
	}
	return ""
}

func (t *state) appoint(i uint8) string {
	t.s[i].leads, t.newest = true, max(t.newest, t.s[i].term)
	if !t.s[i].log.has(t.committed) {
		return "a new leader lacks a committed entry"
	}
	return ""
}

// elect has j vote for i.
func (x stepper) elect(i, j uint8) {
	n, p := x.From.s[i], x.From.s[j]
	term := max(n.term, p.term) + 1
	if n.outside || p.outside || int(term) > maxTerm || !n.log.atLeast(&p.log) {
		return
	}
	n.follow(term)
	p.follow(term)
	t := x.Begin()
	t.s[i], t.s[j] = n, p
	x.do("%d is elected by %d", i, j, t.appoint(i))
}

// replicate sends j the first entry that it lacks. A seat that has restarted must hold all of the log, and can be let in
// only by a leader that has a quorum.
func (x stepper) replicate(i, j uint8) {
	n, p, third := &x.From.s[i], &x.From.s[j], &x.From.s[3-i-j]
	if !n.leads || p.term > n.term {
		return
	}
	if p.outside {
		if !third.outside && third.term == n.term && third.log.has(n.log) && n.written == n.log.last {
			x.Begin().s[j] = seat{log: n.log, written: n.log.last, term: n.term, match: n.log.last}
			x.do("%d lets %d in again", i, j, "")
		}
		return
	}
	q := &x.Begin().s[j]
	q.follow(n.term)
	sent := n.log
	sent.cut(min(q.match+1, sent.last))
	if !q.log.has(sent) {
		q.log = sent
	}
	q.match, q.written = sent.last, q.log.last
	x.do("%d brings %d up by one entry", i, j, "")
}

func (x stepper) lead(i uint8) {
	n := &x.From.s[i]
	if !n.leads {
		return
	}
	if int(n.log.last) < maxLog {
		l := &x.Begin().s[i]
		l.log.add(n.term)
		if i != 0 {
			l.written = l.log.last
		}
		x.do("%d proposes entry %d", i, l.log.last, "")
	}
	if n.written < n.log.last {
		x.Begin().s[i].written = n.log.last
		x.do("%d writes its log up to %d", i, n.log.last, "")
	}
	for k := uint8(1); k <= n.log.last; k++ {
		copies := 0
		for j, p := range x.From.s {
			own := uint8(j) == i && (n.written >= k || is("counts-itself"))
			if own || uint8(j) != i && p.term == n.term && p.match >= k {
				copies++
			}
		}
		if prefix := n.log; copies >= 2 && n.log.terms[k-1] == n.term {
			prefix.cut(k)
			x.do("%d learns that entry %d is committed", i, k, x.Begin().commit(prefix))
		}
	}
}

// fail restarts a seat, perhaps with an empty disk. Only one disk is bad at a time.
func (x stepper) fail(i uint8) {
	p := x.From.s[i]
	p.log.cut(p.written)
	x.Begin().s[i] = seat{log: p.log, written: p.written, outside: true, bad: p.bad}
	x.do("%d restarts", i, 0, "")
	if s := &x.From.s; !s[0].bad && !s[1].bad && !s[2].bad {
		x.Begin().s[i] = seat{outside: true, bad: true}
		x.do("%d restarts with an empty disk", i, 0, "")
	}
}

// recover starts a new epoch, which here is one more term, from the greatest log. The winner's first entry is
// committed in the same step, and so are the others let in.
func (x stepper) recover() {
	seats, term, outside := x.From.s, x.From.newest, 0
	for _, s := range seats {
		if s.outside {
			outside++
		}
	}
	if outside < 2 || int(term) >= maxTerm {
		return
	}
	best := 0
	for i := range seats {
		if !seats[best].log.atLeast(&seats[i].log) {
			best = i
		}
	}
	t := x.Begin()
	for i := range t.s {
		t.s[i] = seat{log: seats[best].log, written: seats[best].log.last, term: term + 1}
	}
	x.do("%d wins a recovery for term %d", uint8(best), term+1, t.appoint(uint8(best)))
}

// recoverWithout is recover for two seats that are sure of their disks, as ../memos has it. The third stays as it is.
func (x stepper) recoverWithout(absent uint8) {
	t, a, b := x.Begin(), (absent+1)%3, (absent+2)%3
	p, q := &t.s[a], &t.s[b]
	if p.bad || q.bad || int(t.newest) >= maxTerm {
		return
	}
	if !p.log.atLeast(&q.log) {
		a = b
	}
	*p = seat{log: t.s[a].log, written: t.s[a].log.last, term: t.newest + 1}
	*q = *p
	t.s[absent].leads, t.s[absent].outside = false, true // it has no quorum, and its id is in no later one
	x.do("%d wins a recovery without %d", a, absent, t.appoint(a))
}
