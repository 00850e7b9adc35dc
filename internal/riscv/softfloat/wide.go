package softfloat

import "math/bits"

// A wide is ±(hi×2^64 + lo) × 2^(exp-126): a number with room for an exact product.
//
// Invariant: bit 126 is the highest that is set, which leaves one for a carry, and at least the
// lowest 20 bits are zero.
type wide struct {
	negative bool
	exp      int
	hi, lo   uint64
}

// widen and product take unpacked operands, whose lowest 11 bits are zero.
func widen(x number) wide { return wide{x.negative, x.exp, x.sig >> 1, 0} }

func product(x, y number) wide {
	hi, lo := bits.Mul64(x.sig, y.sig)
	carry := hi >> 63
	return wide{x.negative != y.negative, x.exp + y.exp + int(carry), hi >> carry, lo>>carry | hi<<63*carry}
}

// narrow takes any w but zero, even one that breaks the invariant.
func (w wide) narrow() number {
	if w.hi == 0 {
		return normalized(w.negative, w.exp-63, w.lo)
	}
	shift := uint(bits.LeadingZeros64(w.hi))
	return number{w.negative, w.exp + 1 - int(shift), w.hi<<shift | w.lo>>(64-shift) | sticky(w.lo<<shift)}
}

// shiftedRight returns the bits of w moved down by n, with those that fall off made sticky.
func (w wide) shiftedRight(n uint) (hi, lo uint64) {
	switch {
	case n < 64:
		return w.hi >> n, w.hi<<(64-n) | w.lo>>n | sticky(w.lo<<(64-n))
	case n < 128:
		return 0, w.hi>>(n-64) | sticky(w.hi<<(128-n)|w.lo)
	}
	return 0, 1
}

// sum returns x+y, rounded once. Bits are lost in aligning the two only when they are more than
// 20 places apart, and then at most one leading bit cancels: a sticky bit stays at the bottom.
func sum[F float](e *Env, x, y wide) F {
	if x.exp < y.exp || x.exp == y.exp && (x.hi < y.hi || x.hi == y.hi && x.lo < y.lo) {
		x, y = y, x
	}
	hi, lo := y.shiftedRight(uint(x.exp - y.exp))
	var carry uint64
	if x.negative == y.negative {
		x.lo, carry = bits.Add64(x.lo, lo, 0)
		x.hi += hi + carry
	} else {
		x.lo, carry = bits.Sub64(x.lo, lo, 0)
		x.hi -= hi + carry
	}
	if x.hi|x.lo == 0 {
		return cancelled[F](e)
	}
	return pack[F](e, x.narrow())
}

// cancelled is the zero that x-x gives.
func cancelled[F float](e *Env) F {
	if e.Round == Down {
		return signBit[F]()
	}
	return 0
}
