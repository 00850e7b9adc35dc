package softfloat

import (
	"math"
	"math/big"
	"strings"
	"testing"
)

var bigModes = []big.RoundingMode{big.ToNearestEven, big.ToZero, big.ToNegativeInf, big.ToPositiveInf, big.ToNearestAway}

// TestAgainstBigFloats checks arithmetic on ordinary operands against the standard's own
// definition: compute exactly, then round. It needs no outside tool.
func TestAgainstBigFloats(t *testing.T) {
	for _, in := range arithmetic {
		t.Run(in.name, func(t *testing.T) {
			t.Parallel()
			for _, x := range in.cases() {
				if exact := in.exactly(x); exact != nil && exact.Sign() != 0 {
					for mode := range uint8(5) {
						in.check(t, mode, x, in.in.rounded(exact, bigModes[mode]))
					}
				}
			}
		})
	}
}

// exactly returns nil where the result is a matter of rules rather than of arithmetic.
// A quotient or root that goes on for 300 bits is too far from any tie for the rest to matter.
func (in instruction) exactly(x operands) *big.Float {
	var v [3]*big.Float
	for i := range in.arity {
		f := in.in.value(x[i])
		if f == 0 || math.IsNaN(f) || math.IsInf(f, 0) {
			return nil
		}
		v[i] = big.NewFloat(f)
	}
	z := new(big.Float).SetPrec(4400)
	switch op, _, _ := strings.Cut(in.name, "."); {
	case op == "fadd":
		return z.Add(v[0], v[1])
	case op == "fsub":
		return z.Sub(v[0], v[1])
	case op == "fmul":
		return z.Mul(v[0], v[1])
	case op == "fmadd":
		return z.Add(z.Mul(v[0], v[1]), v[2])
	case op == "fdiv":
		return z.SetPrec(300).Quo(v[0], v[1])
	case op == "fsqrt" && v[0].Sign() > 0:
		return z.SetPrec(400).Sqrt(v[0]).SetPrec(300)
	}
	return nil
}

func (l layout) rounded(exact *big.Float, mode big.RoundingMode) answer {
	z := new(big.Float).SetPrec(uint(l.fractionBits + 1)).SetMode(mode).Set(exact)
	sign, flags := float64(exact.Sign()), uint64(Inexact)
	exponent := z.MantExp(nil) - 1
	if exponent < 1-l.bias() {
		// Beside the least normal number, a sum has just the spacing of the subnormals.
		least := big.NewFloat(math.Ldexp(sign, 1-l.bias()))
		z.Sub(z.Add(exact, least), least)
		flags |= Underflow
	}
	value, _ := z.Float64()
	result := l.bits(math.Copysign(value, sign))
	if exponent > l.bias() {
		result, flags = l.bits(math.Inf(exact.Sign())), Overflow|Inexact
		if mode == big.ToZero || mode == big.ToNegativeInf && sign > 0 || mode == big.ToPositiveInf && sign < 0 {
			result--
		}
	} else if z.Cmp(exact) == 0 {
		flags = 0
	}
	if l == binary32 {
		result = register(uint32(result))
	}
	return answer{result, flags}
}
