package riscv

import "encoding/binary"

// longestDiscard is how many instructions Discards follows.
const longestDiscard = 256

// Discards runs a thread's next instructions, on r, to see whether they pop some bytes off its stack without having loaded any of them.
// The bytes are in order. It returns how many instructions that took, or 0 at the first that is more than a load, a jump or arithmetic on
// integers. Its only errors are those of read, which fills a buffer from the thread's memory.
//
// That holds only for this run: in another, they might load other values. So whoever relies on it must have the thread go on from r.
func Discards(r *Registers, bytes []Range, read func(addr uint64, into []byte, access Access) error) (executed uint64, _ error) {
	const sp = 2
	x, le := &r.X, binary.LittleEndian
	if bytes[0].Start < x[sp] || r.IgnoredBits != 0 {
		return 0, nil
	}
	for executed = 1; executed <= longestDiscard; executed++ {
		var word, data [8]byte
		err := read(r.PC, word[:2], Execute)
		length := uint64(Length(le.Uint32(word[:])))
		if err == nil && length > 2 {
			err = read(r.PC+2, word[2:4], Execute)
		}
		if err != nil {
			return 0, err
		}
		in := Decode(le.Uint32(word[:]))
		a, b, imm := x[in.Rs1&31], x[in.Rs2&31], uint64(in.Imm)
		result, next := r.PC+length, r.PC+length
		switch op := in.Op; {
		case in.Rd == sp && (op != ADDI || in.Rs1 != sp): // it may change stacks, and come back
			return 0, nil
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
					return 0, nil
				}
			}
			if err := read(a+imm, data[:size], Read); err != nil {
				return 0, err
			}
			if result = le.Uint64(data[:]); op <= LD {
				result = uint64(int64(result<<(64-8*size)) >> (64 - 8*size))
			}
		case ADDI <= op && op <= REMUW:
			result = compute(op, a, b|imm)
		default:
			return 0, nil
		}
		if x[in.Rd&31], x[0], r.PC = result, 0, next; x[sp] >= bytes[len(bytes)-1].End {
			return executed, nil
		}
	}
	return 0, nil
}

func branches(op Op, a, b uint64) bool {
	return [...]bool{BEQ: a == b, BNE: a != b, BLT: int64(a) < int64(b), BGE: int64(a) >= int64(b), BLTU: a < b, BGEU: a >= b}[op]
}
