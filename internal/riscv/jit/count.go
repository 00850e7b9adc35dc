package jit

import (
	"unsafe"

	"rookery/internal/riscv"
)

// Code for a profiled thread ends a block of the riscv.BlockLog just before each jump that is taken.

func logField(offset uintptr) operand { return field(unsafe.Offsetof(layout.Log) + offset) }

var (
	blockStartField = logField(unsafe.Offsetof(layout.Log.Start))
	blockLeftField  = logField(unsafe.Offsetof(layout.Log.Left))
	logUsedField    = logField(unsafe.Offsetof(layout.Log.Used))
	logIndexField   = logField(unsafe.Offsetof(layout.Log.Index))
	logBlocksField  = logField(unsafe.Offsetof(layout.Log.Blocks))
)

// endBlock goes before the code of a jump or a branch. It leaves the jump to the interpreter if it would use up leftReg.
// So a jump that has been logged is never undone, and one entry logs at most riscv.MaxSlice blocks.
func (e *emitter) endBlock(n *node) {
	uncounted := e.known.pending + int32(n.ticks)
	e.immediate(cmp, 0, direct(leftReg), uncounted)
	e.exit(notGreater, n)
	if n.Op.IsBranch() {
		taken := branchConditions[n.Op-riscv.BEQ][e.compare(n.Rs1, n.Rs2)]
		defer e.land(e.skip(taken ^ 1))
	}
	e.push(rax) // it may serve a group of accesses
	if n.Op == riscv.JALR {
		e.sum(rax, e.guest[n.Rs1], n.Imm)
		e.immediate(and, wide, direct(rax), -2)
	} else {
		e.address(rax, e.source, n.value)
	}
	e.op(lea, rcx, at(leftReg, -uncounted))
	e.jumpToRoutine(call, e.routines.endBlock)
	e.pop(rax)
}

// endBlockRoutine counts the block that is being run, and begins one at the guest address in rax, with rcx left of the budget.
func (a *assembler) endBlockRoutine() int {
	var block riscv.Block
	logged := func(offset reg, member uintptr) operand {
		return indexed(stateReg, offset, 0, logBlocksField.disp+int32(member))
	}
	start, instructions, times := unsafe.Offsetof(block.Start), unsafe.Offsetof(block.Instructions), unsafe.Offsetof(block.Times)

	routine := a.align(32)
	a.push(rdx)
	a.push(rsi)
	a.move(rsi, blockStartField)
	a.op(store|wide, rax, blockStartField)
	a.move(rdx, blockLeftField)
	a.op(store|wide, rcx, blockLeftField)
	a.op(sub.from()|wide, rdx, direct(rcx))

	// The block begins at rsi, and has rdx instructions. Its hash goes in rcx.
	a.op(load, rax, direct(rdx))
	a.shift(shl, 0, direct(rax), riscv.BlockHashShift)
	a.op(add.from(), rax, direct(rsi))
	a.constant(rcx, riscv.BlockHashFactor)
	a.op(imul, rcx, direct(rax))
	a.shift(shr, 0, direct(rcx), 32-riscv.BlockHashBits)
	index := indexed(stateReg, rcx, 2, logIndexField.disp)
	a.op(load, rax, index)
	a.op(cmp.from()|wide, rsi, logged(rax, start))
	otherStart := a.skip(notEqual)
	a.op(cmp.from()|wide, rdx, logged(rax, instructions))
	otherLength := a.skip(notEqual)

	found := a.here()
	a.immediate(add, wide, logged(rax, times), 1)
	a.pop(rsi)
	a.pop(rdx)
	a.ret()

	a.land(otherStart)
	a.land(otherLength)
	a.op(load, rax, logUsedField)
	a.op(store, rax, index)
	a.immediate(add, 0, logUsedField, int32(unsafe.Sizeof(block)))
	a.op(store|wide, rsi, logged(rax, start))
	a.op(store|wide, rdx, logged(rax, instructions))
	a.jumpBack(always, found)
	return routine
}
