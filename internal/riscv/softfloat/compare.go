package softfloat

// Eq64 reports whether a = b. Only a signaling NaN is invalid.
func (e *Env) Eq64(a, b uint64) bool { return equal(e, a, b) }

// Lt64 reports whether a < b. Any NaN is invalid.
func (e *Env) Lt64(a, b uint64) bool { return less(e, a, b) }

// Le64 reports whether a ≤ b. Any NaN is invalid.
func (e *Env) Le64(a, b uint64) bool { return lessOrEqual(e, a, b) }

// Min64 returns the lesser of a and b. It prefers a number to a NaN, and -0 to +0.
func (e *Env) Min64(a, b uint64) uint64 { return choose(e, a, b, rank(a) < rank(b)) }

// Max64 returns the greater of a and b. It prefers a number to a NaN, and +0 to -0.
func (e *Env) Max64(a, b uint64) uint64 { return choose(e, a, b, rank(a) > rank(b)) }

// Class64 returns the mask that fclass gives for a.
func Class64(a uint64) uint64 { return 1 << class(a) }

// Eq32 reports whether a = b. Only a signaling NaN is invalid.
func (e *Env) Eq32(a, b uint32) bool { return equal(e, a, b) }

// Lt32 reports whether a < b. Any NaN is invalid.
func (e *Env) Lt32(a, b uint32) bool { return less(e, a, b) }

// Le32 reports whether a ≤ b. Any NaN is invalid.
func (e *Env) Le32(a, b uint32) bool { return lessOrEqual(e, a, b) }

// Min32 returns the lesser of a and b. It prefers a number to a NaN, and -0 to +0.
func (e *Env) Min32(a, b uint32) uint32 { return choose(e, a, b, rank(a) < rank(b)) }

// Max32 returns the greater of a and b. It prefers a number to a NaN, and +0 to -0.
func (e *Env) Max32(a, b uint32) uint32 { return choose(e, a, b, rank(a) > rank(b)) }

// Class32 returns the mask that fclass gives for a.
func Class32(a uint32) uint64 { return 1 << class(a) }

// rank orders numbers as unsigned integers, with -0 just below +0.
func rank[F float](a F) F {
	if isNegative(a) {
		return ^a
	}
	return a | signBit[F]()
}

func equal[F float](e *Env, a, b F) bool {
	if isNaN(a) || isNaN(b) {
		propagateNaN(e, a, b)
		return false
	}
	return a == b || isZero(a|b)
}

func less[F float](e *Env, a, b F) bool {
	if isNaN(a) || isNaN(b) {
		e.Flags |= Invalid
		return false
	}
	return rank(a) < rank(b) && !isZero(a|b)
}

func lessOrEqual[F float](e *Env, a, b F) bool {
	if isNaN(a) || isNaN(b) {
		e.Flags |= Invalid
		return false
	}
	return rank(a) <= rank(b) || isZero(a|b)
}

// choose is minimumNumber and maximumNumber of IEEE 754-2019.
func choose[F float](e *Env, a, b F, preferA bool) F {
	if isNaN(a) || isNaN(b) {
		if nan := propagateNaN(e, a, b); isNaN(a) && isNaN(b) {
			return nan
		}
		preferA = isNaN(b)
	}
	if preferA {
		return a
	}
	return b
}

// class numbers the kinds of value from -∞ (0) up to +∞ (7), and then the two kinds of NaN.
func class[F float](a F) uint {
	var size uint
	switch {
	case isSignaling(a):
		return 8
	case isNaN(a):
		return 9
	case isInf(a):
		size = 3
	case a&infinity[F]() != 0:
		size = 2
	case !isZero(a):
		size = 1
	}
	if isNegative(a) {
		return 3 - size
	}
	return 4 + size
}
