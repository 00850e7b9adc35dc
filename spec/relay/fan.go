package main

import "rookery/spec/search"

// With -fan, mail also goes through several backups side by side, and its receiver counts the copies. Those are rules N1 to N4 of
// journal/hop-between-hosts.md. The leader may have left the entry off its own disk, so it counts only by a copy of its own, for which it writes that.

// A tally is the receiver's: how far each seat is known to have written the log of one term.
type tally struct {
	term  uint8
	saved [maxSeats]uint8
}

// fan has a copy arrive, which a backup has passed on at any time since it wrote the entry in that entry's term (N2).
func (m *model) fan(x *stepper) {
	for t := uint8(1); t <= m.terms; t++ {
		sent := &x.From.terms[t]
		for index := sent.fanned + 1; sent.won && index <= sent.log.last; index++ {
			if sent.log.at(index).term == t && m.wasInFan(sent, index, sent.candidate) {
				x.Try(search.Step{Format: "the leader's own copy of the mail of entry %d of term %d arrives", A: index, B: t}, func(s *state) {
					if m.variant != "fan-own-unwritten" {
						s.terms[t].own = max(s.terms[t].own, index)
					}
					m.count(s, m.seatOf(sent.candidate), position{t, index})
				})
			}
			for id := range m.seats + 1 {
				if id != sent.candidate && sent.log.at(index).term == t && sent.written[index]&(1<<id) != 0 && m.wasInFan(sent, index, id) {
					x.Try(search.Step{Format: "id %d's copy of the mail of entry %d of term %d arrives", A: id, B: index, C: t}, func(s *state) {
						m.count(s, m.seatOf(id), position{t, index})
					})
				}
			}
		}
	}
}

// wasInFan is rule N1: at some time since the entry, no change of members was under way and the id was a voter.
func (m *model) wasInFan(sent *term, index, id uint8) bool {
	asFounded := sent.log.entries[index].members == oldID && id != m.seats
	changed := sent.log.entries[sent.released].members == newID && id != m.seats-1
	return asFounded || changed
}

// count is rule N3.
func (m *model) count(s *state, seat uint8, stamp position) {
	t := &s.tally
	switch {
	case m.variant == "fan-any-term":
	case stamp.term < t.term:
		return
	case stamp.term > t.term:
		*t = tally{term: stamp.term}
	}
	var copies uint8
	if m.variant == "fan-counts-leader" || m.variant == "fan-counts-twice" && t.saved[seat] >= stamp.index {
		copies++
	}
	t.saved[seat] = max(t.saved[seat], stamp.index)
	for _, saved := range t.saved {
		if saved >= stamp.index || saved > 0 && m.variant == "fan-any-index" {
			copies++
		}
	}
	if sent := &s.terms[stamp.term]; copies > m.seats/2 {
		sent.fanned, sent.released = stamp.index, max(sent.released, stamp.index)
	}
}

func (m *model) fanViolation(s *state) string {
	for t := uint8(1); t <= m.terms; t++ {
		fanned := position{t, s.terms[t].fanned}
		var copies uint8
		for i := range m.seats {
			if (i != s.terms[t].candidate || s.terms[t].own >= fanned.index) && (s.seats[i].disk().holds(fanned) || s.wiped && i == m.seats-1) {
				copies++
			}
		}
		if fanned.index > 0 && copies <= m.seats/2 {
			return "mail was taken whose entry a majority has only with a leader that may not have written it"
		}
	}
	return ""
}
