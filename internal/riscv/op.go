package riscv

// Op is an operation. A compressed instruction of RV64GC has the Op of its expansion.
type Op uint8

// The operations, named as in the RISC-V manual. The atomic and floating-point ones serve both
// widths: see Inst.Wide.
const (
	ILLEGAL Op = iota

	LUI
	AUIPC
	JAL
	JALR
	BEQ
	BNE
	BLT
	BGE
	BLTU
	BGEU

	LB
	LH
	LW
	LD
	LBU
	LHU
	LWU
	FLW
	FLD
	SB
	SH
	SW
	SD
	FSW
	FSD

	ADDI
	SLTI
	SLTIU
	XORI
	ORI
	ANDI
	SLLI
	SRLI
	SRAI
	ADDIW
	SLLIW
	SRLIW
	SRAIW

	ADD
	SUB
	SLL
	SLT
	SLTU
	XOR
	SRL
	SRA
	OR
	AND
	ADDW
	SUBW
	SLLW
	SRLW
	SRAW

	MUL
	MULH
	MULHSU
	MULHU
	DIV
	DIVU
	REM
	REMU
	MULW
	DIVW
	DIVUW
	REMW
	REMUW

	FENCE
	PAUSE
	ECALL
	CUSTOM // Imm is the Match of a Custom
	EBREAK
	CSRRW
	CSRRS
	CSRRC
	CSRRWI
	CSRRSI
	CSRRCI

	LR
	SC
	AMOSWAP
	AMOADD
	AMOXOR
	AMOAND
	AMOOR
	AMOMIN
	AMOMAX
	AMOMINU
	AMOMAXU

	FMADD
	FMSUB
	FNMSUB
	FNMADD
	FADD
	FSUB
	FMUL
	FDIV
	FSQRT
	FCVTFF // to the width of the instruction, from the other one
	FCVTW  // from floating point to an integer
	FCVTWU
	FCVTL
	FCVTLU
	FCVTFW // from an integer to floating point
	FCVTFWU
	FCVTFL
	FCVTFLU
	FSGNJ // from here on they have no rounding mode
	FSGNJN
	FSGNJX
	FMIN
	FMAX
	FLE
	FLT
	FEQ
	FCLASS
	FMVXF // to an integer register
	FMVFX // from an integer register

	ADDUW
	SH1ADD
	SH2ADD
	SH3ADD
	SH1ADDUW
	SH2ADDUW
	SH3ADDUW
	SLLIUW

	ANDN
	ORN
	XNOR
	CLZ
	CTZ
	CPOP
	CLZW
	CTZW
	CPOPW
	MAX
	MAXU
	MIN
	MINU
	SEXTB
	SEXTH
	ZEXTH
	ROL
	ROR
	RORI
	ROLW
	RORW
	RORIW
	ORCB
	REV8

	BCLR
	BEXT
	BINV
	BSET
	BCLRI
	BEXTI
	BINVI
	BSETI

	CZEROEQZ
	CZERONEZ

	CLMUL
	CLMULR
	CLMULH

	PACK
	PACKH
	PACKW
	BREV8

	MOP  // sets Rd to 0
	CMOP // does nothing

	CLBU // Zcb's have operations of their own, since a core may lack them: see Expansion
	CLHU
	CLH
	CSB
	CSH
	CZEXTB
	CNOT
	CMUL
	CSEXTB
	CZEXTH
	CSEXTH
	CZEXTW

	WRS
	CBOFLUSH // also cbo.clean
	CBOZERO

	FLI // Rs1 is the constant's index
	FMINM
	FMAXM
	FROUND
	FROUNDNX
	FCVTMOD
	FLEQ
	FLTQ

	FLH
	FSH
	// Each of these four stands for the floating-point operations of one extension on halves. Imm says which.
	HALFMOVE
	HALF
	HALFFLI
	HALFZFA

	VSETVLI
	VSETIVLI
	VSETVL
	// From here on Imm is the whole instruction.
	VCSR // an access to one of the vector extension's registers
	VLOAD
	VSTORE
	VCOMPUTE
	VZVKB
	VZVBB

	// LastOp is the greatest.
	LastOp = iota - 1
)

// IsVector reports whether op needs vector registers.
func (op Op) IsVector() bool { return VSETVLI <= op && op <= VZVBB }

// IsZcb reports whether op is one of Zcb's.
func (op Op) IsZcb() bool { return CLBU <= op && op <= CZEXTW }

// Expansion returns the operation that one of Zcb's is short for.
func (op Op) Expansion() Op {
	return [...]Op{LBU, LHU, LH, SB, SH, ANDI, XORI, MUL, SEXTB, ZEXTH, SEXTH, ADDUW}[op-CLBU]
}

// IsBranch reports whether op is a conditional branch.
func (op Op) IsBranch() bool { return BEQ <= op && op <= BGEU }

// IsLoad reports whether op is a plain load.
func (op Op) IsLoad() bool { return LB <= op && op <= FLD }

// IsStore reports whether op is a plain store.
func (op Op) IsStore() bool { return SB <= op && op <= FSD }

// IsAtomic reports whether op is LR, SC or an atomic memory operation.
func (op Op) IsAtomic() bool { return LR <= op && op <= AMOMAXU }

// IsFloat reports whether op is one of RV64GC that computes on floating-point registers.
func (op Op) IsFloat() bool { return FMADD <= op && op <= FMVFX }

// Rounds reports whether op has a rounding mode.
func (op Op) Rounds() bool { return FMADD <= op && op < FSGNJ || FROUND <= op && op <= FCVTMOD }

// WritesX reports whether Rd is an integer register.
func (op Op) WritesX() bool {
	if op.IsFloat() {
		return FCVTW <= op && op <= FCVTLU || FLE <= op && op <= FMVXF
	}
	return op != FLW && op != FLD && op != FLH && (op < FLI || op > FROUNDNX)
}

var accessSizes = [...]uint8{
	LB: 1, LH: 2, LW: 4, LD: 8, LBU: 1, LHU: 2, LWU: 4, FLW: 4, FLD: 8,
	SB: 1, SH: 2, SW: 4, SD: 8, FSW: 4, FSD: 8, FLH: 2, FSH: 2,
}

// Size returns the number of bytes that a load or store moves.
func (op Op) Size() int { return int(accessSizes[op]) }

// Inst is a decoded instruction. Integer register fields that it does not use are 0.
type Inst struct {
	Op           Op
	Rd, Rs1, Rs2 uint8
	// Imm is the immediate or the CSR's number. Atomic and floating-point operations have neither,
	// and pack their other fields here.
	Imm int32
}

const (
	wideBit    = 1 << 3
	rs3Shift   = 4
	halfBit    = 1 << 9
	innerShift = 16 // to the operation that HALF and its like stand for
)

// Dynamic is the rounding mode that stands for the one in FCSR.
const Dynamic = 7

// Wide reports whether an atomic or floating-point operation is on 64 bits.
func (in Inst) Wide() bool { return in.Imm&wideBit != 0 }

// Rounding returns the rounding mode of an operation that Rounds.
func (in Inst) Rounding() uint8 { return uint8(in.Imm & 7) }

// Inner returns the operation that HALFMOVE, HALF, HALFFLI or HALFZFA stands for.
func (in Inst) Inner() Op { return Op(in.Imm >> innerShift) }

// Rs3 returns the addend of a fused multiply-add.
func (in Inst) Rs3() uint8 { return uint8(in.Imm>>rs3Shift) & 31 }

// WritesCSR reports whether an access to a control and status register may change it.
func (in Inst) WritesCSR() bool { return in.Op == CSRRW || in.Op == CSRRWI || in.Rs1 != 0 }

// The control and status registers that user mode has.
const (
	CSRFlags   = 0x001
	CSRRound   = 0x002
	CSRFloat   = 0x003
	CSRCycle   = 0xc00
	CSRTime    = 0xc01
	CSRInstret = 0xc02
	// Zihpm's counters count no event.
	csrFirstEvent, csrLastEvent = 0xc03, 0xc1f
)
