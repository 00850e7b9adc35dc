package riscv

import "rookery/internal/riscv/vector"

// Step runs a thread until it traps, or has executed exactly so many instructions. So unlike Run it can stop between any
// two, as between a load and the store that follows. It is slow. If weak is not nil, memory is as that shows it.
func (c *Core) Step(v *View, r *Registers, vectors *vector.Registers, count uint64, weak *WeakMemory) (executed uint64, trap Trap) {
	s := c.prepare(v, r)
	s.stall.resume = 0
	s.forgetWatchedPages()
	if vectors != nil {
		s.loadVectors(vectors)
		defer s.unloadVectors(vectors)
	}
	for ; executed < count; executed++ {
		switch trap = c.step(s, r, weak); trap.Cause {
		case noTrap:
		case Ecall, Pause, Counter, Called:
			return executed + 1, trap
		default:
			return executed, trap
		}
	}
	return executed, Trap{Cause: Budget}
}

func (c *Core) step(s *space, r *Registers, weak *WeakMemory) Trap {
	word, code, trap := s.fetch(r.PC)
	if code == nil {
		return trap
	}
	if Length(word) == 2 {
		word &= 0xffff
	}
	if c.memo.Decode(word).Op == EBREAK {
		if word, trap = s.uncover(r.PC, word); trap.Cause != noTrap {
			return trap
		}
	}
	in, length := *c.memo.Decode(word), uint64(Length(word))
	if op := in.Op; LUI <= op && op <= BGEU || ADDI <= op && op <= REMUW {
		_, _ = Reader(nil).rehearse(r, in, length) // which reads only for a load
		if weak != nil {
			weak.Thread.compute(in)
		}
		return Trap{}
	}
	if weak != nil {
		trap = weak.execute(s, r, in, word)
	} else {
		trap = c.execute(s, r, in)
	}
	switch r.X[0] = 0; trap.Cause {
	case noTrap, Ecall, Pause, Counter, Called:
		r.PC += length
	}
	return trap
}

// AtBreakpoint reports whether a thread's next instruction is an ebreak.
func AtBreakpoint(r *Registers, read Reader) bool {
	in, _, err := read.fetch(r.PC)
	return err == nil && in.Op == EBREAK
}
