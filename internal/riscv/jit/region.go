package jit

import "rookery/internal/riscv"

// A node is one guest instruction, or two that have been fused.
//
// Some operations change their meaning a little. LUI sets Rd to value, whatever its size. AUIPC sets it
// to the address of the offset in value, and is used only in a unit that has a slot. A branch or JAL
// goes to the offset in value.
type node struct {
	riscv.Inst
	at, next uint32 // offsets in the unit
	value    int64
	needs    riscv.Extensions
	ticks    uint8       // how many instructions it stands for
	stops    bool        // a stopping place follows, if it jumps
	followed bool        // the region goes on at its target, so a branch leaves it by not being taken
	seldom   bool        // a branch seldom leaves the region
	tested   registerSet // after a branch or a jump, in direct code

	// The rest is for loads and stores: see group.go.
	from      addressing
	group     *group
	delta     int32 // Rs1, less the group's root
	unbounded bool  // in direct code, Rs1 may be anywhere
}

// addressing is how a load or store forms its address.
type addressing uint8

const (
	fromRegister addressing = iota
	fromConstant            // the address is value
	fromUnit                // the address is that of the offset in value
)

// leftToInterpreter reports whether generated code never does an instruction.
func leftToInterpreter(in riscv.Inst) bool {
	switch in.Op {
	case riscv.ILLEGAL, riscv.CUSTOM, riscv.EBREAK, riscv.PAUSE, riscv.FCLASS, riscv.WRS, riscv.CBOFLUSH, riscv.FCVTMOD, riscv.HALFFLI, riscv.HALFZFA:
		return true
	case riscv.HALFMOVE, riscv.HALF:
		return !hostHasHalf(in)
	case riscv.CSRRW, riscv.CSRRS, riscv.CSRRC, riscv.CSRRWI, riscv.CSRRSI, riscv.CSRRCI:
		return in.Imm < riscv.CSRFlags || in.Imm > riscv.CSRFloat
	}
	return in.Op.Rounds() && !hostCanRound(in)
}

// ends reports whether generated code never goes from n to the instruction after it.
func (n *node) ends() bool {
	return n.Op == riscv.JAL || n.Op == riscv.JALR || n.Op == riscv.ECALL || n.Op == riscv.ILLEGAL
}

// A reader decodes a unit for one goroutine.
type reader struct {
	*unit
	memo riscv.DecodeMemo
}

// decodeRun appends the nodes from an offset on, up to a jump or the instruction that isLast picks.
//
// A region is one run from a label to the next, or several runs along a trace. Control enters it only
// at its start.
func (u *reader) decodeRun(nodes []node, at uint32, isLast func(*node) bool) []node {
	for first := len(nodes); ; {
		word, next := u.fetch(at)
		nodes = append(nodes, node{})
		last := len(nodes) - 1
		n := &nodes[last]
		n.Inst, n.at, n.next, n.ticks = *u.memo.Decode(word), at, next, 1
		u.simplify(n)
		if last > first && u.fuse(&nodes[last-1], n) {
			nodes, n = nodes[:last], &nodes[last-1]
		}
		if at = next; n.ends() || int(at) == len(u.text) || isLast(n) {
			return nodes
		}
	}
}

func (u *unit) beforeLabel(n *node) bool { return u.labels.has(int64(n.next)) }

func (u *unit) simplify(n *node) {
	if n.needs = n.Op.Needs(); n.Op.IsZcb() {
		n.Op = n.Op.Expansion()
	}
	switch op := n.Op; {
	case op == riscv.LUI || op == riscv.ADDI && n.Rs1 == 0:
		n.Op, n.value = riscv.LUI, int64(n.Imm)
	case op == riscv.AUIPC:
		n.value = int64(n.at) + int64(n.Imm)
		if u.slot == riscv.NoSlot {
			n.Op, n.value = riscv.LUI, int64(u.start)+n.value
		} else if !isModest(n.value) {
			n.Op = riscv.ILLEGAL
		}
	case op == riscv.ADD && n.Rs1 == 0:
		n.Op, n.Rs1, n.Rs2 = riscv.ADDI, n.Rs2, 0
	case (op == riscv.JAL || op == riscv.JALR) && n.Rd == riscv.SP:
		n.Op = riscv.ILLEGAL // SP could not be tested after it
	case op == riscv.JAL || op.IsBranch():
		n.value, n.stops = int64(n.at)+int64(n.Imm), n.Imm <= 0
	case op >= riscv.FENCE && leftToInterpreter(n.Inst):
		n.Op = riscv.ILLEGAL
	}
}

// isModest reports whether v fits a displacement, with room for what may be added to it.
func isModest(v int64) bool { return -1<<31+1<<16 < v && v < 1<<31-1<<16 }

// fuse makes first do the work of second as well, if it can. Generated code then does both or, leaving
// them to the interpreter, neither. The core counts on a store being fused with nothing.
func (u *unit) fuse(first, second *node) bool {
	if first.Rd == 0 || second.Rs1 != first.Rd || first.ticks > 1 || second.needs != 0 {
		return false
	}
	constant, sum := first.Op == riscv.LUI || first.Op == riscv.AUIPC, first.value+int64(second.Imm)
	if constant && second.Op == riscv.JALR {
		return u.fuseJump(first, second, sum&^1)
	}
	if second.Rd != first.Rd {
		return false
	}
	switch {
	case constant && second.Op == riscv.ADDI:
		first.value = sum
	case first.Op == riscv.LUI && second.Op == riscv.ADDIW:
		first.value = int64(int32(sum))
	case constant && second.Op.IsLoad() && second.Op.WritesX() && isModest(sum):
		first.Inst, first.from, first.value = second.Inst, constantAddressing(first.Op), sum
	default:
		op := extension(first.Inst, second.Inst)
		if op == riscv.ILLEGAL {
			return false
		}
		first.Op, first.Imm = op, 0
	}
	first.next, first.ticks = second.next, 2
	return true
}

func constantAddressing(op riscv.Op) addressing {
	if op == riscv.AUIPC {
		return fromUnit
	}
	return fromConstant
}

// fuseJump makes a direct jump of an indirect one to a constant, in the forms that ExitCall allows.
func (u *unit) fuseJump(first, second *node, target int64) bool {
	if first.Op == riscv.LUI {
		if u.slot != riscv.NoSlot {
			return false
		}
		target -= int64(u.start)
	}
	if second.next-first.at != 8 || !u.labels.has(target) {
		return false
	}
	if second.Rs1 == riscv.RA && (second.Rd != riscv.RA || !u.functions.has(target)) {
		return false
	}
	second.Op, second.value, second.stops = riscv.JAL, target, true
	if second.Rs1 != riscv.RA {
		return false
	}
	second.at, second.ticks = first.at, 2
	*first = *second
	return true
}

// These stand for pairs of shifts. They are not Zba's and Zbb's own operations, which a core may lack.
const (
	zeroExtend32 = riscv.Op(riscv.LastOp + 1 + iota)
	zeroExtend16
	signExtend16
	signExtend8
)

// extension returns the extension that a shift left and then right amounts to, or ILLEGAL.
func extension(left, right riscv.Inst) riscv.Op {
	var kept int32
	switch {
	case left.Imm != right.Imm:
		return riscv.ILLEGAL
	case left.Op == riscv.SLLI && (right.Op == riscv.SRLI || right.Op == riscv.SRAI):
		kept = 64 - left.Imm
	case left.Op == riscv.SLLIW && (right.Op == riscv.SRLIW || right.Op == riscv.SRAIW) && left.Imm != 0:
		kept = 32 - left.Imm
	}
	switch signed := right.Op == riscv.SRAI || right.Op == riscv.SRAIW; {
	case kept == 32 && !signed:
		return zeroExtend32
	case kept == 16 && !signed:
		return zeroExtend16
	case kept == 16:
		return signExtend16
	case kept == 8 && signed:
		return signExtend8
	}
	return riscv.ILLEGAL
}
