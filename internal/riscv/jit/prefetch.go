package jit

import (
	"rookery/internal/riscv"
)

// The host begins a load only when it has guessed the way there. If branches that go both ways lie between the forming of an
// address and its use, a miss of the cache then comes after their delays, and not during them. So traces prefetch
// from such an address as soon as it is formed. A prefetch never faults, and needs no test against the window.

// A prospect says what will probably become of the value that a register has at some place.
type prospect struct {
	load   float32 // the chance that it is the base of a load
	doubt  float32 // how many mispredictions are to be expected first
	offset int32   // of the likeliest such load
}

type prospects [32]prospect

var (
	leastChance = float32(70) / 100
	leastDoubt  = float32(15) / 100
	// lookAhead is over how many blocks a prospect is sure to be seen.
	lookAhead = 6
)

// An outlook is what planPrefetches knows of a block.
type outlook struct {
	entry    prospects
	decided  uint32     // the registers that the block writes or loads from
	formedAt [32]uint32 // the end of the instruction that leaves an address in a register, if the block then makes no use of it
}

// planPrefetches takes the blocks in order of address.
func (t *tracer) planPrefetches(blocks []*block) {
	if !t.direct {
		return
	}
	outlooks := make([]outlook, len(blocks))
	for i, b := range blocks {
		b.outlook = &outlooks[i]
		t.survey(b)
	}
	for range lookAhead {
		for i := len(blocks) - 1; i >= 0; i-- {
			for x, p := range t.prospectsAfter(blocks[i]) {
				if o := &outlooks[i]; o.decided>>x&1 == 0 {
					o.entry[x] = p
				}
			}
		}
	}
	t.prefetches = map[uint32]int32{}
	for _, b := range blocks {
		for x, p := range t.prospectsAfter(b) {
			if at := b.outlook.formedAt[x]; at != 0 && p.load >= leastChance && p.doubt >= leastDoubt {
				t.prefetches[at] = p.offset
			}
		}
	}
}

func (t *tracer) survey(b *block) {
	o := b.outlook
	for _, n := range t.nodesOf(b) {
		if (n.Op.IsLoad() || n.Op.IsStore()) && n.from == fromRegister {
			if o.decided>>n.Rs1&1 == 0 && n.Op.IsLoad() {
				o.entry[n.Rs1] = prospect{load: 1, offset: n.Imm}
			}
			o.decided, o.formedAt[n.Rs1] = o.decided|1<<n.Rs1, 0
		}
		if n.Op.WritesX() {
			o.decided, o.formedAt[n.Rd] = o.decided|1<<n.Rd, 0
			if n.Op == riscv.ADD || n.Op == riscv.LD && n.Rs1 != riscv.SP {
				o.formedAt[n.Rd] = n.next
			}
		}
	}
}

// prospectsAfter returns those at the end of a block.
func (t *tracer) prospectsAfter(b *block) (after prospects) {
	next, weights := t.successors(b)
	if weights[0] < weights[1] {
		next[0], next[1], weights[0], weights[1] = next[1], next[0], weights[1], weights[0]
	}
	doubt := float32(weights[1]) / float32(b.runs)
	for i, to := range next {
		if to == nil {
			continue
		}
		chance := float32(weights[i]) / float32(b.runs)
		for x, p := range &to.outlook.entry {
			if after[x].load == 0 {
				after[x].offset = p.offset
			}
			after[x].load += chance * p.load
			after[x].doubt += chance * (doubt + p.doubt)
		}
	}
	return after
}

// prefetchAfter follows the code for n.
func (e *emitter) prefetchAfter(n *node) {
	if offset, wanted := e.prefetches[n.next]; wanted && (n.Op == riscv.ADD || n.Op == riscv.LD) {
		const prefetch, toAllCaches = 0x18 | x0F, 1
		memory := at(e.read(n.Rd, rcx), offset)
		memory.inWindow = true
		e.op(prefetch, toAllCaches, memory)
	}
}
