package jit

import (
	"math/bits"

	"rookery/internal/riscv"
)

// require leaves n to the interpreter unless the core has some extensions. That is tested at run
// time, so that all types of core share one translation.
func (e *emitter) require(n *node, needs riscv.Extensions) {
	for rest := needs &^ e.known.extensions; rest != 0; rest &= rest - 1 {
		bit := bits.TrailingZeros64(uint64(rest))
		e.testByte(extensionsField.plus(int32(bit/8)), 1<<(bit%8))
		e.exit(equal, n)
	}
	e.known.extensions |= needs
}

// optional does an instruction of Zba, Zbb, Zbs or Zicond.
func (e *emitter) optional(n *node) (usedScratch bool) {
	r := e.guest[n.Rd].base
	if e.guest[n.Rd].memory || n.Rd == n.Rs2 {
		r = rax
	}
	switch a := e.guest[n.Rs1]; n.Op {
	case riscv.CLZ, riscv.CTZ, riscv.CPOP:
		e.op([...]opcode{lzcnt, tzcnt, popcnt}[n.Op-riscv.CLZ]|wide, r, a)
	case riscv.CLZW, riscv.CTZW, riscv.CPOPW:
		e.op([...]opcode{lzcnt, tzcnt, popcnt}[n.Op-riscv.CLZW], r, a)
	case riscv.SEXTB, riscv.SEXTH, riscv.ZEXTH:
		e.op([...]opcode{movsx8, movsx16, movzx16}[n.Op-riscv.SEXTB], r, a)
	case riscv.ADDUW, riscv.SH1ADDUW, riscv.SH2ADDUW, riscv.SH3ADDUW, riscv.SLLIUW:
		e.op(load, r, a)
		e.finishOptional(n, r)
	default:
		e.move(r, a)
		e.finishOptional(n, r)
	}
	e.write(n.Rd, r)
	return r == rax
}

// finishOptional turns the first operand, in r, into the result.
func (e *emitter) finishOptional(n *node, r reg) {
	result, b := direct(r), e.guest[n.Rs2]
	switch op := n.Op; op {
	case riscv.ADDUW:
		e.op(add.from()|wide, r, b)
	case riscv.SH1ADD, riscv.SH2ADD, riscv.SH3ADD, riscv.SH1ADDUW, riscv.SH2ADDUW, riscv.SH3ADDUW:
		e.op(lea|wide, r, indexed(e.read(n.Rs2, rcx), r, uint8(op-riscv.SH1ADD)%3+1, 0))
	case riscv.SLLIUW:
		e.shift(shl, wide, result, n.Imm)
	case riscv.ANDN, riscv.ORN, riscv.XNOR:
		e.move(rcx, b)
		e.op(unary|wide, not, direct(rcx))
		e.op([...]alu{and, or, xor}[op-riscv.ANDN].from()|wide, r, direct(rcx))
	case riscv.MAX, riscv.MAXU, riscv.MIN, riscv.MINU:
		e.op(cmp.from()|wide, r, b)
		e.op(cmov+opcode([...]condition{less, below, greater, above}[op-riscv.MAX])|wide, r, b)
	case riscv.ROL, riscv.ROR, riscv.RORI:
		e.secondOperand(n, op == riscv.RORI)
		e.op(shiftCL|wide, [...]reg{rol, ror, ror}[op-riscv.ROL], result)
	case riscv.ROLW, riscv.RORW, riscv.RORIW:
		e.secondOperand(n, op == riscv.RORIW)
		e.op(shiftCL, [...]reg{rol, ror, ror}[op-riscv.ROLW], result)
		e.op(movsxd, r, result)
	case riscv.ORCB:
		const equalBytes = 0x74 | x0F | p66
		e.vex(toVector|wide, xmm0, 0, result)
		e.vex(xorVectors, xmm1, xmm1, direct(xmm1))
		e.vex(equalBytes, xmm0, xmm0, direct(xmm1))
		e.vex(fromVector|wide, xmm0, 0, result)
		e.op(unary|wide, not, result)
	case riscv.REV8:
		e.code = append(e.code, 0x48|byte(r>>3), 0x0f, 0xc8|byte(r&7)) // bswap
	case riscv.BEXT, riscv.BEXTI:
		e.secondOperand(n, op == riscv.BEXTI)
		e.vex(shrx|wide, r, rcx, result)
		e.immediate(and, 0, result, 1)
	case riscv.BCLR, riscv.BINV, riscv.BSET, riscv.BCLRI, riscv.BINVI, riscv.BSETI:
		e.secondOperand(n, op >= riscv.BCLRI)
		e.op([...]opcode{0: btr, 2: btc, 3: bts}[(op-riscv.BCLR)%4]|wide, rcx, result)
	case riscv.CZEROEQZ, riscv.CZERONEZ:
		e.constant(rcx, 0)
		e.op(cmp.from()|wide, rcx, b)
		e.op(cmov+opcode([...]condition{equal, notEqual}[op-riscv.CZEROEQZ])|wide, r, direct(rcx))
	}
}

// secondOperand puts the immediate or Rs2 in rcx.
func (e *emitter) secondOperand(n *node, immediate bool) {
	if immediate {
		e.constant(rcx, int64(n.Imm))
	} else {
		e.move(rcx, e.guest[n.Rs2])
	}
}
