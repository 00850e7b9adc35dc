package jit

import "rookery/internal/riscv"

// sum writes "r = from + v".
func (a *assembler) sum(r reg, from operand, v int32) {
	if from = a.latest(from); v != 0 && !from.memory && from.base != r {
		a.op(lea|wide, r, at(from.base, v))
		return
	}
	if a.move(r, from); v != 0 {
		a.immediate(add, wide, direct(r), v)
	}
}

// setFrom writes "r = 1 if the condition holds, and else 0".
func (a *assembler) setFrom(when condition, r reg) {
	a.op(set+opcode(when), 0, direct(rcx))
	a.op(movzx8, r, direct(rcx))
}

// integer does the base arithmetic. But for multiplyHigh and divide it leaves rax alone.
func (e *emitter) integer(n *node) {
	if n.Rd == 0 {
		return
	}
	switch n.Op {
	case riscv.LUI:
		e.setConstant(n.Rd, n.value)
	case riscv.ADDI:
		e.addImmediate(n)
	case riscv.XORI, riscv.ORI, riscv.ANDI:
		e.logicalImmediate(n, [...]alu{xor, or, and}[n.Op-riscv.XORI])
	case riscv.MULH, riscv.MULHSU, riscv.MULHU:
		e.multiplyHigh(n)
	case riscv.DIV, riscv.DIVU, riscv.REM, riscv.REMU:
		e.divide(n, wide, n.Op-riscv.DIV)
	case riscv.DIVW, riscv.DIVUW, riscv.REMW, riscv.REMUW:
		e.divide(n, 0, n.Op-riscv.DIVW)
	default:
		e.write(n.Rd, e.compute(n, e.target(n.Rd)))
	}
}

// compute returns the register that holds n's result: r if it can be.
func (e *emitter) compute(n *node, r reg) reg {
	a := e.guest[n.Rs1]
	switch n.Op {
	case riscv.AUIPC:
		e.address(r, e.source, n.value)
	case riscv.ADDIW:
		e.addImmediateWord(r, e.latest(a), n.Imm)
	case riscv.SLTI, riscv.SLTIU:
		e.immediate(cmp, wide, a, n.Imm)
		e.setFrom([...]condition{less, below}[n.Op-riscv.SLTI], r)
	case riscv.SLT:
		e.setFrom([...]condition{less, greater}[e.compare(n.Rs1, n.Rs2)], r)
	case riscv.SLTU:
		e.setFrom([...]condition{below, above}[e.compare(n.Rs1, n.Rs2)], r)
	case riscv.SLLI, riscv.SRLI, riscv.SRAI:
		e.move(r, a)
		e.shift([...]reg{shl, shr, sar}[n.Op-riscv.SLLI], wide, direct(r), n.Imm)
	case riscv.SLLIW, riscv.SRLIW, riscv.SRAIW:
		e.shiftImmediateWord(n, r)
	case riscv.SLL:
		e.vex(shlx|wide, r, e.read(n.Rs2, rcx), a)
	case riscv.SRL:
		e.vex(shrx|wide, r, e.read(n.Rs2, rcx), a)
	case riscv.SRA:
		e.vex(sarx|wide, r, e.read(n.Rs2, rcx), a)
	case riscv.SLLW, riscv.SRLW, riscv.SRAW:
		e.vex([...]opcode{shlx, shrx, sarx}[n.Op-riscv.SLLW], r, e.read(n.Rs2, rcx), a)
		e.op(movsxd, r, direct(r))
	case zeroExtend32, zeroExtend16, signExtend16, signExtend8:
		e.op([...]opcode{load, movzx16, movsx16, movsx8}[n.Op-zeroExtend32], r, e.latest(a))
	default:
		return e.binary(n, r)
	}
	return r
}

func (e *emitter) setConstant(x uint8, v int64) {
	if e.guest[x].memory && fits32(v) && v != 0 {
		e.op(movImm|wide, 0, e.guest[x])
		e.int32(int32(v))
		return
	}
	e.constant(e.target(x), v)
	e.write(x, e.target(x))
}

func (e *emitter) addImmediate(n *node) {
	switch {
	case n.Imm == 0:
		e.write(n.Rd, e.read(n.Rs1, e.target(n.Rd)))
	case n.Rd == n.Rs1:
		e.immediate(add, wide, e.guest[n.Rd], n.Imm)
	default:
		e.sum(e.target(n.Rd), e.guest[n.Rs1], n.Imm)
		e.write(n.Rd, e.target(n.Rd))
	}
}

func (e *emitter) addImmediateWord(r reg, a operand, v int32) {
	if v != 0 {
		if a.memory {
			e.op(load, r, a)
			a = direct(r)
		}
		e.op(lea, r, at(a.base, v))
		a = direct(r)
	}
	e.op(movsxd, r, a)
}

func (e *emitter) logicalImmediate(n *node, op alu) {
	r := e.target(n.Rd)
	switch {
	case op == and && n.Imm == 0xff:
		e.op(movzx8, r, e.guest[n.Rs1])
	case op == and && n.Imm >= 0:
		if !e.guest[n.Rs1].is(r) {
			e.op(load, r, e.guest[n.Rs1])
		}
		e.immediate(and, 0, direct(r), n.Imm)
	default:
		e.move(r, e.guest[n.Rs1])
		e.immediate(op, wide, direct(r), n.Imm)
	}
	e.write(n.Rd, r)
}

func (e *emitter) shiftImmediateWord(n *node, r reg) {
	if n.Op == riscv.SRAIW || n.Imm == 0 {
		e.op(movsxd, r, e.guest[n.Rs1])
		e.shift(sar, wide, direct(r), n.Imm)
		return
	}
	if !e.guest[n.Rs1].is(r) {
		e.op(load, r, e.guest[n.Rs1])
	}
	if n.Op == riscv.SRLIW {
		e.shift(shr, 0, direct(r), n.Imm) // which clears the sign
		return
	}
	e.shift(shl, 0, direct(r), n.Imm)
	e.op(movsxd, r, direct(r))
}

var binaryOpcodes = [...]opcode{
	riscv.ADD: add.from() | wide, riscv.SUB: sub.from() | wide, riscv.MUL: imul | wide,
	riscv.XOR: xor.from() | wide, riscv.OR: or.from() | wide, riscv.AND: and.from() | wide,
	riscv.ADDW: add.from(), riscv.SUBW: sub.from(), riscv.MULW: imul,
}

// binary is compute for the operations that the host does with two operands.
func (e *emitter) binary(n *node, r reg) reg {
	op, a, b := binaryOpcodes[n.Op], e.guest[n.Rs1], e.guest[n.Rs2]
	subtracts, result := op&^wide == sub.from(), r
	if e.latest(b).is(r) && !subtracts {
		a, b = b, a
	}
	switch {
	case op&^wide == add.from() && !a.memory && !b.memory && !a.is(r):
		e.op(lea|op&wide, r, indexed(a.base, b.base, 0, 0))
	case subtracts && n.Rs1 == 0:
		e.move(r, b)
		e.op(unary|op&wide, neg, direct(r))
	default:
		if b.is(r) && !a.is(r) {
			result = rcx
		}
		e.move(result, a)
		e.op(op, result, b)
	}
	if op&wide != 0 {
		return result
	}
	e.op(movsxd, r, direct(result))
	return r
}

func (e *emitter) multiplyHigh(n *node) {
	e.move(rax, e.guest[n.Rs1])
	e.move(rcx, e.guest[n.Rs2])
	e.op(store|wide, rdx, spare(0))
	switch n.Op {
	case riscv.MULH:
		e.op(unary|wide, imulWide, direct(rcx))
	case riscv.MULHU:
		e.op(unary|wide, mul, direct(rcx))
	default:
		e.op(store|wide, rax, spare(1))
		e.op(unary|wide, mul, direct(rcx))
		e.move(rax, spare(1))
		e.shift(sar, wide, direct(rax), 63)
		e.op(and.from()|wide, rax, direct(rcx))
		e.op(sub.from()|wide, rdx, direct(rax))
	}
	e.move(rax, direct(rdx))
	e.move(rdx, spare(0))
	e.write(n.Rd, rax)
}

// divide leaves the divisors at which the host may trap, 0 and -1, to the interpreter. The variant
// counts as DIV, DIVU, REM and REMU do.
func (e *emitter) divide(n *node, size opcode, variant riscv.Op) {
	signed, result := variant&1 == 0, [...]reg{rax, rdx}[variant>>1]
	e.move(rcx, e.guest[n.Rs2])
	if signed {
		e.op(lea|size, rax, at(rcx, 1))
		e.immediate(cmp, size, direct(rax), 1)
		e.exit(notAbove, n)
	} else {
		e.op(test|size, rcx, direct(rcx))
		e.exit(equal, n)
	}
	e.move(rax, e.guest[n.Rs1])
	e.op(store|wide, rdx, spare(0))
	if signed {
		e.move(rdx, direct(rax))
		e.shift(sar, size, direct(rdx), 63)
		e.op(unary|size, idiv, direct(rcx))
	} else {
		e.constant(rdx, 0)
		e.op(unary|size, div, direct(rcx))
	}
	if size == wide {
		e.move(rax, direct(result))
	} else {
		e.op(movsxd, rax, direct(result))
	}
	e.move(rdx, spare(0))
	e.write(n.Rd, rax)
}
