package main

import "rookery/spec/search"

type stepper = search.Stepper[state]

func (m *model) next(x *stepper) {
	for i := range m.seats {
		m.campaign(x, i)
		m.lead(x, i)
		m.report(x, i)
		if x.From.seats[i].unfed > 0 {
			x.Try(search.Step{Format: "seat %d feeds Raft", A: i}, func(s *state) { s.seats[i].unfed = 0 })
		}
		for t := uint8(1); t <= m.terms; t++ {
			from := &x.From.terms[t]
			if !from.begun || m.seatOf(from.candidate) == i {
				continue
			}
			if !from.won {
				m.vote(x, i, t)
				continue
			}
			for index := uint8(1); index <= from.log.last; index++ {
				m.appendEntry(x, i, t, index)
				m.relay(x, i, position{t, index})
			}
		}
	}
	if m.fans {
		m.fan(x)
	}
	if m.restart && !x.From.restarted {
		last := m.seats - 1
		x.Try(search.Step{Format: "seat %d restarts", A: last}, func(s *state) {
			s.restarted, s.seats[last] = true, seat{journal: s.seats[last].journal}
			if m.variant != "drop-old-log" {
				s.seats[last].old = s.seats[last].journal
			}
		})
		x.Try(search.Step{Format: "seat %d restarts with an empty disk", A: last}, func(s *state) {
			s.restarted, s.wiped, s.seats[last] = true, true, seat{}
		})
	}
	if m.flush && !x.From.flush.begun && x.From.released().index > 0 {
		x.Try(search.Step{Format: "a flush begins"}, func(s *state) { s.flush = flush{begun: true, owed: s.released()} })
	}
}

func (m *model) seatOf(id uint8) uint8 { return min(id, m.seats-1) }

func (m *model) idOf(s *state, i uint8) uint8 {
	if s.restarted && i == m.seats-1 {
		return m.seats
	}
	return i
}

func (m *model) isQuorum(ids idSet, members membership) bool {
	ofOld := (ids &^ (1 << m.seats)).size() > m.seats/2
	ofNew := (ids &^ (1 << (m.seats - 1))).size() > m.seats/2
	return (ofOld || members == newID) && (ofNew || members == oldID)
}

// campaign starts the next term that nobody has used. Two candidates of one term are left to Raft.
func (m *model) campaign(x *stepper, i uint8) {
	t, id := uint8(1), m.idOf(&x.From, i)
	for t <= m.terms && x.From.terms[t].begun {
		t++
	}
	isLearner := id == m.seats && x.From.seats[i].journal.members() == oldID
	likeSeatZero := t == 1 && i > 0 && !(m.restart && i == m.seats-1)
	if t > m.terms || isLearner || likeSeatZero {
		return
	}
	x.Try(search.Step{Format: "seat %d stands in term %d", A: i, B: t}, func(s *state) {
		me := &s.seats[i]
		me.term, me.unfed = t, 0
		s.terms[t] = term{begun: true, candidate: id, votes: 1 << id, log: me.journal}
	})
}

// vote is rule C5.
func (m *model) vote(x *stepper, i, t uint8) {
	me := x.From.seats[i]
	if me.term >= t {
		return
	}
	if m.variant == "feed-late" {
		me.journal.truncate(me.journal.last - me.unfed)
	}
	if m.variant != "vote-unfed" {
		me.unfed = 0
	}
	me.term = t
	x.Try(search.Step{Format: "seat %d is asked for its vote in term %d", A: i, B: t}, func(s *state) {
		s.seats[i] = me
		election := &s.terms[t]
		candidate := m.seatOf(election.candidate)
		stands := s.seats[candidate].term == t && m.idOf(s, candidate) == election.candidate
		if !stands || election.log.end().before(me.journal.at(me.journal.last-me.unfed)) {
			return
		}
		election.votes |= 1 << m.idOf(s, i)
		if m.isQuorum(election.votes, election.log.members()) {
			election.won, election.votes = true, 0
		}
	})
}

// lead has a leader propose (rule C1), change the members, and send mail itself (rule C6).
func (m *model) lead(x *stepper, i uint8) {
	t, id := x.From.seats[i].term, m.idOf(&x.From, i)
	mine := &x.From.terms[t]
	if !mine.won || mine.candidate != id {
		return
	}
	last, members := mine.log.last, mine.log.members()
	for index := mine.released + 1; index <= last; index++ {
		if mine.log.at(index).term == t && m.isQuorum(mine.written[index], members) {
			x.Try(search.Step{Format: "leader %d learns that entry %d is committed", A: i, B: index}, func(s *state) {
				s.terms[t].released = index
			})
		}
	}
	if last == m.log {
		return
	}
	propose := func(what string, members membership) {
		x.Try(search.Step{Format: "leader %d writes entry %d, %s", A: i, B: last + 1, Word: what}, func(s *state) {
			s.seats[i].journal.add(entry{t, members})
			s.terms[t].log = s.seats[i].journal
			s.terms[t].written[last+1] = 1 << id
		})
	}
	propose("a window", members)
	if members == oldID && mine.written[last]&(1<<m.seats) != 0 {
		propose("which begins the joint change", joint)
	}
	if members == joint && mine.log.entries[mine.released].members == joint {
		propose("which ends the joint change", newID)
	}
}

// appendEntry is rule C3.
func (m *model) appendEntry(x *stepper, i, t, index uint8) {
	me, sent := &x.From.seats[i], &x.From.terms[t].log
	current := me.term
	if m.variant == "cached-term" {
		current = me.journal.end().term
	}
	isWindow := sent.entries[index].members == sent.entries[index-1].members
	fast := t == current && isWindow && me.journal.end() == sent.at(index-1)
	if !fast && (t < me.term || !me.journal.holds(sent.at(index-1))) {
		return
	}
	x.Try(search.Step{Format: "seat %d writes entry %d from the leader of term %d", A: i, B: index, C: t}, func(s *state) {
		me := &s.seats[i]
		if fast {
			me.unfed++
		} else {
			me.term, me.unfed = t, 0
		}
		if !me.journal.holds(sent.at(index)) {
			me.journal.truncate(index - 1)
			me.journal.add(sent.entries[index])
		}
		if me.old.end().before(me.journal.end()) {
			me.old = log{}
		}
		s.terms[t].written[index] |= 1 << m.idOf(s, i)
	})
}

// relay is rules C2 and C4, at the last seat of a path. Those before it are any that have written the entry in its term.
func (m *model) relay(x *stepper, i uint8, stamp position) {
	me, sent := &x.From.seats[i], &x.From.terms[stamp.term]
	if !sent.log.holds(stamp) || stamp.index <= sent.released {
		return
	}
	holds := me.journal.holds(stamp)
	switch m.variant {
	case "index-only":
		holds = me.journal.last >= stamp.index
	case "unwritten":
		holds = me.journal.holds(sent.log.at(stamp.index - 1))
	}
	if !holds || me.term != stamp.term && m.variant != "any-term" {
		return
	}
	id := m.idOf(&x.From, i)
	if m.variant == "any-id" {
		id = i
	}
	// The leader chose the path at some time since it wrote the entry.
	for _, then := range sent.log.entries[stamp.index : sent.log.last+1] {
		if m.isPath(sent.written[stamp.index]|1<<id, then.members) {
			step := search.Step{Format: "seat %d passes on the mail of entry %d of term %d", A: i, B: stamp.index, C: stamp.term}
			x.Try(step, func(s *state) { s.terms[stamp.term].released = stamp.index })
			return
		}
	}
}

func (m *model) isPath(ids idSet, members membership) bool {
	switch {
	case m.variant == "one-relay":
		return ids.size() >= 2
	case m.variant == "learner-relays" && members == oldID, m.variant == "half-joint" && members == joint:
		return m.isQuorum(ids, newID)
	}
	return m.isQuorum(ids, members)
}

// report is rule F2.
func (m *model) report(x *stepper, i uint8) {
	me, f := &x.From.seats[i], &x.From.flush
	if !f.begun || f.reported&(1<<i) != 0 || f.reported.size() > m.seats/2 {
		return
	}
	if m.idOf(&x.From, i) == m.seats && me.journal.members() != newID && m.variant != "learner-reports" {
		return
	}
	end := me.journal.end()
	if m.variant == "report-unfed" {
		end = me.journal.at(me.journal.last - me.unfed)
	}
	x.Try(search.Step{Format: "seat %d reports entry %d of term %d", A: i, B: end.index, C: end.term}, func(s *state) {
		s.flush.reported |= 1 << i
		if s.flush.target.before(end) {
			s.flush.target = end
		}
	})
}
