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

// A step writes or reads n values that lie side by side at p. C is *Encoder or *Decoder.
type step[C any] func(c C, p unsafe.Pointer, n int)

// A walk follows references without letting the data decide how deep the stack gets.
//
// Invariant: the encoder and the decoder call follow, nest and finish at the same places, so they
// put off the same steps and resume them in the same order, and the bytes need not say so.
type walk[C any] struct {
	depth   int
	nesting int
	later   []putOff[C]
}

type putOff[C any] struct {
	step step[C]
	p    unsafe.Pointer
	n    int
}

// follow takes a step now or later. So p must be an allocation of its own, not a temporary.
func (w *walk[C]) follow(c C, s step[C], p unsafe.Pointer, n int) {
	if w.depth >= maxDepth {
		w.later = append(w.later, putOff[C]{s, p, n})
		return
	}
	w.depth++
	s(c, p, n)
	w.depth--
}

// finish takes the steps that were put off, until only the oldest keep are left.
func (w *walk[C]) finish(c C, keep int) {
	for len(w.later) > keep {
		last := len(w.later) - 1
		next := w.later[last]
		w.later[last] = putOff[C]{}
		w.later = w.later[:last]
		next.step(c, next.p, next.n)
	}
}

// nest visits the value at p and all that it leads to, or reports that there is no room to.
func (w *walk[C]) nest(c C, visit func(C, unsafe.Pointer), p unsafe.Pointer) bool {
	if w.nesting >= maxNesting {
		return false
	}
	w.nesting++
	keep := len(w.later)
	visit(c, p)
	w.finish(c, keep)
	w.nesting--
	return true
}

func (w *walk[C]) reset() {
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
