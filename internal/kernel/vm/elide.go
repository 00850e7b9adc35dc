package vm

import "rookery/internal/riscv"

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
	// After mostUnelided failures in a row, only one store in tryEvery to that page tries.
	mostUnelided, tryEvery = 8, 16
)

// Elide returns how many instructions a thread has run past a fault without the page's owner or readers being asked, or 0. If the
// section has lacked another page, it also returns that fault. To serve it first spares holding the lock while the page comes.
func (x *Accessor) Elide(r *riscv.Registers, fault riscv.Trap) (executed uint64, lacked riscv.Trap) {
	s := x.Space
	a := s.arenaAt(fault.Addr)
	if a == nil || fault.Access != riscv.Write {
		return 0, riscv.Trap{}
	}
	n, index := x.task.Node, fault.Addr>>pageShift
	if p := a.pages.pages.get(index); !p.lost || p.central || p.mode == absent && !p.elided || x.elidedUntil > n.Ticks+mostOwed {
		return 0, riscv.Trap{}
	}
	m := a.find(fault.Addr)
	if m == nil || m.lent || !m.written || m.Prot != readWrite || !riscv.Decode(s.instruction(r.PC)).Op.IsAtomic() {
		return 0, riscv.Trap{}
	}
	p := a.pages.pages.at(index)
	switch {
	case a.pages.modeOf(*p) == owned && !p.guessed: // a guess that is left unproven lets the page be shared again
		return 0, riscv.Trap{}
	case p.unelided >= mostUnelided && p.unelided%tryEvery != 0:
	case p.mode == absent: // or one lock that is really taken would have everybody take theirs
		p.migratory, lacked = false, riscv.Trap{Cause: riscv.Fault, Access: riscv.Read, Addr: fault.Addr, Foreseen: true}
	default:
		executed, lacked = n.Core.Elide(s.View(), r, fault.Addr, longestSection)
	}
	if p.unelided++; executed > 0 {
		p.elided, p.unelided, p.migratory, x.elidedUntil = true, 0, false, max(x.elidedUntil, n.Ticks)+elisionTicks
	}
	return executed, lacked
}
