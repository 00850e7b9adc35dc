package jit

import "rookery/internal/riscv/vector"

// maskWords does the instructions on whole masks, 64 bits at a time.
func (v *vectorEmitter) maskWords() bool {
	if v.Op >= vector.BeforeFirst && v.elements > 64 {
		return false
	}
	total := spare(0)
	if v.WritesX() {
		v.storeConstant(wide, total, [...]int32{0, -1}[v.Op-vector.CountMask])
	}
	for first := (v.elements - 1) &^ 63; first >= 0; first -= 64 {
		v.move(rcx, bodyField.plus(int32(first/8)))
		if v.Masked {
			v.op(and.from()|wide, rcx, v.element(v0, first))
		}
		if v.move(rax, v.element(v.groups.A, first)); v.B == vector.Mask {
			v.combineWords(v.element(v.groups.B, first))
		} else {
			v.op(and.from()|wide, rax, direct(rcx))
			v.scanWord(total, first)
		}
		if !v.WritesX() {
			v.mergeBits(v.element(v.groups.D, first))
		}
	}
	if v.WritesX() {
		v.move(rax, total)
		v.write(v.n.Rd, rax)
	}
	return true
}

// mergeBits writes those bits of rax that are set in rcx.
func (v *vectorEmitter) mergeBits(to operand) {
	v.op(xor.from()|wide, rax, to)
	v.op(and.from()|wide, rax, direct(rcx))
	v.op(xor.into()|wide, rax, to)
}

func (v *vectorEmitter) combineWords(b operand) {
	invert := func(when bool) {
		if when {
			v.op(unary|wide, not, direct(rax))
		}
	}
	// By De Morgan's laws, only a and the result need ever be inverted.
	op := [...]alu{
		vector.And: and, vector.Or: or, vector.Xor: xor, vector.AndNot: or, vector.OrNot: and, vector.Nand: and, vector.Nor: or, vector.Xnor: xor,
	}[v.Op]
	invert(v.Op == vector.AndNot || v.Op == vector.OrNot)
	v.op(op.from()|wide, rax, b)
	invert(v.Op >= vector.AndNot)
}

// scanWord takes the active bits in rax. It leaves a mask there, or else brings total up to date.
func (v *vectorEmitter) scanWord(total operand, first int) {
	const lowestBit, upToLowest, lowestSet = 0xf3 | x0F38 | wide, 2, 3
	switch v.Op {
	case vector.CountMask:
		v.op(popcnt|wide, rax, direct(rax))
		v.op(add.into()|wide, rax, total)
	case vector.FindFirst:
		v.op(tzcnt|wide, rax, direct(rax))
		v.op(lea, rax, at(rax, int32(first)))
		v.op(cmov+opcode(below)|wide, rax, total)
		v.op(store|wide, rax, total)
	case vector.OnlyFirst:
		v.vex(lowestBit, lowestSet, rax, direct(rax))
	case vector.IncludingFirst:
		v.vex(lowestBit, upToLowest, rax, direct(rax))
	default:
		v.op(store|wide, rax, total)
		v.immediate(sub, wide, total, 1)
		v.vex(andn|wide, rax, rax, total)
	}
}
