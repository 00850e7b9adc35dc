package jit

import (
	"math"

	"rookery/internal/riscv"
	"rookery/internal/riscv/softfloat"
)

// The host's scalar arithmetic is IEEE 754, and like RISC-V's it detects tininess after rounding. So
// when both round to nearest they differ only in NaNs and in conversions that are out of range. Those
// go to the interpreter, which raises again any flag that the host has raised on the way. But see emit_arithmetic.go.

// Opcodes for a VEX prefix. Most take the prefix of a width too.
const (
	floatLoad      = 0x10 | x0F
	floatStore     = 0x11 | x0F
	moveVector     = 0x28 | x0F
	fromInteger    = 0x2a | x0F
	truncate       = 0x2c | x0F
	toNearest      = 0x2d | x0F
	compareQuietly = 0x2e | x0F
	squareRoot     = 0x51 | x0F
	andVectors     = 0x54 | x0F
	andNotVectors  = 0x55 | x0F
	orVectors      = 0x56 | x0F
	xorVectors     = 0x57 | x0F
	floatAdd       = 0x58 | x0F
	floatMultiply  = 0x59 | x0F
	floatSubtract  = 0x5c | x0F
	floatDivide    = 0x5e | x0F
	otherWidth     = 0x5a | x0F
	floatMin       = 0x5d | x0F
	floatMax       = 0x5f | x0F
	compareToMask  = 0xc2 | x0F
	toVector       = 0x6e | x0F | p66
	fromVector     = 0x7e | x0F | p66
	roundSingle    = 0x0a | x0F3A | p66 // and the next for a double
	fusedFirst     = 0xa9 | x0F38 | p66 // then every second one, in RISC-V's order
)

// A width is the opcode flags for one floating-point format.
type width struct {
	scalar  opcode // of arithmetic
	compare opcode // of compareQuietly
	integer opcode // of the general register that holds as many bits
}

func widthOf(isDouble bool) width {
	if isDouble {
		return width{pF2, p66, wide}
	}
	return width{scalar: pF3}
}

// hostCanRound reports whether generated code has an instruction's rounding mode. A dynamic one is
// tested when the code runs.
func hostCanRound(in riscv.Inst) bool {
	switch mode := in.Rounding(); {
	case in.Op == riscv.FCVTWU || in.Op == riscv.FCVTLU:
		return mode == softfloat.TowardZero
	case in.Op == riscv.FROUND || in.Op == riscv.FROUNDNX:
		return mode != softfloat.NearestAway
	case mode == riscv.Dynamic || mode == softfloat.NearestEven:
		return true
	case in.Op == riscv.FCVTL || riscv.FCVTFW <= in.Op && in.Op <= riscv.FCVTFLU:
		return true
	default:
		return in.Op == riscv.FCVTW && mode == softfloat.TowardZero
	}
}

func (e *emitter) requireNearest(n *node) {
	if !e.known.nearest {
		e.testResults()
		e.testByte(fcsrField, roundingMask)
		e.exit(notEqual, n)
		e.known.nearest = true
	}
}

// float leaves rax alone.
func (e *emitter) float(n *node) {
	if n.Op.Rounds() && n.Rounding() == riscv.Dynamic {
		e.requireNearest(n)
	}
	w := widthOf(n.Wide())
	switch op := n.Op; op {
	case riscv.FCVTW, riscv.FCVTWU, riscv.FCVTL, riscv.FCVTLU:
		e.toInteger(n, w)
	case riscv.FCVTFW, riscv.FCVTFWU, riscv.FCVTFL, riscv.FCVTFLU:
		e.fromInteger(n, w)
	case riscv.FSGNJ, riscv.FSGNJN, riscv.FSGNJX:
		e.injectSign(n, w)
	case riscv.FMIN, riscv.FMAX:
		e.minOrMax(n, w)
	case riscv.FLE, riscv.FLT, riscv.FEQ:
		e.loadFloat(xmm0, e.floatOperand(n, n.Rs1))
		e.vex(compareToMask|w.scalar, xmm0, xmm0, e.floatOperand(n, n.Rs2))
		e.byte(byte(riscv.FEQ - op)) // quiet for equality, and signalling for the others
		e.vex(fromVector, xmm0, 0, direct(rcx))
		e.immediate(and, 0, direct(rcx), 1)
		e.write(n.Rd, rcx)
	case riscv.FMVXF:
		if e.vex(fromVector|w.integer, e.inVector(mirror(n.Rs1), xmm0), 0, direct(rcx)); !n.Wide() {
			e.op(movsxd, rcx, direct(rcx))
		}
		e.write(n.Rd, rcx)
	case riscv.FMVFX:
		e.move(rcx, e.guest[n.Rs1])
		e.writeFloatBits(n.Rd, n.Wide())
	case riscv.FMADD, riscv.FMSUB, riscv.FNMSUB, riscv.FNMADD:
		e.fused(n, w)
	default:
		e.arithmetic(n, w)
	}
}

// floatOperand returns a register that n reads, having checked that a single is boxed.
func (e *emitter) floatOperand(n *node, f uint8) operand {
	m := mirror(f)
	if n.Wide() != (n.Op == riscv.FCVTFF) || e.known.floats.boxed.has(f) {
		return m
	}
	if e.testResults(); m.memory {
		e.immediate(cmp, 0, m.plus(4), -1)
		e.exit(notEqual, n)
	} else {
		e.vex(testVectors, m.base, 0, direct(boxMask))
		e.exit(notBelow, n)
	}
	e.known.floats.boxed |= floatsOf(f)
	return m
}

// loadFloat copies a whole register, with the box of a single.
func (e *emitter) loadFloat(to reg, from operand) {
	if from.memory {
		e.vex(floatLoad|pF2, to, 0, from)
	} else if from.base != to {
		e.vex(moveVector, to, 0, from)
	}
}

// inVector returns a host register that holds a value: its own, or else scratch.
func (e *emitter) inVector(value operand, scratch reg) reg {
	if !value.memory {
		return value.base
	}
	e.loadFloat(scratch, value)
	return scratch
}

// floatInState returns a register's place in the State, which is up to date for now.
func (e *emitter) floatInState(f uint8) operand {
	if isResidentFloat(f) {
		e.vex(floatStore|pF2, mirror(f).base, 0, floatReg(f))
	}
	return floatReg(f)
}

// floatTarget returns the host register in which to compute a value for f.
func (e *emitter) floatTarget(f uint8) reg {
	if m := mirror(f); !m.memory {
		return m.base
	}
	return xmm0
}

// commitFloat sets a register from its floatTarget, where a single is boxed.
func (e *emitter) commitFloat(f uint8, isDouble bool) {
	if !isResidentFloat(f) {
		e.vex(floatStore|pF2, e.floatTarget(f), 0, floatReg(f))
	}
	e.known.floats.forget(f, isDouble)
}

// writeFloat sets n's result from xmm0.
func (e *emitter) writeFloat(n *node) { e.writeFloatFrom(xmm0, n.Rd, n.Wide()) }

func (e *emitter) writeFloatFrom(from reg, f uint8, isDouble bool) {
	if isDouble {
		e.loadFloat(e.floatTarget(f), direct(from))
	} else {
		e.vex(orVectors, e.floatTarget(f), from, direct(boxMask))
	}
	e.commitFloat(f, isDouble)
}

// writeFloatBits sets a floating-point register from rcx.
func (e *emitter) writeFloatBits(f uint8, isDouble bool) {
	e.vex(toVector|wide, e.floatTarget(f), 0, direct(rcx))
	e.writeFloatFrom(e.floatTarget(f), f, isDouble)
}

func (e *emitter) toInteger(n *node, w width) {
	a := e.floatOperand(n, n.Rs1)
	size, convert := wide, truncate
	switch mode := n.Rounding(); {
	case n.Op == riscv.FCVTWU:
		e.exitUnlessBelow(n, e.floatInState(n.Rs1), 1<<32)
	case n.Op == riscv.FCVTLU:
		e.exitUnlessBelow(n, e.floatInState(n.Rs1), 1<<63)
	case softfloat.Down <= mode && mode <= softfloat.NearestAway:
		// What is out of range for 64 bits is whole already, so this raises no flag too many.
		e.makeWhole(a, w, mode)
		a = direct(xmm0)
	case mode != softfloat.TowardZero:
		convert = toNearest
	}
	if n.Op == riscv.FCVTW {
		size = 0
	}
	e.vex(convert|w.scalar|size, rcx, 0, a)
	e.immediate(cmp, size, direct(rcx), 1) // overflows only for the host's "out of range"
	e.exit(overflow, n)
	if n.Op == riscv.FCVTW || n.Op == riscv.FCVTWU {
		e.op(movsxd, rcx, direct(rcx))
	}
	e.write(n.Rd, rcx)
}

// makeWhole leaves a in xmm0, rounded down, up, or to the nearest with ties away from zero.
func (e *emitter) makeWhole(a operand, w width, mode uint8) {
	const down, towardZero = 1, 3 // the host's numbers
	round := func(to reg, how byte) {
		e.vex(roundSingle+w.integer/wide, to, xmm1, direct(xmm1))
		e.byte(how)
	}
	e.loadFloat(xmm1, a)
	if mode != softfloat.NearestAway {
		round(xmm0, down+mode-softfloat.Down)
		return
	}
	// Add the whole part of twice the fraction. Every sum is exact.
	round(xmm0, towardZero)
	e.vex(floatSubtract|w.scalar, xmm1, xmm1, direct(xmm0))
	e.vex(floatAdd|w.scalar, xmm1, xmm1, direct(xmm1))
	round(xmm1, towardZero)
	e.vex(floatAdd|w.scalar, xmm0, xmm0, direct(xmm1))
}

// exitUnlessBelow compares bits, so it also exits for NaNs and for all that has a sign.
func (e *emitter) exitUnlessBelow(n *node, a operand, limit float64) {
	if n.Wide() {
		e.immediate(cmp, 0, a.plus(4), int32(math.Float64bits(limit)>>32))
	} else {
		e.immediate(cmp, 0, a, int32(math.Float32bits(float32(limit))))
	}
	e.exit(notBelow, n)
}

func (e *emitter) fromInteger(n *node, w width) {
	e.op([...]opcode{movsxd, load, load | wide, load | wide}[n.Op-riscv.FCVTFW], rcx, e.guest[n.Rs1])
	if n.Op == riscv.FCVTFLU {
		e.op(test|wide, rcx, direct(rcx))
		e.exit(negative, n)
	}
	if mode := n.Rounding(); mode != riscv.Dynamic && mode != softfloat.NearestEven {
		e.exitUnlessExact(n)
	}
	e.vex(xorVectors, xmm0, xmm0, direct(xmm0))
	e.vex(fromInteger|w.scalar|wide, xmm0, xmm0, direct(rcx))
	e.writeFloat(n)
}

// exitUnlessExact exits unless the integer in rcx is so small that no mode rounds it.
func (e *emitter) exitUnlessExact(n *node) {
	digits := int32(24)
	if n.Wide() {
		digits = 53
	}
	e.vex(toVector|wide, xmm0, 0, direct(rcx))
	e.shift(sar, wide, direct(rcx), digits)
	e.immediate(add, wide, direct(rcx), 1)
	e.immediate(cmp, wide, direct(rcx), 1)
	e.exit(above, n)
	e.vex(fromVector|wide, xmm0, 0, direct(rcx))
}

func (e *emitter) injectSign(n *node, w width) {
	a, b, to := e.floatOperand(n, n.Rs1), e.floatOperand(n, n.Rs2), e.floatTarget(n.Rd)
	if n.Op == riscv.FSGNJ && n.Rs1 == n.Rs2 {
		e.loadFloat(to, a)
		e.commitFloat(n.Rd, n.Wide())
		return
	}
	// Make the sign of xmm0 say whether that of a changes.
	change := e.inVector(b, xmm0)
	if n.Op != riscv.FSGNJX {
		e.vex(xorVectors, xmm0, change, direct(e.inVector(a, xmm1)))
		change = xmm0
	}
	e.constant(rcx, int64((softfloat.Single + softfloat.Format(w.integer/wide)).Sign()))
	e.vex(toVector|wide, xmm1, 0, direct(rcx))
	if n.Op == riscv.FSGNJN {
		e.vex(andNotVectors, xmm0, change, direct(xmm1))
	} else {
		e.vex(andVectors, xmm0, change, direct(xmm1))
	}
	e.vex(xorVectors, to, xmm0, direct(e.inVector(a, xmm1)))
	e.commitFloat(n.Rd, n.Wide())
}

func (e *emitter) minOrMax(n *node, w width) {
	choose, zeros := floatMin, orVectors
	if n.Op == riscv.FMAX || n.Op == riscv.FMAXM {
		choose, zeros = floatMax, andVectors
	}
	e.loadFloat(xmm0, e.floatOperand(n, n.Rs1))
	e.loadFloat(xmm1, e.floatOperand(n, n.Rs2))
	e.vex(compareQuietly|w.compare, xmm0, 0, direct(xmm1))
	e.exit(unordered, n)
	differ := e.skip(notEqual)
	e.vex(zeros, xmm1, xmm1, direct(xmm0)) // the host takes its second operand when they are equal
	e.land(differ)
	e.vex(choose|w.scalar, xmm0, xmm0, direct(xmm1))
	e.writeFloat(n)
}
