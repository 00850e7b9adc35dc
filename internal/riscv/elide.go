package riscv

import (
	"bytes"
	"slices"

	"rookery/internal/failpoint"
)

// Lock elision. A thread that takes a lock, only reads, and lets go leaves the lock's page as it found it. If nothing
// else runs meanwhile, nobody could tell that from a thread that never wrote. So the core can run such a section on a
// draft of a page that it may only read, and keep the outcome if the draft ends up unchanged.
//
// Invariant: Elide either changes nothing, or does what Run would have done in so many instructions had the page been writable.

// An elision is what a space keeps during Elide.
type elision struct {
	addr  uint64 // of the page
	draft [PageSize]byte
	// touched has the old bytes of each access that may have written, in order.
	touched []touch
}

type touch struct {
	addr    uint64
	at, old []byte
}

// Elide runs a thread whose store to addr has faulted, for about most instructions at most, until the page is again as it was.
// It returns how many that took. If that does not come about before a trap, it undoes them, and returns 0 with that trap.
// The page must not be writable for the core, but its mapping must allow stores and no execution.
func (c *Core) Elide(v *View, r *Registers, addr uint64, most int64) (executed uint64, trap Trap) {
	s := c.prepare(v, r)
	page, ok := v.memory.Resolve(addr, Read)
	if !ok {
		return 0, trap
	}
	e, before := &elision{addr: addr &^ pageMask, draft: *page.Bytes}, *r
	s.state.TLB.flush(addr>>PageShift, 1)
	s.elision = e
	defer func() { s.elision = nil }()
	for left := most; left > 0; {
		left, trap, _ = c.interpret(s, r, left, left)
		if trap.Cause != noTrap && trap.Cause != Fault {
			break
		}
		// A load that reserves has not written yet, but is about to.
		if r.Reservation == 0 && left < most && e.isUnchanged(page.Bytes) {
			return uint64(most - left), Trap{}
		}
		if trap.Cause == Fault {
			break
		}
	}
	for _, t := range slices.Backward(e.touched) {
		if !failpoint.On(failpoint.KeepElidedStores) {
			copy(t.at, t.old)
		}
	}
	*r, trap.Foreseen = before, trap.Cause == Fault
	return 0, trap
}

// note goes before a store to some bytes within the page at addr.
func (e *elision) note(addr uint64, at []byte) {
	e.touched = append(e.touched, touch{addr, at, slices.Clone(at)})
}

// isUnchanged reports whether the draft is what the page is.
func (e *elision) isUnchanged(page *[PageSize]byte) bool {
	return !slices.ContainsFunc(e.touched, func(t touch) bool {
		return t.addr&^pageMask == e.addr && !bytes.HasPrefix(page[t.addr&pageMask:], t.at)
	})
}
