package riscv

import "encoding/binary"

// A Reader fills a buffer from a thread's memory.
type Reader func(addr uint64, into []byte, access Access) error

// fetch decodes the instruction at pc.
func (read Reader) fetch(pc uint64) (in Inst, length uint64, _ error) {
	var word [4]byte
	err := read(pc, word[:2], Execute)
	length = uint64(Length(binary.LittleEndian.Uint32(word[:])))
	if err == nil && length > 2 {
		err = read(pc+2, word[2:], Execute)
	}
	return Decode(binary.LittleEndian.Uint32(word[:])), length, err
}

// load returns the bytes that an integer load or store reaches, with zeros above them.
func (read Reader) load(r *Registers, in Inst) (uint64, error) {
	var data [8]byte
	err := read(r.reach(in).Start, data[:in.Op.Size()], Read)
	return binary.LittleEndian.Uint64(data[:]), err
}

// reach is the bytes of a load or a store.
func (r *Registers) reach(in Inst) Range {
	addr := r.X[in.Rs1&31] + uint64(in.Imm)
	return Range{addr, addr + uint64(in.Op.Size())}
}

func isIntegerLoad(op Op) bool { return LB <= op && op <= LWU }

// rehearse does an instruction to r, without a core. It declines any that is more than a load, a jump or arithmetic on integers.
func (read Reader) rehearse(r *Registers, in Inst, length uint64) (done bool, err error) {
	x := &r.X
	a, b, imm := x[in.Rs1&31], x[in.Rs2&31], uint64(in.Imm)
	result, next := r.PC+length, r.PC+length
	switch op := in.Op; {
	case op == LUI:
		result = imm
	case op == AUIPC:
		result = r.PC + imm
	case op == JAL:
		next = r.PC + imm
	case op == JALR:
		next = (a + imm) &^ 1
	case BEQ <= op && op <= BGEU:
		if result = x[in.Rd&31]; branches(op, a, b) {
			next = r.PC + imm
		}
	case isIntegerLoad(op):
		if result, err = read.load(r, in); err != nil {
			return false, err
		}
		if spare := 64 - 8*op.Size(); op <= LD {
			result = uint64(int64(result<<spare) >> spare)
		}
	case ADDI <= op && op <= REMUW:
		result = compute(op, a, b|imm)
	default:
		return false, nil
	}
	x[in.Rd&31], x[0], r.PC = result, 0, next
	return true, nil
}

func branches(op Op, a, b uint64) bool {
	return [...]bool{BEQ: a == b, BNE: a != b, BLT: int64(a) < int64(b), BGE: int64(a) >= int64(b), BLTU: a < b, BGEU: a >= b}[op]
}
