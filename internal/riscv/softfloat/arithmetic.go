package softfloat

import (
	"math"
	"math/bits"
)

// These functions are right for all operands in all modes. Each settles NaNs, infinities and
// zeros by the standard's rules, and then computes with what is left.

func add[F float](e *Env, a, b F) F {
	opposite := a^b == signBit[F]()
	switch {
	case isNaN(a) || isNaN(b):
		return propagateNaN(e, a, b)
	case opposite && isInf(a):
		return invalid[F](e)
	case opposite:
		return cancelled[F](e)
	case isInf(a) || isZero(b):
		return a
	case isInf(b) || isZero(a):
		return b
	}
	return sum[F](e, widen(unpack(a)), widen(unpack(b)))
}

func mul[F float](e *Env, a, b F) F {
	infinite, zero := isInf(a) || isInf(b), isZero(a) || isZero(b)
	switch {
	case isNaN(a) || isNaN(b):
		return propagateNaN(e, a, b)
	case infinite && zero:
		return invalid[F](e)
	case infinite:
		return signOf(a^b) | infinity[F]()
	case zero:
		return signOf(a ^ b)
	}
	return pack[F](e, product(unpack(a), unpack(b)).narrow())
}

func mulAdd[F float](e *Env, a, b, c F) F {
	switch {
	case !isOrdinary(a) || !isOrdinary(b):
		// The product is exact, so two steps are as good as one. They also make 0×∞ invalid even
		// when c is a quiet NaN, as RISC-V asks.
		return add(e, mul(e, a, b), c)
	case isNaN(c):
		return propagateNaN(e, c)
	case isInf(c):
		return c
	case isZero(c):
		return mul(e, a, b)
	}
	return sum[F](e, product(unpack(a), unpack(b)), widen(unpack(c)))
}

func div[F float](e *Env, a, b F) F {
	switch {
	case isNaN(a) || isNaN(b):
		return propagateNaN(e, a, b)
	case isInf(a) && isInf(b) || isZero(a) && isZero(b):
		return invalid[F](e)
	case isInf(a):
		return signOf(a^b) | infinity[F]()
	case isZero(b):
		e.Flags |= DivideByZero
		return signOf(a^b) | infinity[F]()
	case isZero(a) || isInf(b):
		return signOf(a ^ b)
	}
	x, y := unpack(a), unpack(b)
	quotient, remainder := bits.Div64(x.sig>>1, 0, y.sig)
	return pack[F](e, normalized(x.negative != y.negative, x.exp-y.exp, quotient|sticky(remainder)))
}

func sqrt[F float](e *Env, a F) F {
	switch {
	case isNaN(a):
		return propagateNaN(e, a)
	case isZero(a) || a == infinity[F]():
		return a
	case isNegative(a):
		return invalid[F](e)
	}
	x := unpack(a)
	root, exact := integerRoot(x.sig >> (3 - x.exp&1)) // an odd exponent gives the radicand a bit
	if !exact {
		root |= 1
	}
	return pack[F](e, number{false, x.exp >> 1, root << 1})
}

// integerRoot returns ⌊√(n×2^64)⌋ for 2^60 ≤ n < 2^62.
func integerRoot(n uint64) (root uint64, exact bool) {
	// The host gives 52 bits and one step of Newton's the rest. Such a step never falls short.
	guess := uint64(math.Sqrt(float64(n)) * (1 << 32))
	quotient, _ := bits.Div64(n, 0, guess)
	for root = guess/2 + quotient/2 + 1; ; root-- {
		hi, lo := bits.Mul64(root, root)
		if exact = hi == n && lo == 0; exact || hi < n {
			return root, exact
		}
	}
}
