package seccomp

import "golang.org/x/net/bpf"

// A machine is a program that compile has admitted. The library's own would shift by all of X, where Linux takes its low five bits.
type machine []bpf.Instruction

func (m machine) run(data *[dataSize / 4]uint32) (verdict uint32) {
	var registers [2]uint32
	var scratch [16]uint32
	a, x := &registers[bpf.RegA], &registers[bpf.RegX]
	for at := 0; at < len(m); at++ {
		defined := true
		switch in := m[at].(type) {
		case bpf.LoadAbsolute:
			*a = data[in.Off/4]
		case bpf.LoadConstant:
			registers[in.Dst] = in.Val
		case bpf.LoadScratch:
			registers[in.Dst] = scratch[in.N]
		case bpf.StoreScratch:
			scratch[in.N] = registers[in.Src]
		case bpf.TAX:
			*x = *a
		case bpf.TXA:
			*a = *x
		case bpf.ALUOpConstant:
			*a, defined = operate(in.Op, *a, in.Val)
		case bpf.ALUOpX:
			*a, defined = operate(in.Op, *a, *x)
		case bpf.Jump:
			at += int(in.Skip)
		case bpf.JumpIf:
			at += skip(in, *a)
		case bpf.JumpIfX:
			at += skip(bpf.JumpIf{Cond: in.Cond, Val: *x, SkipTrue: in.SkipTrue, SkipFalse: in.SkipFalse}, *a)
		case bpf.RetConstant:
			return in.Val
		case bpf.RetA:
			return *a
		}
		if !defined {
			break
		}
	}
	return 0 // which kills
}

func isOperation(op bpf.ALUOp) bool {
	_, defined := operate(op, 1, 1)
	return defined
}

func operate(op bpf.ALUOp, a, b uint32) (result uint32, defined bool) {
	switch op {
	case bpf.ALUOpAdd:
		return a + b, true
	case bpf.ALUOpSub:
		return a - b, true
	case bpf.ALUOpMul:
		return a * b, true
	case bpf.ALUOpDiv:
		return a / max(b, 1), b != 0
	case bpf.ALUOpOr:
		return a | b, true
	case bpf.ALUOpAnd:
		return a & b, true
	case bpf.ALUOpXor:
		return a ^ b, true
	case bpf.ALUOpShiftLeft:
		return a << (b % 32), true
	case bpf.ALUOpShiftRight:
		return a >> (b % 32), true
	}
	return 0, false
}

func skip(in bpf.JumpIf, a uint32) int {
	b := in.Val
	holds := [...]bool{
		bpf.JumpEqual: a == b, bpf.JumpNotEqual: a != b, bpf.JumpGreaterThan: a > b, bpf.JumpLessThan: a < b,
		bpf.JumpGreaterOrEqual: a >= b, bpf.JumpLessOrEqual: a <= b, bpf.JumpBitsSet: a&b != 0, bpf.JumpBitsNotSet: a&b == 0,
	}
	if holds[in.Cond] {
		return int(in.SkipTrue)
	}
	return int(in.SkipFalse)
}
