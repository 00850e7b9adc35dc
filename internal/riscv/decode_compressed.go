package riscv

// The registers that have a fixed use.
const (
	RA = 1 // the return address
	SP = 2 // the stack pointer
)

// signExtend takes the low n bits of v as a signed number.
func signExtend(v uint32, n int) int32 { return int32(v<<(32-n)) >> (32 - n) }

func decodeCompressed(w uint32) Inst {
	switch w & 3 {
	case 0:
		return decodeQuadrant0(w)
	case 1:
		return decodeQuadrant1(w)
	}
	return decodeQuadrant2(w)
}

func decodeQuadrant0(w uint32) Inst {
	data, base := uint8(8+w>>2&7), uint8(8+w>>7&7)
	word, double := int32(w>>7&0x38|w>>4&4|w<<1&0x40), int32(w>>7&0x38|w<<1&0xc0)
	switch w >> 13 {
	case 0:
		if imm := int32(w>>7&0x30 | w>>1&0x3c0 | w>>4&4 | w>>2&8); imm != 0 {
			return Inst{ADDI, data, SP, 0, imm}
		}
	case 1:
		return Inst{FLD, data, base, 0, double}
	case 2:
		return Inst{LW, data, base, 0, word}
	case 3:
		return Inst{LD, data, base, 0, double}
	case 4:
		return decodeNarrowAccess(w, data, base)
	case 5:
		return Inst{FSD, 0, base, data, double}
	case 6:
		return Inst{SW, 0, base, data, word}
	case 7:
		return Inst{SD, 0, base, data, double}
	}
	return Inst{}
}

func decodeNarrowAccess(w uint32, data, base uint8) Inst {
	even, bit6 := int32(w>>4&2), int32(w>>6&1)
	switch kind := w >> 10 & 7; {
	case kind == 0:
		return Inst{CLBU, data, base, 0, even | bit6}
	case kind == 1:
		return Inst{CLHU + Op(bit6), data, base, 0, even}
	case kind == 2:
		return Inst{CSB, 0, base, data, even | bit6}
	case kind == 3 && bit6 == 0:
		return Inst{CSH, 0, base, data, even}
	}
	return Inst{}
}

var (
	compressedArithmetic = [8]Op{SUB, XOR, OR, AND, SUBW, ADDW, CMUL}
	compressedUnary      = [8]Inst{{Op: CZEXTB, Imm: 0xff}, {Op: CSEXTB}, {Op: CZEXTH}, {Op: CSEXTH}, {Op: CZEXTW}, {Op: CNOT, Imm: -1}}
)

func decodeQuadrant1(w uint32) Inst {
	rd, short := uint8(w>>7&31), uint8(8+w>>7&7)
	imm := signExtend(w>>7&0x20|w>>2&31, 6)
	switch w >> 13 {
	case 0:
		return Inst{ADDI, rd, rd, 0, imm}
	case 1:
		if rd != 0 {
			return Inst{ADDIW, rd, rd, 0, imm}
		}
	case 2:
		return Inst{ADDI, rd, 0, 0, imm}
	case 3:
		if imm == 0 && rd%2 == 1 && rd < 16 {
			return Inst{Op: CMOP}
		} else if imm == 0 {
			break
		}
		if rd == SP {
			return Inst{ADDI, SP, SP, 0, signExtend(w>>3&0x200|w>>2&0x10|w<<1&0x40|w<<4&0x180|w<<3&0x20, 10)}
		}
		return Inst{LUI, rd, 0, 0, imm << 12}
	case 4:
		switch w >> 10 & 3 {
		case 0:
			return Inst{SRLI, short, short, 0, imm & 63}
		case 1:
			return Inst{SRAI, short, short, 0, imm & 63}
		case 2:
			return Inst{ANDI, short, short, 0, imm}
		}
		if w&0x1060 == 0x1060 {
			unary := compressedUnary[w>>2&7]
			return Inst{unary.Op, short, short, 0, unary.Imm}
		}
		return Inst{compressedArithmetic[w>>10&4|w>>5&3], short, short, uint8(8 + w>>2&7), 0}
	case 5:
		return Inst{JAL, 0, 0, 0, signExtend(w>>1&0xb40|w>>7&0x10|w<<2&0x400|w<<1&0x80|w>>2&0xe|w<<3&0x20, 12)}
	case 6, 7:
		return Inst{BEQ + Op(w>>13&1), 0, short, 0, signExtend(w>>4&0x100|w>>7&0x18|w<<1&0xc0|w>>2&6|w<<3&0x20, 9)}
	}
	return Inst{}
}

func decodeQuadrant2(w uint32) Inst {
	rd, rs2 := uint8(w>>7&31), uint8(w>>2&31)
	loadDouble, storeDouble := int32(w>>7&0x20|w>>2&0x18|w<<4&0x1c0), int32(w>>7&0x38|w>>1&0x1c0)
	switch w >> 13 {
	case 0:
		return Inst{SLLI, rd, rd, 0, int32(w>>7&0x20 | w>>2&31)}
	case 1:
		return Inst{FLD, rd, SP, 0, loadDouble}
	case 2:
		if rd != 0 {
			return Inst{LW, rd, SP, 0, int32(w>>7&0x20 | w>>2&0x1c | w<<4&0xc0)}
		}
	case 3:
		if rd != 0 {
			return Inst{LD, rd, SP, 0, loadDouble}
		}
	case 4:
		return decodeJumpOrAdd(w>>12&1 != 0, rd, rs2)
	case 5:
		return Inst{FSD, 0, SP, rs2, storeDouble}
	case 6:
		return Inst{SW, 0, SP, rs2, int32(w>>7&0x3c | w>>1&0xc0)}
	case 7:
		return Inst{SD, 0, SP, rs2, storeDouble}
	}
	return Inst{}
}

func decodeJumpOrAdd(bit12 bool, rd, rs2 uint8) Inst {
	switch {
	case rs2 != 0 && bit12:
		return Inst{ADD, rd, rd, rs2, 0}
	case rs2 != 0:
		return Inst{ADD, rd, 0, rs2, 0}
	case rd != 0 && bit12:
		return Inst{JALR, RA, rd, 0, 0}
	case rd != 0:
		return Inst{JALR, 0, rd, 0, 0}
	case bit12:
		return Inst{Op: EBREAK}
	}
	return Inst{}
}
