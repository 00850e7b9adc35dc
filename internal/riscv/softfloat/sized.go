package softfloat

// These serve callers that learn the format only when they run. Operands and results lie in the low bits.

// A Format is the logarithm of the bytes in a number.
type Format uint8

// The formats.
const (
	Half Format = 1 + iota
	Single
	Double
)

// Bits is the width of a number.
func (f Format) Bits() int { return 8 << f }

// Sign is the sign bit.
func (f Format) Sign() uint64 { return 1 << (f.Bits() - 1) }

// FractionBits is the width of the fraction.
func (f Format) FractionBits() int { return [...]int{0, 10, 23, 52}[f&3] }

// Infinity is +∞.
func (f Format) Infinity() uint64 { return f.Sign() - 1<<f.FractionBits() }

// NaN is the canonical one.
func (f Format) NaN() uint64 { return f.Infinity() | 1<<(f.FractionBits()-1) }

// IsNaN reports whether a is any NaN.
func (f Format) IsNaN(a uint64) bool { return a&^f.Sign() > f.Infinity() }

// Box returns the bits that are set above a number in a register of 64 bits.
func (f Format) Box() uint64 { return ^uint64(0) << f.Bits() }

// Unbox returns the number in such a register. Anything else counts as a NaN.
func (f Format) Unbox(v uint64) uint64 {
	if v&f.Box() != f.Box() {
		return f.NaN()
	}
	return v &^ f.Box()
}

// Add returns a+b.
func (e *Env) Add(f Format, a, b uint64) uint64 {
	switch f {
	case Half:
		return uint64(add(e, uint16(a), uint16(b)))
	case Single:
		return uint64(e.Add32(uint32(a), uint32(b)))
	}
	return e.Add64(a, b)
}

// Mul returns a×b.
func (e *Env) Mul(f Format, a, b uint64) uint64 {
	switch f {
	case Half:
		return uint64(mul(e, uint16(a), uint16(b)))
	case Single:
		return uint64(e.Mul32(uint32(a), uint32(b)))
	}
	return e.Mul64(a, b)
}

// Div returns a÷b.
func (e *Env) Div(f Format, a, b uint64) uint64 {
	switch f {
	case Half:
		return uint64(div(e, uint16(a), uint16(b)))
	case Single:
		return uint64(e.Div32(uint32(a), uint32(b)))
	}
	return e.Div64(a, b)
}

// Sqrt returns √a.
func (e *Env) Sqrt(f Format, a uint64) uint64 {
	switch f {
	case Half:
		return uint64(sqrt(e, uint16(a)))
	case Single:
		return uint64(e.Sqrt32(uint32(a)))
	}
	return e.Sqrt64(a)
}

// MulAdd returns a×b+c, rounded once.
func (e *Env) MulAdd(f Format, a, b, c uint64) uint64 {
	switch f {
	case Half:
		return uint64(mulAdd(e, uint16(a), uint16(b), uint16(c)))
	case Single:
		return uint64(e.MulAdd32(uint32(a), uint32(b), uint32(c)))
	}
	return e.MulAdd64(a, b, c)
}

// Class returns the mask that fclass gives for a.
func (f Format) Class(a uint64) uint64 {
	switch f {
	case Half:
		return 1 << class(uint16(a))
	case Single:
		return Class32(uint32(a))
	}
	return Class64(a)
}

// ordered returns a binary64 that compares with others from f as a does, and is the same kind of NaN.
func (f Format) ordered(a uint64) uint64 {
	magnitude := a &^ f.Sign()
	if f.IsNaN(a) {
		magnitude = infinity[uint64]() | magnitude<<(52-f.FractionBits())&^signBit[uint64]()
	}
	return a>>(f.Bits()-1)<<63 | magnitude
}

// Eq reports whether a = b. Only a signaling NaN is invalid.
func (e *Env) Eq(f Format, a, b uint64) bool { return e.Eq64(f.ordered(a), f.ordered(b)) }

// Lt reports whether a < b. Any NaN is invalid.
func (e *Env) Lt(f Format, a, b uint64) bool { return e.Lt64(f.ordered(a), f.ordered(b)) }

// Le reports whether a ≤ b. Any NaN is invalid.
func (e *Env) Le(f Format, a, b uint64) bool { return e.Le64(f.ordered(a), f.ordered(b)) }

// Unordered reports whether a or b is a NaN. Only a signaling one is invalid.
func (e *Env) Unordered(f Format, a, b uint64) bool {
	e.Eq(f, a, b)
	return f.IsNaN(a) || f.IsNaN(b)
}

// Min returns the lesser of a and b. It prefers a number to a NaN, and -0 to +0.
func (e *Env) Min(f Format, a, b uint64) uint64 {
	return f.chosen(e.Min64(f.ordered(a), f.ordered(b)), a, b)
}

// Max returns the greater of a and b. It prefers a number to a NaN, and +0 to -0.
func (e *Env) Max(f Format, a, b uint64) uint64 {
	return f.chosen(e.Max64(f.ordered(a), f.ordered(b)), a, b)
}

func (f Format) chosen(ordered, a, b uint64) uint64 {
	switch {
	case isNaN(ordered):
		return f.NaN()
	case ordered == f.ordered(a):
		return a
	}
	return b
}

// Convert rounds a to another format.
func (e *Env) Convert(to, from Format, a uint64) uint64 {
	switch from { // the way through binary64 is exact
	case Half:
		a = convert[uint64](e, uint16(a))
	case Single:
		a = e.F32ToF64(uint32(a))
	}
	switch to {
	case Half:
		return uint64(convert[uint16](e, a))
	case Single:
		return uint64(e.F64ToF32(a))
	}
	return a
}

// ToInteger rounds a to an integer of so many bits, and saturates. It returns the two's complement in 64.
func (e *Env) ToInteger(f Format, a uint64, bits int, signed bool) uint64 {
	below, above := uint64(0), ^uint64(0)>>(64-bits)
	if signed {
		below, above = above/2+1, above/2
	}
	return toInteger(e, e.Convert(Double, f, a), below, above)
}

// FromInteger rounds an integer of 64 bits to a format.
func (e *Env) FromInteger(f Format, i uint64, signed bool) uint64 {
	negative := signed && int64(i) < 0
	switch f {
	case Half:
		return uint64(fromInteger[uint16](e, negative, i))
	case Single:
		return uint64(fromInteger[uint32](e, negative, i))
	}
	return fromInteger[uint64](e, negative, i)
}

// RoundToIntegral rounds a to a whole number of its own format, and says if that is inexact.
func (e *Env) RoundToIntegral(f Format, a uint64) uint64 {
	if e.Unordered(f, a, a) {
		return f.NaN()
	}
	if wide := e.Convert(Double, f, a); !isOrdinary(wide) || unpack(wide).exp >= f.FractionBits() {
		return a
	}
	return e.FromInteger(f, e.ToInteger(f, a, 64, true), true) | a&f.Sign()
}

// ToWordModular truncates a binary64 and keeps the low 32 bits. Its flags are those of a conversion that saturates.
func (e *Env) ToWordModular(a uint64) int32 {
	e.F64ToI32(a)
	if !isOrdinary(a) {
		return 0
	}
	x := unpack(a)
	whole := x.sig >> max(63-x.exp, 0) << max(x.exp-63, 0)
	if x.negative {
		whole = -whole
	}
	return int32(whole)
}
