package jit

func (e *emitter) setZone(z *zone) {
	if e.zone, e.guest = z, &e.places; z != nil {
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

// leaveZone is goTo for any other place than a port of the zone.
func (e *emitter) leaveZone(when condition, offset int64) {
	z := e.zone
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
