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
		c.commit(c.truncate(c.integer()))
	}
	return true
}

// truncate narrows the integers in a register to the destination's width.
func (c *chunk) truncate(r reg) reg {
	if to := c.groups.D.Width; to < c.width {
		c.evex(truncating+resizing(to, c.width), c.size, noMask, r, 0, direct(r))
	}
	return r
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
	if c.fetch(vecResult, c.groups.D, false, c.Has(vector.FloatD)); c.Op == vector.MulAdd {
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
