package riscv

import "rookery/internal/riscv/softfloat"

const (
	// nanBox fills the upper half of a floating-point register that holds a single.
	nanBox           = 0xffffffff << 32
	canonicalNaN32   = 0x7fc00000
	lastRoundingMode = 4
)

func executeFloat(r *Registers, in Inst) Trap {
	var env softfloat.Env
	if in.Op.Rounds() {
		if env.Round = in.Rounding(); env.Round == Dynamic {
			env.Round = uint8(r.FCSR >> roundShift & 7)
		}
		if env.Round > lastRoundingMode {
			return Trap{Cause: Illegal}
		}
	}
	compute, box := computeDouble, uint64(0)
	if !in.Wide() {
		compute, box = computeSingle, nanBox
	}
	result, flags := compute(env, r, in)
	if in.Op.WritesX() {
		r.X[in.Rd] = result
	} else {
		r.F[in.Rd] = result | box
	}
	r.FCSR |= uint32(flags)
	return Trap{}
}

// unbox returns the single in a register. Anything else counts as a NaN.
func unbox(v uint64) uint32 {
	if v&nanBox != nanBox {
		return canonicalNaN32
	}
	return uint32(v)
}

// negations returns the sign bits that turn a fused operation into a multiply-add.
func negations(op Op) (product, addend uint64) {
	return bit(op == FNMSUB || op == FNMADD), bit(op == FMSUB || op == FNMADD)
}

func injectSign(op Op, a, b, sign uint64) uint64 {
	switch op {
	case FSGNJN:
		b = ^b
	case FSGNJX:
		b ^= a
	}
	return a&^sign | b&sign
}

// integerOperand extends the operand of a conversion from an integer.
func integerOperand(op Op, x uint64) uint64 {
	switch op {
	case FCVTFW:
		return word32(x)
	case FCVTFWU:
		return uint64(uint32(x))
	}
	return x
}

func computeDouble(e softfloat.Env, r *Registers, in Inst) (result uint64, flags uint8) {
	a, b := r.F[in.Rs1], r.F[in.Rs2]
	switch in.Op {
	case FMADD, FMSUB, FNMSUB, FNMADD:
		product, addend := negations(in.Op)
		result = e.MulAdd64(a^product<<63, b, r.F[in.Rs3()]^addend<<63)
	case FADD:
		result = e.Add64(a, b)
	case FSUB:
		result = e.Sub64(a, b)
	case FMUL:
		result = e.Mul64(a, b)
	case FDIV:
		result = e.Div64(a, b)
	case FSQRT:
		result = e.Sqrt64(a)
	case FCVTFF:
		result = e.F32ToF64(unbox(a))
	case FCVTW:
		result = uint64(e.F64ToI32(a))
	case FCVTWU:
		result = uint64(int32(e.F64ToU32(a)))
	case FCVTL:
		result = uint64(e.F64ToI64(a))
	case FCVTLU:
		result = e.F64ToU64(a)
	case FCVTFW, FCVTFL:
		result = e.I64ToF64(int64(integerOperand(in.Op, r.X[in.Rs1])))
	case FCVTFWU, FCVTFLU:
		result = e.U64ToF64(integerOperand(in.Op, r.X[in.Rs1]))
	case FSGNJ, FSGNJN, FSGNJX:
		result = injectSign(in.Op, a, b, 1<<63)
	case FMIN:
		result = e.Min64(a, b)
	case FMAX:
		result = e.Max64(a, b)
	case FLE:
		result = bit(e.Le64(a, b))
	case FLT:
		result = bit(e.Lt64(a, b))
	case FEQ:
		result = bit(e.Eq64(a, b))
	case FCLASS:
		result = softfloat.Class64(a)
	case FMVXF:
		result = a
	case FMVFX:
		result = r.X[in.Rs1]
	}
	return result, e.Flags
}

func computeSingle(e softfloat.Env, r *Registers, in Inst) (result uint64, flags uint8) {
	a, b := unbox(r.F[in.Rs1]), unbox(r.F[in.Rs2])
	var single uint32
	switch in.Op {
	case FMADD, FMSUB, FNMSUB, FNMADD:
		product, addend := negations(in.Op)
		single = e.MulAdd32(a^uint32(product)<<31, b, unbox(r.F[in.Rs3()])^uint32(addend)<<31)
	case FADD:
		single = e.Add32(a, b)
	case FSUB:
		single = e.Sub32(a, b)
	case FMUL:
		single = e.Mul32(a, b)
	case FDIV:
		single = e.Div32(a, b)
	case FSQRT:
		single = e.Sqrt32(a)
	case FCVTFF:
		single = e.F64ToF32(r.F[in.Rs1])
	case FCVTW:
		result = uint64(e.F32ToI32(a))
	case FCVTWU:
		result = uint64(int32(e.F32ToU32(a)))
	case FCVTL:
		result = uint64(e.F32ToI64(a))
	case FCVTLU:
		result = e.F32ToU64(a)
	case FCVTFW, FCVTFL:
		single = e.I64ToF32(int64(integerOperand(in.Op, r.X[in.Rs1])))
	case FCVTFWU, FCVTFLU:
		single = e.U64ToF32(integerOperand(in.Op, r.X[in.Rs1]))
	case FSGNJ, FSGNJN, FSGNJX:
		result = injectSign(in.Op, uint64(a), uint64(b), 1<<31)
	case FMIN:
		single = e.Min32(a, b)
	case FMAX:
		single = e.Max32(a, b)
	case FLE:
		result = bit(e.Le32(a, b))
	case FLT:
		result = bit(e.Lt32(a, b))
	case FEQ:
		result = bit(e.Eq32(a, b))
	case FCLASS:
		result = softfloat.Class32(a)
	case FMVXF:
		result = word32(r.F[in.Rs1])
	case FMVFX:
		single = uint32(r.X[in.Rs1])
	}
	return result | uint64(single), e.Flags
}
