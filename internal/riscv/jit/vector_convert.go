package jit

import (
	"rookery/internal/riscv/softfloat"
	"rookery/internal/riscv/vector"
)

// The host converts only signed integers of 32 bits. A double near wholeDoubles has an integer in the low bits of its fraction,
// which serves for those of 64.
const wholeDoubles = 3 << 51

// The host's numbers for the ways to round to a whole number.
const roundDown, roundUpward, roundTowardZero = 1, 2, 3

// exitIfAbove compares bits, without a sign, so that no flag is raised.
func (c *chunk) exitIfAbove(r reg, greatest int64) {
	c.broadcast(vecSpare, greatest)
	c.greater(vecSpare, r, vecSpare, 0)
	c.exitIfAny(vecSpare)
}

// unlessNearest writes code that is skipped if frm says to round to nearest even.
func (c *chunk) unlessNearest(write func()) {
	if c.convertsInAnyMode() && !c.known.nearest {
		c.testByte(fcsrField, roundingMask)
		nearest := c.jump(equal)
		write()
		patch(c.code, nearest, c.here())
	}
}

// toIntegers converts vecA. Without a sign, all that is negative counts as out of range.
func (c *chunk) toIntegers() {
	const toWords, toWordsTruncating = 0x5b | x0F | p66, 0x5b | x0F | pF3
	to, magnitudes := c.groups.D.Width, vecA
	bits := to.Bits()
	if c.Has(vector.SignedD) {
		c.broadcast(vecB, 1<<(c.width.Bits()-1)-1)
		c.do(ands, vecB, vecA, vecB)
		bits, magnitudes = bits-1, vecB
	}
	hostLimit := [...]float64{vector.W32: 1<<31 - 1<<7, vector.W64: 1 << 51}[c.width]
	c.exitIfAbove(magnitudes, c.floatBits(min(float64(uint64(1)<<bits-1), hostLimit)))
	c.unlessNearest(c.makeWhole)
	switch truncates := c.Has(vector.Truncates); {
	case c.width == vector.W64:
		if truncates {
			c.round(vecA, vecA, roundTowardZero)
		}
		c.broadcast(vecB, c.floatBits(wholeDoubles))
		c.do(packed(floatAdd), vecA, vecA, vecB)
		c.do(differences, vecA, vecA, vecB)
	case truncates:
		c.host(toWordsTruncating, vecA, 0, direct(vecA))
	default:
		c.host(toWords, vecA, 0, direct(vecA))
	}
	c.truncate(vecA, to)
}

func (c *chunk) round(to, from reg, how byte) {
	c.do(family{2: 0x08 | in0F3A, 3: 0x09 | in0F3A}, to, 0, from)
	c.byte(how)
}

// makeWhole rounds vecA as frm says, which is not to nearest even.
func (c *chunk) makeWhole() {
	var done []int
	for i, how := range [...]byte{roundTowardZero, roundDown, roundUpward} {
		c.immediate(cmp, 0, fcsrField, int32(softfloat.TowardZero+i+1)<<roundingShift)
		later := c.skip(notBelow)
		c.round(vecA, vecA, how)
		done = append(done, c.jump(always))
		c.land(later)
	}
	// Ties go away from zero if the whole part of twice the fraction is added. Every sum is exact.
	c.round(vecB, vecA, roundTowardZero)
	c.do(packed(floatSubtract), vecA, vecA, vecB)
	c.do(packed(floatAdd), vecA, vecA, vecA)
	c.round(vecA, vecA, roundTowardZero)
	c.do(packed(floatAdd), vecA, vecA, vecB)
	for _, jump := range done {
		patch(c.code, jump, c.here())
	}
}

// fromIntegers converts vecA to floats of the chunk's width. Only an integer that overflows a half is rounded on its way through a single.
func (c *chunk) fromIntegers() {
	const fromWords = 0x5b | x0F
	c.unlessNearest(c.exitUnlessExact)
	switch from := c.groups.A.Width; {
	case from == vector.W64:
		if c.groups.D.Width < vector.W64 { // it must not be rounded twice
			c.exitUnlessExact()
		}
		c.fromLongIntegers()
	case c.width == vector.W64:
		c.broadcast(vecB, c.floatBits(wholeDoubles))
		c.do(sums, vecA, vecA, vecB)
		c.do(packed(floatSubtract), vecA, vecA, vecB)
	case from == vector.W32 && !c.Has(vector.SignedA): // each half is exact, and only their sum is rounded
		c.splitHalves()
		c.host(fromWords, vecA, 0, direct(vecA))
		c.host(fromWords, vecB, 0, direct(vecB))
		c.broadcast(vecSpare, c.floatBits(1<<16))
		c.do(packed(floatMultiply), vecB, vecB, vecSpare)
		c.do(packed(floatAdd), vecA, vecA, vecB)
	default:
		c.host(fromWords, vecA, 0, direct(vecA))
	}
}

// exitUnlessExact exits unless every integer in vecA is so small that no mode rounds it.
func (c *chunk) exitUnlessExact() {
	exact := int64(2) << softfloat.Format(c.width).FractionBits()
	offset := exact * int64(c.signed())
	c.broadcast(vecB, offset)
	c.do(sums, vecB, vecA, vecB)
	c.exitIfAbove(vecB, exact+offset)
}

// splitHalves moves the high half of each element of vecA to the low half of vecB.
func (c *chunk) splitHalves() {
	half := int64(c.width.Bits() / 2)
	c.shiftFixed(rightward, vecB, vecA, half)
	c.shiftFixed(leftward, vecA, vecA, half)
	c.shiftFixed(rightward, vecA, vecA, half)
}

// fromLongIntegers puts each half in the fraction of a double whose last bit has that half's weight. Only the last sum is rounded.
func (c *chunk) fromLongIntegers() {
	const low = 1 << 52
	high := float64(low<<32) + float64(c.signed())*(1<<63) // which turns a sign into an offset
	c.splitHalves()
	c.broadcast(vecSpare, c.floatBits(low))
	c.do(xors, vecA, vecA, vecSpare)
	c.broadcast(vecSpare, c.floatBits(high))
	c.do(xors, vecB, vecB, vecSpare)
	c.broadcast(vecSpare, c.floatBits(high+low))
	c.do(packed(floatSubtract), vecB, vecB, vecSpare)
	c.do(packed(floatAdd), vecA, vecA, vecB)
}
