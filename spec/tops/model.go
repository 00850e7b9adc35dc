// Package tops is an exhaustive model of the time of a folder such as /tmp (internal/kernel/fs/directory.go and announce.go).
//
// One name is changed again and again at its shard. Before each change the shard has reported to the folder's home, or else announces it.
// Others look at the time, list the shard, or use a grant of the name. Each link keeps its order.
//
// Safety: once a call has made or seen a change, by the time or by the name, no later call misses it.
//
// Not modelled: loans (spec/names), grants of the attributes, and a stat that does without a blocked shard.
package tops

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// ListAtOnce lists the shard while a change is under way.
	ListAtOnce
	// AnnounceBesideRecall does not wait for the name's grant to be back.
	AnnounceBesideRecall
	// AnnouncementIsReport lets the next change go untold.
	AnnouncementIsReport
	// PollEndsBusyReport has the home forget a shard that has a change under way.
	PollEndsBusyReport
)

const mostChanges = 3

type stage uint8

const (
	idle stage = iota
	claimed
	asking
	answered
)

type kind uint8

const (
	none kind = iota
	report
	announcement
	poll
	pollOfBusy
)

// A message is a request, or its answer. A time is the number of changes so far.
type message struct {
	kind kind
	time uint8
}

type link [2]message

func (l *link) put(m message) {
	if l[0].kind == none {
		l[0] = m
	} else {
		l[1] = m
	}
}

func (l *link) take() (m message) {
	m, *l = l[0], link{l[1]}
	return m
}

type state struct {
	// At the shard. untold is the time of the last change that was not announced.
	stage             stage
	made, untold      uint8
	reported, granted bool
	// At the home. A stat that is polling must find at least due.
	time, due         uint8
	changing, polling bool

	toHome, toShard link
	seen            uint8
	missed          bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.missed {
		return "a call misses a change that an earlier one has seen"
	}
	return ""
}

func (s *state) see(time, due uint8) { s.seen, s.missed = max(s.seen, time), time < due }

func (v Variant) next(x *search.Stepper[state]) {
	from := x.From
	when := func(possible bool, format string, act func(*state)) {
		if possible {
			x.Try(search.Step{Format: format}, act)
		}
	}
	ask := func(k kind) func(*state) {
		return func(s *state) {
			s.stage = asking
			s.toHome.put(message{k, s.made + 1})
		}
	}
	when(from.stage == idle && from.made < mostChanges, "a change claims the name", func(s *state) { s.stage = claimed })
	when(from.stage != idle && from.granted, "the grant is recalled", func(s *state) { s.granted = false })
	when(from.stage == claimed && !from.reported, "the shard reports", ask(report))
	when(from.stage == claimed && !from.reported && (!from.granted || v == AnnounceBesideRecall), "the shard announces", ask(announcement))
	when(!from.granted && (from.stage == answered || from.stage == claimed && from.reported), "the name changes", func(s *state) {
		if s.made++; s.stage == claimed {
			s.untold = s.made
		}
		s.stage = idle
		s.see(s.made, 0)
	})
	when(from.stage == idle, "the name is granted", func(s *state) { s.granted = true })
	when(from.granted || from.stage == idle || v == ListAtOnce, "the name is seen", func(s *state) { s.see(s.made, s.seen) })
	when(!from.changing, "a stat needs no poll", func(s *state) { s.see(s.time, s.seen) })
	when(from.changing && !from.polling, "a stat polls", func(s *state) {
		s.polling, s.due = true, s.seen
		s.toShard.put(message{kind: poll})
	})
	when(from.toHome[0].kind != none, "the home receives", (*state).receiveAtHome)
	when(from.toShard[0].kind != none, "the shard receives", v.receiveAtShard)
}

func (s *state) receiveAtHome() {
	switch m := s.toHome.take(); m.kind {
	case report:
		s.changing = true
		s.toShard.put(m)
	case announcement:
		s.time = m.time
		s.toShard.put(m)
	default:
		s.time, s.changing, s.polling = max(s.time, m.time), m.kind == pollOfBusy, false
		s.see(s.time, s.due)
	}
}

func (v Variant) receiveAtShard(s *state) {
	switch m := s.toShard.take(); {
	case m.kind == report:
		s.stage, s.reported = claimed, true
	case m.kind == announcement:
		s.stage, s.reported = answered, v == AnnouncementIsReport
	case s.stage != idle && v != PollEndsBusyReport:
		s.toHome.put(message{pollOfBusy, s.untold})
	default:
		s.reported = s.reported && s.stage != idle
		s.toHome.put(message{poll, s.untold})
	}
}
