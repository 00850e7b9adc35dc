package softfloat

import "math"

// F64ToI32 rounds a to an int32, and saturates.
func (e *Env) F64ToI32(a uint64) int32 { return int32(toInteger(e, a, 1<<31, math.MaxInt32)) }

// F64ToU32 rounds a to a uint32, and saturates.
func (e *Env) F64ToU32(a uint64) uint32 { return uint32(toInteger(e, a, 0, math.MaxUint32)) }

// F64ToI64 rounds a to an int64, and saturates.
func (e *Env) F64ToI64(a uint64) int64 { return int64(toInteger(e, a, 1<<63, math.MaxInt64)) }

// F64ToU64 rounds a to a uint64, and saturates.
func (e *Env) F64ToU64(a uint64) uint64 { return toInteger(e, a, 0, math.MaxUint64) }

// I64ToF64 rounds i to a binary64. It serves for an int32 too.
func (e *Env) I64ToF64(i int64) uint64 { return fromInteger[uint64](e, i < 0, uint64(i)) }

// U64ToF64 rounds u to a binary64. It serves for a uint32 too.
func (e *Env) U64ToF64(u uint64) uint64 { return fromInteger[uint64](e, false, u) }

// F32ToI32 rounds a to an int32, and saturates.
func (e *Env) F32ToI32(a uint32) int32 { return int32(toInteger(e, a, 1<<31, math.MaxInt32)) }

// F32ToU32 rounds a to a uint32, and saturates.
func (e *Env) F32ToU32(a uint32) uint32 { return uint32(toInteger(e, a, 0, math.MaxUint32)) }

// F32ToI64 rounds a to an int64, and saturates.
func (e *Env) F32ToI64(a uint32) int64 { return int64(toInteger(e, a, 1<<63, math.MaxInt64)) }

// F32ToU64 rounds a to a uint64, and saturates.
func (e *Env) F32ToU64(a uint32) uint64 { return toInteger(e, a, 0, math.MaxUint64) }

// I64ToF32 rounds i to a binary32. It serves for an int32 too.
func (e *Env) I64ToF32(i int64) uint32 { return fromInteger[uint32](e, i < 0, uint64(i)) }

// U64ToF32 rounds u to a binary32. It serves for a uint32 too.
func (e *Env) U64ToF32(u uint64) uint32 { return fromInteger[uint32](e, false, u) }

// F64ToF32 rounds a to a binary32.
func (e *Env) F64ToF32(a uint64) uint32 { return convert[uint32](e, a) }

// F32ToF64 widens a to a binary64.
func (e *Env) F32ToF64(a uint32) uint64 { return convert[uint64](e, a) }

// toInteger rounds a to an integer from -below to above, and returns its two's complement.
// What falls outside is invalid, not inexact, and gives the nearer end. A NaN counts as +∞.
func toInteger[F float](e *Env, a F, below, above uint64) uint64 {
	if isZero(a) {
		return 0
	}
	negative := isNegative(a) && !isNaN(a)
	limit, sign := above, uint64(1)
	if negative {
		limit, sign = below, math.MaxUint64
	}
	if isOrdinary(a) {
		if x := unpack(a); x.exp < 64 {
			if magnitude, exact := e.round(x, 63-x.exp); magnitude <= limit {
				if !exact {
					e.Flags |= Inexact
				}
				return sign * magnitude
			}
		}
	}
	e.Flags |= Invalid
	return sign * limit
}

// fromInteger takes the two's complement of an integer.
func fromInteger[F float](e *Env, negative bool, i uint64) F {
	if i == 0 {
		return 0
	}
	if negative {
		i = -i
	}
	return pack[F](e, normalized(negative, 63, i))
}

func convert[To, From float](e *Env, a From) To {
	var result To
	switch {
	case isOrdinary(a):
		return pack[To](e, unpack(a))
	case isNaN(a):
		propagateNaN(e, a)
		return canonicalNaN[To]()
	case isInf(a):
		result = infinity[To]()
	}
	if isNegative(a) {
		result |= signBit[To]()
	}
	return result
}
