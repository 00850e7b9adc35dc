package riscv

import "rookery/internal/riscv/vector"

// Trace is RunWithVectors by the interpreter alone, which tells visit of each instruction that it has executed.
func (c *Core) Trace(v *View, r *Registers, vectors *vector.Registers, budget uint64, visit func(pc uint64, op Op, length int)) (uint64, Trap) {
	c.visit = visit
	defer func() { c.visit = nil }()
	return c.RunWithVectors(v, r, vectors, budget)
}

// trace reads each straight run of instructions again once it is done, so that the interpreter's own loop pays nothing.
func (c *Core) trace(s *space, r *Registers, left int64) (_ int64, trap Trap) {
	for stopped := false; !stopped; {
		pc, before := r.PC, left
		left, trap, stopped = c.interpret(s, r, left, left)
		for range before - left {
			word, _, _ := s.fetch(pc)
			length := Length(word)
			c.visit(pc, c.memo.Decode(word&(1<<(8*length)-1)).Op, length)
			pc += uint64(length)
		}
	}
	return left, trap
}
