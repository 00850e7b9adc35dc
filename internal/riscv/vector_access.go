package riscv

import "rookery/internal/riscv/vector"

// One vector access may touch a thousand pages, which a kernel may never hold all at once. So it goes element by element,
// and at a fault vstart says how far it has got: it needs only the one or two pages of its next element to get on. Each
// element asks for its page when its turn comes, so none is touched after an unmap has taken that away.
//
// Invariant: an element, or all the fields of a segment, is moved whole or not at all.

// accessVector does a load or a store.
func (s *space) accessVector(in *vector.Inst, o *vector.Operands, base, stride uint64) Trap {
	u, access := &s.state.Vector, Read
	if in.Has(vector.Stores) {
		access = Write
	}
	data, fields, length := o.D, int(in.Fields), int(u.Length)
	switch in.Op {
	case vector.WholeRegisters:
		fields, length = 1, int(in.Fields)*u.Size>>data.Width
	case vector.MaskBytes:
		data.Width, length = vector.W8, (length+7)/8
	}
	size := 1 << data.Width
	if in.Op != vector.Strided {
		stride = uint64(fields * size)
	}
	contiguous := in.Op != vector.Indexed && stride == uint64(size) && fields == 1 && !in.Masked
	for i := int(u.Start); i < length; i++ {
		if !u.Active(in, i) {
			continue
		}
		addr, count := base+uint64(i)*stride, 1
		if in.Op == vector.Indexed {
			addr = base + u.Get(o.A, i)
		} else if contiguous {
			count = max(1, min(length-i, int(PageSize-addr&pageMask)/size))
		}
		first, second, trap := s.locate(addr, count*fields*size, access)
		if trap.Cause != noTrap && in.Op == vector.UntilFault && i > 0 {
			u.Length = uint64(i) // even for a page that the kernel could bring, which the manual allows
			break
		} else if trap.Cause != noTrap {
			u.Start = uint64(i)
			return trap
		}
		for field := range fields {
			register := u.At(data.Field(field), i)[:count*size]
			done := move(register, first, access)
			first, second = first[done:], second[move(register[done:], second, access):]
		}
		i += count - 1
	}
	u.Start = 0
	return Trap{}
}

func move(register, memory []byte, access Access) int {
	if access == Write {
		return copy(memory, register)
	}
	return copy(register, memory)
}
