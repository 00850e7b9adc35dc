package riscv

// Length returns the length in bytes of the instruction that begins with the low bits of word.
func Length(word uint32) int {
	if word&3 == 3 {
		return 4
	}
	return 2
}

// Decode decodes the instruction in the low Length(word) bytes of word. Whatever is reserved, or in
// an extension that no core has, is ILLEGAL.
func Decode(word uint32) Inst {
	var in Inst
	if word&3 == 3 {
		in = decodeFull(word)
	} else {
		in = decodeCompressed(word & 0xffff)
	}
	if in.Op == ILLEGAL {
		return Inst{}
	}
	return in
}

// These are indexed by funct3.
var (
	branchOps = [8]Op{0: BEQ, 1: BNE, 4: BLT, 5: BGE, 6: BLTU, 7: BGEU}
	loadOps   = [8]Op{LB, LH, LW, LD, LBU, LHU, LWU}
	storeOps  = [8]Op{SB, SH, SW, SD}
	fpLoads   = [8]Op{1: FLH, 2: FLW, 3: FLD}
	fpStores  = [8]Op{1: FSH, 2: FSW, 3: FSD}
	immOps    = [8]Op{0: ADDI, 2: SLTI, 3: SLTIU, 4: XORI, 6: ORI, 7: ANDI}
	blockOps  = [...]Op{1: CBOFLUSH, 2: CBOFLUSH, 4: CBOZERO} // by the immediate. Linux forbids 0, cbo.inval
	csrOps    = [8]Op{1: CSRRW, 2: CSRRS, 3: CSRRC, 5: CSRRWI, 6: CSRRSI, 7: CSRRCI}
)

// These are indexed by funct7 (funct6 for shifts), then funct3.
var (
	registerOps = [128][8]Op{
		0x00: {ADD, SLL, SLT, SLTU, XOR, SRL, OR, AND},
		0x01: {MUL, MULH, MULHSU, MULHU, DIV, DIVU, REM, REMU},
		0x04: {4: PACK, 7: PACKH},
		0x05: {1: CLMUL, 2: CLMULR, 3: CLMULH, 4: MIN, 5: MINU, 6: MAX, 7: MAXU},
		0x07: {5: CZEROEQZ, 7: CZERONEZ},
		0x10: {2: SH1ADD, 4: SH2ADD, 6: SH3ADD},
		0x14: {1: BSET},
		0x20: {0: SUB, 4: XNOR, 5: SRA, 6: ORN, 7: ANDN},
		0x24: {1: BCLR, 5: BEXT},
		0x30: {1: ROL, 5: ROR},
		0x34: {1: BINV},
	}
	registerWordOps = [128][8]Op{
		0x00: {0: ADDW, 1: SLLW, 5: SRLW},
		0x01: {0: MULW, 4: DIVW, 5: DIVUW, 6: REMW, 7: REMUW},
		0x04: {0: ADDUW, 4: PACKW},
		0x10: {2: SH1ADDUW, 4: SH2ADDUW, 6: SH3ADDUW},
		0x20: {0: SUBW, 5: SRAW},
		0x30: {1: ROLW, 5: RORW},
	}
	shiftOps = [64][8]Op{
		0x00: {1: SLLI, 5: SRLI},
		0x0a: {1: BSETI},
		0x10: {5: SRAI},
		0x12: {1: BCLRI, 5: BEXTI},
		0x18: {5: RORI},
		0x1a: {1: BINVI},
	}
	shiftWordOps = [128][8]Op{
		0x00: {1: SLLIW, 5: SRLIW},
		0x04: {1: SLLIUW},
		0x05: {1: SLLIUW},
		0x20: {5: SRAIW},
		0x30: {5: RORIW},
	}
)

// atomicOps is indexed by funct5.
var atomicOps = [32]Op{
	0x00: AMOADD, 0x01: AMOSWAP, 0x02: LR, 0x03: SC, 0x04: AMOXOR, 0x08: AMOOR, 0x0c: AMOAND,
	0x10: AMOMIN, 0x14: AMOMAX, 0x18: AMOMINU, 0x1c: AMOMAXU,
}

func decodeFull(w uint32) Inst {
	rd, rs1, rs2 := uint8(w>>7&31), uint8(w>>15&31), uint8(w>>20&31)
	funct3, funct7 := w>>12&7, w>>25
	immI := int32(w) >> 20
	immS := immI&^31 | int32(rd)
	switch w & 0x7f {
	case 0x37:
		return Inst{LUI, rd, 0, 0, int32(w &^ 0xfff)}
	case 0x17:
		return Inst{AUIPC, rd, 0, 0, int32(w &^ 0xfff)}
	case 0x6f:
		return Inst{JAL, rd, 0, 0, int32(w)>>31<<20 | int32(w&0xff000|w>>9&0x800|w>>20&0x7fe)}
	case 0x67:
		if funct3 == 0 {
			return Inst{JALR, rd, rs1, 0, immI}
		}
	case 0x63:
		return Inst{branchOps[funct3], 0, rs1, rs2, int32(w)>>31<<12 | int32(w<<4&0x800|w>>20&0x7e0|w>>7&0x1e)}
	case 0x03:
		return Inst{loadOps[funct3], rd, rs1, 0, immI}
	case 0x57:
		return decodeVector(w)
	case 0x07:
		if fpLoads[funct3] == ILLEGAL {
			return decodeVector(w)
		}
		return Inst{fpLoads[funct3], rd, rs1, 0, immI}
	case 0x23:
		return Inst{storeOps[funct3], 0, rs1, rs2, immS}
	case 0x27:
		if fpStores[funct3] == ILLEGAL {
			return decodeVector(w)
		}
		return Inst{fpStores[funct3], 0, rs1, rs2, immS}
	case 0x13:
		if op := immOps[funct3]; op != ILLEGAL {
			return Inst{op, rd, rs1, 0, immI}
		}
		if op := shiftOps[w>>26][funct3]; op != ILLEGAL {
			return Inst{op, rd, rs1, 0, immI & 63}
		}
		return decodeUnary(w)
	case 0x1b:
		if funct3 == 0 {
			return Inst{ADDIW, rd, rs1, 0, immI}
		}
		if op := shiftWordOps[funct7][funct3]; op != ILLEGAL {
			return Inst{op, rd, rs1, 0, immI & 63}
		}
		return decodeUnary(w)
	case 0x33:
		return Inst{registerOps[funct7][funct3], rd, rs1, rs2, 0}
	case 0x3b:
		if op := registerWordOps[funct7][funct3]; op != ILLEGAL && (op != PACKW || rs2 != 0) {
			return Inst{op, rd, rs1, rs2, 0}
		}
		return decodeUnary(w)
	case 0x2f:
		if op := atomicOps[w>>27]; funct3&^1 == 2 && (op != LR || rs2 == 0) {
			return Inst{op, rd, rs1, rs2, int32(funct3&1) * wideBit}
		}
	case 0x0f:
		if w == 0x0100000f {
			return Inst{Op: PAUSE}
		}
		if funct3 <= 1 {
			return Inst{Op: FENCE}
		}
		if funct3 == 2 && rd == 0 && uint32(immI) < uint32(len(blockOps)) {
			return Inst{Op: blockOps[immI], Rs1: rs1}
		}
	case 0x73:
		switch w {
		case 0x00000073:
			return Inst{Op: ECALL}
		case 0x00100073:
			return Inst{Op: EBREAK}
		case 0x00d00073, 0x01d00073:
			return Inst{Op: WRS}
		}
		if w&0xb3c0707f == 0x81c04073 || w&0xb200707f == 0x82004073 {
			return Inst{Op: MOP, Rd: rd}
		}
		if csrOps[funct3] != ILLEGAL && isVectorCSR(int32(w>>20)) {
			return Inst{VCSR, rd, rs1, 0, int32(w)}
		}
		return Inst{csrOps[funct3], rd, rs1, 0, int32(w >> 20)}
	case 0x0b, 0x2b, 0x5b, 0x7b:
		return Inst{CUSTOM, rd, rs1, rs2, int32(w & CustomMask)}
	case 0x43, 0x47, 0x4b, 0x4f, 0x53:
		return decodeFloat(w)
	}
	return Inst{}
}

// unaryOps is keyed by the instruction with Rd and Rs1 cleared.
var unaryOps = [...]struct {
	word uint32
	op   Op
}{
	{0x60001013, CLZ}, {0x60101013, CTZ}, {0x60201013, CPOP}, {0x60401013, SEXTB}, {0x60501013, SEXTH},
	{0x28705013, ORCB}, {0x6b805013, REV8}, {0x68705013, BREV8},
	{0x6000101b, CLZW}, {0x6010101b, CTZW}, {0x6020101b, CPOPW}, {0x0800403b, ZEXTH},
}

func decodeUnary(w uint32) Inst {
	for _, u := range unaryOps {
		if w&0xfff0707f == u.word {
			return Inst{u.op, uint8(w >> 7 & 31), uint8(w >> 15 & 31), 0, 0}
		}
	}
	return Inst{}
}

func decodeFloat(w uint32) Inst {
	funct3, format := w>>12&7, w>>25&3
	in := Inst{Rd: uint8(w >> 7 & 31), Rs1: uint8(w >> 15 & 31), Rs2: uint8(w >> 20 & 31)}
	in.Imm = int32(funct3 | format&1*wideBit | format>>1*halfBit)
	if w&0x7f == 0x53 {
		in.Op = floatOp(w>>27, funct3, uint32(in.Rs2), format)
	} else {
		in.Op = FMADD + Op(w>>2&3)
		in.Imm |= int32(w>>27) << rs3Shift
	}
	const half, quad = 2, 3
	if in.Op == ILLEGAL || format == quad || in.Op.Rounds() && (funct3 == 5 || funct3 == 6) {
		return Inst{}
	}
	if format == half || in.Op == FCVTFF && in.Rs2 == half {
		in.Op, in.Imm = halfOp(in.Op), in.Imm|int32(in.Op)<<innerShift
	}
	return in
}

func halfOp(op Op) Op {
	switch {
	case op == FCVTFF || op == FMVXF || op == FMVFX:
		return HALFMOVE
	case op == FLI:
		return HALFFLI
	case op > FLI:
		return HALFZFA
	}
	return HALF
}

func floatOp(funct5, funct3, rs2, format uint32) Op {
	switch {
	case funct5 <= 3:
		return FADD + Op(funct5)
	case funct5 == 0x04 && funct3 <= 2:
		return FSGNJ + Op(funct3)
	case funct5 == 0x05 && funct3 <= 1:
		return FMIN + Op(funct3)
	case funct5 == 0x05 && funct3 <= 3:
		return FMINM + Op(funct3-2)
	case funct5 == 0x08 && rs2 <= 2 && rs2 != format:
		return FCVTFF
	case funct5 == 0x08 && rs2&^1 == 4:
		return FROUND + Op(rs2-4)
	case funct5 == 0x14 && funct3&^1 == 4:
		return FLEQ + Op(funct3-4)
	case funct5 == 0x18 && rs2 == 8 && format == 1 && funct3 == 1:
		return FCVTMOD
	case funct5 == 0x1e && rs2 == 1 && funct3 == 0:
		return FLI
	case funct5 == 0x0b && rs2 == 0:
		return FSQRT
	case funct5 == 0x14 && funct3 <= 2:
		return FLE + Op(funct3)
	case funct5 == 0x18 && rs2 <= 3:
		return FCVTW + Op(rs2)
	case funct5 == 0x1a && rs2 <= 3:
		return FCVTFW + Op(rs2)
	case funct5 == 0x1c && rs2 == 0 && funct3 == 0:
		return FMVXF
	case funct5 == 0x1c && rs2 == 0 && funct3 == 1:
		return FCLASS
	case funct5 == 0x1e && rs2 == 0 && funct3 == 0:
		return FMVFX
	}
	return ILLEGAL
}
