package riscv

import "encoding/binary"

// longestDiscard is how many instructions Discards follows.
const longestDiscard = 256

// Discards reports whether a thread is sure to pop some bytes off its stack without having loaded any of them. They are
// in order. It follows the next instructions on a copy of the registers, and says no at the first that is more than a load, a jump
// or arithmetic on integers. Its only errors are those of read, which fills a buffer from the thread's memory.
func Discards(r Registers, bytes []Range, read func(addr uint64, into []byte) error) (bool, error) {
	const sp = 2
	x, le := &r.X, binary.LittleEndian
	if bytes[0].Start < x[sp] || r.IgnoredBits != 0 {
		return false, nil
	}
	for range longestDiscard {
		var word, data [8]byte
		err := read(r.PC, word[:2])
		length := uint64(Length(le.Uint32(word[:])))
		if err == nil && length > 2 {
			err = read(r.PC+2, word[2:4])
		}
		if err != nil {
			return false, err
		}
		in := Decode(le.Uint32(word[:]))
		a, b, imm := x[in.Rs1&31], x[in.Rs2&31], uint64(in.Imm)
		result, next := r.PC+length, r.PC+length
		switch op := in.Op; {
		case in.Rd == sp && (op != ADDI || in.Rs1 != sp): // it may change stacks, and come back
			return false, nil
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
		case LB <= op && op <= LWU:
			size := uint64(op.Size())
			for _, some := range bytes {
				if a+imm < some.End && some.Start < a+imm+size {
					return false, nil
				}
			}
			if err := read(a+imm, data[:size]); err != nil {
				return false, err
			}
			if result = le.Uint64(data[:]); op <= LD {
				result = uint64(int64(result<<(64-8*size)) >> (64 - 8*size))
			}
		case ADDI <= op && op <= REMUW:
			result = compute(op, a, b|imm)
		default:
			return false, nil
		}
		if x[in.Rd&31], x[0], r.PC = result, 0, next; x[sp] >= bytes[len(bytes)-1].End {
			return true, nil
		}
	}
	return false, nil
}

func branches(op Op, a, b uint64) bool {
	return [...]bool{BEQ: a == b, BNE: a != b, BLT: int64(a) < int64(b), BGE: int64(a) >= int64(b), BLTU: a < b, BGEU: a >= b}[op]
}
