package jit

import (
	"math/bits"

	"rookery/internal/riscv"
	"rookery/internal/riscv/softfloat"
)

// Floating-point arithmetic is one instruction of the host's, whose result is right unless it is a NaN: RISC-V has only the canonical
// one. Further arithmetic treats all quiet NaNs alike, so results are tested late, before anything else can see them.
//
// Invariant: no result is untested at an exit, an access to memory or a jump.

// A floatSet has a bit for each floating-point register.
type floatSet uint32

func floatsOf(registers ...uint8) (set floatSet) {
	for _, f := range registers {
		set |= 1 << f
	}
	return set
}

func (s floatSet) has(f uint8) bool { return s&(1<<f) != 0 }

// take removes the lowest register, and returns it.
func (s *floatSet) take() uint8 {
	f := bits.TrailingZeros32(uint32(*s))
	*s &= *s - 1
	return uint8(f)
}

// floatKnowledge is what holds of the floating-point registers.
type floatKnowledge struct {
	// boxed hold singles. Every untested single is among them.
	boxed floatSet
	// untested may hold a NaN of the host's own.
	untested floatSet
	// An untested register is a NaN if one of those that it reveals is, which are untested too.
	reveals [32]floatSet
}

// forget is for a register that gets a new value, or has been tested.
func (k *floatKnowledge) forget(f uint8, isDouble bool) {
	if k.untested.has(f) {
		k.untested &^= 1 << f
		for others := k.untested; others != 0; {
			k.reveals[others.take()] &^= 1 << f
		}
	}
	if k.boxed |= 1 << f; isDouble {
		k.boxed &^= 1 << f
	}
}

// revealedBy returns the untested registers of which none is a NaN unless one of these is.
func (k *floatKnowledge) revealedBy(sources floatSet) floatSet {
	all := sources & k.untested
	for rest := all; rest != 0; {
		all |= k.reveals[rest.take()]
	}
	return all
}

// keepsUntested reports whether results can stay untested across n. A division has exits, as has a change of SP.
func (n *node) keepsUntested() bool {
	isInteger := riscv.ADDI <= n.Op && n.Op <= riscv.MUL || n.Op == riscv.LUI || n.Op >= zeroExtend32
	return n.needs == 0 && (isInteger && n.Rd != riscv.SP || riscv.FMADD <= n.Op && n.Op <= riscv.FCVTFF)
}

func (e *emitter) arithmetic(n *node, w width) {
	k, to, sources := &e.known.floats, e.floatTarget(n.Rd), floatsOf(n.Rs1)
	a := e.floatOperand(n, n.Rs1)
	switch n.Op {
	case riscv.FCVTFF:
		e.vex(otherWidth|widthOf(!n.Wide()).scalar, to, boxMask, a)
	case riscv.FSQRT:
		e.vex(squareRoot|w.scalar, to, boxMask, a)
	default:
		b := e.floatOperand(n, n.Rs2)
		e.vex([...]opcode{floatAdd, floatSubtract, floatMultiply, floatDivide}[n.Op-riscv.FADD]|w.scalar, to, e.inVector(a, xmm0), b)
		sources |= floatsOf(n.Rs2)
	}
	revealed := k.revealedBy(sources) &^ floatsOf(n.Rd)
	e.commitFloat(n.Rd, n.Wide())
	k.untested, k.reveals[n.Rd] = k.untested|floatsOf(n.Rd), revealed
}

// fused tests its result at once, and leaves a NaN to the interpreter. The host raises no flag for infinity times zero plus a quiet NaN.
func (e *emitter) fused(n *node, w width) {
	const accumulates = 0x10 // tells the form that adds a product to its destination from the one that multiplies it
	a, b, c := e.floatOperand(n, n.Rs1), e.floatOperand(n, n.Rs2), e.floatOperand(n, n.Rs3())
	k, to, sources := &e.known.floats, e.floatTarget(n.Rd), floatsOf(n.Rs1, n.Rs2, n.Rs3())
	op := fusedFirst + 2*opcode(n.Op-riscv.FMADD) | w.integer
	overwrites := to != xmm0 && sources.has(n.Rd)
	if overwrites {
		e.vex(moveVector, xmm0, 0, direct(to))
	}
	switch {
	case a.is(to):
		e.vex(op, to, e.inVector(b, xmm1), c)
	case b.is(to):
		e.vex(op, to, e.inVector(a, xmm1), c)
	default:
		e.loadFloat(to, c)
		e.vex(op+accumulates, to, e.inVector(a, xmm1), b)
	}
	e.vex(compareQuietly|w.compare, to, 0, direct(to))
	if !overwrites && k.untested == 0 {
		e.exit(unordered, n)
	} else {
		e.aside(unordered, func() {
			if overwrites {
				e.vex(moveVector, to, 0, direct(xmm0))
			} else if !sources.has(n.Rd) {
				k.forget(n.Rd, n.Wide())
			}
			e.makeNaNsCanonical()
			e.exit(always, n)
		})
	}
	for tested := k.revealedBy(sources); tested != 0; {
		f := tested.take()
		k.forget(f, !k.boxed.has(f))
	}
	e.commitFloat(n.Rd, n.Wide())
}

// testResults leaves none untested. It leaves rax alone.
func (e *emitter) testResults() {
	k := &e.known.floats
	if k.untested == 0 {
		return
	}
	if e.slow {
		e.makeNaNsCanonical()
		return
	}
	due := k.untested
	for rest := due; rest != 0; {
		due &^= k.reveals[rest.take()]
	}
	for due != 0 { // a comparison tests two of one width
		f := due.take()
		isDouble, other, alike := !k.boxed.has(f), f, due&k.boxed
		if isDouble {
			alike = due &^ k.boxed
		}
		if alike != 0 {
			other = alike.take()
			due &^= floatsOf(other)
		}
		e.vex(compareQuietly|widthOf(isDouble).compare, e.inVector(mirror(f), xmm0), 0, mirror(other))
		e.jumpTo(unordered, toSlow, uint32(len(e.other.code)))
	}
	rejoin := e.here()
	e.swap()
	e.makeNaNsCanonical()
	e.jumpTo(always, toFast, uint32(rejoin))
	e.swap()
}

func (e *emitter) makeNaNsCanonical() {
	for rest := e.known.floats.untested; rest != 0; {
		f, format := rest.take(), softfloat.Double
		if e.known.floats.boxed.has(f) {
			format = softfloat.Single
		}
		value := e.inVector(mirror(f), xmm0)
		e.vex(compareQuietly|widthOf(format == softfloat.Double).compare, value, 0, direct(value))
		isNumber := e.skip(unordered ^ 1)
		e.constant(rcx, int64(format.NaN()))
		e.writeFloatBits(f, format == softfloat.Double)
		e.land(isNumber)
	}
}
