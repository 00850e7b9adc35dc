package vm

import (
	"rookery/internal/riscv"
	"rookery/internal/tuning"
)

// A lock that guards what is only read often lies on a page that every thread reads. To take it would recall all their copies, and
// each would stand still until it had fetched the same bytes again. So a kernel first tries to run the whole critical section on its own
// copy (riscv.Core.Elide), within one step.
//
// Invariant: a section that is elided has read only current copies, all at one instant, and has written only pages that this kernel
// owns. So memory stays sequentially consistent, and to the protocol it is a read.

const (
	longestSection = 2000 // instructions
	// An elision takes about as long as elisionTicks do. A thread that has spent mostOwed more on them than it has run asks for the page.
	elisionTicks = 16 << 10
	mostOwed     = 1024 * elisionTicks
	// After mostUnelided failures in a row, only one atomic operation in tryEvery on that page tries. If one has ever succeeded
	// there, that takes mostRelapses: a lock that is really taken makes its release fail too.
	mostUnelided, mostRelapses, tryEvery = 4, 64, 16
	// A thread fetches at most so many pages for one section, or it might never get on.
	mostForeseen = 4
)

// elisions is what a thread keeps of this.
type elisions struct {
	paidBy   uint64 // the tick
	foreseen int
}

// Elide returns how many instructions a thread has run past a fault without the page's owner or readers being asked, or 0. If the
// section lacks a page, it returns that fault, which is Foreseen. To serve it first spares holding the lock while the page comes.
func (x *Accessor) Elide(r *riscv.Registers, fault riscv.Trap) (executed uint64, lacked riscv.Trap) {
	p := x.lockAt(r, fault)
	if p == nil {
		return 0, lacked
	}
	n, e := x.task.Node, &x.elisions
	switch {
	case p.mode == absent: // or one lock that is really taken would have everybody take theirs
		p.clear(pageMigratory)
		lacked = riscv.Trap{Cause: riscv.Fault, Access: riscv.Read, Addr: fault.Addr, Foreseen: true}
	case p.is(pageElided) || p.unelided < mostUnelided || p.unelided%tryEvery == 0:
		executed, lacked = n.Core.Elide(x.Space.View(), r, fault.Addr, longestSection)
	}
	switch {
	case executed > 0:
		n.Switches.Count(tuning.Elisions)
		p.set(pageElided)
		p.clear(pageMigratory)
		p.unelided = 0
		*e = elisions{paidBy: max(e.paidBy, n.Ticks) + elisionTicks}
	case lacked.Foreseen && e.foreseen < mostForeseen:
		e.foreseen++
	default:
		p.unelided++
		p.setTo(pageElided, p.is(pageElided) && p.unelided < mostRelapses)
		e.foreseen, lacked = 0, riscv.Trap{}
	}
	return executed, lacked
}

// MayElide reports whether Elide might do anything. Of the registers it needs only the PC.
func (x *Accessor) MayElide(r *riscv.Registers, fault riscv.Trap) bool {
	return x.lockAt(r, fault) != nil
}

// lockAt returns the record of a fault's page, if that may be for a lock which is worth eliding, and otherwise nil.
func (x *Accessor) lockAt(r *riscv.Registers, fault riscv.Trap) *page {
	a, index := x.Space.arenaAt(fault.Addr), fault.Addr>>pageShift
	if a == nil || fault.Access != riscv.Write || !x.task.Node.Switches.On(tuning.Elisions) {
		return nil
	}
	switch p := a.pages.pages.get(index); {
	case !p.is(pageLost) || x.elisions.paidBy > x.task.Node.Ticks+mostOwed:
		return nil
	case a.pages.modeOf(p) == absent && !p.is(pageElided):
		return nil
	case a.pages.modeOf(p) == owned && (!p.is(pageGuessed) || p.mode != owned): // a guess that is left unproven lets the page be shared again
		return nil
	}
	m := a.find(fault.Addr)
	if m == nil || m.lent || !m.written || m.Prot != readWrite || !riscv.Decode(x.Space.instruction(r.PC)).Op.IsAtomic() {
		return nil
	}
	return a.pages.pages.at(index)
}
