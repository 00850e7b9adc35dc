package riscv

// executeOptional does an instruction beyond RV64GC, which the core has.
func (c *Core) executeOptional(s *space, r *Registers, in Inst) Trap {
	switch op := in.Op; {
	case op.IsVector():
		return c.executeVector(s, r, in)
	case op <= CMOP:
		r.X[in.Rd] = computeOptional(op, r.X[in.Rs1], r.X[in.Rs2]|uint64(in.Imm))
	case op.IsZcb():
		if in.Op = op.Expansion(); ADDI <= in.Op && in.Op <= REMUW {
			r.X[in.Rd] = compute(in.Op, r.X[in.Rs1], r.X[in.Rs2]|uint64(in.Imm))
			break
		}
		return c.execute(s, r, in)
	case op == WRS:
		return Trap{Cause: Pause} // the wait may end at any time
	case op == CBOFLUSH:
		// No cache is to be seen, so all that is left is the check of the address.
		_, _, trap := s.locate(r.X[in.Rs1]&^(CacheBlock-1), 1, Read)
		return trap
	case op == CBOZERO:
		block, _, trap := s.locate(r.X[in.Rs1]&^(CacheBlock-1), CacheBlock, Write)
		clear(block)
		return trap
	case op == FLH:
		return s.executeLoad(r, in)
	case op == FSH:
		return s.store(r.X[in.Rs1]+uint64(in.Imm), op.Size(), r.F[in.Rs2])
	default:
		return executeFloat(r, in)
	}
	return Trap{}
}

// unmask gives an address the form that Supm uses: its top bits are ignored. A tagged address is in no TLB and
// no window, so it always comes here.
func (s *space) unmask(addr uint64) uint64 {
	return uint64(int64(addr<<s.ignoredBits) >> s.ignoredBits)
}
