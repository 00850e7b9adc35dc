package pages

func (s *state) atHome(from uint8, m message) {
	own := &s.kernels[home]
	if m.bytes && !(m.abandoned && s.variant == DropAbandonedPage) {
		own.latest = m.latest
	}
	if m.ended != unborrowed {
		s.takeBack(m.ended)
		m.ended = unborrowed
		defer s.unpark()
	}
	switch m.kind {
	case stepIntoReserve:
		s.lendReserve(m)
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
		s.surrendered(from, m)
	case handOver: // its owner had surrendered the page
		s.send(home, m.from, message{kind: pageGrant, who: m.who, level: owned, ownerEpoch: m.next, bytes: true, latest: own.latest})
		own.latest = false
	case carried:
		s.holders = 1 << m.from
	case edit:
		s.edit(m)
	case askOffer:
		s.offer(m)
	case withdrawOffer:
		s.withdrawOffer(m)
	case takenUp:
		s.takenUp(from, m)
	case remoteAtomic:
		s.remoteAtomic(m)
	case sleep, wake:
		s.futex(m)
	}
}

// surrendered takes a page back, or passes it on to where its thread has gone.
func (s *state) surrendered(from uint8, m message) {
	if m.ownerEpoch != s.ownerEpoch && s.variant != TrustAnySurrender {
		return
	}
	s.holders, s.passers = s.holders&^(1<<from), 0
	if m.from != home && s.line[0].kind == none && !s.fenced() {
		s.deliver(m.from, m.consigned)
	} else {
		s.exclusive, s.kernels[home].page = false, owned
	}
}

// sendOwn sends the home's own page after a thread that leaves, if nobody has asked for it.
func (s *state) sendOwn(to uint8) {
	if s.line[0].kind == none && (!s.fenced() || s.variant == ConsignPastFence) {
		s.deliver(to, true)
	}
}

// deliver grants the page to a kernel that has not asked.
func (s *state) deliver(to uint8, withMapping bool) {
	own := &s.kernels[home]
	if withMapping && (own.mapping != absent || s.reserved && s.variant == ConsignReserve) && !s.mappers.has(to) && (!s.busy() || s.variant == ConsignDuringChange) {
		s.mappers |= 1 << to
		s.countGrant(to, message{kind: mappingGrant, who: nobody, level: own.mapping})
	}
	s.countGrant(to, message{kind: pageGrant, who: nobody, level: owned, ownerEpoch: s.newOwnerEpoch(to), bytes: true, latest: own.latest})
	own.page, own.latest = absent, false
}

// busy reports whether some task has its turn on the arena.
func (s *state) busy() bool { return s.change != unchanging || s.withdrawing }

func (s *state) fenced() bool { return s.raised && s.change != protect }

func (s *state) countGrant(to uint8, grant message) {
	s.granted[to]++
	s.send(home, to, grant)
}

// fetchMapping sends the mapping, and becomes a request for the page if that is allowed.
func (s *state) fetchMapping(r message) {
	mapping := s.kernels[home].mapping
	switch {
	case s.busy() && s.variant != MapDuringChange, s.variant != MapWhileLent && s.callIn():
		s.parked.push(r)
		return
	case mapping == absent && !s.reserved:
		s.vacancy |= 1 << r.from
		s.send(home, r.from, message{kind: refusal, who: r.who})
		return
	}
	s.mappers |= 1 << r.from
	if mapping < r.level {
		s.countGrant(r.from, message{kind: mappingGrant, who: r.who, level: mapping})
		return
	}
	if s.variant == MappingWaitsForPage {
		r.mapping = mapping
	} else {
		s.countGrant(r.from, message{kind: mappingGrant, who: nobody, level: mapping})
	}
	r.kind = acquire
	s.acquire(r)
}

func (s *state) acquire(r message) {
	switch offered := s.offered != 0 && r.level == owned && s.variant != StoreToOffered; {
	case s.callIn(), s.fenced() && s.variant != NoFence:
		r.keeps = false
		s.parked.push(r)
	case offered && r.who == nobody:
	case offered:
		r.kind, r.keeps = withdrawOffer, r.keeps && s.variant == KeepPastWithdrawal
		s.withdrawOffer(r)
	case r.who != nobody || s.line[0].kind == none: // a guess is not worth a place in a queue
		s.line.push(r)
	}
}

func (s *state) newOwnerEpoch(owner uint8) uint8 {
	s.ownerEpoch++
	s.holders, s.exclusive = s.holders|1<<owner, true
	return s.ownerEpoch
}

// handOver reports whether r has been forwarded to the page's owner.
func (s *state) handOver(r message) bool {
	owner := s.holders.first()
	if !s.exclusive || r.who == nobody || r.from == home || r.level != owned && owner != r.from {
		return false
	}
	if r.kind, r.ownerEpoch = handOver, s.ownerEpoch; owner != r.from {
		s.holders, s.passers = 0, s.passers|1<<owner
		s.granted[r.from]++
		r.next = s.newOwnerEpoch(r.from)
	}
	s.send(home, owner, r)
	return true
}

// recallConflicts reports whether no other kernel is left with a copy that conflicts with r.
func (s *state) recallConflicts(r message) bool {
	var others set
	if r.level == owned || s.exclusive {
		others = s.holders &^ (1 << r.from)
	}
	if others != 0 && !s.recalling {
		s.recalling, s.unanswered = true, others
		recall := message{kind: recallPage, level: owned - r.level}
		if s.exclusive {
			recall.ownerEpoch = s.ownerEpoch
		}
		s.sendAll(others, recall)
	}
	if s.unanswered != 0 {
		return false
	}
	if s.recalling = false; others != 0 {
		if r.level == owned {
			s.holders &^= others
		}
		s.exclusive, s.passers, s.kernels[home].page = false, 0, max(s.kernels[home].page, shared)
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
	bytes := !s.exclusive || !s.holders.has(r.from)
	grant := message{kind: pageGrant, who: r.who, level: r.level, mapping: r.mapping, bytes: bytes, latest: bytes && own.latest}
	if bytes && r.keeps && s.holders.has(r.from) {
		grant.keeps, grant.bytes = true, false
	}
	if s.holders |= 1 << r.from; bytes && r.level == owned {
		grant.ownerEpoch = s.newOwnerEpoch(r.from)
	} else if bytes {
		grant.ownerEpoch = s.ownerEpoch
	}
	s.countGrant(r.from, grant)
	own.demote(keep)
	return true
}

// edit begins a change, which may come from afar with a release.
func (s *state) edit(e message) {
	if s.busy() {
		s.parked.push(e)
		return
	}
	if s.change, s.asked = e.change, e; s.offered != 0 && s.variant != ChangeWhatIsOffered {
		s.withdraw()
	}
}

// raiseFence abandons the page's line, and recalls the range from all holders at once. The recall of holes, which
// is a round of its own in the kernel, goes with it.
func (s *state) raiseFence() {
	c, recall := s.change, message{kind: recallRange, change: s.change}
	if s.raised = true; c != bringHome {
		s.fence = s.mappers
	}
	if c != protect {
		if s.variant != OnlyMappingHolders || c == bringHome {
			s.fence |= s.holders | s.passers
		}
		if s.passers != 0 && s.variant != NoPromises {
			recall.from, recall.ownerEpoch = s.holders.first(), s.ownerEpoch
		}
		s.abandon()
	}
	if e := s.asked; e.released && (e.received == s.granted[e.from] || s.variant == TrustAnyRelease) {
		s.fence &^= 1 << e.from
	}
	if c == unmap {
		s.vacancy |= s.fence
	} else if c == replace && s.variant != KeepHoles {
		s.fence, s.vacancy = s.fence|s.vacancy, 0
	}
	s.sendAll(s.fence, recall)
}

func (s *state) abandon() {
	for _, r := range s.line {
		if r.keeps = false; r.kind != none && s.variant != ForgetAbandoned {
			s.parked.push(r)
		}
	}
	s.line, s.holders, s.unanswered, s.recalling = queue{}, 0, 0, false
	mark := func(m *message) { m.abandoned = m.kind == recallPage || m.kind == pageRecalled }
	s.eachMessage(mark)
	for k := range s.kernels {
		mark(&s.kernels[k].recall)
	}
}

// finishChange applies the change, which then returns.
func (s *state) finishChange() {
	own := &s.kernels[home]
	if s.change != protect {
		s.holders, s.passers, s.exclusive, own.page = 0, 0, false, owned
		s.soundFrom = s.ownerEpoch
	}
	if s.change != bringHome {
		if s.reserved {
			own.mapping = shared // if it is protected, that is to be read
		}
		s.reserved, s.wasOpened = false, false
		s.mappers, own.mapping = 0, [...]level{unmap: absent, replace: owned, protect: min(shared, own.mapping)}[s.change]
	}
	if s.change == unmap || s.change == replace {
		s.write(home) // zeros
	}
	s.change, s.raised, s.asked = unchanging, false, message{}
	s.unpark()
}

// unpark starts the requests that waited.
func (s *state) unpark() {
	parked := s.parked
	s.parked = queue{}
	for _, r := range parked {
		s.atHome(r.from, r)
	}
}

func (s *state) offer(r message) {
	own := &s.kernels[home]
	if s.busy() {
		s.parked.push(r)
	} else if own.mapping != absent && !s.exclusive && s.line[0].kind == none && !s.pinned(home) && !s.mappers.has(r.from) {
		own.demote(shared)
		s.offered |= 1 << r.from
		s.send(home, r.from, message{kind: offerGrant, level: own.mapping, ownerEpoch: s.ownerEpoch, latest: own.latest})
	}
}

// withdrawOffer is a request for the page that first needs a turn on the arena, even if another has by then withdrawn the offer.
func (s *state) withdrawOffer(r message) {
	switch {
	case s.busy():
		s.parked.push(r)
	case s.offered != 0:
		s.parked.push(r)
		s.withdraw()
	default:
		r.kind = acquire
		s.acquire(r)
	}
}

func (s *state) withdraw() {
	s.withdrawing = true
	s.sendAll(s.offered, message{kind: recallOffer})
}

func (s *state) takenUp(by uint8, m message) {
	if m.taken {
		s.mappers, s.holders = s.mappers|1<<by, s.holders|1<<by
		s.granted[by]++
	}
	if s.offered &^= 1 << by; s.offered == 0 {
		if s.withdrawing = false; s.change == unchanging {
			s.unpark()
		}
	}
}

func (s *state) futex(m message) {
	switch {
	case m.kind == wake:
		s.soundFrom = max(s.soundFrom, s.ownerEpoch)
		s.missed = s.sleeper == changed
	case s.missed && (m.ownerEpoch >= s.soundFrom || m.level == shared && s.variant == TrustReadersSleep || s.variant == TrustAnySleep):
		s.sleeper = lost
	default:
		s.sleeper, s.missed = awake, false
	}
}
