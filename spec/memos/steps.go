package main

import (
	"slices"

	"rookery/spec/search"
)

type stepper struct{ *search.Stepper[state] }

func next(of *search.Stepper[state]) {
	x := stepper{of}
	for _, a := range everyone {
		x.settle(a)
		x.fail(a)
		for _, b := range everyone {
			if a.seat() >= b.seat() {
				continue
			}
			x.commit(a, b)
			x.recoverWithout(a, b)
			for _, c := range everyone {
				if b.seat() < c.seat() {
					x.recover(a, b, c)
				}
			}
		}
	}
}

func (x stepper) do(format string, a, b, c who, fault string) {
	for _, w := range everyone {
		if c := x.To.at(w); !c.knows(w) {
			c.names = [seats]uint8{} // they no longer matter
		}
	}
	x.Emit(search.Step{Format: format, A: uint8(a), B: uint8(b), C: uint8(c)}, fault)
}

// commit has a and b commit an entry. In a swap the old voters suffice, as they do for an entry that is committed along with its beginning.
func (x stepper) commit(a, b who) {
	s := &x.From
	if !s.at(a).votes || !s.at(b).votes {
		return
	}
	entry := func() *state {
		t := x.Begin()
		for _, w := range everyone {
			t.at(w).hasAll = w == a || w == b
		}
		return t
	}
	entry()
	x.do("%02d and %02d commit an entry", a, b, 0, "")
	if c := s.incoming; c != nobody {
		t := entry()
		if c.seat() == a.seat() || c.seat() == b.seat() { // the new voters need a quorum too
			t.at(c).hasAll = true
		}
		t.c[c.seat()][0].votes, t.c[c.seat()][1].votes = false, false
		t.voters[c.seat()], t.at(c).votes, t.incoming, t.ready = c.name(), s.ready, nobody, false
		t.latest[c.seat()] = c.name()
		x.do("%02d and %02d end the swap for %02d", a, b, c, "")
		return
	}
	for _, c := range everyone {
		t := entry()
		if s.at(c).votes || !t.admits(c) {
			continue
		}
		if t.incoming, t.ready = c, true; !is("swap-unnoted") {
			t.at(a).note(c)
			t.at(b).note(c)
		}
		x.do("%02d and %02d begin a swap for %02d, which has caught up", a, b, c, "")
	}
	if !s.moved && b.seat() == 1 {
		entry().move(a.name(), b.name())
		x.do("%02d and %02d cover seat 2, and it moves", a, b, 0, "")
		if is("stayers-by-ear") {
			entry().move(3-a.name(), b.name())
			x.do("%02d and %02d cover seat 2, and it moves in the name of another", a, b, 0, "")
		}
	}
}

// admits counts a claimant that is not the latest against the bound.
func (s *state) admits(w who) bool {
	if s.latest[w.seat()] != w.name() {
		s.rivals++
	}
	return int(s.rivals) <= maxRivals
}

// move takes the names for the seats that stay.
func (s *state) move(first, second uint8) {
	s.moved, s.voters[2], s.latest[2], s.c[2] = true, departed, heir, [2]claimant{}
	for _, w := range everyone[:4] {
		s.at(w).names[2] = s.nameOf(2)
	}
	s.c[2][heir-1].names = [seats]uint8{first, second, heir}
	if is("any-heir") {
		s.c[2][2-heir].names = [seats]uint8{first, second, 3 - heir}
	}
}

func (s *state) nameOf(seat int) uint8 {
	switch {
	case s.voters[seat] != departed:
		return s.voters[seat]
	case is("any-heir"):
		return anybody
	}
	return heir
}

// settle has a voter learn of the configuration, which is in its log.
func (x stepper) settle(a who) {
	s := &x.From
	if !s.at(a).votes || s.incoming != nobody && !is("settles-early") {
		return
	}
	c := x.Begin().at(a)
	for seat := range c.names {
		c.names[seat] = s.nameOf(seat)
	}
	if c.hasAll = true; s.incoming != nobody {
		c.names[s.incoming.seat()] = s.incoming.name()
	}
	x.do("%02d is settled", a, 0, 0, "")
}

func (s *state) leave(a who) { s.at(a).votes, s.ready = false, s.ready && s.incoming != a }

func (x stepper) fail(a who) {
	x.Begin().leave(a)
	x.do("%02d restarts", a, 0, 0, "")
	t := x.Begin()
	t.leave(a)
	if t.at(a).hasAll = false; !is("no-mark") {
		t.at(a).names = [seats]uint8{}
	}
	x.do("%02d restarts with an old disk", a, 0, 0, "")
}

// fence reports whether the greatest log has all that is committed.
func (s *state) fence(round ...who) (hasAll bool) {
	for _, a := range round {
		s.leave(a)
		hasAll = hasAll || s.at(a).hasAll
		for _, b := range round {
			if !is("fence-unnoted") {
				s.at(a).note(b)
			}
		}
	}
	return hasAll
}

// found begins an epoch. Its seats get the log as they settle or commit, and the winner has it.
func (s *state) found(round ...who) {
	s.voters, s.incoming, s.ready = [seats]uint8{}, nobody, false
	for _, a := range everyone {
		if s.at(a).votes = slices.Contains(round, a); s.at(a).votes {
			s.voters[a.seat()], s.latest[a.seat()] = a.name(), a.name()
		}
	}
}

func (x stepper) recover(a, b, c who) {
	strangers := slices.DeleteFunc([]who{a, b, c}, func(w who) bool { return x.From.latest[w.seat()] == w.name() })
	if t := x.Begin(); len(strangers) <= 1 && t.admits(a) && t.admits(b) && t.admits(c) && t.fence(a, b, c) {
		t.found(a, b, c)
		x.do("%02d, %02d and %02d recover", a, b, c, "")
	}
}

func (x stepper) recoverWithout(a, b who) {
	p, q := x.From.at(a), x.From.at(b)
	if !p.knows(a) || !q.knows(b) || (!p.knows(b) || !q.knows(a)) && !is("own-word") {
		return
	}
	t, fault, left := x.Begin(), "", 0
	if !t.fence(a, b) {
		fault = "a committed entry is lost"
	}
	for _, w := range everyone {
		if t.at(w).votes {
			left++
		}
	}
	if left > seats/2 {
		fault = "the old epoch can still commit: two histories"
	}
	t.found(a, b)
	x.do("%02d and %02d recover without the third", a, b, 0, fault)
}
