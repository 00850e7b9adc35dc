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
	copies registerSet // the others that are then near to what some register held at its start
	from   [32]uint8   // which register that is

	known  registerSet // at its start
	wanted registerSet // at its start, as bases in it or after it
}

// tested is what the block's port counts on.
func (f *flow) tested() registerSet { return f.known & f.wanted }

// after returns what is known at the end of the block.
func (f *flow) after() registerSet {
	known := f.tests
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
	return needed
}

// flow follows plan.
func (p *planner) flow() (f flow) {
	f.tests, f.wanted = p.testedRegisters(), p.wanted
	for x := range (^f.tests).all {
		if from, isFirst := p.values[x].root.register(); isFirst {
			f.copies, f.from[x] = f.copies|1<<x, from
		}
	}
	return f
}

// rareEntry is how many times less often than a port its other ways in must be seen, for it to count on the usual ones.
const rareEntry = 16

// flowBounds decides what each port counts on.
func (t *tracer) flowBounds(blocks []*block) {
	type edge struct{ from, to *flow }
	var edges []edge
	var p planner
	reached := make(map[*block]int64, len(blocks))
	for _, b := range blocks {
		t.nodes = t.decodeRun(t.nodes[:0], b.start, func(n *node) bool { return n.next >= b.last.next })
		p.plan(t.nodes, &usual, true, 0)
		b.flow = p.flow()
		next, weights := t.successors(b)
		for i, to := range next {
			if to != nil && (to == b.next || to.defines && weights[i]*2*rareEntry > to.runs) {
				edges, reached[to] = append(edges, edge{&b.flow, &to.flow}), reached[to]+weights[i]
			}
		}
	}
	for b, runs := range reached {
		if !b.defines || (b.runs-runs)*rareEntry <= b.runs {
			b.flow.known = ^registerSet(1<<0 | 1<<riscv.SP)
		}
	}
	for _, b := range blocks {
		if after := t.blocks[b.last.next]; b.last.isCall() && after != nil {
			after.flow.known = 0
		}
	}
	for changed := true; changed; {
		changed = false
		for _, e := range edges {
			known, wanted := e.to.known&e.from.after(), e.from.wanted|e.from.before(e.to.wanted&e.to.known)
			changed = changed || known != e.to.known || wanted != e.from.wanted
			e.to.known, e.from.wanted = known, wanted
		}
	}
}

// testBases writes the part of a port's entrance that makes its registers known. If one is far, the interpreter goes on.
func (e *emitter) testBases(label uint32, p *port) {
	for x := range p.tested.all {
		e.op(cmp.from()|wide, e.readFrom(usual[x], rcx), limit)
		e.exitTo(notBelow, placeOf(label, 0))
	}
}
