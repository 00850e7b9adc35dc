package riscv

import "encoding/binary"

// An RemoteAtomic is what an atomic memory operation does to memory, apart from its registers. So it can be done on
// another kernel.
type RemoteAtomic struct {
	Op      Op
	Wide    bool
	Addr    uint64
	Operand uint64
}

// RemoteAtomicOf returns an instruction's remote atomic, or false if it is of another kind or its address is not aligned.
func RemoteAtomicOf(r *Registers, in Inst) (RemoteAtomic, bool) {
	e := RemoteAtomic{in.Op, in.Wide(), r.X[in.Rs1], r.X[in.Rs2]}
	return e, AMOSWAP <= in.Op && in.Op <= AMOMAXU && (e.Addr%8 == 0 || e.Addr%4 == 0 && !e.Wide)
}

// Do runs the remote atomic on its page, and returns what the instruction puts in its register.
func (e RemoteAtomic) Do(page *[PageSize]byte) uint64 {
	at := page[e.Addr&pageMask:]
	if e.Wide {
		old := binary.LittleEndian.Uint64(at)
		binary.LittleEndian.PutUint64(at, combine(e.Op, old, e.Operand))
		return old
	}
	old := word32(uint64(binary.LittleEndian.Uint32(at)))
	binary.LittleEndian.PutUint32(at, uint32(combine(e.Op, old, word32(e.Operand))))
	return old
}
