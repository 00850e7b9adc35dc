package jit

import (
	"rookery/internal/riscv"
	"rookery/internal/riscv/softfloat"
)

// recent does a scalar instruction of the extensions that came after Zicond.
func (e *emitter) recent(n *node) {
	switch op := n.Op; {
	case op <= riscv.CLMULH:
		e.multiplyCarryless(n)
	case op <= riscv.PACKW:
		e.pack(n)
	case op == riscv.BREV8:
		e.reverseBitsOfBytes(n)
	case op <= riscv.CMOP:
		e.constant(rax, 0)
		e.write(n.Rd, rax)
	case op == riscv.CBOZERO:
		e.zeroBlock(n)
	case op == riscv.FLH || op == riscv.FSH:
		e.accessHalf(n)
	case op >= riscv.HALFMOVE:
		e.half(n)
	default:
		e.zfa(n)
	}
}

func (e *emitter) multiplyCarryless(n *node) {
	const carryless, extract = 0x44 | x0F3A | p66, 0x16 | x0F3A | p66 | wide
	e.vex(toVector|wide, xmm0, 0, e.guest[n.Rs1])
	e.vex(toVector|wide, xmm1, 0, e.guest[n.Rs2])
	e.vex(carryless, xmm0, xmm0, direct(xmm1))
	e.byte(0)
	e.vex(extract, xmm0, 0, direct(rax))
	e.byte(byte(min(n.Op-riscv.CLMUL, 1)))
	if n.Op == riscv.CLMULR {
		e.vex(fromVector|wide, xmm0, 0, direct(rcx))
		e.shift(shr, wide, direct(rcx), 63)
		e.op(lea|wide, rax, indexed(rcx, rax, 1, 0))
	}
	e.write(n.Rd, rax)
}

func (e *emitter) pack(n *node) {
	low := [...]opcode{load, movzx8, movzx16}[n.Op-riscv.PACK]
	e.op(low, rax, e.guest[n.Rs1])
	e.op(low, rcx, e.guest[n.Rs2])
	e.shift(shl, wide, direct(rcx), [...]int32{32, 8, 16}[n.Op-riscv.PACK])
	e.op(or.from()|wide, rax, direct(rcx))
	if n.Op == riscv.PACKW {
		e.op(movsxd, rax, direct(rax))
	}
	e.write(n.Rd, rax)
}

// reverseBitsOfBytes swaps neighbouring bits, then pairs, then nibbles.
func (e *emitter) reverseBitsOfBytes(n *node) {
	e.move(rax, e.guest[n.Rs1])
	for i, lower := range [...]int64{0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f} {
		e.constant(rcx, lower)
		e.op(and.from()|wide, rcx, direct(rax))
		e.op(xor.from()|wide, rax, direct(rcx))
		e.shift(shr, wide, direct(rax), 1<<i)
		e.shift(shl, wide, direct(rcx), 1<<i)
		e.op(or.from()|wide, rax, direct(rcx))
	}
	e.write(n.Rd, rax)
}

// hostAddress puts in rax the host's address for the size bytes at an offset from base, which is not rax or rcx,
// or else leaves n to the interpreter. It asks the TLB, in direct code too.
func (e *emitter) hostAddress(n *node, tags, base operand, offset, size int32) {
	e.compareTag(tags, base, offset, offset+size-1)
	e.exit(notEqual, n)
	e.move(rax, element(addends))
	e.op(add.from()|wide, rax, base)
}

func (e *emitter) zeroBlock(n *node) {
	const vectorStore, vectorSize = 0x11 | x0F, 16
	e.hostAddress(n, writeTags, e.guest[n.Rs1], 0, 1)
	e.immediate(and, wide, direct(rax), -riscv.CacheBlock)
	e.vex(xorVectors, xmm0, xmm0, direct(xmm0))
	for offset := int32(0); offset < riscv.CacheBlock; offset += vectorSize {
		e.vex(vectorStore, xmm0, 0, at(rax, offset))
	}
}

func (e *emitter) accessHalf(n *node) {
	if n.Op == riscv.FSH {
		e.hostAddress(n, writeTags, e.guest[n.Rs1], n.Imm, 2)
		e.op(load, rcx, e.floatInState(n.Rs2))
		e.op(store|p66, rcx, at(rax, n.Imm))
		return
	}
	e.hostAddress(n, readTags, e.guest[n.Rs1], n.Imm, 2)
	e.op(movzx16, rcx, at(rax, n.Imm))
	e.writeHalfBits(n.Rd)
}

func (e *emitter) zfa(n *node) {
	w := widthOf(n.Wide())
	switch n.Op {
	case riscv.FLI:
		format := softfloat.Single + softfloat.Format(w.integer/wide)
		e.constant(rcx, int64(riscv.FloatImmediate(format, n.Rs1)))
		e.writeFloatBits(n.Rd, n.Wide())
	case riscv.FMINM, riscv.FMAXM:
		e.minOrMax(n, w) // they differ only for NaNs
	case riscv.FLEQ, riscv.FLTQ:
		const lessOrEqualQuietly = 0x12 // and the one before for less
		e.loadFloat(xmm0, e.floatOperand(n, n.Rs1))
		e.vex(compareToMask|w.scalar, xmm0, xmm0, e.floatOperand(n, n.Rs2))
		e.byte(lessOrEqualQuietly - byte(n.Op-riscv.FLEQ))
		e.vex(fromVector, xmm0, 0, direct(rcx))
		e.immediate(and, 0, direct(rcx), 1)
		e.write(n.Rd, rcx)
	default:
		const withoutInexact = 8
		how := [...]byte{softfloat.TowardZero: 3, softfloat.Down: 1, softfloat.Up: 2, riscv.Dynamic: 0}[n.Rounding()]
		if n.Rounding() == riscv.Dynamic {
			e.requireNearest(n)
		}
		if n.Op == riscv.FROUND {
			how |= withoutInexact
		}
		e.loadFloat(xmm0, e.floatOperand(n, n.Rs1))
		e.vex(roundSingle+w.integer/wide, xmm0, xmm0, direct(xmm0))
		e.byte(how)
		e.vex(compareQuietly|w.compare, xmm0, 0, direct(xmm0))
		e.exit(unordered, n)
		e.writeFloat(n)
	}
}
