package jit

import (
	"math/bits"

	"rookery/internal/riscv/vector"
)

// A chunk is as many elements of an instruction as fill one of the host's vectors, at the width in which they are
// computed. Chunks go in ascending order, which is safe however the manual lets groups overlap.
//
// A result is merged with the old contents in a host register, and stored whole: the host cannot forward a masked
// store to the load that soon follows.
type chunk struct {
	*vectorEmitter
	first, count int
	width        vector.Width
	size         int // bytes
	mask         reg // activeMask, or noMask if every element is active
}

// chunks yields each, with its mask set.
func (v *vectorEmitter) chunks(width vector.Width) func(func(*chunk) bool) {
	return func(yield func(*chunk) bool) {
		c := chunk{vectorEmitter: v, width: width, size: min(max(v.elements<<width, leastVector), hostVector)}
		masked := v.Masked && !v.Has(vector.MaskIsData)
		c.count = c.size >> width
		if masked || !v.known.vector.full || c.count > v.elements || v.D == vector.Mask || c.count<<v.groups.D.Width < leastVector {
			c.mask = activeMask
		}
		for ; c.first < v.elements; c.first += c.count {
			if c.mask != noMask {
				c.loadMask(activeMask, bodyField)
			}
			if masked {
				c.loadMask(spareMask, v.element(v0, 0))
				v.combineMasks(andMasks, activeMask, activeMask, spareMask)
			}
			yield(&c)
		}
	}
}

// maskMove is the opcode that loads a bit for each element.
func (c *chunk) maskMove() opcode { return loadMasks[bits.Len(uint(c.count/16))] }

func (c *chunk) loadMask(to reg, all operand) { c.vex(c.maskMove(), to, 0, all.plus(int32(c.first/8))) }

// sizeAt is the bytes of the host vector that holds the chunk's elements at some width.
func (c *chunk) sizeAt(w vector.Width) int { return max(c.count<<w, leastVector) }

// at returns the same elements at another width.
func (c *chunk) at(w vector.Width) *chunk {
	other := *c
	other.width, other.size = w, c.sizeAt(w)
	return &other
}

// do writes "to = x op y".
func (c *chunk) do(op family, to, x, y reg) { c.evex(op[c.width], c.size, noMask, to, x, direct(y)) }

func (c *chunk) broadcast(to reg, value int64) {
	c.constant(rax, value)
	c.do(broadcasts, to, 0, rax)
}

// fetch brings the chunk's elements of a group to a register, at the chunk's width. A group with no registers is the scalar.
func (c *chunk) fetch(to reg, g vector.Group, signed, float bool) {
	from := c.element(g, c.first)
	if g.Count == 0 {
		c.loadScalar()
		c.evex(broadcasts[g.Width], c.sizeAt(g.Width), noMask, to, 0, direct(rax))
		from = direct(to)
	}
	switch {
	case g.Width == c.width && from.memory:
		c.evex(loadElements[g.Width], c.size, noMask, to, 0, from)
	case g.Width == c.width:
	case float && g.Width == vector.W16:
		if c.evex(fromHalves, c.sizeAt(vector.W32), c.activeOnly(), to, 0, from); c.width == vector.W64 {
			c.evex(otherWidth, c.size, noMask, to, 0, direct(to))
		}
	case float:
		c.evex(otherWidth, c.size, c.activeOnly(), to, 0, from)
	case signed:
		c.evex(withSign+resizing(g.Width, c.width), c.size, noMask, to, 0, from)
	default:
		c.evex(withZeros+resizing(g.Width, c.width), c.size, noMask, to, 0, from)
	}
}

// fetchOperands fills vecA and vecB.
func (c *chunk) fetchOperands() {
	if c.A != vector.None {
		c.fetch(vecA, c.groups.A, c.Has(vector.SignedA), c.Has(vector.FloatA))
	}
	if c.B != vector.None {
		c.fetch(vecB, c.groups.B, c.Has(vector.SignedB), c.Has(vector.FloatB))
	}
}

// activeOnly is the mask for an operation that may raise flags.
func (c *chunk) activeOnly() reg {
	if c.mask == noMask {
		return noMask
	}
	return c.mask | zeroing
}

// commit writes the active elements of a register, which are of the destination's width.
func (c *chunk) commit(result reg) {
	d := c.groups.D
	to, size, move := c.element(d, c.first), c.sizeAt(d.Width), loadElements[d.Width]
	if c.mask != noMask {
		c.evex(move, size, noMask, vecOld, 0, to)
		c.evex(move, size, c.mask, vecOld, 0, direct(result))
		result = vecOld
	}
	c.evex(move+toStore, size, noMask, result, 0, to)
}

// predicates are the host's numbers for the comparisons, from Equal on. Those of order signal for a NaN.
var integerPredicates, floatPredicates = [...]byte{0, 4, 1, 2, 6}, [...]byte{0, 4, 1, 2, 14, 13}

func (c *chunk) compareToMask(op family, x, y reg, predicate byte) {
	c.evex(op[c.width], c.size, c.mask, spareMask, x, direct(y))
	c.byte(predicate)
}

// commitMask writes the active bits of spareMask, in which no other is set.
func (c *chunk) commitMask() {
	to, move := c.element(c.groups.D, c.first), c.maskMove()
	if c.elements <= c.count {
		move = loadMasks[vector.W64] // as maskWords will read it
	}
	c.vex(move, oldMask, 0, to)
	c.combineMasks(notAndMasks, oldMask, activeMask, oldMask)
	c.combineMasks(orMasks, oldMask, oldMask, spareMask)
	c.vex(move+toStoreMask, oldMask, 0, to)
}

// maskWords does the instructions on whole masks, 64 bits at a time.
func (v *vectorEmitter) maskWords() bool {
	if v.Op >= vector.BeforeFirst && v.elements > 64 {
		return false
	}
	total := spare(0)
	if v.WritesX() {
		v.storeConstant(wide, total, [...]int32{0, -1}[v.Op-vector.CountMask])
	}
	for first := (v.elements - 1) &^ 63; first >= 0; first -= 64 {
		v.move(rcx, bodyField.plus(int32(first/8)))
		if v.Masked {
			v.op(and.from()|wide, rcx, v.element(v0, first))
		}
		if v.move(rax, v.element(v.groups.A, first)); v.B == vector.Mask {
			v.combineWords(v.element(v.groups.B, first))
		} else {
			v.op(and.from()|wide, rax, direct(rcx))
			v.scanWord(total, first)
		}
		if to := v.element(v.groups.D, first); !v.WritesX() {
			v.op(xor.from()|wide, rax, to)
			v.op(and.from()|wide, rax, direct(rcx))
			v.op(xor.into()|wide, rax, to)
		}
	}
	if v.WritesX() {
		v.move(rax, total)
		v.write(v.n.Rd, rax)
	}
	return true
}

func (v *vectorEmitter) combineWords(b operand) {
	invert := func(when bool) {
		if when {
			v.op(unary|wide, not, direct(rax))
		}
	}
	// By De Morgan's laws, only a and the result need ever be inverted.
	op := [...]alu{
		vector.And: and, vector.Or: or, vector.Xor: xor, vector.AndNot: or, vector.OrNot: and, vector.Nand: and, vector.Nor: or, vector.Xnor: xor,
	}[v.Op]
	invert(v.Op == vector.AndNot || v.Op == vector.OrNot)
	v.op(op.from()|wide, rax, b)
	invert(v.Op >= vector.AndNot)
}

// scanWord takes the active bits in rax. It leaves a mask there, or else brings total up to date.
func (v *vectorEmitter) scanWord(total operand, first int) {
	const lowestBit, upToLowest, lowestSet = 0xf3 | x0F38 | wide, 2, 3
	switch v.Op {
	case vector.CountMask:
		v.op(popcnt|wide, rax, direct(rax))
		v.op(add.into()|wide, rax, total)
	case vector.FindFirst:
		v.op(tzcnt|wide, rax, direct(rax))
		v.op(lea, rax, at(rax, int32(first)))
		v.op(cmov+opcode(below)|wide, rax, total)
		v.op(store|wide, rax, total)
	case vector.OnlyFirst:
		v.vex(lowestBit, lowestSet, rax, direct(rax))
	case vector.IncludingFirst:
		v.vex(lowestBit, upToLowest, rax, direct(rax))
	default:
		v.op(store|wide, rax, total)
		v.immediate(sub, wide, total, 1)
		v.vex(andn|wide, rax, rax, total)
	}
}
