package jit

// A port is the label of a trace, as the other traces of its piece see it. It has two addresses. At the entrance
// nothing is pending and the registers are in their usual places, as at any label. At the inner one the code is in
// its zone, and so many instructions are pending as the first jump to it found: so that jump need not count.
type port struct {
	zone    *zone
	pending int32
	tested  registerSet // see bounds_flow.go
	fixed   bool
	head    bool // of its trace
}

// agrees reports whether a jump with so much pending may go to the inner address. The first one decides.
func (p *port) agrees(pending int32) bool {
	if !p.fixed && pending <= maxPending-2 {
		p.pending, p.fixed = pending, true
	}
	return p.fixed && p.pending == pending
}

// openPorts begins a piece of traces. Where most ways in have counted anyway, nothing is pending.
func (e *emitter) openPorts(heads []*block) {
	e.ports = map[uint32]*port{}
	for _, head := range heads {
		afterCall := false
		for b := head; b != nil; afterCall, b = b.last.isCall(), b.next {
			if b.defines {
				counted := afterCall || e.functions.has(int64(b.start)) || b.stopsBefore*4 > b.runs
				e.ports[b.start] = &port{zone: b.zone, tested: b.flow.tested(), fixed: counted, head: b == head}
			}
		}
	}
}

// suits reports whether the code may go to the inner address from here, once it has counted.
func (e *emitter) suits(p *port) bool { return p.zone == e.zone && p.tested&^e.known.tested == 0 }

// portAt returns nil unless an offset has a port that suits.
func (e *emitter) portAt(offset int64) *port {
	if p := e.ports[uint32(offset)]; p != nil && e.labels.has(offset) && e.suits(p) {
		return p
	}
	return nil
}

// countFor leaves as much pending as a jump to an offset may.
func (e *emitter) countFor(offset int64) {
	if p := e.portAt(offset); p == nil {
		e.count(0)
	} else if !p.agrees(e.known.pending) {
		e.countAllBut(p.pending)
	}
}

// definePort begins the code for a block of a trace, and returns what is known there.
func (e *emitter) definePort(b *block, fallsIn bool) knowledge {
	p := e.ports[b.start]
	inside := fallsIn && e.suits(p)
	if inside {
		e.countFor(int64(b.start))
	}
	if p.fixed = true; inside && (p.zone != nil || p.pending != 0) || (inside || !fallsIn) && p.tested != 0 {
		e.swap()
		e.entrances = append(e.entrances, definition{b.start, uint32(e.here()), toLabel})
		e.enterPort(b.start, p)
		e.jumpTo(always, toInner, b.start)
		e.swap()
	} else {
		if e.count(0); e.zone != nil {
			e.cross(e.zone, false)
		}
		e.define(b.start, false)
		e.enterPort(b.start, p)
	}
	e.setZone(p.zone)
	e.defined = append(e.defined, definition{b.start, uint32(e.here()), toInner})
	return knowledge{pending: p.pending, tested: p.tested}
}

func (e *emitter) enterPort(label uint32, p *port) {
	e.testBases(label, p)
	if p.zone != nil {
		e.cross(p.zone, true)
	}
	if p.pending != 0 {
		e.immediate(add, 0, direct(leftReg), p.pending)
	}
}

// linkInner follows shorten.
func (e *emitter) linkInner() {
	defined := e.definitions()
	for _, links := range [...][]link{e.links, e.other.links} {
		for i, l := range links {
			if l.kind == toInner {
				links[i].to, links[i].kind = defined[link{to: l.to, kind: toInner}], toFast
			}
		}
	}
}
