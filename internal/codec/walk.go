package codec

import (
	"fmt"
	"unsafe"
)

const (
	maxDepth   = 64      // references followed on the stack; deeper ones are put off
	maxNesting = 100_000 // calls of Value inside one another, which cannot be put off
	maxKept    = 1 << 12 // entries of scratch space that outlive one value
)

var errNesting = fmt.Errorf("custom types nest more than %d deep; link them with plain pointers", maxNesting)

// A runner is an Encoder or a Decoder.
type runner interface {
	run(pl *plan, p unsafe.Pointer, n int)
}

// A walk follows references without letting the data decide how deep the stack gets.
//
// Invariant: the encoder and the decoder call enter, nest and finish at the same places, so they
// put off the same values and resume them in the same order, and the bytes need not say so.
type walk struct {
	depth   int
	nesting int
	later   []putOff
}

type putOff struct {
	plan *plan
	p    unsafe.Pointer
	n    int
}

// enter reports whether the n values at p are to be run now, with a call of leave to follow. Otherwise it puts
// them off. So p must be an allocation of its own, not a temporary.
func (w *walk) enter(pl *plan, p unsafe.Pointer, n int) bool {
	if w.depth >= maxDepth {
		w.later = append(w.later, putOff{pl, p, n})
		return false
	}
	w.depth++
	return true
}

func (w *walk) leave() { w.depth-- }

// finish runs what was put off, until only the oldest keep are left.
func (w *walk) finish(r runner, keep int) {
	for len(w.later) > keep {
		last := len(w.later) - 1
		next := w.later[last]
		w.later[last] = putOff{}
		w.later = w.later[:last]
		r.run(next.plan, next.p, next.n)
	}
}

// nest visits the value at p and all that it leads to, or reports that there is no room to.
func (w *walk) nest(r runner, pl *plan, p unsafe.Pointer) bool {
	if w.nesting >= maxNesting {
		return false
	}
	w.nesting++
	keep := len(w.later)
	r.run(pl, p, 1)
	w.finish(r, keep)
	w.nesting--
	return true
}

func (w *walk) reset() {
	w.depth, w.nesting = 0, 0
	w.later = emptied(w.later)
}

// emptied returns s ready for reuse: holding on to no object, and not to much memory either.
func emptied[T any](s []T) []T {
	if cap(s) > maxKept {
		return nil
	}
	if len(s) > 0 {
		clear(s)
	}
	return s[:0]
}
