package jit

import (
	"rookery/internal/riscv"
	"rookery/internal/riscv/softfloat"
)

// The host only converts halves. A single has more than twice their bits, so a sum, product, quotient or root may be rounded to that
// first. A fused operation is done in doubles, and reaches a single by rounding to odd, which never spoils a later rounding.

const (
	fromHalves = 0x13 | x0F38 | p66
	toHalves   = 0x1d | x0F3A | p66 // the register is the source, and a byte says how to round

	// beyondSingle are the bits of a double's fraction that a single lacks.
	beyondSingle = 1<<29 - 1
)

// hostHasHalf reports whether generated code does an operation on halves.
func hostHasHalf(in riscv.Inst) bool {
	op := in.Inner()
	if op.Rounds() && in.Rounding() != riscv.Dynamic && in.Rounding() != softfloat.NearestEven {
		return false
	}
	return op <= riscv.FCVTFF || riscv.FLE <= op && op <= riscv.FEQ || op == riscv.FMVXF || op == riscv.FMVFX || op == riscv.FSGNJ && in.Rs1 == in.Rs2
}

func (e *emitter) half(outer *node) {
	n := *outer
	n.Op = outer.Inner()
	if n.Op.Rounds() && n.Rounding() == riscv.Dynamic {
		e.requireNearest(&n)
	}
	switch single := widthOf(false); {
	case n.Op == riscv.FMVXF:
		e.op(movsx16, rcx, e.floatInState(n.Rs1))
		e.write(n.Rd, rcx)
	case n.Op == riscv.FMVFX:
		e.move(rcx, e.guest[n.Rs1])
		e.writeHalfBits(n.Rd)
	case n.Op == riscv.FSGNJ:
		e.requireHalf(&n, n.Rs1)
		e.move(rcx, e.floatInState(n.Rs1))
		e.writeHalfBits(n.Rd)
	case n.Op == riscv.FCVTFF:
		e.convertHalf(&n)
	case n.Op >= riscv.FLE:
		e.loadHalf(&n, xmm0, n.Rs1)
		e.loadHalf(&n, xmm1, n.Rs2)
		e.vex(compareToMask|single.scalar, xmm0, xmm0, direct(xmm1))
		e.byte(byte(riscv.FEQ - n.Op))
		e.vex(fromVector, xmm0, 0, direct(rcx))
		e.immediate(and, 0, direct(rcx), 1)
		e.write(n.Rd, rcx)
	case n.Op <= riscv.FNMADD:
		e.fuseHalves(&n)
	case n.Op == riscv.FSQRT:
		e.loadHalf(&n, xmm0, n.Rs1)
		e.vex(squareRoot|single.scalar, xmm0, xmm0, direct(xmm0))
		e.writeHalf(&n)
	default:
		e.loadHalf(&n, xmm0, n.Rs1)
		e.loadHalf(&n, xmm1, n.Rs2)
		e.vex([...]opcode{floatAdd, floatSubtract, floatMultiply, floatDivide}[n.Op-riscv.FADD]|single.scalar, xmm0, xmm0, direct(xmm1))
		e.writeHalf(&n)
	}
}

// requireHalf leaves n to the interpreter unless a register holds a boxed half.
func (e *emitter) requireHalf(n *node, f uint8) {
	e.immediate(cmp, wide, e.floatInState(f), -1<<16)
	e.exit(below, n)
}

// loadHalf leaves a half as a single, with zeros beside it.
func (e *emitter) loadHalf(n *node, to reg, f uint8) {
	e.requireHalf(n, f)
	e.op(movzx16, rcx, e.floatInState(f))
	e.vex(toVector, to, 0, direct(rcx))
	e.vex(fromHalves, to, 0, direct(to))
}

// writeHalf rounds the single in xmm0, which has nothing beside it that could raise a flag.
func (e *emitter) writeHalf(n *node) {
	e.vex(compareQuietly, xmm0, 0, direct(xmm0))
	e.exit(unordered, n)
	e.vex(toHalves, xmm0, 0, direct(xmm0))
	e.byte(0)
	e.vex(fromVector, xmm0, 0, direct(rcx))
	e.writeHalfBits(n.Rd)
}

func (e *emitter) writeHalfBits(f uint8) {
	e.immediate(or, wide, direct(rcx), -1<<16)
	e.writeFloatBits(f, true)
}

// writeHalfFromDouble rounds the double in rcx.
func (e *emitter) writeHalfFromDouble(n *node) {
	e.op(load, rax, direct(rcx))
	e.immediate(and, 0, direct(rax), beyondSingle)
	e.immediate(add, 0, direct(rax), beyondSingle)
	e.op(or.from()|wide, rcx, direct(rax))
	e.immediate(and, wide, direct(rcx), ^beyondSingle)
	e.vex(toVector|wide, xmm0, 0, direct(rcx))
	e.vex(otherWidth|p66, xmm0, 0, direct(xmm0))
	e.writeHalf(n)
}

func (e *emitter) fuseHalves(n *node) {
	addend := spare(0)
	for i, f := range [...]uint8{n.Rs3(), n.Rs1, n.Rs2} {
		to := reg(i / 2)
		e.loadHalf(n, to, f)
		if e.vex(otherWidth, to, 0, direct(to)); i == 0 {
			e.vex(floatStore|pF2, to, 0, addend)
		}
	}
	e.vex(fusedFirst+2*opcode(n.Op-riscv.FMADD)|wide, xmm0, xmm1, addend)
	e.vex(fromVector|wide, xmm0, 0, direct(rcx))
	e.writeHalfFromDouble(n)
}

func (e *emitter) convertHalf(n *node) {
	const fromSingle, fromDouble = 0, 1
	switch n.Rs2 {
	case fromSingle:
		e.immediate(cmp, 0, e.floatInState(n.Rs1).plus(4), -1)
		e.exit(notEqual, n)
		e.vex(toVector, xmm0, 0, e.floatInState(n.Rs1))
		e.writeHalf(n)
	case fromDouble:
		e.move(rcx, e.floatInState(n.Rs1))
		e.writeHalfFromDouble(n)
	default:
		e.loadHalf(n, xmm0, n.Rs1)
		e.vex(compareQuietly, xmm0, 0, direct(xmm0))
		if e.exit(unordered, n); n.Wide() {
			e.vex(otherWidth, xmm0, 0, direct(xmm0))
		}
		e.writeFloat(n)
	}
}
