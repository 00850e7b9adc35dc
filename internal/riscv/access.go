package riscv

import (
	"encoding/binary"

	"rookery/internal/riscv/softfloat"
)

const pageMask = PageSize - 1

func fault(addr uint64, access Access) Trap { return Trap{Cause: Fault, Access: access, Addr: addr} }

// locate returns the size bytes at addr, in two parts if they cross into another page. Both pages
// are found before either is used, so an access happens whole or not at all.
func (s *space) locate(addr uint64, size int, access Access) (first, second []byte, _ Trap) {
	if s.core.watchpoints != nil {
		return s.locateWatched(s.unmask(addr), size, access)
	}
	return s.locatePages(s.unmask(addr), size, access)
}

func (s *space) locatePages(addr uint64, size int, access Access) (first, second []byte, _ Trap) {
	page := s.page(addr, access)
	if page == nil {
		return nil, nil, fault(addr, access)
	}
	first = page[addr&pageMask:]
	if s.elision != nil && access == Write {
		s.elision.note(addr, first[:min(size, len(first))])
	}
	if len(first) >= size {
		return first[:size], nil, Trap{}
	}
	addr += uint64(len(first))
	if page = s.page(addr, access); page == nil {
		return nil, nil, fault(addr, access)
	}
	if s.elision != nil && access == Write {
		s.elision.note(addr, page[:size-len(first)])
	}
	return first, page[:size-len(first)], Trap{}
}

func (s *space) load(addr uint64, size int, access Access) (uint64, Trap) {
	if tlb := &s.state.TLB; access == Read {
		if p := tlb.find(&tlb.Read, addr); p != nil {
			return binary.LittleEndian.Uint64(p[:]) & (^uint64(0) >> (64 - 8*size)), Trap{}
		}
	}
	var bytes [8]byte
	first, second, trap := s.locate(addr, size, access)
	copy(bytes[copy(bytes[:], first):], second)
	return binary.LittleEndian.Uint64(bytes[:]), trap
}

func (s *space) store(addr uint64, size int, value uint64) Trap {
	var bytes [8]byte
	binary.LittleEndian.PutUint64(bytes[:], value)
	first, second, trap := s.locate(addr, size, Write)
	copy(second, bytes[copy(first, bytes[:]):])
	return trap
}

// fetch returns the instruction at pc and the page where it begins, or no page and a trap.
func (s *space) fetch(pc uint64) (word uint32, _ *[PageSize]byte, _ Trap) {
	page := s.executable(pc).bytes
	if page == nil {
		return 0, nil, fault(pc, Execute)
	}
	if at := pc & pageMask; at <= PageSize-4 {
		return binary.LittleEndian.Uint32(page[at:]), page, Trap{}
	}
	for i := uint64(0); i < 2 || i < uint64(Length(word)); i++ {
		from := page
		if pc&pageMask+i >= PageSize {
			if from = s.executable(pc + i).bytes; from == nil {
				return 0, nil, fault(pc+i, Execute)
			}
		}
		word |= uint32(from[(pc+i)&pageMask]) << (8 * i)
	}
	return word, page, Trap{}
}

func (s *space) executeLoad(r *Registers, in Inst) Trap {
	value, trap := s.load(r.X[in.Rs1]+uint64(in.Imm), in.Op.Size(), Read)
	if trap.Cause == noTrap {
		r.setLoaded(in, value)
	}
	return trap
}

// setLoaded gives a load its bytes, which have zeros above them.
func (r *Registers) setLoaded(in Inst, value uint64) {
	switch in.Op {
	case LB:
		r.X[in.Rd] = uint64(int8(value))
	case LH:
		r.X[in.Rd] = uint64(int16(value))
	case LW:
		r.X[in.Rd] = word32(value)
	case FLW:
		r.F[in.Rd] = value | softfloat.Single.Box()
	case FLH:
		r.F[in.Rd] = value | softfloat.Half.Box()
	case FLD:
		r.F[in.Rd] = value
	default:
		r.X[in.Rd] = value
	}
}

func (in Inst) atomicSize() int {
	if in.Wide() {
		return 8
	}
	return 4
}

// executeAtomic needs no host atomics: a kernel runs one thread at a time, on memory of its own.
func (s *space) executeAtomic(r *Registers, in Inst) Trap {
	addr, operand, size := r.X[in.Rs1], r.X[in.Rs2], in.atomicSize()
	if addr&uint64(size-1) != 0 {
		return Trap{Cause: Misaligned, Access: Write, Addr: addr}
	}
	old, trap := s.load(addr, size, Write)
	if in.Op == LR && trap.Cause == Fault && s.view.memory.OnlyLoads(trap.Addr) {
		old, trap = s.load(addr, size, Read)
	}
	if trap.Cause != noTrap {
		return trap
	}
	if !in.Wide() {
		old, operand = word32(old), word32(operand)
	}
	switch in.Op {
	case LR:
		r.X[in.Rd], r.Reservation = old, addr+1
		return Trap{}
	case SC:
		reserved := r.Reservation == addr+1
		r.X[in.Rd], r.Reservation = bit(!reserved), 0
		if !reserved {
			return Trap{}
		}
		return s.store(addr, size, operand)
	}
	r.X[in.Rd] = old
	return s.store(addr, size, combine(in.Op, old, operand))
}

func combine(op Op, old, operand uint64) uint64 {
	switch op {
	case AMOADD:
		return old + operand
	case AMOXOR:
		return old ^ operand
	case AMOAND:
		return old & operand
	case AMOOR:
		return old | operand
	case AMOMIN:
		return uint64(min(int64(old), int64(operand)))
	case AMOMAX:
		return uint64(max(int64(old), int64(operand)))
	case AMOMINU:
		return min(old, operand)
	case AMOMAXU:
		return max(old, operand)
	}
	return operand
}
