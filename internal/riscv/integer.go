package riscv

import "math/bits"

// word32 extends the sign of the low half of v.
func word32(v uint64) uint64 { return uint64(int32(v)) }

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// compute does the base arithmetic, of which interpret does the commonest itself. b is the second register or
// the immediate.
func compute(op Op, a, b uint64) uint64 {
	switch op {
	case SLT, SLTI:
		return bit(int64(a) < int64(b))
	case SLTU, SLTIU:
		return bit(a < b)
	case XOR, XORI:
		return a ^ b
	case ADD, ADDI:
		return a + b
	case SUB:
		return a - b
	case AND, ANDI:
		return a & b
	case OR, ORI:
		return a | b
	case SLL, SLLI:
		return a << (b & 63)
	case SRL, SRLI:
		return a >> (b & 63)
	case SRA, SRAI:
		return uint64(int64(a) >> (b & 63))
	case ADDW, ADDIW:
		return word32(a + b)
	case SUBW:
		return word32(a - b)
	case SLLW, SLLIW:
		return word32(a << (b & 31))
	case SRLW, SRLIW:
		return word32(uint64(uint32(a) >> (b & 31)))
	case SRAW, SRAIW:
		return uint64(int32(a) >> (b & 31))
	case MUL:
		return a * b
	case MULW:
		return word32(a * b)
	case MULH, MULHSU, MULHU:
		return multiplyHigh(op, a, b)
	case DIV, DIVU, REM, REMU:
		return divide(op, a, b)
	case DIVW:
		return word32(divide(DIV, word32(a), word32(b)))
	case REMW:
		return word32(divide(REM, word32(a), word32(b)))
	case DIVUW:
		return word32(divide(DIVU, uint64(uint32(a)), uint64(uint32(b))))
	case REMUW:
		return word32(divide(REMU, uint64(uint32(a)), uint64(uint32(b))))
	}
	panic("riscv: not a base integer operation")
}

func multiplyHigh(op Op, a, b uint64) uint64 {
	high, _ := bits.Mul64(a, b)
	if op != MULHU && int64(a) < 0 {
		high -= b
	}
	if op == MULH && int64(b) < 0 {
		high -= a
	}
	return high
}

// divide leaves overflow to Go, which defines it as RISC-V does.
func divide(op Op, a, b uint64) uint64 {
	switch {
	case b == 0 && (op == DIV || op == DIVU):
		return ^uint64(0)
	case b == 0:
		return a
	case op == DIV:
		return uint64(int64(a) / int64(b))
	case op == REM:
		return uint64(int64(a) % int64(b))
	case op == DIVU:
		return a / b
	}
	return a % b
}

// computeOptional is compute for the optional extensions.
func computeOptional(op Op, a, b uint64) uint64 {
	low := uint64(uint32(a))
	switch op {
	case ADDUW:
		return low + b
	case SH1ADD, SH2ADD, SH3ADD:
		return a<<(op-SH1ADD+1) + b
	case SH1ADDUW, SH2ADDUW, SH3ADDUW:
		return low<<(op-SH1ADDUW+1) + b
	case SLLIUW:
		return low << b
	case ANDN:
		return a &^ b
	case ORN:
		return a | ^b
	case XNOR:
		return ^(a ^ b)
	case CLZ:
		return uint64(bits.LeadingZeros64(a))
	case CTZ:
		return uint64(bits.TrailingZeros64(a))
	case CPOP:
		return uint64(bits.OnesCount64(a))
	case CLZW:
		return uint64(bits.LeadingZeros32(uint32(a)))
	case CTZW:
		return uint64(bits.TrailingZeros32(uint32(a)))
	case CPOPW:
		return uint64(bits.OnesCount64(low))
	case MAX:
		return uint64(max(int64(a), int64(b)))
	case MAXU:
		return max(a, b)
	case MIN:
		return uint64(min(int64(a), int64(b)))
	case MINU:
		return min(a, b)
	case SEXTB:
		return uint64(int8(a))
	case SEXTH:
		return uint64(int16(a))
	case ZEXTH:
		return uint64(uint16(a))
	case ROL:
		return bits.RotateLeft64(a, int(b&63))
	case ROR, RORI:
		return bits.RotateLeft64(a, -int(b&63))
	case ROLW:
		return uint64(int32(bits.RotateLeft32(uint32(a), int(b&31))))
	case RORW, RORIW:
		return uint64(int32(bits.RotateLeft32(uint32(a), -int(b&31))))
	case ORCB:
		const low7 = 0x7f7f7f7f7f7f7f7f
		return ((a&low7 + low7) | a) &^ low7 >> 7 * 0xff
	case REV8:
		return bits.ReverseBytes64(a)
	case BCLR, BCLRI:
		return a &^ (1 << (b & 63))
	case BEXT, BEXTI:
		return a >> (b & 63) & 1
	case BINV, BINVI:
		return a ^ 1<<(b&63)
	case BSET, BSETI:
		return a | 1<<(b&63)
	case CZEROEQZ:
		return a * bit(b != 0)
	case CZERONEZ:
		return a * bit(b == 0)
	case CLMUL, CLMULR, CLMULH:
		var high, low uint64
		for ; b != 0; b &= b - 1 {
			shift := bits.TrailingZeros64(b)
			high, low = high^a>>(64-shift), low^a<<shift
		}
		return [...]uint64{low, high<<1 | low>>63, high}[op-CLMUL]
	case PACK:
		return low | b<<32
	case PACKH:
		return a&0xff | b&0xff<<8
	case PACKW:
		return word32(a&0xffff | b<<16)
	case BREV8:
		return bits.ReverseBytes64(bits.Reverse64(a))
	case MOP, CMOP:
		return 0
	}
	panic("riscv: not an optional integer operation")
}
