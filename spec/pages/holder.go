package pages

import "slices"

func (s *state) fault(i uint8, want level) {
	request := message{kind: acquire, from: s.threads[i].on, who: i, level: want}
	if s.kernels[request.from].mapping == absent {
		request.kind = fetchMapping
	}
	s.left.Asks--
	s.threads[i].waiting = true
	s.ask(request)
}

func (s *state) ask(request message) {
	if request.from == home {
		s.atHome(home, request)
	} else {
		s.send(request.from, home, request)
	}
}

func (s *state) pinned(on uint8) bool {
	return slices.ContainsFunc(s.threads[:], func(t thread) bool { return t.on == on && t.pinning })
}

// leave hands a thread off. What it asks for on arrival is no different from a guess.
func (s *state) leave(i, to uint8) {
	from := s.threads[i].on
	k, parcel := &s.kernels[from], message{kind: handOff, who: i}
	if from != home && k.page == owned && !s.pinned(from) {
		if s.variant == CarryPage && to != home {
			parcel.bytes, parcel.latest = true, k.latest
			s.send(from, home, message{kind: carried, from: to})
		} else {
			s.send(from, home, message{kind: surrender, bytes: true, latest: k.latest})
		}
		k.demote(absent)
	}
	s.left.Moves--
	s.threads[i].flying = true
	s.send(from, to, parcel)
}

func (k *kernel) demote(keep level) {
	k.page = min(k.page, keep)
	k.latest = k.latest && k.page != absent
}

func (s *state) atHolder(on uint8, m message) {
	k := &s.kernels[on]
	switch m.kind {
	case handOff:
		if s.threads[m.who] = (thread{on: on}); m.bytes {
			k.page, k.latest = owned, m.latest
		}
	case mappingGrant:
		k.mapping = m.level
		s.wake(m.who, false)
	case refusal:
		s.wake(m.who, false)
	case pageGrant:
		if m.bytes {
			k.latest = m.latest
		}
		if m.bytes || k.page != absent || s.variant == TrustHeldGrant {
			k.page = max(k.page, m.level)
		}
		k.mapping = max(k.mapping, m.mapping)
		s.wake(m.who, k.page >= m.level)
	case recallPage:
		k.recall = m
	case recallRange:
		s.giveUp(on, m.change)
	}
}

func (s *state) wake(who uint8, pinning bool) {
	if who != nobody {
		s.threads[who].waiting, s.threads[who].pinning = false, pinning
	}
}

// serveRecall answers a recall of the page, unless it must wait for a pin.
func (s *state) serveRecall(on uint8) {
	k := &s.kernels[on]
	if k.recall.kind == none || k.page != absent && s.pinned(on) {
		return
	}
	bytes := k.page == owned
	s.send(on, home, message{kind: pageRecalled, bytes: bytes, latest: bytes && k.latest, abandoned: k.recall.abandoned})
	k.demote(k.recall.level)
	k.recall = message{}
}

// giveUp serves a recall of the range, whatever is pinned.
func (s *state) giveUp(on uint8, c change) {
	k := &s.kernels[on]
	if c != bringHome {
		k.mapping = absent
	} else if k.page == owned {
		s.send(on, home, message{kind: returnedPage, bytes: true, latest: k.latest})
	}
	if c != protect {
		k.demote(absent)
	}
	s.send(on, home, message{kind: rangeRecalled})
}
