package jit

import "sort"

// shorten gives the short form to the jumps of the first section that go to a label near by. It must come
// after all of the piece has been written. No such jump lies under a skip.
func (e *emitter) shorten() {
	const passes = 3 // each brings more jumps into reach
	defined := e.definitions()
	// saved[i] is how many bytes the links before i have lost.
	saved, short := make([]uint32, len(e.links)+1), make([]bool, len(e.links))
	moved := func(at uint32) uint32 {
		return at - saved[sort.Search(len(e.links), func(i int) bool { return e.links[i].end > at })]
	}
	for range passes {
		for i, l := range e.links {
			if to, ok := defined[link{to: l.to, kind: l.kind}]; ok && !short[i] && e.code[l.end-5] != callOpcode {
				short[i] = fits8(int32(moved(to) - (l.end - saved[i+1])))
			}
		}
		for i, l := range e.links {
			if saved[i+1] = saved[i]; short[i] {
				saved[i+1] += longJumpSize(e.code[:l.end]) - 2
			}
		}
	}

	code, kept, from := make([]byte, 0, len(e.code)), make([]link, 0, len(e.links)), uint32(0)
	for i, l := range e.links {
		if !short[i] {
			kept = append(kept, link{l.end - saved[i+1], l.to, l.kind})
			continue
		}
		size, op := longJumpSize(e.code[:l.end]), byte(0xeb)
		if size == 6 {
			op = e.code[l.end-5] - 0x10
		}
		code = append(append(code, e.code[from:l.end-size]...), op, byte(moved(defined[link{to: l.to, kind: l.kind}])-moved(l.end)))
		from = l.end
	}
	for i := range e.defined {
		e.defined[i].at = moved(e.defined[i].at)
	}
	for i := range e.accesses {
		e.accesses[i].at = moved(e.accesses[i].at)
	}
	for i, l := range e.other.links {
		if l.kind == toFast {
			e.other.links[i].to = moved(l.to)
		}
	}
	e.code, e.links = append(code, e.code[from:]...), kept
}

// definitions returns where in the first section a link would lead, by its kind and target.
func (e *emitter) definitions() map[link]uint32 {
	defined := make(map[link]uint32, len(e.defined))
	for _, d := range e.defined {
		defined[link{to: d.label, kind: d.kind}] = d.at
	}
	return defined
}

// longJumpSize returns the size of the jump at the end of code.
func longJumpSize(code []byte) uint32 {
	if code[len(code)-5] == 0xe9 {
		return 5
	}
	return 6
}
