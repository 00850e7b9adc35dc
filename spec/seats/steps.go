package main

import "rookery/spec/search"

type stepper struct{ *search.Stepper[state] }

func next(of *search.Stepper[state]) {
	x := stepper{of}
	for a := range uint8(hosts) {
		for b := range uint8(hosts) {
			x.commit(a, b)
			x.catchUp(a, b)
		}
		x.fail(a)
		x.learn(a)
	}
	for version := range x.From.latest + 1 {
		x.recover(version)
	}
	x.change()
}

func (x stepper) do(format string, a, b, c uint8, fault string) {
	x.Emit(search.Step{Format: format, A: a, B: b, C: c}, fault)
}

// commit has a and b commit an entry, which may admit a learner, or swap one that has caught up for its seat's old id.
func (x stepper) commit(a, b uint8) {
	s := &x.From
	if a >= b || !s.talk(a, b) || !s.h[a].votes || !s.h[b].votes || int(s.committed) == maxLog {
		return
	}
	entry := func() (t *state, fault string) {
		t = x.Begin()
		if max(t.h[a].log, t.h[b].log) < t.committed {
			fault = "a committed entry is lost"
		}
		t.committed++
		t.h[a].log, t.h[b].log = t.committed, t.committed
		if l := t.view(a); t.h[a].version == t.latest && l.vacant != none && l.vacant != s.seat(a) && l.vacant != s.seat(b) {
			t.proven = true
		}
		return t, fault
	}
	_, fault := entry()
	x.do("%d and %d commit an entry", a, b, 0, fault)
	for c := range uint8(hosts) {
		if !s.talk(a, c) && !s.talk(b, c) || s.seat(c) == s.seat(a) || s.seat(c) == s.seat(b) || s.h[c].votes {
			continue
		}
		t, fault := entry()
		if joiner := &t.h[c]; joiner.admitted == 0 {
			joiner.admitted = t.committed
			x.do("%d and %d admit %d as a learner", a, b, c, fault)
		} else if joiner.log >= joiner.admitted {
			t.h[t.voter[s.seat(c)]].votes = false
			t.voter[s.seat(c)], joiner.votes, joiner.admitted = c, true, 0
			x.do("%d and %d make %d a voter", a, b, c, fault)
		}
	}
}

func (x stepper) catchUp(from, to uint8) {
	s := &x.From
	if s.talk(from, to) && s.h[from].votes && s.h[from].log > s.h[to].log && (s.h[to].votes || s.h[to].admitted > 0) {
		h := &x.Begin().h[to]
		h.log = s.h[from].log
		h.doubt = h.doubt && h.log < h.admitted
		x.do("%d catches up with %d", to, from, 0, "")
	}
}

func (x stepper) fail(a uint8) {
	s := &x.From
	if s.h[a].votes || s.h[a].admitted > 0 {
		h := &x.Begin().h[a]
		h.votes, h.admitted = false, 0
		x.do("%d restarts", a, 0, 0, "")
	}
	if int(s.wipes) < maxWipes {
		t := x.Begin()
		t.h[a], t.wipes = host{version: s.h[a].version, doubt: true}, s.wipes+1
		x.do("%d restarts with an empty disk", a, 0, 0, "")
	}
}

func (x stepper) learn(a uint8) {
	s := &x.From
	for version := s.h[a].version + 1; version <= s.latest; version++ {
		t := x.Begin()
		h, old, l := &t.h[a], s.view(a), &s.layouts[version]
		h.version = version
		was, seat := old.seatOf(a), l.seatOf(a)
		moved := seat == none || was != seat || old.since[seat] != l.since[seat]
		if moved { // a vacant seat is only silent, and votes again if the plan is given up
			h.votes, h.admitted = false, 0
		}
		if moved && seat != none && !(is("old-files") && h.log > 0) {
			h.log, h.doubt = 0, !l.covered[seat]
		}
		x.do("%d learns of version %d", a, version, 0, "")
	}
}

// recover starts a new epoch, which needs the holder of every seat.
func (x stepper) recover(version uint8) {
	s := &x.From
	holders := s.layouts[version].holder
	if !s.talk(holders[0], holders[1]) || !s.talk(holders[0], holders[2]) || s.h[holders[0]].version != version {
		return
	}
	t := x.Begin()
	var best, bad uint8
	for _, h := range holders {
		if best = max(best, s.h[h].log); s.h[h].doubt {
			bad++
		}
	}
	if bad > seats/2 {
		if s.wipes == 0 || s.wipes+s.losses == 1 {
			x.do("a recovery in version %d is refused", version, 0, 0, "the chip has made too many bad disks itself")
		}
		return
	}
	for h := range t.h {
		t.h[h].votes, t.h[h].admitted = false, 0
	}
	for _, h := range holders {
		t.h[h] = host{version: s.h[h].version, log: best, votes: true}
	}
	t.voter = holders
	if best < s.committed {
		x.do("they recover in version %d", version, 0, 0, "a committed entry is lost")
	} else {
		x.do("they recover in version %d", version, 0, 0, "")
	}
}

// change has a census permit a change, or decides the one that it has permitted.
func (x stepper) change() {
	s := &x.From
	if s.pending {
		t := x.Begin()
		t.latest++
		t.layouts[t.latest], t.next, t.pending, t.nextIsLoss, t.proven = s.next, layout{}, false, false, false
		if s.nextIsLoss {
			t.losses++
		}
		x.do("version %d is decided", t.latest, 0, 0, "")
	}
	if s.pending || int(s.latest) == maxVersions {
		return
	}
	now := s.layouts[s.latest]
	permit := func(what string, seat uint8, l layout, isLoss bool) {
		t := x.Begin()
		t.next, t.pending, t.nextIsLoss = l, true, isLoss
		x.Emit(search.Step{Format: "a census permits %s of seat %d", A: seat, Word: what}, "")
	}
	move := func(seat uint8, covered bool) layout {
		l := now
		l.holder[seat], l.since[seat], l.covered[seat], l.vacant = now.spare(), s.latest+1, covered, none
		return l
	}
	if now.vacant != none {
		cancelled := now
		cancelled.vacant = none
		permit("an end to the plan", now.vacant, cancelled, false)
		if s.proven || is("unproven") {
			permit("the planned move", now.vacant, move(now.vacant, true), false)
		}
		return
	}
	sound := func(seat uint8) bool {
		h := s.h[now.holder[seat%seats]]
		return h.version == s.latest && !h.doubt
	}
	for seat := range uint8(seats) {
		others := sound(seat+1) && sound(seat+2)
		if others || is("no-census") {
			permit("the loss", seat, move(seat, false), true)
		}
		if planned := now; others && is("one-step") {
			permit("a move", seat, move(seat, false), false)
		} else if others {
			planned.vacant = seat
			permit("a plan", seat, planned, false)
		}
	}
}
