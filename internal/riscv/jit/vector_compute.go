package jit

import "rookery/internal/riscv/vector"

// workingWidth is the width in which an integer operation is computed. The host cannot shift or multiply bytes, nor shift each 16 bits by
// its own amount. A sum or a product that may be rounded or clipped gets room for all its bits.
func (v *vectorEmitter) workingWidth() vector.Width {
	w := max(v.groups.D.Width, v.groups.A.Width)
	if v.Op == vector.MulHigh || vector.SaturatingAdd <= v.Op && v.Op <= vector.FractionalMul {
		w++
	}
	switch {
	case v.shiftsEach():
		return max(w, vector.W32)
	case v.shiftsByB() || vector.Mul <= v.Op && v.Op <= vector.MulAdd:
		return max(w, vector.W16)
	}
	return w
}

// shiftsByB reports whether operand b is an amount to shift by, and shiftsEach whether each element has its own.
func (v *vectorEmitter) shiftsByB() bool {
	return vector.ShiftLeft <= v.Op && v.Op <= vector.RotateRight || v.Op == vector.ScalingShift
}

func (v *vectorEmitter) shiftsEach() bool { return v.shiftsByB() && !v.hasScalar() }

// elementBits is the size of the wider of the operand and the result.
func (v *vectorEmitter) elementBits() int64 {
	return int64(max(v.groups.D.Width, v.groups.A.Width).Bits())
}

func (v *vectorEmitter) signed() int {
	if v.Has(vector.SignedA) {
		return 1
	}
	return 0
}

// integers does the integer operations that the host has vector instructions for.
func (v *vectorEmitter) integers() bool {
	if v.workingWidth() > vector.W64 {
		return false
	}
	v.eachChunk(v.workingWidth(), func(c *chunk) {
		c.fetchIntegers()
		switch {
		case v.Op == vector.AddCarry || v.Op == vector.SubBorrow:
			c.withCarry()
		case v.D == vector.Mask:
			c.compare()
		default:
			result := c.integer()
			c.truncate(result, v.groups.D.Width)
			c.commit(result)
		}
	})
	return true
}

// fetchIntegers fills vecA and vecB.
func (c *chunk) fetchIntegers() {
	if c.A != vector.None {
		c.fetch(vecA, c.groups.A, c.Has(vector.SignedA))
	}
	switch {
	case c.B == vector.None:
	case c.shiftsEach():
		c.fetch(vecB, c.groups.B, false)
		c.amount(vecSpare, c.elementBits()-1)
		c.do(ands, vecB, vecB, vecSpare)
	case c.shiftsByB():
		c.scalar()
		c.immediate(and, 0, direct(rax), int32(c.elementBits()-1))
		c.setLow(vecB, rax)
	default:
		c.fetch(vecB, c.groups.B, c.Has(vector.SignedB))
	}
}

func (c *chunk) compare() {
	x, y := vecA, vecB
	if c.Op == vector.Less {
		x, y = y, x
	}
	if c.Op <= vector.NotEqual {
		c.do(equalities, vecA, x, y)
	} else {
		c.greater(vecA, x, y, c.signed())
	}
	c.commitMask(vecA, c.Op == vector.NotEqual || c.Op == vector.LessOrEqual)
}

// fetchV0 is for an instruction to which the mask is an operand.
func (c *chunk) fetchV0(to reg) {
	c.move(rax, c.maskWord(c.element(v0, 0)))
	c.shiftByFirst(shr, rax)
	c.expand(to, rax)
}

// withCarry writes the sum or the difference, or else what it carries out.
func (c *chunk) withCarry() {
	ops, subtracts := [...]family{sums, differences}, c.Op-vector.AddCarry
	c.do(ops[subtracts], vecResult, vecA, vecB)
	if c.Masked {
		c.fetchV0(vecSpare) // which has -1 for a carry
		c.do(ops[1-subtracts], vecResult, vecResult, vecSpare)
	}
	if c.D != vector.Mask {
		c.commit(vecResult)
		return
	}
	term, sum := vecA, vecResult
	if subtracts == 1 { // a borrow is the carry out of the sum that undoes it
		term, sum = sum, term
	}
	// There is a carry if the top bit is set in both terms, or in one and not in the sum.
	c.do(ors, vecSpare, term, vecB)
	c.do(notAnds, vecSpare, sum, vecSpare)
	c.do(ands, vecA, term, vecB)
	c.do(ors, vecA, vecA, vecSpare)
	c.broadcast(vecB, 0)
	c.do(greaters, vecA, vecB, vecA)
	c.commitMask(vecA, false)
}

// integer returns the register that has the result.
func (c *chunk) integer() reg {
	switch signed := c.signed(); c.Op {
	case vector.ReverseSub:
		c.do(differences, vecA, vecB, vecA)
	case vector.AndNot:
		c.do(notAnds, vecA, vecB, vecA)
	case vector.Min, vector.Max:
		c.choose(c.Op, vecA, vecA, vecB, signed)
	case vector.ShiftLeft:
		c.shiftBy(leftward, vecA, vecA, vecB)
	case vector.ShiftRight:
		c.shiftBy(rightward+direction(signed), vecA, vecA, vecB)
	case vector.RotateLeft, vector.RotateRight:
		way := leftward + direction(c.Op-vector.RotateLeft)
		c.amount(vecSpare, c.elementBits())
		c.do(differences, vecSpare, vecSpare, vecB)
		c.shiftBy(rightward-way, vecSpare, vecA, vecSpare)
		c.shiftBy(way, vecA, vecA, vecB)
		c.do(ors, vecA, vecA, vecSpare)
	case vector.Mul:
		c.multiply(vecA, vecB)
	case vector.MulHigh:
		c.multiply(vecA, vecB)
		c.shiftFixed(rightward, vecA, vecA, c.elementBits())
	case vector.MulAccumulate, vector.MulAdd:
		c.fetch(vecResult, c.groups.D, false)
		factor, addend := c.factorAndAddend()
		c.multiply(factor, vecB)
		if c.Has(vector.NegateProduct) {
			c.do(differences, vecA, addend, factor)
		} else {
			c.do(sums, vecA, addend, factor)
		}
	case vector.Merge:
		if !c.Masked {
			return vecB
		}
		c.fetchV0(vecSpare)
		c.blend(vecA, vecA, direct(vecB), vecSpare)
	case vector.Extend:
	case vector.SaturatingAdd, vector.SaturatingSub:
		c.do([...]family{sums, differences}[c.Op-vector.SaturatingAdd], vecA, vecA, vecB)
		return c.clip(1)
	case vector.AveragingAdd, vector.AveragingSub:
		c.do([...]family{sums, differences}[c.Op-vector.AveragingAdd], vecA, vecA, vecB)
		c.amount(vecB, 1)
		c.shiftAndRound(signedRightward)
	case vector.FractionalMul:
		c.multiply(vecA, vecB)
		c.amount(vecB, c.elementBits()-1)
		c.shiftAndRound(signedRightward)
		return c.clip(1)
	case vector.ScalingShift:
		c.shiftAndRound(rightward + direction(signed))
		if c.A == vector.Wide {
			return c.clip(signed)
		}
	default:
		c.do([...]family{vector.Add: sums, vector.Sub: differences, vector.And: ands, vector.Or: ors, vector.Xor: xors}[c.Op], vecA, vecA, vecB)
	}
	return vecA
}

// factorAndAddend says which of vecA and the old destination, in vecResult, is multiplied by vecB.
func (c *chunk) factorAndAddend() (factor, addend reg) {
	if c.Op == vector.MulAdd {
		return vecResult, vecA
	}
	return vecA, vecResult
}

// shiftAndRound shifts vecA by vecB. To the bits that are lost it adds what vxrm says, and any carry goes to the result.
func (c *chunk) shiftAndRound(way direction) {
	const evenOrOdd, downOrOdd = 2, 4 // bits of vcsr, each of which two modes have
	const lostOnes, lastBit = vecSpare, vecOther
	c.broadcast(lastBit, 1)
	c.shiftBy(leftward, lostOnes, lastBit, vecB)
	c.do(differences, lostOnes, lostOnes, lastBit)
	c.shiftBy(way, vecResult, vecA, vecB)
	c.do(ands, vecA, vecA, lostOnes)

	c.testByte(vectorStatusField, evenOrOdd) // the other two modes act as these do for an odd result
	asIfOdd := c.skip(equal)
	c.do(ands, lastBit, lastBit, vecResult)
	c.land(asIfOdd)

	c.testByte(vectorStatusField, downOrOdd)
	nearest := c.skip(equal)
	c.broadcast(vecTemp, 0)
	c.do(equalities, lastBit, lastBit, vecTemp)
	c.do(ands, lostOnes, lostOnes, lastBit)
	done := c.jump(always)
	c.land(nearest)
	c.do(sums, lostOnes, lostOnes, lastBit)
	c.shiftFixed(rightward, lostOnes, lostOnes, 1)
	patch(c.code, done, c.here())

	c.do(sums, vecA, vecA, lostOnes)
	c.shiftBy(rightward, vecA, vecA, vecB)
	c.do(sums, vecA, vecA, vecResult)
}

// clip brings vecA within the destination's range, and sets vxsat if that changes an active element.
func (c *chunk) clip(signedA int) reg {
	signed := c.signed()
	greatest := int64(1)<<(c.groups.D.Width.Bits()-signed) - 1
	c.broadcast(vecB, greatest)
	c.choose(vector.Min, vecResult, vecA, vecB, signedA)
	c.broadcast(vecB, ^greatest*int64(signed))
	c.choose(vector.Max, vecResult, vecResult, vecB, 1)
	c.do(equalities, vecA, vecA, vecResult)
	c.contract(vecA)
	c.activeBits()
	c.vex(andn, rax, rax, direct(rcx))
	exact := c.skip(equal)
	c.immediate(or, wide, vectorStatusField, 1)
	c.land(exact)
	return vecResult
}

// What follows is one instruction of the host at most widths, and a few at the others.

// greater sets the elements in which x is greater than y.
func (c *chunk) greater(to, x, y reg, signed int) {
	if signed == 0 {
		c.broadcast(vecTemp, -1<<(c.width.Bits()-1))
		c.do(xors, vecOther, x, vecTemp)
		c.do(xors, vecTemp, y, vecTemp)
		x, y = vecOther, vecTemp
	}
	c.do(greaters, to, x, y)
}

// choose does Min or Max.
func (c *chunk) choose(op vector.Op, to, x, y reg, signed int) {
	if c.width < vector.W64 {
		c.do([...][2]family{minima, maxima}[op-vector.Min][signed], to, x, y)
		return
	}
	c.greater(vecTemp, x, y, signed)
	if op == vector.Max {
		x, y = y, x
	}
	c.blend(to, x, direct(y), vecTemp)
}

// multiply writes "x *= y".
func (c *chunk) multiply(x, y reg) {
	switch {
	case c.width < vector.W64:
		c.do(products, x, x, y)
	case c.groups.A.Width < vector.W64 && c.Has(vector.SignedA) == c.Has(vector.SignedB):
		c.do(halfProducts[c.signed()], x, x, y)
	default:
		c.shiftFixed(rightward, vecTemp, x, 32)
		c.shiftFixed(rightward, vecOther, y, 32)
		c.do(halfProducts[0], vecTemp, vecTemp, y)
		c.do(halfProducts[0], vecOther, vecOther, x)
		c.do(halfProducts[0], x, x, y)
		c.do(sums, vecTemp, vecTemp, vecOther)
		c.shiftFixed(leftward, vecTemp, vecTemp, 32)
		c.do(sums, x, x, vecTemp)
	}
}

// amount sets a register for shiftBy.
func (c *chunk) amount(to reg, value int64) {
	if c.shiftsEach() {
		c.broadcast(to, value)
		return
	}
	c.constant(rax, value)
	c.setLow(to, rax)
}

func (c *chunk) shiftBy(way direction, to, x, amount reg) {
	shifts := shiftsOfAll
	if c.shiftsEach() {
		shifts = shiftsOfEach
	}
	if way != signedRightward || c.width < vector.W64 {
		c.do(shifts[way], to, x, amount)
		return
	}
	c.broadcast(vecTemp, 0)
	c.do(greaters, vecTemp, vecTemp, x)
	c.do(xors, to, x, vecTemp)
	c.do(shifts[rightward], to, to, amount)
	c.do(xors, to, to, vecTemp)
}

// shiftFixed shifts without a sign.
func (c *chunk) shiftFixed(way direction, to, x reg, amount int64) {
	c.host(0x70+opcode(c.width)|in0F, [...]reg{leftward: 6, rightward: 2}[way], to, direct(x))
	c.byte(byte(amount))
}
