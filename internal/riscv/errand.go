package riscv

import "encoding/binary"

// An Errand is what an integer load or an atomic memory operation does to memory, apart from its registers.
// So it can be done on another kernel.
type Errand struct {
	Op      Op
	Size    uint8
	Addr    uint64
	Operand uint64
}

// ErrandOf returns an instruction's errand, or false if it is of another kind or its address is not aligned.
func ErrandOf(r *Registers, in Inst) (Errand, bool) {
	var e Errand
	switch {
	case LB <= in.Op && in.Op <= LWU:
		e = Errand{Op: in.Op, Size: uint8(in.Op.Size()), Addr: r.X[in.Rs1] + uint64(in.Imm)}
	case AMOSWAP <= in.Op && in.Op <= AMOMAXU && in.Wide():
		e = Errand{in.Op, 8, r.X[in.Rs1], r.X[in.Rs2]}
	case AMOSWAP <= in.Op && in.Op <= AMOMAXU:
		e = Errand{in.Op, 4, r.X[in.Rs1], word32(r.X[in.Rs2])}
	default:
		return e, false
	}
	return e, e.Addr%uint64(e.Size) == 0
}

// Access is what the errand needs of its page.
func (e Errand) Access() Access {
	if e.Op.IsAtomic() {
		return Write
	}
	return Read
}

// Do runs the errand on its page, and returns what the instruction puts in its register.
func (e Errand) Do(page *[PageSize]byte) uint64 {
	var bytes [8]byte
	at := page[e.Addr&pageMask:][:e.Size]
	copy(bytes[:], at)
	value := binary.LittleEndian.Uint64(bytes[:])
	if unused := 64 - 8*e.Size; e.Op != LBU && e.Op != LHU && e.Op != LWU {
		value = uint64(int64(value<<unused) >> unused)
	}
	if e.Op.IsAtomic() {
		binary.LittleEndian.PutUint64(bytes[:], combine(e.Op, value, e.Operand))
		copy(at, bytes[:])
	}
	return value
}
