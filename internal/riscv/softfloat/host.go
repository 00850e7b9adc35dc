package softfloat

import "math"

// The host rounds to nearest even, as guests nearly always do, but Go cannot read its flags.
// So the host's result is taken only where no flag but Inexact can arise, and Inexact is then
// derived from an error term that is itself exact. All else goes to arithmetic.go.
//
// Each product is wrapped in a conversion, which forbids Go to fuse it with an addition.

func f64(a uint64) float64 { return math.Float64frombits(a) }
func f32(a uint32) float32 { return math.Float32frombits(a) }

// moderate64 reports whether x is finite, and so far above the subnormals that the rounding
// error of a product near x, a multiple of more than 2^-107 × x, cannot underflow.
func moderate64(x float64) bool {
	const least, inf = (1023 - 900) << 52, 0x7ff << 52
	return math.Float64bits(x)&^(1<<63)-least < inf-least
}

// moderate32 reports whether x is finite, and above the least normal number: so it was not tiny.
func moderate32(x float32) bool {
	const least, inf = 1<<23 + 1, 0xff << 23
	return math.Float32bits(x)&^(1<<31)-least < inf-least
}

// isExactSum reports whether s, a finite x+y, lost nothing. Taking the larger operand from s is
// always exact (Dekker), and so gives back the smaller only if s was.
func isExactSum[T float32 | float64](s, x, y T) bool { return s-x == y && s-y == x }

// clean reports whether it is worth asking if a result is inexact. In most programs it soon is not.
func (e *Env) clean() bool { return e.Flags&Inexact == 0 }

// Add64 returns a+b.
func (e *Env) Add64(a, b uint64) uint64 {
	x, y := f64(a), f64(b)
	// A sum never underflows, since a tiny one is exact.
	if s := x + y; e.Round == NearestEven && s-s == 0 {
		if e.clean() && !isExactSum(s, x, y) {
			e.Flags |= Inexact
		}
		return math.Float64bits(s)
	}
	return add(e, a, b)
}

// Add32 returns a+b.
func (e *Env) Add32(a, b uint32) uint32 {
	x, y := f32(a), f32(b)
	if s := x + y; e.Round == NearestEven && s-s == 0 {
		if e.clean() && !isExactSum(s, x, y) {
			e.Flags |= Inexact
		}
		return math.Float32bits(s)
	}
	return add(e, a, b)
}

// Sub64 returns a-b.
func (e *Env) Sub64(a, b uint64) uint64 { return e.Add64(a, b^1<<63) }

// Sub32 returns a-b.
func (e *Env) Sub32(a, b uint32) uint32 { return e.Add32(a, b^1<<31) }

// Mul64 returns a×b.
func (e *Env) Mul64(a, b uint64) uint64 {
	x, y := f64(a), f64(b)
	if p := float64(x * y); e.Round == NearestEven && moderate64(p) {
		if e.clean() && math.FMA(x, y, -p) != 0 {
			e.Flags |= Inexact
		}
		return math.Float64bits(p)
	}
	return mul(e, a, b)
}

// Mul32 returns a×b.
func (e *Env) Mul32(a, b uint32) uint32 {
	x, y := f32(a), f32(b)
	if p := float32(x * y); e.Round == NearestEven && moderate32(p) {
		if e.clean() && exactProduct(x, y) != float64(p) {
			e.Flags |= Inexact
		}
		return math.Float32bits(p)
	}
	return mul(e, a, b)
}

// exactProduct has 48 bits, and an exponent well within range.
func exactProduct(x, y float32) float64 { return float64(float64(x) * float64(y)) }

// Div64 returns a÷b.
func (e *Env) Div64(a, b uint64) uint64 {
	x, y := f64(a), f64(b)
	if q := x / y; e.Round == NearestEven && moderate64(q) && moderate64(x) {
		if e.clean() && math.FMA(q, y, -x) != 0 {
			e.Flags |= Inexact
		}
		return math.Float64bits(q)
	}
	return div(e, a, b)
}

// Div32 returns a÷b.
func (e *Env) Div32(a, b uint32) uint32 {
	x, y := f32(a), f32(b)
	if q := x / y; e.Round == NearestEven && moderate32(q) {
		if e.clean() && exactProduct(q, y) != float64(x) {
			e.Flags |= Inexact
		}
		return math.Float32bits(q)
	}
	return div(e, a, b)
}

// Sqrt64 returns √a.
func (e *Env) Sqrt64(a uint64) uint64 {
	if x := f64(a); e.Round == NearestEven && x > 0 && moderate64(x) {
		r := math.Sqrt(x)
		if e.clean() && math.FMA(r, r, -x) != 0 {
			e.Flags |= Inexact
		}
		return math.Float64bits(r)
	}
	return sqrt(e, a)
}

// Sqrt32 returns √a.
func (e *Env) Sqrt32(a uint32) uint32 {
	if x := f32(a); e.Round == NearestEven && x > 0 && moderate32(x) {
		r := float32(math.Sqrt(float64(x))) // rounding a root twice is harmless, as 53 ≥ 2×24+2
		if e.clean() && exactProduct(r, r) != float64(x) {
			e.Flags |= Inexact
		}
		return math.Float32bits(r)
	}
	return sqrt(e, a)
}

// MulAdd64 returns a×b+c, rounded once. For the negated forms, flip the sign of a, c or both.
func (e *Env) MulAdd64(a, b, c uint64) uint64 {
	if e.Round == NearestEven && !e.clean() { // this error term has no cheap form
		if r := math.FMA(f64(a), f64(b), f64(c)); moderate64(r) {
			return math.Float64bits(r)
		}
	}
	return mulAdd(e, a, b, c)
}

// MulAdd32 returns a×b+c, rounded once. For the negated forms, flip the sign of a, c or both.
func (e *Env) MulAdd32(a, b, c uint32) uint32 {
	p, z := exactProduct(f32(a), f32(b)), float64(f32(c))
	s := p + z
	// Rounding twice goes wrong only if the first lands halfway between two binary32 numbers.
	halfway := math.Float64bits(s)<<(64-29) == 1<<63
	if r := float32(s); e.Round == NearestEven && moderate32(r) && !halfway {
		if e.clean() && (float64(r) != s || !isExactSum(s, p, z)) {
			e.Flags |= Inexact
		}
		return math.Float32bits(r)
	}
	return mulAdd(e, a, b, c)
}
