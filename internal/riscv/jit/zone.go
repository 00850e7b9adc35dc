package jit

import (
	"math/bits"
	"slices"

	"rookery/internal/riscv"
)

// The resident registers are those that compilers use most, but a long loop often lives in others. So a nest of
// traced loops without a call may be a zone, in which some guest registers have changed places with resident ones.
// They change back on every jump out. For any other way out, State.Swaps tells the engine to do that.

// A zone is some blocks with their own places for registers.
type zone struct {
	swaps  swaps
	places places
}

// swaps has five bits for each of resident: the guest register that has changed places with it, or 0.
type swaps uint64

func (s swaps) pairs(yield func(resident, other uint8) bool) {
	for s != 0 {
		i := uint(bits.TrailingZeros64(uint64(s))) / 5
		if !yield(resident[i].guest, uint8(s>>(5*i)&31)) {
			return
		}
		s &^= 31 << (5 * i)
	}
}

func swapOf(out, in uint8) swaps {
	for i, r := range resident {
		if r.guest == out {
			return swaps(in) << (5 * i)
		}
	}
	panic("jit: a swap of a register that is not resident")
}

// exchange makes the swaps in something that is indexed by register. It is its own reverse.
func exchange[A ~[32]T, T any](x *A, s swaps) {
	for a, b := range s.pairs {
		(*x)[a], (*x)[b] = (*x)[b], (*x)[a]
	}
}

// successors returns where the samples saw b go without a call, and how often.
func (t *tracer) successors(b *block) (next [2]*block, weights [2]int64) {
	switch last := &b.last; {
	case last.Op == riscv.JAL && last.Rd == 0:
		next[0], weights[0] = t.blockAt(last.value), b.runs
	case last.Op.IsBranch():
		next, weights = [2]*block{t.blockAt(last.value), t.blockAt(int64(last.next))}, [2]int64{b.taken, b.runs - b.taken}
	case !last.ends():
		next[0], weights[0] = t.blockAt(int64(last.next)), b.runs
	}
	return next, weights
}

// blockAt returns the sampled block at an offset, unless a function begins there.
func (t *tracer) blockAt(offset int64) *block {
	if b := t.blocks[uint32(offset)]; b != nil && int64(b.start) == offset && !t.functions.has(offset) {
		return b
	}
	return nil
}

// findZones considers each strongly connected set of blocks, which it finds as Tarjan does.
func (t *tracer) findZones(blocks []*block) {
	const done = 1 << 30
	var stack []*block
	var visit func(b *block) int
	visit = func(b *block) (low int) {
		if b.depth != 0 {
			return b.depth
		}
		stack = append(stack, b)
		b.depth, low = len(stack), done
		next, weights := t.successors(b)
		for i, to := range next {
			if to != nil && weights[i] > 0 {
				low = min(low, visit(to))
			}
		}
		if low < b.depth {
			return low
		}
		set := stack[b.depth-1:]
		if stack = stack[:b.depth-1]; low == b.depth {
			t.makeZone(set)
		}
		for _, member := range set {
			member.depth = done
		}
		return done
	}
	for _, b := range blocks {
		visit(b)
	}
}

// swapCost is about the host's instructions for one swap, in and out, and zoneCost those for the rest.
const swapCost, zoneCost = 8, 16

// makeZone gives a set of blocks the swaps that pay, if any do.
func (t *tracer) makeZone(set []*block) {
	z := &zone{places: usual}
	for _, b := range set {
		b.zone = z
	}
	var uses [32]int64
	exits := int64(1)
	for _, b := range set {
		t.countUses(b, &uses)
		next, weights := t.successors(b)
		for i, to := range next {
			if to == nil || to.zone != z {
				exits += weights[i]
			}
		}
	}
	exchange(&uses, conventions[t.convention]) // a zone's swaps come after those
	var victims, others []int
	for i, r := range resident {
		if r.guest != riscv.SP {
			victims = append(victims, i)
		}
	}
	for x := 1; x < len(usual); x++ {
		if usual[x].memory {
			others = append(others, x)
		}
	}
	slices.SortStableFunc(victims, func(i, j int) int { return int(uses[resident[i].guest] - uses[resident[j].guest]) })
	slices.SortStableFunc(others, func(x, y int) int { return int(uses[y] - uses[x]) })
	gain := -zoneCost * exits
	for k, i := range victims {
		a, b := resident[i].guest, others[k]
		if saved := uses[b] - uses[a] - swapCost*exits; saved > 0 {
			gain += saved
			z.swaps |= swapOf(a, uint8(b))
		}
	}
	exchange(&z.places, z.swaps)
	exchange(&z.places, conventions[t.convention])
	for _, b := range set {
		if gain <= 0 {
			b.zone = nil
		}
	}
}

func (t *tracer) countUses(b *block, uses *[32]int64) {
	for _, n := range t.nodesOf(b) {
		if n.Op.IsFloat() {
			continue
		}
		if uses[n.Rs1] += b.runs; n.Op != riscv.FSW && n.Op != riscv.FSD {
			uses[n.Rs2] += b.runs
		}
		if n.Op.WritesX() {
			uses[n.Rd] += b.runs
		}
	}
}
