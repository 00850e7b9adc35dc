package riscv

// A Stint is a series of runs of one thread, between which the kernel serves its plainest traps. To copy all registers out and in
// again would be a good part of what those cost, so they stay in the core until End.
//
// Invariant: between two runs the caller's Registers have the right PC and a0 to a7, and it changes only a0 and Reservation.
// It runs nothing else on the core before End.
type Stint struct {
	view      *View
	registers *Registers
	// holder is the space whose State has the other registers, or nil if the caller has them all.
	holder *space
}

// The registers of a system call.
const firstArgument, arguments = 10, 8

// NewStint is for a thread that has no vector registers.
func NewStint(v *View, r *Registers) Stint { return Stint{view: v, registers: r} }

// Run is Core.Run.
func (t *Stint) Run(budget uint64) (executed uint64, trap Trap) {
	c, s, r := t.view.core, t.holder, t.registers
	if s == nil || s.flushes != c.flushes {
		t.End()
		executed, trap = c.Run(t.view, r, budget)
		if c.engine != nil && c.watchpoints == nil {
			t.holder = t.view.space
		}
		return executed, trap
	}
	held := &s.state.Registers
	if held.X[firstArgument] != r.X[firstArgument] || held.Reservation != r.Reservation {
		held.X[firstArgument], held.Reservation, s.stall.resume = r.X[firstArgument], r.Reservation, 0
	}
	c.noteRun(s)
	start := leftOf(budget)
	left, trap := c.dispatch(s, start)
	r.PC, r.Reservation = held.PC, held.Reservation
	*(*[arguments]uint64)(r.X[firstArgument:]) = *(*[arguments]uint64)(held.X[firstArgument:])
	return uint64(start - left), trap
}

// End gives the caller all the registers. The stint may go on afterwards.
func (t *Stint) End() {
	if s, r := t.holder, t.registers; s != nil {
		result, reservation := r.X[firstArgument], r.Reservation
		*r = s.state.Registers
		r.X[firstArgument], r.Reservation, t.holder = result, reservation, nil
	}
}
