package riscv

import (
	"math"

	"rookery/internal/riscv/softfloat"
)

// executeFloat does all that computes on floating-point registers, in any format.
func executeFloat(r *Registers, in Inst) Trap {
	format := softfloat.Single
	switch {
	case in.Wide():
		format = softfloat.Double
	case in.Imm&halfBit != 0:
		format = softfloat.Half
	}
	if in.Op >= HALFMOVE {
		in.Op = in.Inner()
	}
	var env softfloat.Env
	if in.Op.Rounds() {
		if env.Round = in.Rounding(); env.Round == Dynamic {
			env.Round = uint8(r.FCSR >> roundShift & 7)
		}
		if env.Round > softfloat.NearestAway {
			return Trap{Cause: Illegal}
		}
	}
	if result := computeFloat(&env, format, r, in); in.Op.WritesX() {
		r.X[in.Rd] = result
	} else {
		r.F[in.Rd] = result | format.Box()
	}
	r.FCSR |= uint32(env.Flags)
	return Trap{}
}

// formats is indexed by an instruction's field.
var formats = [...]softfloat.Format{softfloat.Single, softfloat.Double, softfloat.Half}

func computeFloat(e *softfloat.Env, f softfloat.Format, r *Registers, in Inst) uint64 {
	a, b, x, sign := f.Unbox(r.F[in.Rs1]), f.Unbox(r.F[in.Rs2]), r.X[in.Rs1], f.Sign()
	switch op := in.Op; op {
	case FMADD, FMSUB, FNMSUB, FNMADD:
		product, addend := bit(op == FNMSUB || op == FNMADD), bit(op == FMSUB || op == FNMADD)
		return e.MulAdd(f, a^product*sign, b, f.Unbox(r.F[in.Rs3()])^addend*sign)
	case FADD:
		return e.Add(f, a, b)
	case FSUB:
		return e.Add(f, a, b^sign)
	case FMUL:
		return e.Mul(f, a, b)
	case FDIV:
		return e.Div(f, a, b)
	case FSQRT:
		return e.Sqrt(f, a)
	case FCVTFF:
		from := formats[in.Rs2]
		return e.Convert(f, from, from.Unbox(r.F[in.Rs1]))
	case FCVTW, FCVTWU:
		return word32(e.ToInteger(f, a, 32, op == FCVTW))
	case FCVTL, FCVTLU:
		return e.ToInteger(f, a, 64, op == FCVTL)
	case FCVTFW:
		return e.FromInteger(f, word32(x), true)
	case FCVTFWU:
		return e.FromInteger(f, uint64(uint32(x)), false)
	case FCVTFL, FCVTFLU:
		return e.FromInteger(f, x, op == FCVTFL)
	case FSGNJ:
		return a&^sign | b&sign
	case FSGNJN:
		return a&^sign | sign&^b
	case FSGNJX:
		return a ^ b&sign
	case FMIN, FMAX, FMINM, FMAXM:
		if op >= FMINM && e.Unordered(f, a, b) {
			return f.NaN()
		} else if op == FMIN || op == FMINM {
			return e.Min(f, a, b)
		}
		return e.Max(f, a, b)
	case FLE, FLEQ:
		return bit((op == FLE || !e.Unordered(f, a, b)) && e.Le(f, a, b))
	case FLT, FLTQ:
		return bit((op == FLT || !e.Unordered(f, a, b)) && e.Lt(f, a, b))
	case FEQ:
		return bit(e.Eq(f, a, b))
	case FCLASS:
		return f.Class(a)
	case FMVXF:
		unused := 64 - f.Bits()
		return uint64(int64(r.F[in.Rs1]<<unused) >> unused)
	case FMVFX:
		return x
	case FLI:
		return FloatImmediate(f, in.Rs1)
	case FROUND, FROUNDNX:
		whole := e.RoundToIntegral(f, a)
		if op == FROUND {
			e.Flags &^= softfloat.Inexact
		}
		return whole
	}
	return uint64(e.ToWordModular(a))
}

// floatImmediates are the constants of FLI. The second stands for the least normal number of the format.
var floatImmediates = [32]float64{
	-1, 0, 0x1p-16, 0x1p-15, 0x1p-8, 0x1p-7, 0.0625, 0.125, 0.25, 0.3125, 0.375, 0.4375, 0.5, 0.625, 0.75, 0.875,
	1, 1.25, 1.5, 1.75, 2, 2.5, 3, 4, 8, 16, 128, 256, 0x1p15, 0x1p16, math.Inf(1), math.NaN(),
}

// FloatImmediate returns the constant that FLI loads.
func FloatImmediate(f softfloat.Format, index uint8) uint64 {
	switch value := floatImmediates[index]; {
	case value == 0:
		return 1 << f.FractionBits()
	case math.IsNaN(value):
		return f.NaN()
	default:
		return new(softfloat.Env).Convert(f, softfloat.Double, math.Float64bits(value))
	}
}
