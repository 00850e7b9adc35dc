package jit

import "rookery/internal/riscv/vector"

// workingWidth is the width in which an integer operation is computed. The host cannot shift or multiply bytes, and a
// result that may be rounded or clipped gets room for all its bits.
func (v *vectorEmitter) workingWidth() vector.Width {
	w := max(v.groups.D.Width, v.groups.A.Width)
	switch {
	case v.Op == vector.MulHigh || v.Op >= vector.SaturatingAdd:
		return w + 1
	case vector.ShiftLeft <= v.Op && v.Op <= vector.MulAdd:
		return max(w, vector.W16)
	}
	return w
}

func (v *vectorEmitter) signed() int {
	if v.Has(vector.SignedA) {
		return 1
	}
	return 0
}

// integers does the integer operations that the host has vector instructions for.
func (v *vectorEmitter) integers() bool {
	if v.Op == vector.AddCarry || v.Op == vector.SubBorrow || v.workingWidth() > vector.W64 {
		return false
	}
	if v.Op >= vector.AveragingAdd {
		const nearestEvenOrOdd = 2 // the two modes that have this bit of vcsr
		v.testByte(vectorStatusField, nearestEvenOrOdd)
		v.exit(notEqual, v.n)
	}
	for c := range v.chunks(v.workingWidth()) {
		if c.fetchOperands(); v.D == vector.Mask {
			c.compareToMask(comparisons[v.signed()], vecA, vecB, integerPredicates[v.Op-vector.Equal])
			c.commitMask()
			continue
		}
		result := c.integer()
		if to := v.groups.D.Width; to < c.width {
			c.evex(truncating+resizing(to, c.width), c.size, noMask, result, 0, direct(result))
		}
		c.commit(result)
	}
	return true
}

// integer returns the register that has the result.
func (c *chunk) integer() reg {
	width, signed := int64(max(c.groups.D.Width, c.groups.A.Width).Bits()), c.signed()
	if vector.ShiftLeft <= c.Op && c.Op <= vector.RotateRight || c.Op == vector.ScalingShift {
		c.broadcast(vecSpare, width-1)
		c.do(ands, vecB, vecB, vecSpare)
	}
	switch c.Op {
	case vector.ReverseSub:
		c.do(differences, vecA, vecB, vecA)
	case vector.AndNot:
		c.do(notAnds, vecA, vecB, vecA)
	case vector.RotateLeft, vector.RotateRight:
		shifts, first := [...]family{leftShifts, rightShifts[0]}, c.Op-vector.RotateLeft
		c.broadcast(vecSpare, width)
		c.do(differences, vecSpare, vecSpare, vecB)
		c.do(shifts[1-first], vecSpare, vecA, vecSpare)
		c.do(shifts[first], vecA, vecA, vecB)
		c.do(ors, vecA, vecA, vecSpare)
	case vector.MulHigh:
		c.do(products, vecA, vecA, vecB)
		c.broadcast(vecB, width)
		c.do(rightShifts[0], vecA, vecA, vecB)
	case vector.MulAccumulate, vector.MulAdd:
		factor, addend := c.fetchThird()
		c.do(products, factor, factor, vecB)
		if c.Has(vector.NegateProduct) {
			c.do(differences, vecA, addend, factor)
		} else {
			c.do(sums, vecA, addend, factor)
		}
	case vector.Merge:
		if !c.Masked {
			return vecB
		}
		c.loadMask(spareMask, c.element(v0, 0))
		c.evex(loadElements[c.width], c.size, spareMask, vecA, 0, direct(vecB))
	case vector.Extend:
	case vector.SaturatingAdd, vector.SaturatingSub:
		c.do([...]family{sums, differences}[c.Op-vector.SaturatingAdd], vecA, vecA, vecB)
		return c.clip()
	case vector.AveragingAdd, vector.AveragingSub:
		c.do([...]family{sums, differences}[c.Op-vector.AveragingAdd], vecA, vecA, vecB)
		c.broadcast(vecB, 1)
		c.shiftAndRound()
	case vector.FractionalMul:
		c.do(products, vecA, vecA, vecB)
		c.broadcast(vecB, width-1)
		fallthrough
	case vector.ScalingShift:
		c.shiftAndRound()
		return c.clip()
	default:
		c.do([...]family{
			vector.Add: sums, vector.Sub: differences, vector.And: ands, vector.Or: ors, vector.Xor: xors, vector.Mul: products,
			vector.Min: minima[signed], vector.Max: maxima[signed], vector.ShiftLeft: leftShifts, vector.ShiftRight: rightShifts[signed],
		}[c.Op], vecA, vecA, vecB)
	}
	return vecA
}

// fetchThird brings the old destination, and says which of that and vecA is multiplied by vecB.
func (c *chunk) fetchThird() (factor, addend reg) {
	if c.fetch(vecResult, c.groups.D, false, false); c.Op == vector.MulAdd {
		return vecResult, vecA
	}
	return vecA, vecResult
}

// shiftAndRound shifts vecA right by vecB. It adds a half first, unless vxrm says to truncate.
func (c *chunk) shiftAndRound() {
	const truncates = 4 // in vcsr
	c.testByte(vectorStatusField, truncates)
	c.setFrom(equal, rax)
	c.do(broadcasts, vecSpare, 0, rax)
	c.do(leftShifts, vecResult, vecSpare, vecB)
	c.do(rightShifts[0], vecResult, vecResult, vecSpare)
	c.do(sums, vecA, vecA, vecResult)
	c.do(rightShifts[1], vecA, vecA, vecB)
}

// clip brings vecA within the destination's range, and sets vxsat if that changes an active element.
func (c *chunk) clip() reg {
	signed := c.signed()
	greatest := int64(1)<<(c.groups.D.Width.Bits()-signed) - 1
	c.broadcast(vecSpare, greatest)
	c.do(minima[1], vecResult, vecA, vecSpare)
	c.broadcast(vecSpare, ^greatest*int64(signed))
	c.do(maxima[1], vecResult, vecResult, vecSpare)
	c.compareToMask(comparisons[1], vecA, vecResult, integerPredicates[vector.NotEqual-vector.Equal])
	c.vex(testMasks, spareMask, 0, direct(spareMask))
	exact := c.skip(equal)
	c.immediate(or, wide, vectorStatusField, 1)
	c.land(exact)
	return vecResult
}

// floats does floating-point operations. As with scalars, NaNs and conversions that are out of range are left to the
// interpreter, which goes on from the chunk that has one.
func (v *vectorEmitter) floats() bool {
	d, a := v.groups.D.Width, v.groups.A.Width
	if v.Op == vector.Classify || v.Op > vector.Convert || v.Has(vector.RoundsToOdd) || v.Op == vector.Convert && d < vector.W32 {
		return false
	}
	started := false
	for c := range v.chunks(max(d, a)) {
		if c.fetchOperands(); v.D == vector.Mask {
			c.compareToMask(packed(compareToMask), vecA, vecB, floatPredicates[v.Op-vector.Equal])
			c.commitMask()
			continue
		}
		result := c.float()
		if v.Op < vector.SignInject || v.Op == vector.Convert && v.Has(vector.FloatA) {
			if c.findUnusual(result); c.first > 0 {
				v.storeConstant(wide, vectorStartField, int32(c.first))
				started = true
			}
			v.vex(testMasks, spareMask, 0, direct(spareMask))
			v.exit(notEqual, v.n)
		}
		c.commit(result)
	}
	if started {
		v.storeConstant(wide, vectorStartField, 0)
	}
	return true
}

// findUnusual sets spareMask for the results that are NaNs, or the host's integer for "out of range".
func (c *chunk) findUnusual(result reg) {
	const isUnordered = 3
	narrow := *c
	narrow.width, narrow.size = c.groups.D.Width, c.sizeAt(c.groups.D.Width)
	switch {
	case c.Has(vector.FloatD):
		narrow.compareToMask(packed(compareToMask), result, result, isUnordered)
		return
	case c.Has(vector.SignedD):
		narrow.broadcast(vecSpare, -1<<(narrow.width.Bits()-1))
	default:
		narrow.broadcast(vecSpare, -1)
	}
	narrow.compareToMask(comparisons[0], result, vecSpare, integerPredicates[0])
}

// float returns the register that has the result.
func (c *chunk) float() reg {
	const minOrMax, ownSign = 0x50 | in0F3A, 4
	do := func(op opcode, to, x, y reg) { c.evex(op, c.size, c.activeOnly(), to, x, direct(y)) }
	switch c.Op {
	case vector.ReverseSub:
		do(packed(floatSubtract)[c.width], vecA, vecB, vecA)
	case vector.ReverseDiv:
		do(packed(floatDivide)[c.width], vecA, vecB, vecA)
	case vector.Sqrt:
		do(packed(squareRoot)[c.width], vecA, 0, vecA)
	case vector.Min, vector.Max:
		do(packed(minOrMax)[c.width], vecA, vecA, vecB)
		c.byte(ownSign | byte(c.Op-vector.Min))
	case vector.MulAccumulate, vector.MulAdd:
		op := fusedFirst - 1 // the packed form
		if c.Has(vector.NegateAddend) {
			op += 2
		}
		if c.Has(vector.NegateProduct) {
			op += 4
		}
		factor, addend := c.fetchThird()
		do(packed(op)[c.width], factor, vecB, addend)
		return factor
	case vector.SignInject, vector.SignNegate, vector.SignXor:
		if c.Op != vector.SignXor { // make the top bit say whether the sign changes
			c.do(xors, vecB, vecB, vecA)
		}
		c.broadcast(vecSpare, -1<<(c.width.Bits()-1))
		c.do([...]family{ands, notAnds, ands}[c.Op-vector.SignInject], vecB, vecB, vecSpare)
		c.do(xors, vecA, vecA, vecB)
	case vector.Convert:
		if op := c.conversion(); op != 0 {
			do(op, vecA, 0, vecA)
		}
	default:
		op := [...]opcode{vector.Add: floatAdd, vector.Sub: floatSubtract, vector.Mul: floatMultiply, vector.Div: floatDivide}[c.Op]
		do(packed(op)[c.width], vecA, vecA, vecB)
	}
	return vecA
}

// conversion returns the opcode that finishes a conversion whose operand has been widened, or 0 if nothing is left to do.
func (c *chunk) conversion() opcode {
	// The three cases are: of 32 bits, from 64 to 32, and of 64.
	widths := int(c.width-vector.W32) + int(c.groups.D.Width-vector.W32)
	var ops [3]opcode
	switch traits := c.Traits; traits {
	case vector.Float:
		return [...]opcode{1: otherWidth | p66 | wide, 2: 0}[widths]
	case vector.FloatD:
		ops = [...]opcode{0x7a | pF2, 0x7a | pF2 | wide, 0x7a | pF3 | wide}
	case vector.FloatD | vector.SignedA:
		ops = [...]opcode{0x5b, 0x5b | wide, 0xe6 | pF3 | wide}
	case vector.FloatA:
		ops = [...]opcode{0x79, 0x79 | wide, 0x79 | p66 | wide}
	case vector.FloatA | vector.Truncates:
		ops = [...]opcode{0x78, 0x78 | wide, 0x78 | p66 | wide}
	case vector.FloatA | vector.SignedD:
		ops = [...]opcode{0x5b | p66, 0xe6 | pF2 | wide, 0x7b | p66 | wide}
	default:
		ops = [...]opcode{0x5b | pF3, 0xe6 | p66 | wide, 0x7a | p66 | wide}
	}
	return ops[widths] | x0F
}
