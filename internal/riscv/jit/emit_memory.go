package jit

import (
	"math/bits"

	"rookery/internal/riscv"
)

// access does a load or a store.
func (e *emitter) access(n *node, index int) {
	if e.direct {
		e.accessWindow(n)
		return
	}
	if e.slow {
		e.addressOf(n)
		e.loadPlace(placeOf(n.at, e.known.pending))
		write := 0
		if n.Op.IsStore() {
			write = 1
		}
		e.jumpToRoutine(call, e.routines.translate[write][bits.TrailingZeros(uint(n.Op.Size()))])
		e.transfer(n, at(rax, 0))
		return
	}
	g := n.group
	if g.first == index {
		e.check(n, g, index)
	} else if e.serving != g {
		e.move(rax, spare(g.spare))
	}
	e.serving = g
	switch {
	case n.from != fromRegister:
		e.transfer(n, at(rax, int32(n.value)-g.bias))
	case g.pointer:
		e.transfer(n, at(rax, n.delta-g.bias+n.Imm))
	default:
		e.transfer(n, indexed(rax, e.guest[n.Rs1].base, 0, n.Imm))
	}
}

// addressOf puts the guest address of a load or store in rax.
func (e *emitter) addressOf(n *node) {
	switch n.from {
	case fromConstant:
		e.constant(rax, n.value)
	case fromUnit:
		e.address(rax, e.source, n.value)
	default:
		e.sum(rax, e.guest[n.Rs1], n.Imm)
	}
}

// check looks at the TLB for a group, whose first node is n, and makes rax serve it.
func (e *emitter) check(n *node, g *group, index int) {
	tags := readTags
	if g.write {
		tags = writeTags
	}
	low, last := int32(g.low), int32(g.high-1)
	base, addend := e.guest[n.Rs1], element(addends)
	switch n.from {
	case fromConstant:
		entry := int32(uint32(low)>>riscv.PageShift) * 8
		e.immediate(cmp, wide, tags.plus(entry), last>>riscv.PageShift)
		if addend = addends.plus(entry); last < 0 {
			e.op(test|wide, rsp, direct(rsp)) // never equal: that page number could match an empty entry
		}
	case fromUnit:
		base, g.pointer = e.base(), true
		e.compareTag(tags, base, low, last)
	default:
		g.pointer, g.bias = !g.keepsBase || g.members > 2, n.delta
		e.compareTag(tags, base, low-n.delta, last-n.delta)
	}
	e.retries = append(e.retries, retry{index, len(e.links)})
	e.jumpTo(notEqual, toSlow, 0)
	e.move(rax, addend)
	if g.pointer {
		e.op(add.from()|wide, rax, base)
	}
	if g.displaced {
		e.op(store|wide, rax, spare(g.spare))
	}
}

// compareTag leaves in rcx the index of the page of base+low, and compares its tag with the page of
// base+last. They are equal only if the page has an entry and all the bytes lie in it.
func (e *emitter) compareTag(tags, base operand, low, last int32) {
	if base.memory {
		e.move(rax, base)
		base = direct(rax)
	}
	if low == 0 {
		e.op(load, rcx, base)
	} else {
		e.op(lea, rcx, at(base.base, low))
	}
	e.shift(shr, 0, direct(rcx), riscv.PageShift)
	e.sum(rax, base, last)
	e.shift(shr, wide, direct(rax), riscv.PageShift)
	e.op(cmp.from()|wide, rax, element(tags))
}

var transfers = [...]opcode{
	riscv.LB: movsx8, riscv.LH: movsx16, riscv.LW: movsxd, riscv.LD: load | wide,
	riscv.LBU: movzx8, riscv.LHU: movzx16, riscv.LWU: load, riscv.FLW: floatLoad | pF3, riscv.FLD: floatLoad | pF2,
	riscv.SB: store8, riscv.SH: store | p66, riscv.SW: store, riscv.SD: store | wide,
	riscv.FSW: floatStore | pF3, riscv.FSD: floatStore | pF2,
}

// transfer moves the data of a load or store, without changing rax.
func (e *emitter) transfer(n *node, memory operand) {
	op := transfers[n.Op]
	switch {
	case n.Op == riscv.FLW || n.Op == riscv.FLD:
		e.vex(op, e.floatTarget(n.Rd), 0, memory)
		e.writeFloatFrom(e.floatTarget(n.Rd), n.Rd, n.Op == riscv.FLD)
	case n.Op.IsLoad():
		e.op(op, e.target(n.Rd), memory)
		e.write(n.Rd, e.target(n.Rd))
	case n.Op == riscv.FSW || n.Op == riscv.FSD:
		e.vex(op, e.inVector(mirror(n.Rs2), xmm0), 0, memory)
	case n.Rs2 == 0:
		e.storeZero(memory, n.Op.Size())
	default:
		e.op(op, e.read(n.Rs2, rcx), memory)
	}
}

// atomic needs no lock prefix: nobody else uses a core's memory while it runs.
func (e *emitter) atomic(n *node) {
	size, bytes, extend := opcode(0), int32(4), movsxd
	if n.Wide() {
		size, bytes, extend = wide, 8, load|wide
	}
	address := e.guest[n.Rs1]
	e.testByte(address, byte(bytes-1))
	e.exit(notEqual, n)
	e.compareTag(writeTags, address, 0, 0)
	e.exit(notEqual, n)
	e.move(rax, element(addends))
	e.op(add.from()|wide, rax, address)
	memory := at(rax, 0)
	switch n.Op {
	case riscv.LR:
		e.sum(rcx, address, 1)
		e.op(store|wide, rcx, reservationField)
		e.op(extend, rcx, memory)
	case riscv.SC:
		e.storeConditional(n, size)
	default:
		e.op(extend, rcx, memory)
		e.op(store|wide, rcx, spare(0))
		e.move(rcx, e.guest[n.Rs2])
		e.update(n.Op, size, memory)
		e.move(rcx, spare(0))
	}
	e.write(n.Rd, rcx)
}

// storeConditional leaves its result in rcx.
func (e *emitter) storeConditional(n *node, size opcode) {
	e.sum(rcx, e.guest[n.Rs1], 1)
	e.op(cmp.from()|wide, rcx, reservationField)
	lost := e.skip(notEqual)
	e.op(store|size, e.read(n.Rs2, rcx), at(rax, 0))
	e.land(lost)
	e.op(movImm|wide, 0, reservationField)
	e.int32(0)
	e.setFrom(notEqual, rcx)
}

// update combines rcx into memory.
func (e *emitter) update(op riscv.Op, size opcode, memory operand) {
	switch op {
	case riscv.AMOADD, riscv.AMOXOR, riscv.AMOAND, riscv.AMOOR:
		e.op([...]alu{add, xor, and, or}[op-riscv.AMOADD].into()|size, rcx, memory)
		return
	case riscv.AMOMIN, riscv.AMOMAX, riscv.AMOMINU, riscv.AMOMAXU:
		keepOld := [...]condition{greater, less, above, below}[op-riscv.AMOMIN]
		e.op(cmp.from()|size, rcx, memory)
		e.op(cmov+opcode(keepOld)|size, rcx, memory)
	}
	e.op(store|size, rcx, memory)
}
