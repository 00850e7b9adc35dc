package softfloat

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"

	"rookery/internal/harness/seeds"
)

var randomCases = flag.Int("cases", 20_000, "random operands for each instruction and rounding mode")

// A layout describes operands to the tests, which share no code with what they test.
type layout struct{ exponentBits, fractionBits int }

var (
	binary64 = layout{11, 52}
	binary32 = layout{8, 23}
	integer  = layout{0, 64}
)

type operands [3]uint64

// An instruction gives its result as it would lie in a register, NaN-boxed or sign-extended.
type instruction struct {
	name  string
	in    layout
	arity int
	run   func(*Env, operands) uint64
}

func register(result any) uint64 {
	switch r := result.(type) {
	case bool:
		if r {
			return 1
		}
		return 0
	case uint32:
		return 0xffffffff<<32 | uint64(r)
	case int32:
		return uint64(r)
	case int64:
		return uint64(r)
	}
	return result.(uint64)
}

func unary[A uint32 | uint64 | int64, R any](name string, in layout, f func(*Env, A) R) instruction {
	return instruction{name, in, 1, func(e *Env, x operands) uint64 { return register(f(e, A(x[0]))) }}
}

func dyadic[F float, R any](name string, in layout, f func(*Env, F, F) R) instruction {
	return instruction{name, in, 2, func(e *Env, x operands) uint64 { return register(f(e, F(x[0]), F(x[1]))) }}
}

func ternary[F float](name string, in layout, f func(*Env, F, F, F) F) instruction {
	return instruction{name, in, 3, func(e *Env, x operands) uint64 { return register(f(e, F(x[0]), F(x[1]), F(x[2]))) }}
}

var arithmetic = []instruction{
	dyadic("fadd.d", binary64, (*Env).Add64), dyadic("fadd.s", binary32, (*Env).Add32),
	dyadic("fsub.d", binary64, (*Env).Sub64), dyadic("fsub.s", binary32, (*Env).Sub32),
	dyadic("fmul.d", binary64, (*Env).Mul64), dyadic("fmul.s", binary32, (*Env).Mul32),
	dyadic("fdiv.d", binary64, (*Env).Div64), dyadic("fdiv.s", binary32, (*Env).Div32),
	unary("fsqrt.d", binary64, (*Env).Sqrt64), unary("fsqrt.s", binary32, (*Env).Sqrt32),
	ternary("fmadd.d", binary64, (*Env).MulAdd64), ternary("fmadd.s", binary32, (*Env).MulAdd32),
}

var others = []instruction{
	dyadic("fmin.d", binary64, (*Env).Min64), dyadic("fmin.s", binary32, (*Env).Min32),
	dyadic("fmax.d", binary64, (*Env).Max64), dyadic("fmax.s", binary32, (*Env).Max32),
	dyadic("feq.d", binary64, (*Env).Eq64), dyadic("feq.s", binary32, (*Env).Eq32),
	dyadic("flt.d", binary64, (*Env).Lt64), dyadic("flt.s", binary32, (*Env).Lt32),
	dyadic("fle.d", binary64, (*Env).Le64), dyadic("fle.s", binary32, (*Env).Le32),
	unary("fcvt.s.d", binary64, (*Env).F64ToF32), unary("fcvt.d.s", binary32, (*Env).F32ToF64),
	unary("fcvt.w.d", binary64, (*Env).F64ToI32), unary("fcvt.w.s", binary32, (*Env).F32ToI32),
	unary("fcvt.l.d", binary64, (*Env).F64ToI64), unary("fcvt.l.s", binary32, (*Env).F32ToI64),
	unary("fcvt.lu.d", binary64, (*Env).F64ToU64), unary("fcvt.lu.s", binary32, (*Env).F32ToU64),
	unary("fcvt.d.l", integer, (*Env).I64ToF64), unary("fcvt.s.l", integer, (*Env).I64ToF32),
	unary("fcvt.d.lu", integer, (*Env).U64ToF64), unary("fcvt.s.lu", integer, (*Env).U64ToF32),
	unary("fcvt.wu.d", binary64, func(e *Env, a uint64) int32 { return int32(e.F64ToU32(a)) }),
	unary("fcvt.wu.s", binary32, func(e *Env, a uint32) int32 { return int32(e.F32ToU32(a)) }),
	unary("fclass.d", binary64, func(_ *Env, a uint64) uint64 { return Class64(a) }),
	unary("fclass.s", binary32, func(_ *Env, a uint32) uint64 { return Class32(a) }),
}

func (l layout) bias() int    { return 1<<l.exponentBits/2 - 1 }
func (l layout) sign() uint64 { return 1 << (l.exponentBits + l.fractionBits) }
func (l layout) ones() uint64 { return 1<<l.fractionBits - 1 }

func (l layout) compose(exponent int, fraction uint64) uint64 {
	biased := min(max(exponent+l.bias(), 0), 1<<l.exponentBits-1)
	return uint64(biased)<<l.fractionBits | fraction&l.ones()
}

func (l layout) value(a uint64) float64 {
	if l == binary32 {
		return float64(math.Float32frombits(uint32(a)))
	}
	return math.Float64frombits(a)
}

func (l layout) bits(x float64) uint64 {
	if l == binary32 {
		return uint64(math.Float32bits(float32(x)))
	}
	return math.Float64bits(x)
}

// edges returns the values at which something changes: fewer, the more operands they must fill.
func (l layout) edges(arity int) []uint64 {
	var values []uint64
	if l == integer {
		for shift := range 64 {
			values = append(values, 1<<shift, 1<<shift-1, 1<<shift+1, -(1 << shift), -(1<<shift + 1))
		}
		return values
	}
	exponents := []int{-l.bias(), 1 - l.bias(), 0, l.bias(), l.bias() + 1}
	fractions := []uint64{0, 1, l.ones()}
	if arity < 3 {
		exponents = append(exponents, -1, 1, l.fractionBits, -l.fractionBits-1)
		fractions = append(fractions, l.ones()/2+1, l.ones()-1)
	}
	if arity < 2 {
		exponents = append(exponents, -150, -149, -127, -126, -2, 30, 31, 32, 62, 63, 64, 127, 128)
		for shift := range l.fractionBits {
			fractions = append(fractions, 1<<shift, l.ones()<<shift)
		}
	}
	for _, exponent := range exponents {
		for _, fraction := range fractions {
			values = append(values, l.compose(exponent, fraction), l.compose(exponent, fraction)|l.sign())
		}
	}
	return values
}

// random favours long runs of equal bits, which make ties and carries, and exponents near limits.
func (l layout) random(r *rand.Rand) uint64 {
	fraction := r.Uint64()
	if r.IntN(3) > 0 {
		fraction = -r.Uint64N(2)
		for range r.IntN(4) {
			fraction ^= 1<<r.IntN(l.fractionBits) - 1
		}
	}
	if l == integer {
		return fraction>>r.IntN(64) ^ -r.Uint64N(2)
	}
	centres := []int{0, 0, 32, -127, l.bias(), -l.bias(), l.bias() / 2, -l.bias() / 2, r.IntN(2*l.bias()) - l.bias()}
	spread := 2 << r.IntN(7)
	exponent := centres[r.IntN(len(centres))] + r.IntN(spread+1) - spread/2
	return l.compose(exponent, fraction) | r.Uint64N(2)*l.sign()
}

// related returns operands that nearly cancel, or whose result is nearly a chosen value.
func (l layout) related(r *rand.Rand) operands {
	x := operands{l.random(r), l.random(r), l.random(r)}
	if l == integer {
		return x
	}
	near := func(v float64) uint64 { return (l.bits(v) + r.Uint64N(5) - 2) & (2*l.sign() - 1) }
	switch a, b := l.value(x[0]), l.value(x[1]); r.IntN(9) {
	case 0:
		x[1] = near(a) ^ r.Uint64N(2)*l.sign()
	case 1:
		x[2] = near(-a * b)
	case 2:
		x[0] = near(a * b)
	case 3:
		x[0] = near(a / b)
	case 4:
		x[0] = near(a * a)
	case 5:
		x[2] = near(math.Ldexp(a*b, r.IntN(240)-120))
	case 6: // (1+ε)(1-ε+ε²) is 1+ε³, whose last bit is so far down that only a sticky bit keeps it
		epsilon := math.Ldexp(1, r.IntN(3)-l.fractionBits/2)
		x[0], x[1] = l.bits(1+epsilon), l.bits(1-epsilon+epsilon*epsilon)
		x[2] = l.compose(r.IntN(130), x[2]) | x[2]&l.sign()
	}
	return x
}

// cases returns every combination of edges, and then random operands.
func (in instruction) cases() []operands {
	all := []operands{{}}
	for position := range in.arity {
		var longer []operands
		for _, edge := range in.in.edges(in.arity) {
			for _, x := range all {
				x[position] = edge
				longer = append(longer, x)
			}
		}
		all = longer
	}
	r := seeds.Rand(754, 2019)
	for range *randomCases {
		all = append(all, in.in.related(r))
	}
	return all
}

// An answer is what an instruction gives when it starts with no flag set.
type answer struct{ Result, Flags uint64 }

// check also runs the instruction with Inexact already set, which takes other paths.
func (in instruction) check(t *testing.T, mode uint8, x operands, want answer) {
	for _, before := range []uint8{0, Inexact} {
		e := Env{mode, before}
		if got := in.run(&e, x); got != want.Result || e.Flags != before|uint8(want.Flags) {
			t.Fatalf("%s %x in mode %d from flags %05b: got %x, flags %05b; want %x, flags %05b",
				in.name, x[:in.arity], mode, before, got, e.Flags, want.Result, want.Flags)
		}
	}
}
