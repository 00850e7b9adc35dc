package jit

import (
	"rookery/internal/riscv/softfloat"
	"rookery/internal/riscv/vector"
)

// What the host has no vector instruction for is done by a loop, with the index in rsi. It borrows that and rdx, so it
// must not exit or look at the guest's registers. The scalar operand waits in a spare word.

var scalarOperand = spare(0)

// lacksHostVector reports whether an operation on independent elements is done that way.
func (v *vectorEmitter) lacksHostVector() bool {
	switch v.Op {
	case vector.Div, vector.Rem:
		return !v.Has(vector.Float)
	case vector.MulHigh:
		return v.groups.D.Width == vector.W64
	}
	return v.Op == vector.Index || vector.ReverseBitsOfBytes <= v.Op && v.Op <= vector.CountOnes
}

func (v *vectorEmitter) oneByOne() bool {
	d, a := v.groups.D, v.groups.A
	switch {
	case v.Op == vector.ReverseBitsOfBytes || v.Op == vector.ReverseBits || v.Reduces() && v.Has(vector.Float) && v.Op == vector.Add && a.Width == vector.W16:
		return false
	case v.Op == vector.MoveWhole:
		v.copyWhole(v.element(d, 0), v.element(a, 0))
	case v.Op == vector.ToScalar && v.WritesX():
		v.loadElement(rax, v.element(a, 0), a.Width, true)
		v.write(v.n.Rd, rax)
	case v.Op == vector.ToScalar:
		v.move(rcx, v.element(a, 0))
		if a.Width == vector.W16 {
			v.writeHalfBits(v.Vd)
		} else {
			v.writeFloatBits(v.Vd, a.Width == vector.W64)
		}
	case v.Op == vector.FromScalar:
		v.loadScalar()
		v.storeFirst()
	case v.Reduces():
		v.reduce()
	default:
		if v.hasScalar() {
			v.loadScalar()
			v.op(store|wide, rax, scalarOperand)
		}
		v.eachElement(v.computeElement)
	}
	return true
}

// copyWhole copies Fields registers.
func (v *vectorEmitter) copyWhole(to, from operand) {
	total := int(v.Fields) * v.vectorSize
	for done, size := 0, min(total, hostVector); done < total; done += size {
		v.copyBytes(to.plus(int32(done)), from.plus(int32(done)), size)
	}
}

func (v *vectorEmitter) copyBytes(to, from operand, size int) {
	v.loadBytes(vecA, from, size)
	v.storeBytes(vecA, to, size)
}

// storeFirst sets element 0 from rax, unless vl is 0.
func (v *vectorEmitter) storeFirst() {
	v.immediate(cmp, wide, vectorLengthField, 0)
	empty := v.skip(equal)
	v.storeElement(rax, v.element(v.groups.D, 0), v.groups.D.Width)
	v.land(empty)
}

// testBit sets the carry flag to a mask's bit for the index in a register. It changes scratch.
func (v *vectorEmitter) testBit(mask vector.Group, index, scratch reg) {
	const bitTest = 0xa3 | x0F | wide
	v.op(load, scratch, direct(index))
	v.shift(shr, 0, direct(scratch), 6)
	v.move(scratch, indexed(stateReg, scratch, 3, v.element(mask, 0).disp))
	v.op(bitTest, index, direct(scratch))
}

// eachElement runs body for the active elements. rdx starts at 0, and the loop itself leaves that and rax alone.
func (v *vectorEmitter) eachElement(body func()) {
	v.push(rsi)
	v.push(rdx)
	v.constant(rsi, 0)
	v.constant(rdx, 0)
	enter := v.jump(always)
	top, inactive := v.here(), 0
	if v.Masked {
		v.testBit(v0, rsi, rcx)
		inactive = v.jump(notBelow)
	}
	if body(); v.Masked {
		patch(v.code, inactive, v.here())
	}
	v.immediate(add, 0, direct(rsi), 1)
	patch(v.code, enter, v.here())
	v.op(cmp.from(), rsi, vectorLengthField)
	v.jumpBack(below, top)
	v.pop(rdx)
	v.pop(rsi)
}

func (v *vectorEmitter) reduce() {
	a, b, signed := v.groups.A, v.groups.B, v.Has(vector.SignedA)
	if v.Has(vector.Float) && v.Op == vector.Add {
		v.sumFloats()
		return
	} else if v.Has(vector.Float) {
		v.extremeFloat()
		return
	}
	v.loadElement(rax, v.element(b, 0), b.Width, signed)
	v.eachElement(func() {
		if v.loadElement(rcx, v.elementAt(a, rsi), a.Width, signed); v.Op < vector.Min {
			v.op([...]alu{vector.Add: add, vector.And: and, vector.Or: or, vector.Xor: xor}[v.Op].from()|wide, rax, direct(rcx))
			return
		}
		v.op(cmp.from()|wide, rax, direct(rcx))
		v.op(cmov+opcode([...][2]condition{{above, greater}, {below, less}}[v.Op-vector.Min][v.signed()])|wide, rax, direct(rcx))
	})
	v.storeFirst()
}

func (v *vectorEmitter) sumFloats() {
	a, b := v.groups.A, v.groups.B
	w := widthOf(b.Width == vector.W64)
	v.vex(floatLoad|w.scalar, xmm0, 0, v.element(b, 0))
	v.eachElement(func() {
		term := v.elementAt(a, rsi)
		if a.Width != b.Width {
			v.vex(otherWidth|pF3, xmm1, boxMask, term)
			term = direct(xmm1)
		}
		v.vex(floatAdd|w.scalar, xmm0, xmm0, term)
	})
	v.vex(fromVector|w.integer, xmm0, 0, direct(rax))
	v.op(lea|w.integer, rcx, indexed(rax, rax, 0, 0))
	if b.Width == vector.W64 {
		v.shift(shr, wide, direct(rcx), 32)
		v.immediate(cmp, 0, direct(rcx), -1<<21)
	} else {
		v.immediate(cmp, 0, direct(rcx), -1<<24)
	}
	v.exit(notBelow, v.n) // not finite. A comparison would raise a flag for a first element that was only passed on
	v.storeFirst()
}

// extremeFloat finds the least or the greatest by comparing integers, which raises no flag. A float's key is its bits, at the top of a
// word and in the order of its value, and moved round so far that a NaN of either sign wins. That is left to the interpreter.
func (v *vectorEmitter) extremeFloat() {
	a, format := v.groups.A, softfloat.Format(v.groups.A.Width)
	unused, turn, replace := int32(64-a.Width.Bits()), int64(1)<<format.FractionBits()-1, greater
	if v.Op == vector.Max {
		turn, replace = -turn, less
	}
	reorder := func(r, scratch reg) { // it undoes itself
		v.move(scratch, direct(r))
		v.shift(sar, wide, direct(scratch), 63)
		v.shift(shr, wide, direct(scratch), 1)
		v.op(xor.from()|wide, r, direct(scratch))
	}
	loadKey := func(r reg, from operand, scratch reg) {
		v.loadElement(r, from, a.Width, false)
		v.shift(shl, wide, direct(r), unused)
		reorder(r, scratch)
		v.constant(scratch, turn<<unused)
		v.op(add.from()|wide, r, direct(scratch))
	}
	loadKey(rax, v.element(v.groups.B, 0), rcx)
	v.eachElement(func() {
		loadKey(rcx, v.elementAt(a, rsi), rdx)
		v.op(cmp.from()|wide, rax, direct(rcx))
		v.op(cmov+opcode(replace)|wide, rax, direct(rcx))
	})
	v.constant(rcx, turn<<unused)
	v.op(sub.from()|wide, rax, direct(rcx))
	reorder(rax, rcx)
	v.op(lea|wide, rcx, indexed(rax, rax, 0, 0))
	v.op(store|wide, rcx, spare(0))
	v.constant(rcx, int64(format.Infinity()<<(unused+1)))
	v.op(cmp.from()|wide, rcx, spare(0))
	v.exit(below, v.n)
	v.shift(shr, wide, direct(rax), unused)
	v.storeFirst()
}

func (v *vectorEmitter) computeElement() {
	d, a := v.groups.D, v.groups.A
	index, unwritten := rsi, 0
	switch v.Op {
	case vector.Index:
		v.move(rax, direct(rsi))
	case vector.Iota:
		v.move(rax, direct(rdx))
		v.testBit(a, rsi, rcx)
		v.immediate(addCarry, 0, direct(rdx), 0)
	case vector.Compress:
		v.testBit(v.groups.B, rsi, rcx)
		unwritten = v.skip(notBelow)
		v.loadElement(rax, v.elementAt(a, rsi), a.Width, false)
		v.move(rcx, direct(rdx))
		v.immediate(add, 0, direct(rdx), 1)
		index = rcx
	case vector.SlideUp:
		v.move(rcx, direct(rsi))
		v.op(sub.from()|wide, rcx, scalarOperand)
		unwritten = v.skip(below)
		v.loadElement(rax, v.elementAt(a, rcx), a.Width, false)
	case vector.Gather, vector.SlideDown, vector.SlideOneUp, vector.SlideOneDown:
		v.permute()
	default:
		v.loadElement(rax, v.elementAt(a, rsi), a.Width, v.Has(vector.SignedA))
		v.arithmetic()
	}
	if v.storeElement(rax, v.elementAt(d, index), d.Width); unwritten != 0 {
		v.land(unwritten)
	}
}

const addCarry, subBorrow alu = 2, 3

// permute leaves in rax the element that rcx comes to name, if there is one, and otherwise the scalar or 0.
func (v *vectorEmitter) permute() {
	a, b := v.groups.A, v.groups.B
	if v.Op >= vector.SlideOneUp {
		v.move(rax, scalarOperand)
		v.op(lea|wide, rcx, at(rsi, [...]int32{-1, 1}[v.Op-vector.SlideOneUp]))
		v.op(cmp.from()|wide, rcx, vectorLengthField)
	} else {
		if v.hasScalar() {
			v.move(rcx, scalarOperand)
		} else {
			v.loadElement(rcx, v.elementAt(b, rsi), b.Width, false)
		}
		if v.Op == vector.SlideDown { // the sum saturates
			v.op(add.from()|wide, rcx, direct(rsi))
			v.op(subBorrow.from()|wide, rax, direct(rax))
			v.op(or.from()|wide, rcx, direct(rax))
		}
		v.constant(rax, 0)
		v.immediate(cmp, wide, direct(rcx), int32(v.elements))
	}
	outside := v.skip(notBelow)
	v.loadElement(rax, v.elementAt(a, rcx), a.Width, false)
	v.land(outside)
}

// arithmetic turns an element of a, in rax, into one of the result.
func (v *vectorEmitter) arithmetic() {
	w := v.groups.A.Width
	unused := int32(64 - w.Bits())
	if v.hasScalar() {
		v.loadElement(rcx, scalarOperand, w, v.Has(vector.SignedB))
	} else if v.B != vector.None {
		v.loadElement(rcx, v.elementAt(v.groups.B, rsi), w, v.Has(vector.SignedB))
	}
	switch v.Op {
	case vector.ReverseBytes:
		v.code = append(v.code, 0x48, 0x0f, 0xc8) // bswap rax
		v.shift(shr, wide, direct(rax), unused)
	case vector.LeadingZeros:
		v.op(lzcnt|wide, rax, direct(rax))
		v.immediate(sub, 0, direct(rax), unused)
	case vector.TrailingZeros:
		v.constant(rcx, -1<<w.Bits())
		v.op(or.from()|wide, rax, direct(rcx))
		v.op(tzcnt|wide, rax, direct(rax))
	case vector.CountOnes:
		v.op(popcnt|wide, rax, direct(rax))
	case vector.MulHigh:
		v.multiplyHigh()
	default:
		v.divide()
	}
}

func (v *vectorEmitter) multiplyHigh() {
	v.op(store|wide, rax, spare(1))
	if v.op(unary|wide, [...]reg{mul, imulWide}[v.Traits/vector.SignedB&1], direct(rcx)); v.Traits&vector.Signed == vector.SignedA {
		v.move(rax, spare(1))
		v.shift(sar, wide, direct(rax), 63)
		v.op(and.from()|wide, rax, direct(rcx))
		v.op(sub.from()|wide, rdx, direct(rax))
	}
	v.move(rax, direct(rdx))
}

// divide keeps from the host the divisors that it may trap for: 0, and -1 with a sign.
func (v *vectorEmitter) divide() {
	v.move(rdx, direct(rax))
	v.op(test|wide, rcx, direct(rcx))
	v.op(movImm|wide, 0, direct(rax))
	v.int32(-1)
	done := []int{v.skip(equal)}
	v.move(rax, direct(rdx))
	if v.constant(rdx, 0); v.Has(vector.SignedA) {
		v.op(unary|wide, neg, direct(rax))
		v.immediate(cmp, wide, direct(rcx), -1)
		done = append(done, v.skip(equal))
		v.op(unary|wide, neg, direct(rax))
		v.code = append(v.code, 0x48, 0x99) // cqo
	}
	v.op(unary|wide, [...]reg{div, idiv}[v.signed()], direct(rcx))
	for _, skip := range done {
		v.land(skip)
	}
	if v.Op == vector.Rem {
		v.move(rax, direct(rdx))
	}
}
