package softfloat

import (
	"math"
	"math/rand/v2"
	"testing"
)

// BenchmarkOperations times each path on moderate operands. Flags are reset before every call.
func BenchmarkOperations(b *testing.B) {
	var values [1024]uint64
	r := rand.New(rand.NewPCG(1, 2))
	for i := range values {
		values[i] = math.Float64bits(r.ExpFloat64() * 1000)
	}
	for _, c := range []struct {
		name string
		run  func(e *Env, x, y uint64) uint64
	}{
		{"nothing", func(e *Env, x, y uint64) uint64 { return x }},
		{"add/host", (*Env).Add64}, {"add/integers", add[uint64]},
		{"mul/host", (*Env).Mul64}, {"mul/integers", mul[uint64]},
		{"div/host", (*Env).Div64}, {"div/integers", div[uint64]},
		{"sqrt/host", func(e *Env, x, _ uint64) uint64 { return e.Sqrt64(x) }},
		{"sqrt/integers", func(e *Env, x, _ uint64) uint64 { return sqrt(e, x) }},
		{"muladd/host", func(e *Env, x, y uint64) uint64 { e.Flags = Inexact; return e.MulAdd64(x, y, x) }},
		{"muladd/integers", func(e *Env, x, y uint64) uint64 { return mulAdd(e, x, y, x) }},
		{"less", func(e *Env, x, y uint64) uint64 { e.Lt64(x, y); return x }},
		{"to-integer", func(e *Env, x, _ uint64) uint64 { e.Round = TowardZero; return uint64(e.F64ToI64(x)) }},
		{"from-integer", func(e *Env, x, _ uint64) uint64 { return e.I64ToF64(int64(int32(x))) }},
		{"narrow", func(e *Env, x, _ uint64) uint64 { return uint64(e.F64ToF32(x)) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			var e Env
			for i := uint(0); b.Loop(); i++ {
				e.Flags = 0
				c.run(&e, values[i%1024], values[(i+1)%1024])
			}
		})
	}
}
