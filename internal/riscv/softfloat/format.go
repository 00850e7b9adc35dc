package softfloat

import (
	"math/bits"
	"unsafe"
)

// A float is the bits of a binary16, a binary32 or a binary64. The compiler makes one copy of a generic
// function for each, and in that copy the sizes and masks below are constants.
type float interface{ uint16 | uint32 | uint64 }

func fractionBits[F float]() int {
	switch unsafe.Sizeof(F(0)) {
	case 2:
		return 10
	case 4:
		return 23
	}
	return 52
}

func bias[F float]() int {
	switch unsafe.Sizeof(F(0)) {
	case 2:
		return 15
	case 4:
		return 127
	}
	return 1023
}

func signBit[F float]() F      { return ^(^F(0) >> 1) }
func infinity[F float]() F     { return ^F(0) >> 1 >> fractionBits[F]() << fractionBits[F]() }
func quietBit[F float]() F     { return 1 << (fractionBits[F]() - 1) }
func canonicalNaN[F float]() F { return infinity[F]() | quietBit[F]() }

func abs[F float](a F) F            { return a << 1 >> 1 }
func signOf[F float](a F) F         { return a & signBit[F]() }
func isNegative[F float](a F) bool  { return a > ^F(0)>>1 }
func isZero[F float](a F) bool      { return a<<1 == 0 }
func isInf[F float](a F) bool       { return a<<1 == infinity[F]()<<1 }
func isNaN[F float](a F) bool       { return a<<1 > infinity[F]()<<1 }
func isSignaling[F float](a F) bool { return isNaN(a) && a&quietBit[F]() == 0 }

// isOrdinary reports whether a is finite and not zero.
func isOrdinary[F float](a F) bool { return abs(a)-1 < infinity[F]()-1 }

// invalid is the result of an operation that has no meaning.
func invalid[F float](e *Env) F {
	e.Flags |= Invalid
	return canonicalNaN[F]()
}

// propagateNaN is the result of an operation that was given a NaN. RISC-V drops the payload.
func propagateNaN[F float](e *Env, operands ...F) F {
	for _, a := range operands {
		if isSignaling(a) {
			e.Flags |= Invalid
		}
	}
	return canonicalNaN[F]()
}

// A number is ±sig × 2^(exp-63): finite, not zero, and of no particular format.
//
// Invariant: the top bit of sig is set. If the true value has more bits than sig can hold, one of
// sig's lowest two bits is set in their place. That sticky bit lies far below any that a format
// keeps, so it decides a rounding just as the lost bits would.
type number struct {
	negative bool
	exp      int
	sig      uint64
}

// normalized returns the number ±sig × 2^(exp-63), for any sig but zero.
func normalized(negative bool, exp int, sig uint64) number {
	shift := bits.LeadingZeros64(sig)
	return number{negative, exp - shift, sig << (shift & 63)}
}

func sticky(lost uint64) uint64 { return min(lost, 1) }

// unpack needs an ordinary a.
func unpack[F float](a F) number {
	biased := int(abs(a) >> fractionBits[F]())
	sig := uint64(a) << (64 - fractionBits[F]()) >> 1
	if biased == 0 {
		return normalized(isNegative(a), 1-bias[F](), sig)
	}
	return number{isNegative(a), biased - bias[F](), 1<<63 | sig}
}

// pack rounds x to a format. Every inexact result passes through here, once.
func pack[F float](e *Env, x number) F {
	biased, drop := x.exp+bias[F](), 63-fractionBits[F]()
	ifInexact := uint8(Inexact)
	if biased < 1 {
		// Tininess is judged after rounding as if the exponent had no lower bound.
		unbounded, _ := e.round(x, drop)
		if carried := unbounded>>(fractionBits[F]()+1) != 0; biased < 0 || !carried {
			ifInexact |= Underflow
		}
		biased, drop = 1, drop+1-biased
	}
	sig, exact := e.round(x, drop)
	if !exact {
		e.Flags |= ifInexact
	}
	// The leading bit of sig, and any carry out of it, add themselves to the exponent.
	magnitude := uint64(biased-1)<<fractionBits[F]() + sig
	if magnitude >= uint64(infinity[F]()) {
		e.Flags |= Overflow | Inexact
		magnitude = uint64(infinity[F]())
		if e.truncates(x.negative) {
			magnitude--
		}
	}
	if x.negative {
		return F(magnitude) | signBit[F]()
	}
	return F(magnitude)
}

// round drops the lowest bits of x.sig, of which there may be more than 64.
func (e *Env) round(x number, drop int) (sig uint64, exact bool) {
	const half = 1 << 63
	rest := uint64(1) // what is dropped, as a fraction; beyond 64 bits, just less than half
	if drop <= 64 {
		sig, rest = x.sig>>uint(drop), x.sig<<uint(64-drop)
	}
	switch {
	case rest == 0:
		return sig, true
	case e.Round == NearestEven:
		_, carry := bits.Add64(rest, half-1, sig&1)
		sig += carry
	case e.Round == NearestAway:
		sig += rest / half
	case !e.truncates(x.negative):
		sig++
	}
	return sig, false
}

// truncates reports whether the rounding mode moves every number of this sign toward zero.
func (e *Env) truncates(negative bool) bool {
	return e.Round == TowardZero || e.Round == Down && !negative || e.Round == Up && negative
}
