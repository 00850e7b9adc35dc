package riscv

import "rookery/internal/riscv/vector"

// Survey is RunWithVectors by the interpreter alone, which tells touch of each page that is loaded from or stored to.
//
// Invariant: touch hears of the first load and of the first store in each page, in their order, whatever was in the TLB.
// But it need not hear of a load after a store, and may hear of either again.
func (c *Core) Survey(v *View, r *Registers, vectors *vector.Registers, budget uint64, touch func(page uint64, access Access)) (uint64, Trap) {
	v.ForgetTouches()
	c.touch = touch
	defer func() { c.touch = nil }()
	return c.RunWithVectors(v, r, vectors, budget)
}

func (s *space) emptyTLB() { s.wear += s.state.TLB.reset() }
