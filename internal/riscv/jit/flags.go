package jit

import "rookery/internal/riscv"

// The guest's floating-point flags are those in FCSR together with those in the host's MXCSR while
// generated code runs. The host always rounds to nearest.
const (
	hostFlagsMask = 0x3d // all but "denormal operand", which RISC-V lacks
	hostDefault   = 0x1f80
	roundingMask  = 0xe0 // of FCSR
)

// hostFlags gives each flag's bit in MXCSR, from the lowest in FCSR up: inexact, underflow, overflow,
// division by zero, invalid.
var hostFlags = [...]int32{5, 4, 3, 2, 0}

// readHostFlags puts the host's flags in ecx, in the guest's order.
func (a *assembler) readHostFlags() {
	a.op(mxcsr, storeStatus, hostFloatField)
	a.op(load, rax, hostFloatField)
	a.constant(rcx, 0)
	a.testByte(direct(rax), hostFlagsMask)
	none := a.skip(equal)
	for i := range hostFlags {
		const bitTest = 4
		a.op(0xba|x0F, bitTest, direct(rax))
		a.byte(byte(hostFlags[len(hostFlags)-1-i]))
		a.op(addCarry.from(), rcx, direct(rcx))
	}
	a.land(none)
}

// clearHostFlags clears the host's flags if there are any that FCSR lacks. It is slow when it does.
func (a *assembler) clearHostFlags() {
	a.readHostFlags()
	a.op(load, rax, fcsrField)
	a.vex(andn, rax, rax, direct(rcx))
	kept := a.skip(equal)
	a.op(movImm, 0, hostFloatField)
	a.int32(hostDefault)
	a.op(mxcsr, loadStatus, hostFloatField)
	a.land(kept)
}

func (a *assembler) flagRoutines() (read, clear int) {
	read = a.align(16)
	a.readHostFlags()
	a.op(or.into(), rcx, fcsrField)
	a.ret()

	clear = a.align(16)
	a.clearHostFlags()
	a.ret()
	return read, clear
}

// csr does an access to the floating-point CSRs.
func (e *emitter) csr(n *node) {
	shift, mask := int32(0), int32(0xff)
	switch n.Imm {
	case riscv.CSRFlags:
		mask = 0x1f
	case riscv.CSRRound:
		shift, mask = roundingShift, roundingMask
	}
	if mask != roundingMask {
		e.jumpToRoutine(call, e.routines.readFlags)
	}
	op := n.Op
	if op >= riscv.CSRRWI {
		op -= riscv.CSRRWI - riscv.CSRRW
		e.constant(rcx, int64(n.Rs1))
	} else {
		e.move(rcx, e.guest[n.Rs1])
	}
	e.op(load, rax, fcsrField)
	e.immediate(and, 0, direct(rax), mask)
	writes := op == riscv.CSRRW || n.Rs1 != 0
	if writes {
		e.shift(shl, 0, direct(rcx), shift)
		e.immediate(and, 0, direct(rcx), mask)
		switch op { // leave in ecx the bits that change
		case riscv.CSRRW:
			e.op(xor.from(), rcx, direct(rax))
		case riscv.CSRRS:
			e.vex(andn, rcx, rax, direct(rcx))
		default:
			e.op(and.from(), rcx, direct(rax))
		}
		e.op(xor.into(), rcx, fcsrField)
		e.known.nearest = false
	}
	e.shift(shr, 0, direct(rax), shift)
	e.write(n.Rd, rax)
	if writes && mask != roundingMask {
		e.jumpToRoutine(call, e.routines.clearFlags)
	}
}
