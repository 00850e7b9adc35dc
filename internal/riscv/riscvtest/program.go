package riscvtest

import (
	"encoding/binary"

	"rookery/internal/riscv"
)

// A Program is machine code.
type Program []byte

// Add appends instructions.
func (p *Program) Add(words ...uint32) {
	for _, word := range words {
		*p = binary.LittleEndian.AppendUint32(*p, word)[:len(*p)+riscv.Length(word)]
	}
}

// Assemble returns a program of these instructions.
func Assemble(words ...uint32) (p Program) {
	p.Add(words...)
	return p
}

// Pages returns the program padded to whole pages.
func (p Program) Pages() []byte { return append(p, make([]byte, -len(p)&(riscv.PageSize-1))...) }

// Instructions with all their operands 0, for the functions below.
const (
	LUI, AUIPC, JALR, BEQ, BNE, BLT           = 0x37, 0x17, 0x67, 0x63, 0x1063, 0x4063
	LW, LD, FLD, SW, SD, FSD                  = 0x2003, 0x3003, 0x3007, 0x2023, 0x3023, 0x3027
	ADDI, ADDIW, ADD, CSRRW, CSRRS            = 0x13, 0x1b, 0x33, 0x1073, 0x2073
	SLLI, SRLI, SRAI, SLLIW, SRLIW, SRAIW     = 0x1013, 0x5013, 0x40005013, 0x101b, 0x501b, 0x4000501b
	ANDI, SUB                                 = 0x7013, 0x40000033
	ECALL, EBREAK, PAUSE, RET, CompressedNoOp = 0x73, 0x100073, 0x100000f, 0x8067, 1
)

// R encodes an instruction on three registers.
func R(op uint32, rd, rs1, rs2 uint8) uint32 {
	return op | uint32(rd)<<7 | uint32(rs1)<<15 | uint32(rs2)<<20
}

// I encodes an instruction with an immediate, or a load.
func I(op uint32, rd, rs1 uint8, imm int) uint32 { return R(op, rd, rs1, 0) | uint32(imm)<<20 }

// S encodes a store.
func S(op uint32, data, base uint8, imm int) uint32 {
	return R(op, uint8(imm&31), base, data) | uint32(imm>>5)<<25
}

// U encodes LUI or AUIPC, for a value whose low 12 bits the next instruction adds.
func U(op uint32, rd uint8, value int) uint32 { return R(op, rd, 0, 0) | uint32(value+0x800)&^0xfff }

// B encodes a branch.
func B(op uint32, rs1, rs2 uint8, offset int) uint32 {
	o := uint32(offset)
	return R(op, 0, rs1, rs2) | o>>12<<31 | o&0x7e0<<20 | o&0x1e<<7 | o&0x800>>4
}

// J encodes JAL.
func J(rd uint8, offset int) uint32 {
	o := uint32(offset)
	return R(0x6f, rd, 0, 0) | o>>20<<31 | o&0x7fe<<20 | o&0x800<<9 | o&0xff000
}
