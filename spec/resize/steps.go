package main

import "rookery/spec/search"

type stepper struct{ *search.Stepper[state] }

func next(of *search.Stepper[state]) {
	x := stepper{of}
	for version := range x.From.latest + 1 {
		present, voting := x.From.attendance(version)
		for quorum := voting; quorum != 0; quorum = (quorum - 1) & voting {
			x.commit(version, quorum, present&^voting)
		}
		x.recover(version, present)
	}
	for i := range uint8(seats) {
		x.fail(i)
		x.learn(i)
	}
	x.change()
}

// attendance returns the seats that take part in a version, and those of them that vote.
func (s *state) attendance(version uint8) (present, voting set) {
	l := &s.layouts[version]
	for i, at := range s.at {
		if at.version == version && (l.held &^ l.vacant).has(uint8(i)) {
			if present |= 1 << i; at.votes {
				voting |= 1 << i
			}
		}
	}
	return present, voting
}

// furthest is the longest log among some seats.
func (s *state) furthest(among set) (log uint8) {
	for i, at := range s.at {
		if among.has(uint8(i)) {
			log = max(log, at.log)
		}
	}
	return log
}

func (s *state) lossAmong(some set) string {
	if s.furthest(some) < s.committed {
		return "a committed entry is lost"
	}
	return ""
}

// commit has a quorum commit an entry. That may make the voters what the layout wants, or give a seat that has none its vote.
func (x stepper) commit(version uint8, quorum, joining set) {
	s := &x.From
	if !quorum.isMostOf(s.voters) || int(s.committed) == maxLog {
		return
	}
	l := &s.layouts[version]
	entry := func(format string, voters, joiner set) {
		t := x.Begin()
		t.committed, t.voters = s.committed+1, voters
		for i := range uint8(seats) {
			if (quorum | joiner).has(i) {
				t.at[i] = seat{version: version, log: t.committed, votes: true}
			}
		}
		if version == s.latest && l.planned != 0 && quorum == l.held&^l.vacant && (voters == l.held|l.planned || is("no-phantoms")) {
			t.proven = true
		}
		x.Emit(search.Step{Format: format, A: uint8(quorum), B: uint8(voters), C: uint8(joiner)}, s.lossAmong(quorum))
	}
	entry("seats %05b commit an entry", s.voters, 0)
	if wanted := l.held | l.planned; wanted != s.voters && quorum.isMostOf(wanted) {
		entry("seats %05b make the voters %05b", wanted, 0)
	}
	for i := range uint8(seats) {
		if (joining & s.voters).has(i) {
			entry("seats %05b of %05b let %05b catch up and vote", s.voters, 1<<i)
		}
	}
}

// recover starts a new epoch, which needs every seat but those that are vacant. They count as bad disks.
func (x stepper) recover(version uint8, present set) {
	s := &x.From
	l := &s.layouts[version]
	if present != l.held&^l.vacant || l.widens() && !is("recovers-widening") {
		return
	}
	t, bad := x.Begin(), l.vacant
	for i, at := range s.at {
		if t.at[i].votes = false; present.has(uint8(i)) {
			if t.at[i] = (seat{version: version, log: s.furthest(present), votes: true}); at.doubt {
				bad |= 1 << i
			}
		}
	}
	switch t.voters = l.held; {
	case !bad.isMostOf(l.held):
		x.Emit(search.Step{Format: "they recover in version %d", A: version}, s.lossAmong(present))
	case l.vacant == 0 && int(s.wipes) <= l.held.len()/2:
		x.Emit(search.Step{Format: "a recovery in version %d is refused", A: version}, "the chip has made too many bad disks itself")
	}
}

func (x stepper) fail(i uint8) {
	s := &x.From
	if s.at[i].votes {
		x.Begin().at[i].votes = false
		x.Emit(search.Step{Format: "%d restarts", A: i}, "")
	}
	if int(s.wipes) < maxWipes {
		t := x.Begin()
		t.at[i], t.wipes = seat{version: s.at[i].version, doubt: true}, s.wipes+1
		x.Emit(search.Step{Format: "%d restarts with an empty disk", A: i}, "")
	}
}

func (x stepper) learn(i uint8) {
	s := &x.From
	for version := s.at[i].version + 1; version <= s.latest; version++ {
		at := &x.Begin().at[i]
		if s.layouts[version].since[i] != s.layouts[at.version].since[i] {
			*at = seat{} // an empty disk, which counts as good
		}
		at.version = version
		x.Emit(search.Step{Format: "%d learns of version %d", A: i, B: version}, "")
	}
}

func (x stepper) change() {
	s := &x.From
	if int(s.latest) == maxVersions {
		return
	}
	now := s.layouts[s.latest]
	decide := func(what string, l layout) {
		t := x.Begin()
		t.latest++
		t.layouts[t.latest], t.proven = l, false
		x.Emit(search.Step{Format: "%s is decided, as version %d", A: t.latest, Word: what}, "")
	}
	plan := func(what string, planned, renewed, vacant set) {
		if is("none-vacant") {
			vacant = 0
		}
		decide(what, layout{now.held, planned, vacant, renewed, now.since})
	}
	const extra, last = wide &^ narrow, 1 << (seats - 1)
	switch {
	case now.planned != 0:
		decide("an end to the plan", layout{held: now.held, since: now.since})
		finished := layout{held: now.planned, since: now.since}
		for i := range uint8(seats) {
			if now.renewed.has(i) {
				finished.since[i] = s.latest + 1
			}
		}
		if s.proven || is("unproven") {
			decide("the planned change", finished)
		}
	case now.held == narrow:
		plan("a plan to widen", wide, extra, 0)
	default:
		plan("a plan to narrow", narrow, extra, extra)
		plan("a plan to narrow and move", narrow, extra|own, own|last)
	}
}
