package vector

import (
	"math"
	"math/bits"

	"rookery/internal/riscv/softfloat"
)

// float returns element i of the result of a floating-point operation.
func (s *step) float(a, b uint64, i int) uint64 {
	in, e := s.in, s.env
	if in.Op == Convert {
		return s.convert(a)
	}
	f := max(s.D.Width, s.A.Width).format()
	if from := s.A.Width.format(); from != f {
		a = e.Convert(f, from, a)
	}
	if from := s.B.Width.format(); from != f && in.B != None {
		b = e.Convert(f, from, b)
	}
	switch sign := f.Sign(); in.Op {
	case Add:
		return e.Add(f, a, b)
	case Sub:
		return e.Add(f, a, b^sign)
	case ReverseSub:
		return e.Add(f, b, a^sign)
	case Mul:
		return e.Mul(f, a, b)
	case Div:
		return e.Div(f, a, b)
	case ReverseDiv:
		return e.Div(f, b, a)
	case Sqrt:
		return e.Sqrt(f, a)
	case Min:
		return e.Min(f, a, b)
	case Max:
		return e.Max(f, a, b)
	case MulAccumulate, MulAdd:
		factor, addend := a, s.Get(s.D, i)
		if in.Op == MulAdd {
			factor, addend = addend, factor
		}
		return e.MulAdd(f, factor^sign*bit(in.Has(NegateProduct)), b, addend^sign*bit(in.Has(NegateAddend)))
	case SignInject:
		return a&^sign | b&sign
	case SignNegate:
		return a&^sign | sign&^b
	case SignXor:
		return a ^ b&sign
	case Equal:
		return bit(e.Eq(f, a, b))
	case NotEqual:
		return bit(!e.Eq(f, a, b))
	case Less:
		return bit(e.Lt(f, a, b))
	case LessOrEqual:
		return bit(e.Le(f, a, b))
	case Greater:
		return bit(e.Lt(f, b, a))
	case GreaterOrEqual:
		return bit(e.Le(f, b, a))
	case Classify:
		return f.Class(a)
	case EstimateReciprocal:
		return reciprocal(e, f, a)
	}
	return rootReciprocal(e, f, a)
}

func (s *step) convert(a uint64) (result uint64) {
	in, to, from := s.in, s.D.Width.format(), s.A.Width.format()
	e := softfloat.Env{Round: s.env.Round}
	if in.Has(Truncates | RoundsToOdd) {
		e.Round = softfloat.TowardZero
	}
	switch {
	case !in.Has(FloatA):
		result = e.FromInteger(to, a, in.Has(SignedA))
	case !in.Has(FloatD):
		result = e.ToInteger(from, a, s.D.Width.Bits(), in.Has(SignedD))
	default:
		result = e.Convert(to, from, a)
	}
	s.env.Flags |= e.Flags
	return result | bit(in.Has(RoundsToOdd) && e.Flags&softfloat.Inexact != 0)
}

// The estimates have seven bits. Each entry of the manual's tables is the function's value in the middle of its interval.
const estimateBits = 7

func estimate(value float64) uint64 { return uint64(math.Round(256*value)) - 128 }

// normalize returns the biased exponent of a finite number that is not zero, which is 0 or less for a subnormal one,
// and its fraction in the top bits of a word.
func normalize(f softfloat.Format, a uint64) (exponent int, fraction uint64) {
	exponent, fraction = int(a&^f.Sign()>>f.FractionBits()), a<<(64-f.FractionBits())
	if exponent == 0 {
		exponent = -bits.LeadingZeros64(fraction)
		fraction <<= 1 - exponent
	}
	return exponent, fraction
}

func bias(f softfloat.Format) int { return int(f.Infinity() >> f.FractionBits() / 2) }

// one is 1.0, whose quotient gives the estimates their special cases, with the flags.
func one(f softfloat.Format) uint64 { return uint64(bias(f)) << f.FractionBits() }

func isSpecial(f softfloat.Format, a uint64) bool { return a&^f.Sign()-1 >= f.Infinity()-1 }

func reciprocal(e *softfloat.Env, f softfloat.Format, a uint64) uint64 {
	if isSpecial(f, a) {
		return e.Div(f, one(f), a)
	}
	exponent, fraction := normalize(f, a)
	if exponent < -1 {
		greatest := f.Infinity() - 1 | a&f.Sign()
		return e.Add(f, greatest, greatest) // overflows, as the rounding mode has it
	}
	exponent = 2*bias(f) - 1 - exponent
	fraction = estimate(128/(128.5+float64(fraction>>(64-estimateBits)))) << (f.FractionBits() - estimateBits)
	if exponent <= 0 {
		exponent, fraction = 0, (fraction|1<<f.FractionBits())>>(1-exponent)
	}
	return a&f.Sign() | uint64(exponent)<<f.FractionBits() | fraction
}

func rootReciprocal(e *softfloat.Env, f softfloat.Format, a uint64) uint64 {
	if isSpecial(f, a) || a&f.Sign() != 0 {
		return e.Div(f, one(f), e.Sqrt(f, a))
	}
	exponent, fraction := normalize(f, a)
	radicand := (64.5 + float64(fraction>>(65-estimateBits))) / float64(int(32)<<(exponent&1))
	return uint64(3*bias(f)-1-exponent)/2<<f.FractionBits() | estimate(1/math.Sqrt(radicand))<<(f.FractionBits()-estimateBits)
}
