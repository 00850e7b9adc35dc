// Package softfloat does IEEE 754 binary16, binary32 and binary64 arithmetic exactly as RISC-V does:
// five rounding modes, accrued flags, tininess detected after rounding, one canonical NaN, and
// conversions to integers that saturate. Results are the same on every host.
//
// Operands and results are raw bits. NaN boxing and the dynamic rounding mode are the caller's business.
//
// Each operation is written once, in integers, for all widths. In front of the arithmetic,
// host.go lets the host's own floating point answer wherever that is provably the same.
package softfloat

// An Env is the floating-point state of one hart.
type Env struct {
	Round uint8 // the rounding mode, which must be one of the five below
	Flags uint8 // the accrued exceptions: operations set bits, and never clear one
}

// Rounding modes, numbered as in an instruction's rm field.
const (
	NearestEven = iota
	TowardZero
	Down
	Up
	NearestAway
)

// Exceptions, numbered as in fflags.
const (
	Inexact = 1 << iota
	Underflow
	Overflow
	DivideByZero
	Invalid
)
