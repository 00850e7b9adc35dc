package jit

import "rookery/internal/riscv"

// Direct code tests a base against the size of the window, unless it is known to lie in the window or its
// guards (see guardSize): because it has been tested, or is small, or is the sum of one of each.

// A reach of n says that a value is from -2^n up to 2^n, but for these two.
type reach uint8

const (
	anyReach  reach = 0
	nearReach reach = 0xff // it is within 2^maxIndex of a value that has been tested

	maxIndex reach = 35
)

func (r reach) within(bits reach) bool { return r != anyReach && r <= bits }

// bound decides whether n must test its base. Once is enough for each root.
func (p *planner) bound(n *node) {
	root, r := p.address(n).root, p.reaches[n.Rs1]
	if n.from != fromRegister || p.tested(n.Rs1) {
		return
	}
	n.unbounded = r != nearReach && !r.within(maxIndex)
	if x, isFirst := root.register(); isFirst {
		p.wanted |= 1 << x
	}
	p.noteTested(root) // with a test or without: the code goes on only if the access was in the window
}

func (p *planner) noteTested(r root) { p.bounded[int(r)%len(p.bounded)] = r }

func (p *planner) testedRegisters() (tested registerSet) {
	for x := range uint8(len(p.values)) {
		if p.tested(x) {
			tested |= 1 << x
		}
	}
	return tested
}

// tested reports whether x is at a modest distance from the window. SP and the unit always are.
func (p *planner) tested(x uint8) bool {
	root := p.values[x].root
	return root == p.values[riscv.SP].root || root == unitRoot || root == p.bounded[int(root)%len(p.bounded)]
}

// reach returns that of n's result.
func (p *planner) reach(n *node) reach {
	a, b := p.reaches[n.Rs1], p.reaches[n.Rs2]
	switch op := n.Op; op {
	case riscv.LB, riscv.LBU, riscv.SLT, riscv.SLTU, riscv.SLTI, riscv.SLTIU, signExtend8:
		return 8
	case riscv.LH, riscv.LHU, zeroExtend16, signExtend16:
		return 16
	case riscv.LW, riscv.LWU, zeroExtend32, riscv.ADDIW, riscv.SLLIW, riscv.SRLIW, riscv.SRAIW,
		riscv.ADDW, riscv.SUBW, riscv.MULW, riscv.SLLW, riscv.SRLW, riscv.SRAW:
		return 32
	case riscv.LUI:
		if fits32(n.value) {
			return 31
		}
	case riscv.ANDI:
		if n.Imm >= 0 {
			return 11
		}
	case riscv.SRLI, riscv.SRAI:
		if n.Imm > 0 {
			return reach(64 - n.Imm)
		}
	case riscv.SLLI:
		if a.within(maxIndex) && a+reach(n.Imm) < 64 {
			return a + reach(n.Imm)
		}
	case riscv.ADDI:
		if a.within(maxIndex) {
			return max(a, 11) + 1
		}
	case riscv.ADD, riscv.SUB:
		switch {
		case a.within(maxIndex-1) && b.within(maxIndex-1):
			return max(a, b) + 1
		case b.within(maxIndex) && p.tested(n.Rs1), a.within(maxIndex) && p.tested(n.Rs2) && op == riscv.ADD:
			return nearReach
		}
	}
	return anyReach
}
