package jit

import (
	"math"

	"rookery/internal/riscv"
	"rookery/internal/riscv/softfloat"
	"rookery/internal/riscv/vector"
)

// As with scalars, NaNs and conversions that are out of range are left to the interpreter, which goes on from the chunk that has
// one. So is arithmetic that does not round to nearest. But compilers change frm to vectorize floor, ceil and round,
// so what those use is done in every mode.

// requireFloats tests what a floating-point instruction needs, other than its type.
func (v *vectorEmitter) requireFloats() {
	v.require(v.n, riscv.HalfNeeds(&v.Inst, v.groups))
	if v.needsNearest() {
		v.requireNearest(v.n)
	} else if !v.known.nearest {
		v.immediate(cmp, 0, fcsrField, (softfloat.NearestAway+1)<<roundingShift)
		v.exit(notBelow, v.n)
	}
	if w := v.groups.B.Width; v.FromF && w == vector.W16 {
		v.requireHalf(v.n, v.Vs1)
	} else if v.FromF && w == vector.W32 {
		v.immediate(cmp, 0, floatReg(v.Vs1).plus(4), -1)
		v.exit(notEqual, v.n)
	}
}

const roundingShift = 5 // in FCSR

func (v *vectorEmitter) needsNearest() bool {
	switch v.Op {
	case vector.Convert:
		return !v.Has(vector.Truncates) && !v.convertsInAnyMode()
	case vector.Min, vector.Max:
		return false
	}
	return v.Op <= vector.MulAdd || v.Op == vector.ReverseDiv || v.Op == vector.Sqrt
}

// convertsInAnyMode reports whether a conversion is between floats and signed integers of one width that the host has.
func (v *vectorEmitter) convertsInAnyMode() bool {
	return v.groups.D.Width == v.groups.A.Width && v.groups.D.Width >= vector.W32 && v.Has(vector.SignedA|vector.SignedD) && !v.Has(vector.Truncates)
}

func (v *vectorEmitter) changesOnlySigns() bool {
	return vector.SignInject <= v.Op && v.Op <= vector.SignXor
}

// floatWidth is the width in which an operation is computed: see emit_half.go.
func (v *vectorEmitter) floatWidth() vector.Width {
	switch w := max(v.groups.D.Width, v.groups.A.Width); {
	case w > vector.W16 || v.changesOnlySigns():
		return w
	case v.Op == vector.MulAccumulate || v.Op == vector.MulAdd:
		return vector.W64
	}
	return vector.W32
}

func (v *vectorEmitter) floats() bool {
	if v.Op == vector.Classify || v.Op > vector.Convert || v.Has(vector.RoundsToOdd) {
		return false
	}
	for c := range v.chunks(v.floatWidth()) {
		if c.first > 0 && v.D != vector.Mask {
			v.storeConstant(wide, vectorStartField, int32(c.first))
		}
		switch c.fetchOperands(); {
		case v.D == vector.Mask:
			c.compareToMask(packed(compareToMask), vecA, vecB, floatPredicates[v.Op-vector.Equal])
			c.commitMask()
		case v.changesOnlySigns():
			c.commit(c.float())
		case v.Has(vector.FloatD):
			c.commit(c.finishFloats(c.float()))
		default:
			c.commit(c.finishIntegers(c.float()))
		}
	}
	if v.elements<<v.floatWidth() > hostVector {
		v.storeConstant(wide, vectorStartField, 0)
	}
	return true
}

// exitIfAny leaves the instruction to the interpreter if a comparison holds for any active element.
func (c *chunk) exitIfAny(op family, x, y reg, predicate byte) {
	c.compareToMask(op, x, y, predicate)
	c.vex(testMasks, spareMask, 0, direct(spareMask))
	c.exit(notEqual, c.n)
}

// finishFloats looks for NaNs in a result, and rounds it to the destination's width.
func (c *chunk) finishFloats(r reg) reg {
	const isUnordered = 3
	to := c.groups.D.Width
	if c.Op == vector.Convert && !c.Has(vector.FloatA) {
		c = c.at(max(to, vector.W32)) // only an integer that overflows a half is rounded on its way through a single
	} else {
		c.exitIfAny(packed(compareToMask), r, r, isUnordered)
	}
	if c.width == vector.W64 && to == vector.W16 { // round to odd
		c.broadcast(vecSpare, beyondSingle)
		c.do(ands, vecB, r, vecSpare)
		c.do(sums, vecB, vecB, vecSpare)
		c.do(ors, r, r, vecB)
		c.do(notAnds, r, vecSpare, r)
	}
	if c.width == vector.W64 && to < vector.W64 {
		c.evex(otherWidth|p66|wide, c.size, c.activeOnly(), r, 0, direct(r))
	}
	if to == vector.W16 {
		// Elements that are not active are cleared first, since not every host's mask keeps them from raising flags here.
		c.evex(loadElements[vector.W32], c.sizeAt(vector.W32), c.activeOnly(), r, 0, direct(r))
		c.evex(toHalves, c.sizeAt(vector.W32), noMask, r, 0, direct(r))
		c.byte(0)
	}
	return r
}

// finishIntegers looks for the host's result for "out of range".
func (c *chunk) finishIntegers(r reg) reg {
	to := c.groups.D.Width
	if to < vector.W32 {
		return c.truncate(r) // prepareConversion has looked
	}
	c = c.at(to)
	if c.Has(vector.SignedD) {
		c.broadcast(vecSpare, -1<<(to.Bits()-1))
	} else {
		c.broadcast(vecSpare, -1)
	}
	c.exitIfAny(comparisons[0], r, vecSpare, integerPredicates[0])
	return r
}

// prepareConversion does what the host's conversion of vecA would not do rightly by itself.
func (c *chunk) prepareConversion() {
	isGreater := integerPredicates[vector.Greater-vector.Equal]
	switch to := c.groups.D.Width; {
	case !c.Has(vector.FloatD) && to < vector.W32:
		// Bits are compared, so that no flag is raised. Without a sign, all that is negative is too great.
		greatest, magnitudes := 1<<to.Bits()-1, vecA
		if c.Has(vector.SignedD) {
			c.broadcast(vecSpare, math.MaxInt32)
			c.do(ands, vecB, vecA, vecSpare)
			greatest, magnitudes = greatest/2, vecB
		}
		c.broadcast(vecSpare, int64(math.Float32bits(float32(greatest))))
		c.exitIfAny(comparisons[0], magnitudes, vecSpare, isGreater)
	case c.convertsInAnyMode() && !c.known.nearest:
		c.testByte(fcsrField, roundingMask)
		nearest := c.jump(equal)
		if c.Has(vector.FloatA) {
			c.makeWhole()
		} else { // no mode rounds a small integer
			exact := int64(2) << softfloat.Format(to).FractionBits()
			c.broadcast(vecSpare, exact)
			c.do(sums, vecB, vecA, vecSpare)
			c.broadcast(vecSpare, 2*exact)
			c.exitIfAny(comparisons[0], vecB, vecSpare, isGreater)
		}
		patch(c.code, nearest, c.here())
	}
}

// makeWhole rounds vecA as frm says, which is not to nearest even. What is out of range is whole already.
func (c *chunk) makeWhole() {
	const down, up, towardZero = 1, 2, 3 // the host's numbers
	do := func(op opcode, to, x, y reg) { c.evex(op, c.size, c.activeOnly(), to, x, direct(y)) }
	round := func(to, from reg, how byte) {
		do(family{2: 0x08 | in0F3A, 3: 0x09 | in0F3A | wide}[c.width], to, 0, from)
		c.byte(how)
	}
	var done []int
	for i, how := range [...]byte{towardZero, down, up} {
		c.immediate(cmp, 0, fcsrField, int32(softfloat.TowardZero+i+1)<<roundingShift)
		later := c.skip(notBelow)
		round(vecA, vecA, how)
		done = append(done, c.jump(always))
		c.land(later)
	}
	// Ties go away from zero if the whole part of twice the fraction is added. Every sum is exact.
	round(vecB, vecA, towardZero)
	do(packed(floatSubtract)[c.width], vecA, vecA, vecB)
	do(packed(floatAdd)[c.width], vecA, vecA, vecA)
	round(vecA, vecA, towardZero)
	do(packed(floatAdd)[c.width], vecA, vecA, vecB)
	for _, jump := range done {
		patch(c.code, jump, c.here())
	}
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
		if c.Traits != vector.Float {
			c.prepareConversion()
			do(c.conversion(), vecA, 0, vecA)
		}
	default:
		op := [...]opcode{vector.Add: floatAdd, vector.Sub: floatSubtract, vector.Mul: floatMultiply, vector.Div: floatDivide}[c.Op]
		do(packed(op)[c.width], vecA, vecA, vecB)
	}
	return vecA
}

// conversion returns the opcode that finishes a conversion to or from integers, whose operand has been widened.
func (c *chunk) conversion() opcode {
	// The three cases are: of 32 bits, from 64 to 32, and of 64.
	widths := int(c.width-vector.W32) + int(max(c.groups.D.Width, vector.W32)-vector.W32)
	var ops [3]opcode
	switch c.Traits {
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
