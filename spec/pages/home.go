package pages

func (s *state) atHome(from uint8, m message) {
	own := &s.kernels[home]
	if m.bytes && !(m.abandoned && s.variant == DropAbandonedPage) {
		own.latest = m.latest
	}
	switch m.kind {
	case fetchMapping:
		s.fetchMapping(m)
	case acquire:
		s.acquire(m)
	case pageRecalled:
		if !m.abandoned {
			s.unanswered &^= 1 << from
		}
	case rangeRecalled:
		s.fence &^= 1 << from
	case surrender:
		s.holders &^= 1 << from
		s.exclusive, own.page = false, owned
	case carried:
		s.holders = 1 << m.from
	}
}

// fetchMapping sends the mapping, and becomes a request for the page if that is allowed.
func (s *state) fetchMapping(r message) {
	mapping := s.kernels[home].mapping
	switch {
	case s.change != unchanging && s.variant != MapDuringChange:
		s.parked.push(r)
		return
	case mapping == absent:
		s.send(home, r.from, message{kind: refusal, who: r.who})
		return
	}
	s.mappers |= 1 << r.from
	if mapping < r.level {
		s.send(home, r.from, message{kind: mappingGrant, who: r.who, level: mapping})
		return
	}
	if s.variant == MappingWaitsForPage {
		r.mapping = mapping
	} else {
		s.send(home, r.from, message{kind: mappingGrant, who: nobody, level: mapping})
	}
	r.kind = acquire
	s.acquire(r)
}

func (s *state) acquire(r message) {
	switch {
	case s.change != unchanging && s.change != protect && s.variant != NoFence:
		s.parked.push(r)
	case r.who != nobody || s.line[0].kind == none: // a guess is not worth a place in a queue
		s.line.push(r)
	}
}

// recallConflicts reports whether no other kernel is left with a copy that conflicts with r.
func (s *state) recallConflicts(r message) bool {
	var others set
	if r.level == owned || s.exclusive {
		others = s.holders &^ (1 << r.from)
	}
	if others != 0 && !s.recalling {
		s.recalling, s.unanswered = true, others
		s.sendAll(others, message{kind: recallPage, level: owned - r.level})
	}
	if s.unanswered != 0 {
		return false
	}
	if s.recalling = false; others != 0 {
		if r.level == owned {
			s.holders &^= others
		}
		s.exclusive, s.kernels[home].page = false, max(s.kernels[home].page, shared)
	}
	return true
}

func (s *state) sendAll(to set, m message) {
	for k := uint8(1); k < kernels; k++ {
		if to.has(k) {
			s.send(home, k, m)
		}
	}
}

// grant answers r, unless the home's own copy is pinned.
func (s *state) grant(r message) bool {
	own, keep := &s.kernels[home], owned-r.level
	if r.from == home {
		own.page = max(own.page, r.level)
		s.wake(r.who, true)
		return true
	}
	if own.page > keep && s.pinned(home) {
		return false
	}
	bytes := !s.holders.has(r.from)
	s.send(home, r.from, message{kind: pageGrant, who: r.who, level: r.level, mapping: r.mapping, bytes: bytes, latest: bytes && own.latest})
	own.demote(keep)
	s.holders |= 1 << r.from
	s.exclusive = s.exclusive || r.level == owned
	return true
}

// reclaim begins a change: it abandons the page's line, and recalls the range from all holders at once.
func (s *state) reclaim(c change) {
	s.left.Changes--
	s.change = c
	if c != bringHome {
		s.fence = s.mappers
	}
	if c != protect {
		if s.variant != OnlyMappingHolders || c == bringHome {
			s.fence |= s.holders
		}
		s.abandon()
	}
	s.sendAll(s.fence, message{kind: recallRange, change: c})
}

func (s *state) abandon() {
	if s.variant != ForgetAbandoned {
		s.parked = s.line
	}
	s.line, s.holders, s.unanswered, s.recalling = queue{}, 0, 0, false
	mark := func(m *message) { m.abandoned = m.kind == recallPage || m.kind == pageRecalled }
	s.eachMessage(mark)
	for k := range s.kernels {
		mark(&s.kernels[k].recall)
	}
}

// finishChange applies the change, which then returns, and starts the requests that waited.
func (s *state) finishChange() {
	own := &s.kernels[home]
	if s.change != protect {
		s.holders, s.exclusive, own.page = 0, false, owned
	}
	if s.change != bringHome {
		s.mappers, own.mapping = 0, [...]level{unmap: absent, replace: owned, protect: shared}[s.change]
	}
	if s.change == unmap || s.change == replace {
		s.write(home) // zeros
	}
	parked := s.parked
	s.change, s.parked = unchanging, queue{}
	for _, r := range parked {
		s.atHome(r.from, r)
	}
}
