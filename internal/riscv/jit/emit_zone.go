package jit

func (e *emitter) setZone(z *zone) {
	if e.zone, e.guest = z, &usual; z != nil {
		e.guest = &z.places
	}
}

// cross writes the way into a zone, or else out of it. It changes rcx, and no flag.
func (e *emitter) cross(z *zone, into bool) {
	for a, b := range z.swaps.pairs {
		e.move(rcx, usual[a])
		e.move(usual[a].base, usual[b])
		e.op(store|wide, rcx, usual[b])
	}
	if into {
		e.constant(rcx, int64(z.swaps))
		e.op(store|wide, rcx, swapsField)
	} else {
		e.op(movImm|wide, 0, swapsField)
		e.int32(0)
	}
}

// defineInZone begins the code for a block of a trace. A label in a zone has two addresses: the entrance, which
// everything may use, and the inner one.
func (e *emitter) defineInZone(b *block, fallsIn bool) {
	if fallsIn && b.zone != nil && b.zone == e.zone {
		e.swap()
		e.entrances = append(e.entrances, definition{b.start, uint32(e.here()), toLabel})
		e.cross(b.zone, true)
		e.jumpTo(always, toInner, b.start)
		e.swap()
	} else {
		if e.zone != nil {
			e.cross(e.zone, false)
		}
		e.setZone(nil)
		if e.define(b.start, false); b.zone != nil {
			e.cross(b.zone, true)
		}
	}
	if e.setZone(b.zone); b.zone != nil {
		e.defined = append(e.defined, definition{b.start, uint32(e.here()), toInner})
	}
}

// goFromZone is goTo in a zone.
func (e *emitter) goFromZone(when condition, offset int64) {
	z := e.zone
	if e.labels.has(offset) && e.inner[uint32(offset)] == z {
		e.jumpTo(when, toInner, uint32(offset))
		return
	}
	leave := func() {
		e.cross(z, false)
		e.setZone(nil)
		e.goTo(always, offset)
		e.setZone(z)
	}
	if when == always {
		leave()
	} else {
		e.aside(when, leave)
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
