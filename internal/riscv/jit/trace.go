package jit

import (
	"maps"
	"math/bits"
	"slices"

	"rookery/internal/riscv"
)

// A big program spends its time waiting for the host to fetch instructions, and translation makes it
// four times bigger. So once there are samples, what they saw is translated a second time, as traces:
// chains of blocks along the likelier way of each branch, packed together. The untraced code stays
// for all the rest. Samples only steer the layout: any samples at all give code that is right.

// A sample is a stretch that ran from the target of one jump up to and including the next taken jump.
type sample struct{ offset, instructions uint32 }

func (s sample) compare(other sample) int {
	if s.offset != other.offset {
		return int(s.offset) - int(other.offset)
	}
	return int(s.instructions) - int(other.instructions)
}

// A block is guest code that is entered only at its start, and left only at its end.
type block struct {
	start        uint32
	last         node
	instructions uint32
	runs, taken  int64 // how often it was seen, and how often it then jumped
	stopsBefore  int64 // how often a direct jump to it was a stopping place

	next     *block // in its trace
	entered  int64  // how often the block before it in its trace led to it
	previous bool   // whether there is one
	otherEnd *block // of its trace, if it is at an end
	zone     *zone
	flow     flow
	depth    int  // for findZones
	defines  bool // the code for its label is here, and not in the untraced code
}

// A tracer finds the traces of a unit.
type tracer struct {
	reader
	blocks map[uint32]*block
	nodes  []node
}

// traces returns the first block of each trace, in the order of the layout. It adds the labels that
// they need.
func (u *unit) traces(samples map[sample]int64) []*block {
	if len(samples) == 0 {
		return nil
	}
	t := tracer{reader: reader{unit: u}, blocks: map[uint32]*block{}}
	u.findTargets(samples)
	for s := range samples {
		if s.isJump() || !u.label(int64(s.offset)) {
			delete(samples, s)
		}
	}
	for s, weight := range samples {
		t.follow(s, weight)
	}
	t.addReturns()
	blocks := slices.SortedFunc(maps.Values(t.blocks), func(a, b *block) int { return int(a.start) - int(b.start) })
	t.chain(blocks)
	t.findZones(blocks)
	for _, b := range blocks {
		if next, weights := t.successors(b); b.last.stops && next[0] != nil {
			next[0].stopsBefore += weights[0]
		}
		if b.next != nil && b.next.zone != b.zone {
			b.next.defines = true
		}
	}
	for _, b := range blocks {
		t.addLabels(b)
	}
	if u.direct {
		t.flowBounds(blocks)
	}
	return order(blocks)
}

func (t *tracer) block(start uint32) *block {
	b := t.blocks[start]
	if b == nil {
		t.nodes = t.decodeRun(t.nodes[:0], start, func(n *node) bool { return n.Op.IsBranch() || t.beforeLabel(n) })
		b = &block{start: start, last: t.nodes[len(t.nodes)-1]}
		for _, n := range t.nodes {
			b.instructions += uint32(n.ticks)
		}
		b.otherEnd, t.blocks[start] = b, b
	}
	return b
}

// nodesOf decodes a block. The result is good until the next.
func (t *tracer) nodesOf(b *block) []node {
	t.nodes = t.decodeRun(t.nodes[:0], b.start, func(n *node) bool { return n.next >= b.last.next })
	return t.nodes
}

func (t *tracer) follow(s sample, weight int64) {
	for at, left := s.offset, s.instructions; int(at) < len(t.text); {
		b := t.block(at)
		b.runs += weight
		if left <= b.instructions || b.last.ends() {
			b.taken += weight
			return
		}
		at, left = b.last.next, left-b.instructions
	}
}

func (n *node) isCall() bool { return n.ends() && n.Op != riscv.ILLEGAL && n.Rd == riscv.RA }

// addReturns adds the blocks that calls return to, where a burst of samples ended too soon to see them.
func (t *tracer) addReturns() {
	for _, b := range slices.Collect(maps.Values(t.blocks)) {
		if b.last.isCall() && int(b.last.next) < len(t.text) {
			after := t.block(b.last.next)
			after.runs = max(after.runs, 1)
		}
	}
}

// An edge joins no blocks of which one runs unlikeHeat times as often as it is taken. The colder would take room among the hot code.
const unlikeHeat = 8

// chain joins blocks along the heaviest edges first, as Pettis and Hansen do.
func (t *tracer) chain(blocks []*block) {
	type edge struct {
		from, to *block
		weight   int64
	}
	var edges []edge
	add := func(from *block, to int64, weight int64) {
		if b := t.blocks[uint32(to)]; b != nil && int64(b.start) == to && weight > 0 && !t.functions.has(to) {
			edges = append(edges, edge{from, b, weight})
		}
	}
	for _, b := range blocks {
		switch last := &b.last; {
		case last.isCall():
			add(b, int64(last.next), b.runs*2) // to part them would cost a jump that the guest does not make
		case last.Op == riscv.JAL && last.Rd == 0:
			add(b, last.value, b.runs)
		case last.Op.IsBranch():
			add(b, int64(last.next), b.runs-b.taken)
			add(b, last.value, b.taken)
		case !last.ends():
			add(b, int64(last.next), b.runs)
		}
	}
	slices.SortStableFunc(edges, func(a, b edge) int { return int(b.weight - a.weight) })
	for _, e := range edges {
		if !e.from.last.isCall() && e.weight*unlikeHeat < max(e.from.runs, e.to.runs) {
			continue
		}
		if e.from.next == nil && !e.to.previous && e.from.otherEnd != e.to {
			first, last := e.from.otherEnd, e.to.otherEnd
			e.from.next, e.to.previous, e.to.entered = e.to, true, e.weight
			first.otherEnd, last.otherEnd = last, first
			e.to.defines = e.from.last.isCall()
		}
	}
}

// seldom is how many times less often than a block an edge into or out of it must be seen, to be left off
// the fast path.
const seldom = 32

// addLabels decides whether others enter the trace at b. If few would, they use the untraced code
// until the next label that is defined, and the trace goes on as one region.
func (t *tracer) addLabels(b *block) {
	b.defines = b.defines || !b.previous || (b.runs-b.entered)*seldom > b.runs
	if b.defines {
		t.labels.add(b.start)
		t.traced.add(b.start)
	}
	if b.next == nil || b.next.start != b.last.next {
		t.label(int64(b.last.next))
	}
}

// order returns the traces, those of like heat together and then by address, which keeps the traces of
// one function close.
func order(blocks []*block) (heads []*block) {
	class := map[*block]int{}
	for _, head := range blocks {
		if !head.previous {
			heads = append(heads, head)
			for b := head; b != nil; b = b.next {
				class[head] = max(class[head], bits.Len64(uint64(b.runs))/classBits)
			}
		}
	}
	slices.SortStableFunc(heads, func(a, b *block) int { return class[b] - class[a] })
	return heads
}

// classBits is the logarithm of the ratio of heat between one class and the next.
const classBits = 3

// emitTraces writes a piece of the traces that begin with these blocks.
func (e *emitter) emitTraces(heads []*block) {
	e.hot = true
	e.openPorts(heads)
	for _, b := range heads {
		e.emitTrace(b)
	}
	e.shorten()
	e.linkInner()
}

func (e *emitter) emitTrace(b *block) {
	for fallsIn := false; b != nil; fallsIn = true {
		known := e.definePort(b, fallsIn)
		e.nodes = e.nodes[:0]
		for {
			e.nodes = e.decodeRun(e.nodes, b.start, func(n *node) bool { return n.next >= b.last.next })
			last := &e.nodes[len(e.nodes)-1]
			leaving := b.taken
			last.followed = b.next != nil && (b.next.start != last.next || last.Op == riscv.JAL && last.Rd == 0)
			if last.followed {
				leaving = b.runs - b.taken
			}
			last.seldom = leaving*seldom < b.runs
			if b = b.next; b == nil || b.defines {
				break
			}
		}
		if next := int64(e.nodes[len(e.nodes)-1].next); e.emitRegion(e.nodes, known) && b == nil {
			e.countFor(next)
			e.goTo(always, next)
		}
	}
	e.setZone(nil)
	e.known.pending = 0
}
