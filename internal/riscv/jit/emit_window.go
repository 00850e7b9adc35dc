package jit

import "rookery/internal/riscv"

// A load through GS takes one or two cycles longer than any other, and compilers mostly follow pointers. So direct code keeps the
// window's base in rax, which it seldom needs otherwise.
//
// Invariant: in direct code, rax holds the base before each of the guest's instructions but V's, which use the TLB. So does any code
// when it returns, or goes through the jump cache, since that may lead to direct code.
const windowReg = rax

// loadWindow changes no flag.
func (a *assembler) loadWindow() { a.move(windowReg, windowField) }

// restoreWindow follows code that may have changed rax.
func (e *emitter) restoreWindow() {
	if e.direct {
		e.loadWindow()
	}
}

// An access says that the host's instructions from an offset on, if they fault, do so for a place.
type access struct {
	at    uint32
	place place
}

// accessWindow does a load or a store in direct code. If the host refuses, nothing has changed.
func (e *emitter) accessWindow(n *node) {
	// The code goes on from here after a fault, with nothing in rcx.
	e.accesses = append(e.accesses, access{uint32(e.here()), placeOf(n.at, e.known.pending)})
	base, offset := e.guest[n.Rs1], n.Imm
	switch n.from {
	case fromConstant:
		e.transfer(n, at(windowReg, int32(n.value)))
		return
	case fromUnit:
		base, offset = e.base(), int32(n.value)
	}
	r := base.base
	if base.memory {
		if r = rcx; e.storesFromMemory(n) {
			r = rax
		}
		e.move(r, base)
	}
	if n.unbounded {
		e.faultUnlessInWindow(r)
	}
	if r != rax {
		e.transfer(n, indexed(windowReg, r, 0, offset))
		return
	}
	memory := at(rax, offset)
	memory.inWindow = true
	e.transfer(n, memory)
	e.loadWindow()
}

// storesFromMemory reports whether transfer needs rcx before it has used the address.
func (e *emitter) storesFromMemory(n *node) bool {
	return riscv.SB <= n.Op && n.Op <= riscv.SD && n.Rs2 != 0 && e.guest[n.Rs2].memory
}

// boundsTrap is how the handler knows faultUnlessInWindow: its last three bytes, the first lowest.
const boundsTrap = 0xfd_73_f4

// faultUnlessInWindow is the commonest thing that direct code adds, so it is squeezed into six bytes and
// has no stub: it jumps back to the last byte of its own comparison, which is also the privileged HLT.
func (a *assembler) faultUnlessInWindow(r reg) {
	a.op(cmp.from()|wide, r, limit)
	if a.code[len(a.code)-1] != boundsTrap&0xff {
		panic("jit: the limit is not where faultUnlessInWindow needs it")
	}
	a.code = append(a.code, boundsTrap>>8&0xff, boundsTrap>>16)
}
