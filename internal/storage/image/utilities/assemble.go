package utilities

import (
	"debug/elf"
	"encoding/binary"
)

type register uint32

const (
	zero, ra, sp, t0, t1 register = 0, 1, 2, 5, 6
	s0, s1, s2, s3, s4   register = 8, 9, 18, 19, 20
	a0, a1, a2, a7       register = 10, 11, 12, 17
)

// The major opcodes of RV64IM.
const (
	opLoad, opStore, opImmediate, opRegister = 0x03, 0x23, 0x13, 0x33
	opLUI, opBranch, opJAL, opJALR, opSystem = 0x37, 0x63, 0x6f, 0x67, 0x73
)

// The conditions of a branch. The last is unsigned.
const ifEqual, ifUnequal, ifLess, ifNotBelow = 0, 1, 4, 7

type program struct {
	code   []uint32
	labels map[string]int32
}

func (p *program) here() int32       { return int32(4 * len(p.code)) }
func (p *program) label(name string) { p.labels[name] = p.here() }

// emit lays out the fields that the formats share. rest is an immediate's bits, in their places.
func (p *program) emit(op, function uint32, rd, rs1, rs2 register, rest uint32) {
	p.code = append(p.code, op|uint32(rd)<<7|function<<12|uint32(rs1)<<15|uint32(rs2)<<20|rest)
}

func (p *program) addi(rd, rs register, n int32)     { p.emit(opImmediate, 0, rd, rs, 0, uint32(n)<<20) }
func (p *program) add(rd, rs1, rs2 register)         { p.emit(opRegister, 0, rd, rs1, rs2, 0) }
func (p *program) sub(rd, rs1, rs2 register)         { p.emit(opRegister, 0, rd, rs1, rs2, 1<<30) }
func (p *program) mul(rd, rs1, rs2 register)         { p.emit(opRegister, 0, rd, rs1, rs2, 1<<25) }
func (p *program) div(rd, rs1, rs2 register)         { p.emit(opRegister, 4, rd, rs1, rs2, 1<<25) }
func (p *program) load(rd, at register, n int32)     { p.emit(opLoad, 3, rd, at, 0, uint32(n)<<20) }
func (p *program) loadByte(rd, at register, n int32) { p.emit(opLoad, 4, rd, at, 0, uint32(n)<<20) }
func (p *program) ret()                              { p.emit(opJALR, 0, zero, ra, 0, 0) }

func (p *program) store(rs, at register, n int32)     { p.emit(opStore, 3, 0, at, rs, storeOffset(n)) }
func (p *program) storeByte(rs, at register, n int32) { p.emit(opStore, 0, 0, at, rs, storeOffset(n)) }

func storeOffset(n int32) uint32 { return uint32(n)&31<<7 | uint32(n)>>5<<25 }

func (p *program) set(rd register, n int32) {
	low := n << 20 >> 20
	p.emit(opLUI, 0, rd, 0, 0, uint32(n-low))
	p.addi(rd, rd, low)
}

func (p *program) branch(condition uint32, rs1, rs2 register, to string) {
	d := uint32(p.labels[to] - p.here())
	p.emit(opBranch, condition, 0, rs1, rs2, d>>11&1<<7|d>>1&15<<8|d>>5&63<<25|d>>12&1<<31)
}

func (p *program) jump(link register, to string) {
	d := uint32(p.labels[to] - p.here())
	p.emit(opJAL, 0, link, 0, 0, d>>12&255<<12|d>>11&1<<20|d>>1&1023<<21|d>>20&1<<31)
}

func (p *program) call(number int32) {
	p.set(a7, number)
	p.emit(opSystem, 0, 0, 0, 0, 0)
}

func (p *program) exit(status int32) {
	p.set(a0, status)
	p.call(sysExit)
}

// assemble returns a static ELF file. It has the code written twice, since only then are all labels known.
func assemble(write func(*program)) []byte {
	p := &program{labels: map[string]int32{}}
	write(p)
	p.code = nil
	write(p)
	const base, headerSize, segmentSize, doubleFloatABI = 0x10000, 64, 56, 4
	size := uint64(headerSize + segmentSize + p.here())
	header := elf.Header64{
		Type: uint16(elf.ET_EXEC), Machine: uint16(elf.EM_RISCV), Version: uint32(elf.EV_CURRENT), Flags: doubleFloatABI,
		Entry: base + headerSize + segmentSize, Phoff: headerSize, Ehsize: headerSize, Phentsize: segmentSize, Phnum: 1,
	}
	copy(header.Ident[:], append([]byte(elf.ELFMAG), byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)))
	segment := elf.Prog64{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_X), Vaddr: base, Paddr: base, Filesz: size, Memsz: size, Align: 4096}
	var file []byte
	for _, part := range []any{header, segment, p.code} {
		file, _ = binary.Append(file, binary.LittleEndian, part) // all have fixed sizes
	}
	return file
}
