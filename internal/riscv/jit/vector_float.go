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
		v.immediate(cmp, 0, v.floatInState(v.Vs1).plus(4), -1)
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
	v.eachChunk(v.floatWidth(), func(c *chunk) {
		c.fetchQuietly(vecA, v.groups.A, v.Has(vector.FloatA))
		if v.B != vector.None {
			c.fetchQuietly(vecB, v.groups.B, true)
		}
		switch {
		case v.D == vector.Mask:
			c.compareFloats(vecA, vecA, vecB, floatPredicates[v.Op-vector.Equal])
			c.commitMask(vecA, false)
		case v.changesOnlySigns():
			c.injectSigns()
			c.commit(vecA)
		case !v.Has(vector.FloatD):
			c.toIntegers()
			c.commit(vecA)
		case !v.Has(vector.FloatA):
			c.fromIntegers()
			c.commit(c.narrow(vecA))
		default:
			result := c.float()
			c.exitIfUnordered(result, result)
			c.commit(c.narrow(result))
		}
	})
	return true
}

// fetchQuietly is fetch with zeros for the elements that are not active, so that they raise no flags.
func (c *chunk) fetchQuietly(to reg, g vector.Group, float bool) {
	c.fetchPlain(to, g)
	if plain := c.at(g.Width); c.partial && !c.changesOnlySigns() {
		plain.do(ands, to, to, plain.active())
	}
	if !float {
		c.extend(to, g.Width, c.Has(vector.SignedA))
		return
	}
	if g.Width == vector.W16 && c.width > vector.W16 {
		c.at(vector.W32).host(fromHalves, to, 0, direct(to))
	}
	if g.Width < vector.W64 && c.width == vector.W64 {
		c.host(otherWidth, to, 0, direct(to))
	}
}

// floatPredicates are the host's numbers for the comparisons, from Equal on. Those of order signal for a NaN.
var floatPredicates = [...]byte{0, 4, 1, 2, 14, 13}

func (c *chunk) compareFloats(to, x, y reg, predicate byte) {
	c.do(packed(compareToMask), to, x, y)
	c.byte(predicate)
}

func (c *chunk) exitIfUnordered(x, y reg) {
	const isUnordered = 3
	spare := vecB
	if y == vecB {
		spare = vecSpare
	}
	c.compareFloats(spare, x, y, isUnordered)
	c.exitIfAny(spare)
}

// narrow rounds a result, which is not in vecB, to the destination's width.
func (c *chunk) narrow(r reg) reg {
	to := c.groups.D.Width
	if c.width == vector.W64 && to == vector.W16 { // round to odd
		c.broadcast(vecSpare, beyondSingle)
		c.do(ands, vecB, r, vecSpare)
		c.do(sums, vecB, vecB, vecSpare)
		c.do(ors, r, r, vecB)
		c.do(notAnds, r, vecSpare, r)
	}
	if c.width == vector.W64 && to < vector.W64 {
		c.host(otherWidth|p66, r, 0, direct(r))
	}
	if to == vector.W16 {
		c.at(vector.W32).host(toHalves, r, 0, direct(r))
		c.byte(0)
	}
	return r
}

func (c *chunk) injectSigns() {
	if c.Op != vector.SignXor { // make the top bit say whether the sign changes
		c.do(xors, vecB, vecB, vecA)
	}
	c.broadcast(vecSpare, -1<<(c.width.Bits()-1))
	c.do([...]family{ands, notAnds, ands}[c.Op-vector.SignInject], vecB, vecB, vecSpare)
	c.do(xors, vecA, vecA, vecB)
}

// float returns the register that has the result.
func (c *chunk) float() reg {
	switch c.Op {
	case vector.ReverseSub:
		c.do(packed(floatSubtract), vecA, vecB, vecA)
	case vector.Div:
		c.divideFloats(vecA, vecB)
	case vector.ReverseDiv:
		c.divideFloats(vecB, vecA)
	case vector.Sqrt:
		c.do(packed(squareRoot), vecA, 0, vecA)
	case vector.Min, vector.Max: // of two zeros the host takes the second, so both orders are tried
		choose := packed([...]opcode{floatMin, floatMax}[c.Op-vector.Min])
		c.exitIfUnordered(vecA, vecB)
		c.do(choose, vecSpare, vecA, vecB)
		c.do(choose, vecA, vecB, vecA)
		c.do([...]family{ors, ands}[c.Op-vector.Min], vecA, vecA, vecSpare)
	case vector.MulAccumulate, vector.MulAdd:
		op := fusedFirst - 1 // the packed form
		if c.Has(vector.NegateAddend) {
			op += 2
		}
		if c.Has(vector.NegateProduct) {
			op += 4
		}
		c.fetchQuietly(vecResult, c.groups.D, true)
		factor, addend := c.factorAndAddend()
		c.do(packed(op), factor, vecB, addend)
		return factor
	case vector.Convert:
	default:
		c.do(packed([...]opcode{vector.Add: floatAdd, vector.Sub: floatSubtract, vector.Mul: floatMultiply}[c.Op]), vecA, vecA, vecB)
	}
	return vecA
}

// divideFloats leaves x/y in vecA. Elements that are not active are divided by one.
func (c *chunk) divideFloats(x, y reg) {
	if c.partial {
		c.broadcast(vecSpare, c.floatBits(1))
		c.blend(y, vecSpare, direct(y), c.active())
	}
	c.do(packed(floatDivide), vecA, x, y)
}

// floatBits encodes a number at the chunk's width.
func (c *chunk) floatBits(f float64) int64 {
	if c.width == vector.W32 {
		return int64(math.Float32bits(float32(f)))
	}
	return int64(math.Float64bits(f))
}
