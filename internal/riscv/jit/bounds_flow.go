package jit

import (
	"math/bits"

	"rookery/internal/riscv"
)

// What is known of bases (bounds.go) would be lost at every label, and a loop would test its pointers in each lap. So a port may
// count on some registers having been tested: those that its usual ways in have tested, and that are then used as bases.
//
// Invariant: only a jump that knows as much goes to the port's inner address, and its entrance tests them all. So the choice of
// registers, which follows from samples, steers only speed.

// A registerSet has a bit for each X register.
type registerSet uint32

func (s registerSet) all(yield func(x uint8) bool) {
	for ; s != 0 && yield(uint8(bits.TrailingZeros32(uint32(s)))); s &= s - 1 {
	}
}

// A flow is what a block does to what is known.
type flow struct {
	tests  registerSet // that have been tested at its end, whatever was known before
	kept   registerSet // the others that are then near to what they held at its start
	copies registerSet // and those that are near to what another held
	from   [32]uint8   // which register that is

	known  registerSet // at its start
	wanted registerSet // at its start, as bases in it or after it

	next, previous []*flow // by the usual ways
	reached        int64   // how often those were seen to lead here
}

// tested is what the block's port counts on.
func (f *flow) tested() registerSet { return f.known & f.wanted }

// after returns what is known at the end of the block.
func (f *flow) after() registerSet {
	known := f.tests | f.known&f.kept
	for x := range f.copies.all {
		known |= f.known >> f.from[x] & 1 << x
	}
	return known
}

// before returns what must be known at the start of the block, for something to be at its end.
func (f *flow) before(wanted registerSet) (needed registerSet) {
	for x := range (wanted & f.copies).all {
		needed |= 1 << f.from[x]
	}
	return needed | wanted&f.kept
}

// flow follows plan.
func (p *planner) flow() (f flow) {
	f.tests, f.wanted = p.testedRegisters(), p.wanted
	for x := range (^f.tests).all {
		if from, isFirst := p.values[x].root.register(); isFirst && from == x {
			f.kept |= 1 << x
		} else if isFirst {
			f.copies, f.from[x] = f.copies|1<<x, from
		}
	}
	return f
}

// rareEntry is how many times less often than a port its other ways in must be seen, for it to count on the usual ones.
const rareEntry = 16

// flowBounds decides what each port counts on.
func (t *tracer) flowBounds(blocks []*block) {
	var p planner
	for _, b := range blocks {
		p.plan(t.nodesOf(b), &usual, true, 0)
		b.flow = p.flow()
	}
	for _, b := range blocks {
		next, weights := t.successors(b)
		for i, to := range next {
			if to != nil && (to == b.next || to.defines && weights[i]*2*rareEntry > to.runs) {
				b.flow.next, to.flow.previous = append(b.flow.next, &to.flow), append(to.flow.previous, &b.flow)
				to.flow.reached += weights[i]
			}
		}
	}
	for _, b := range blocks {
		if len(b.flow.previous) > 0 && (!b.defines || (b.runs-b.flow.reached)*rareEntry <= b.runs) {
			b.flow.known = ^registerSet(1<<0 | 1<<riscv.SP)
		}
	}
	for _, b := range blocks {
		if !b.last.isCall() {
			continue
		}
		if after := t.blocks[b.last.next]; after != nil {
			after.flow.known = 0
		}
	}
	for _, b := range blocks {
		b.flow.spreadKnown()
	}
	for _, b := range blocks {
		b.flow.spreadWanted()
	}
}

func (f *flow) spreadKnown() {
	for _, to := range f.next {
		if known := to.known & f.after(); known != to.known {
			to.known = known
			to.spreadKnown()
		}
	}
}

func (f *flow) spreadWanted() {
	for _, from := range f.previous {
		if wanted := from.wanted | from.before(f.tested()); wanted != from.wanted {
			from.wanted = wanted
			from.spreadWanted()
		}
	}
}

// testBases writes the part of a port's entrance that makes its registers known. If one is far, the interpreter goes on.
func (e *emitter) testBases(label uint32, p *port) {
	for x := range p.tested.all {
		e.op(cmp.from()|wide, e.readFrom(e.places[x], rcx), limit)
		e.exitTo(notBelow, placeOf(label, 0))
	}
}
