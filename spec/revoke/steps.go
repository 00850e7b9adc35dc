package revoke

import (
	"slices"

	"rookery/spec/search"
)

type stepper = search.Stepper[state]

type model struct{ variant Variant }

func (m model) carries() bool { return m.variant == CarryRight || m.variant == AcknowledgedTransfer }

// next emits every state that can follow x.From.
func (m model) next(x *stepper) {
	s := &x.From
	for i, t := range s.threads {
		m.threadSteps(s, uint8(i), t, x)
	}
	for i := range uint8(revokes) {
		if !s.revokes[i].begun && !(below[i] == capC && s.closedB) {
			x.Try(search.Step{Format: "revoke %d begins", A: i}, func(s *state) { m.beginRevoke(s, i) })
		}
	}
	if !s.closedB {
		x.Try(search.Step{Format: "B is closed"}, func(s *state) { s.closedB = true })
	}
	for from := range uint8(kernels) {
		for to := range uint8(kernels) {
			m.deliveries(s, from, to, x)
		}
	}
	if x.Steps == 0 && s.unfinished() {
		x.Stuck("a revoke or a thread waits for ever")
	}
}

func (m model) threadSteps(s *state, i uint8, t thread, x *stepper) {
	if t.flying || t.waiting {
		return
	}
	for _, c := range [...]set{capB, capC} {
		if (s.usable(t.on)|t.refused|s.closed())&c == 0 && t.on != home {
			x.Try(search.Step{Format: "thread %d on k%d asks for capability %d", A: i, B: t.on, C: uint8(c)}, func(s *state) {
				s.threads[i].waiting = true
				s.send(t.on, home, message{fetch, i, c})
			})
		}
	}
	for to := range uint8(kernels) {
		if to != t.on && s.moved < moves {
			x.Try(search.Step{Format: "thread %d leaves k%d for k%d", A: i, B: t.on, C: to}, func(s *state) { m.leave(s, i, to) })
		}
	}
}

func (m model) leave(s *state, i, to uint8) {
	from, carried := s.threads[i].on, set(0)
	if m.carries() {
		carried = s.grants[from]
	}
	if m.variant == AcknowledgedTransfer {
		s.sending[from]++
	}
	s.moved++
	s.threads[i].flying = true
	s.send(from, to, message{handOff, i, carried})
}

func (m model) beginRevoke(s *state, i uint8) {
	r := &s.revokes[i]
	r.begun = true
	if below[i] == capC && s.marked()&capB != 0 {
		return // B is revoked, so the call fails and promises nothing
	}
	r.owes = below[i]
	if m.variant != OrphanChildren || !s.closedB {
		r.marked = below[i] &^ s.marked()
	}
	for k := uint8(1); k < kernels; k++ {
		if s.listed[k]&r.marked != 0 || m.variant == AcknowledgedTransfer && r.marked != 0 {
			s.listed[k] &^= r.marked
			r.unanswered |= 1 << k
			s.send(home, k, message{recall, i, r.marked})
		}
	}
}

// finishRevokes returns from each that has all its answers, as has any other that marked what it owes.
func (s *state) finishRevokes(v Variant) {
	for i := range s.revokes {
		r := &s.revokes[i]
		if r.begun && r.unanswered == 0 && (r.owes&s.recalling() == 0 || v == ReturnEarly) {
			r.returned = true
		}
	}
}

func (m model) deliveries(s *state, from, to uint8, x *stepper) {
	for place, next := range s.links[from][to] {
		overtakes := m.variant == RecallOvertakes && next.kind == recall || next.kind == arrived // past a recall that is held back
		heldBack := next.kind == recall && s.sending[to] > 0
		if next.kind == none || place > 0 && !overtakes || heldBack {
			continue
		}
		x.Try(search.Step{Format: "%s goes from k%d to k%d", Word: kindNames[next.kind], A: from, B: to}, func(s *state) {
			m.deliver(s, from, to, search.Take(s.links[from][to][:], place))
		})
	}
}

var kindNames = [...]string{
	fetch: "a question", grant: "a grant", granted: "the receipt for a grant", refuse: "a refusal",
	recall: "a recall", recalled: "the answer to a recall", handOff: "a thread", arrived: "the receipt for a thread",
}

func (m model) deliver(s *state, from, to uint8, msg message) {
	switch msg.kind {
	case fetch:
		m.answer(s, from, msg)
	case grant:
		s.grants[to] |= msg.caps
		s.threads[msg.who].waiting = false
		if m.variant == SkipHolder {
			s.send(to, from, message{granted, 0, msg.caps})
		}
	case granted:
		s.listed[from] |= msg.caps
	case refuse:
		s.threads[msg.who].waiting = false
		s.threads[msg.who].refused |= msg.caps
	case recall:
		s.grants[to] &^= msg.caps
		s.send(to, from, message{recalled, msg.who, 0})
	case recalled:
		s.revokes[msg.who].unanswered &^= 1 << from
	case handOff:
		s.grants[to] |= msg.caps
		s.threads[msg.who].on, s.threads[msg.who].flying = to, false
		if m.variant == AcknowledgedTransfer {
			s.send(to, from, message{kind: arrived})
		}
	case arrived:
		s.sending[to]--
	}
}

func (m model) answer(s *state, asker uint8, question message) {
	refused := s.marked()
	if m.variant == GrantWhileRecalling {
		refused &^= s.recalling()
	}
	if question.caps&(refused|s.closed()) != 0 {
		s.send(home, asker, message{refuse, question.who, question.caps})
		return
	}
	if m.variant != SkipHolder {
		s.listed[asker] |= question.caps
	}
	s.send(home, asker, message{grant, question.who, question.caps})
}

func (s *state) send(from, to uint8, m message) { search.Push(s.links[from][to][:], m) }

func (s *state) marked() (caps set) {
	for _, r := range s.revokes {
		caps |= r.marked
	}
	return caps
}

// recalling are the capabilities of which a recall has not been answered.
func (s *state) recalling() (caps set) {
	for _, r := range s.revokes {
		if r.unanswered != 0 {
			caps |= r.marked
		}
	}
	return caps
}

// closed are the capabilities that are mapped no more: a mapping would have kept them open.
func (s *state) closed() set {
	if s.closedB {
		return capB
	}
	return 0
}

// usable is what a thread on a kernel can load through without asking.
func (s *state) usable(kernel uint8) set {
	if kernel == home {
		return (capB | capC) &^ s.marked() &^ s.closed()
	}
	return s.grants[kernel] &^ s.closed()
}

func (s *state) violation() string {
	for _, r := range s.revokes {
		for _, t := range s.threads {
			if r.returned && !t.flying && s.usable(t.on)&r.owes != 0 {
				return "a thread can use a capability whose revoke has returned"
			}
		}
	}
	return ""
}

func (s *state) unfinished() bool {
	return slices.ContainsFunc(s.revokes[:], func(r revoke) bool { return r.begun && !r.returned }) ||
		slices.ContainsFunc(s.threads[:], func(t thread) bool { return t.flying || t.waiting })
}
