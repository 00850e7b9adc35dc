package jit

import "rookery/internal/riscv"

// RV64GC has no conditional move, so a minimum or a clamp is a branch over an instruction or two, which the host
// mispredicts as often as the data changes its mind. Where the samples saw such a branch go both ways, it is
// if-converted: the instructions are always done, and their result and their ticks are taken only if it falls through.

// A hammock is a forward branch with the instructions that it skips, which only compute one register.
type hammock struct {
	branch  riscv.Op
	skipped []node
}

const (
	maxSkipped = 12 // bytes
	// A branch is left alone if it goes one way less than once in so many times.
	lopsided = 12
)

// convertHammocks must come before the blocks are chained.
func (t *tracer) convertHammocks(blocks []*block) {
	for _, b := range blocks {
		last, fell := &b.last, b.runs-b.taken
		if !last.Op.IsBranch() || min(b.taken, fell)*lopsided < b.runs || t.blockAt(last.value) == nil {
			continue
		}
		skipped := t.skippedBy(last)
		if skipped == nil {
			continue
		}
		for _, n := range skipped {
			if inside := t.blocks[n.at]; inside != nil {
				inside.runs = max(inside.runs-fell, 0)
				inside.taken = min(inside.taken, inside.runs)
			}
		}
		last.hammock = &hammock{last.Op, skipped}
		last.Op, last.Rd, last.next, b.taken = conditional, skipped[0].Rd, uint32(last.value), 0
	}
}

// skippedBy returns nil unless a branch makes a hammock.
func (t *tracer) skippedBy(branch *node) []node {
	if size := branch.value - int64(branch.next); size <= 0 || size > maxSkipped {
		return nil
	}
	nodes := t.decodeRun(nil, branch.next, func(n *node) bool { return int64(n.next) >= branch.value })
	for _, n := range nodes {
		computes := n.Op == riscv.LUI || n.Op == riscv.AUIPC || riscv.ADDI <= n.Op && n.Op <= riscv.SRAW || n.Op >= zeroExtend32
		if !computes || n.needs != 0 || n.Rd != nodes[0].Rd || n.Rd == 0 || n.Rd == riscv.SP {
			return nil
		}
	}
	if int64(nodes[len(nodes)-1].next) != branch.value {
		return nil
	}
	return nodes
}

// conditional does a hammock.
func (e *emitter) conditional(n *node) {
	skipped, guest := n.hammock.skipped, e.guest
	value, ticks := direct(rax), int32(0)
	for _, s := range skipped {
		ticks += int32(s.ticks)
	}
	if first := &skipped[0]; len(skipped) == 1 && first.Op == riscv.ADDI && first.Imm == 0 {
		value = guest[first.Rs1]
	} else {
		if first.Rs1 == n.Rd || first.Rs2 == n.Rd {
			e.move(rax, guest[n.Rd])
		}
		aside := *guest
		aside[n.Rd], e.guest = value, &aside
		for i := range skipped {
			e.here()
			e.integer(&skipped[i])
		}
		e.guest = guest
	}
	e.here()
	falls := cmov + opcode(branchConditions[n.hammock.branch-riscv.BEQ][e.compare(n.Rs1, n.Rs2)]^1)
	e.op(lea, rcx, at(leftReg, -ticks))
	e.op(falls, leftReg, direct(rcx))
	result := e.read(n.Rd, rcx)
	e.op(falls|wide, result, value)
	e.write(n.Rd, result)
}
