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
	if k := &s.kernels[request.from]; request.kind == acquire && request.from != home && request.level == owned && k.page == shared {
		request.keeps, k.kept = true, true
	}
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
func (s *state) leave(i, to uint8, consigned bool) {
	from := s.threads[i].on
	k, parcel := &s.kernels[from], message{kind: handOff, who: i}
	switch {
	case k.page != owned || s.pinned(from):
	case from == home:
		if consigned {
			s.sendOwn(to)
		}
	case s.variant == CarryPage && to != home:
		parcel.bytes, parcel.latest = true, k.latest
		s.send(from, home, message{kind: carried, from: to})
		k.demote(absent)
	default:
		s.surrender(from, to, consigned)
	}
	s.threads[i].flying = true
	s.send(from, to, parcel)
}

// surrender gives the page up to its home, which may pass it on.
func (s *state) surrender(from, passTo uint8, consigned bool) {
	k := &s.kernels[from]
	s.send(from, home, message{kind: surrender, from: passTo, consigned: consigned, ownerEpoch: k.ownerEpoch, bytes: true, latest: k.latest})
	k.demote(absent)
}

// beginChange asks for a change. A kernel that is not the home first releases what it can.
func (s *state) beginChange(on uint8, c change) {
	k, e := &s.kernels[on], message{kind: edit, from: on, change: c}
	e.ended = k.endLoan()
	if s.left.Changes--; on != home && !s.pinned(on) && !s.mustKeep(k, c) {
		if c == unmap && k.page == owned {
			s.surrender(on, home, false)
		} else if c == unmap {
			k.demote(absent)
		}
		k.kept = k.kept && c != unmap
		k.mapping, k.barred, e.released, e.received = absent, false, true, k.received
	}
	s.ask(e)
}

func (s *state) mustKeep(k *kernel, c change) bool {
	return c == unmap && k.kept && k.page != owned && s.variant != ReleaseWhatIsKept
}

func (k *kernel) demote(keep level) {
	if k.page > keep {
		k.page, k.latest = keep, k.latest && keep != absent
	}
}

func (k *kernel) takeUp() {
	if k.mapping = k.offer.level; k.page == absent {
		k.page, k.latest, k.ownerEpoch = shared, k.offer.latest, k.offer.ownerEpoch
	}
	k.offer = message{}
	k.taken = true
}

func (s *state) atHolder(on uint8, m message) {
	k := &s.kernels[on]
	switch m.kind {
	case handOff:
		if s.threads[m.who] = (thread{on: on}); m.bytes {
			k.page, k.latest = owned, m.latest
		}
	case mappingGrant:
		k.mapping, k.barred = m.level, m.level == absent
		k.received++
		s.wake(m.who, false)
	case refusal:
		k.hole = true
		s.wake(m.who, false)
	case pageGrant:
		if m.keeps {
			k.page = owned
		}
		if m.bytes && k.page == absent {
			k.latest = m.latest
		}
		if m.bytes || k.page != absent || s.variant == TrustHeldGrant {
			k.page = max(k.page, m.level)
		}
		k.mapping, k.ownerEpoch = max(k.mapping, m.mapping), max(k.ownerEpoch, m.ownerEpoch)
		k.received++
		s.wake(m.who, k.page >= m.level)
	case recallPage:
		k.recall = m
	case handOver:
		k.passing.push(m)
	case recallRange:
		k.rangeRecall = m
		for i := range k.passing {
			k.passing[i].urgent = k.passing[i].kind != none && (k.passing[i].urgent || m.change != protect)
		}
	case remoteAtomicDone:
		s.remoteAtomicDone(on, m)
	case reserveGrant:
		k.loan = borrowed
		k.received++
	case recallLoan:
		if ended := k.endLoan(); ended != unborrowed {
			s.send(on, home, message{kind: loanEnded, ended: ended})
		}
	case offerGrant:
		k.offer = m
	case recallOffer:
		s.send(on, home, message{kind: takenUp, taken: k.taken})
		if k.taken {
			k.received++
		}
		k.offer, k.taken = message{}, false
	}
}

func (s *state) wake(who uint8, pinning bool) {
	if who == firstRemoteAtomic {
		s.serveRemoteAtomics(true)
	} else if who != nobody {
		s.threads[who].waiting, s.threads[who].pinning = false, pinning
	}
}

// serveHandOvers passes the page on, once it has come and is not pinned.
func (s *state) serveHandOvers(on uint8) {
	k := &s.kernels[on]
	for i := 0; k.passing[i].kind != none; {
		h := k.passing[i]
		if k.ownerEpoch < h.ownerEpoch || h.next != 0 && k.page == owned && s.pinned(on) && !h.urgent {
			i++
			continue
		}
		switch k.passing.take(i); {
		case h.next == 0:
			s.wake(h.who, false)
		case k.page != owned:
			s.send(on, home, h)
		default:
			s.send(on, h.from, message{kind: pageGrant, who: h.who, level: owned, ownerEpoch: h.next, bytes: true, latest: k.latest})
			k.demote(absent)
		}
	}
}

// serveRecall answers a recall of the page, unless it must wait for the page or for a pin.
func (s *state) serveRecall(on uint8) {
	k := &s.kernels[on]
	if k.recall.kind == none || k.ownerEpoch < k.recall.ownerEpoch && s.variant != RecallDoesNotWait {
		return
	}
	stale := k.page == owned && k.ownerEpoch != k.recall.ownerEpoch
	if k.page != absent && !stale && s.pinned(on) {
		return
	}
	bytes := k.page == owned && !stale
	s.send(on, home, message{kind: pageRecalled, bytes: bytes, latest: bytes && k.latest, abandoned: k.recall.abandoned})
	if !stale {
		k.demote(k.recall.level)
	}
	k.recall = message{}
}

// serveRangeRecall waits for a page that is promised to this kernel, and for no pin.
func (s *state) serveRangeRecall(on uint8) {
	k := &s.kernels[on]
	r := k.rangeRecall
	if r.kind == none || r.from == on && k.ownerEpoch < r.ownerEpoch {
		return
	}
	if r.change != bringHome {
		k.mapping, k.barred = absent, false
	} else if k.page == owned {
		s.send(on, home, message{kind: returnedPage, bytes: true, latest: k.latest})
	}
	if r.change != protect {
		k.demote(absent)
		k.kept = false
	}
	k.hole, k.rangeRecall = r.change == unmap || k.hole && r.change != replace, message{}
	s.send(on, home, message{kind: rangeRecalled})
}
