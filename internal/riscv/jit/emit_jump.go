package jit

import "rookery/internal/riscv"

// A call of the guest's is a call of the host's, so that the host predicts the return. The caller
// pushes the guest's return address first, and the return checks that against RA.

// functionEntrySize is the length of what define puts before the label of a function.
const functionEntrySize = 6

// define begins the code for a label.
//
// A function has an entry for direct calls, which tests the flags from the caller's count.
func (e *emitter) define(label uint32, fallsIn bool) {
	if e.functions.has(int64(label)) {
		if fallsIn {
			e.code = append(e.code, 0xeb, functionEntrySize)
		}
		e.jumpToRoutine(notGreater, e.routines.exitCall)
	}
	e.defined = append(e.defined, definition{label, uint32(e.here()), toLabel})
}

// goTo goes to an offset, inside the unit or not, with nothing pending or else after countFor.
func (e *emitter) goTo(when condition, offset int64) {
	if p := e.portAt(offset); p != nil && p.agrees(e.known.pending) {
		e.jumpTo(when, toInner, uint32(offset))
		return
	}
	if e.zone != nil {
		e.leaveZone(when, offset)
		return
	}
	if e.labels.has(offset) {
		e.jumpTo(when, toLabel, uint32(offset))
		return
	}
	if when != always {
		defer e.land(e.skip(when ^ 1))
	}
	e.address(rax, e.source, offset)
	e.jumpToRoutine(always, e.routines.jump)
}

// countJump counts a jump of one instruction. With check, it leaves the jump to the interpreter if
// leftReg is used up.
func (e *emitter) countJump(n *node, check bool) {
	if e.count(1); check {
		e.exitTo(notGreater, placeOf(n.at, -1))
	}
}

// countJumpTo counts a direct jump as far as its check and its target need.
func (e *emitter) countJumpTo(n *node, check bool, offset int64) {
	if check {
		e.countJump(n, true)
	} else {
		e.pass(n)
	}
	e.countFor(offset)
}

// branchConditions is indexed from BEQ. The second of each pair is for swapped operands.
var branchConditions = [...][2]condition{
	{equal, equal}, {notEqual, notEqual}, {less, greater}, {notLess, notGreater}, {below, above}, {notBelow, notAbove},
}

func (e *emitter) branch(n *node) {
	leaves := func() condition {
		when := branchConditions[n.Op-riscv.BEQ][e.compare(n.Rs1, n.Rs2)]
		if n.followed {
			return when ^ 1
		}
		return when
	}
	to := n.value
	if n.followed {
		to = int64(n.next)
	}
	if !n.seldom {
		e.countJumpTo(n, n.stops, to)
		e.goTo(leaves(), to)
		return
	}
	checks := n.stops && !n.followed
	if p := e.portAt(to); p != nil && !checks && (p.fixed || p.head) && p.agrees(e.known.pending+1) {
		e.jumpTo(leaves(), toInner, uint32(to))
	} else {
		e.aside(leaves(), func() {
			e.countJumpTo(n, checks, to)
			e.goTo(always, to)
		})
	}
	e.stay(n)
}

// stay accounts for a jump that has stayed in the region.
func (e *emitter) stay(n *node) {
	if n.stops && n.followed {
		e.countJump(n, true)
	} else {
		e.pass(n)
	}
}

// aside writes code that does not come back, to run on a condition, out of the fast path.
func (e *emitter) aside(when condition, write func()) {
	known := e.known
	if e.slow {
		over := e.jump(when ^ 1)
		write()
		patch(e.code, over, e.here())
	} else {
		e.jumpTo(when, toSlow, uint32(len(e.other.code)))
		e.swap()
		write()
		e.swap()
	}
	e.known = known
}

// compare compares two guest registers, and returns 1 if it swapped them.
func (e *emitter) compare(x, y uint8) (swapped int) {
	if x == 0 || y != 0 && e.guest[x].memory && !e.guest[y].memory {
		x, y, swapped = y, x, 1
	}
	switch {
	case y != 0 && !e.guest[x].memory:
		e.op(cmp.from()|wide, e.guest[x].base, e.latest(e.guest[y]))
	case y != 0 && !e.latest(e.guest[y]).memory:
		e.op(cmp.into()|wide, e.latest(e.guest[y]).base, e.guest[x])
	case y != 0:
		e.op(cmp.from()|wide, e.read(x, rcx), e.guest[y])
	case e.latest(e.guest[x]).memory:
		e.immediate(cmp, wide, e.guest[x], 0)
	default:
		e.op(test|wide, e.latest(e.guest[x]).base, e.latest(e.guest[x]))
	}
	return swapped
}

// link sets x to the address after n, without changing rax.
func (e *emitter) link(x uint8, n *node) {
	if x != 0 {
		e.address(e.target(x), e.source, int64(n.next))
		e.write(x, e.target(x))
	}
}

func (e *emitter) directJump(n *node) {
	switch {
	case n.followed:
		e.stay(n)
	case n.Rd == riscv.RA && e.functions.has(n.value):
		e.link(riscv.RA, n)
		e.push(e.target(riscv.RA))
		e.count(n.ticks)
		e.jumpTo(call, toFunction, uint32(n.value))
	case n.Rd == riscv.RA:
		e.farCall(n)
	case n.stops && n.Rd == 0 && e.labels.has(n.value):
		e.count(1)
		e.goTo(greater, n.value)
		e.exitTo(always, placeOf(n.at, -1))
	default:
		e.countJumpTo(n, n.stops, n.value)
		e.link(n.Rd, n)
		e.goTo(always, n.value)
	}
}

// farCall calls what has no entry for direct calls. It checks leftReg even where it cannot stop, to
// bound the depth of State.Calls.
func (e *emitter) farCall(n *node) {
	e.countJump(n, true)
	e.link(riscv.RA, n)
	e.push(e.target(riscv.RA))
	e.address(rax, e.source, n.value)
	e.jumpToRoutine(call, e.routines.jump)
}

func (e *emitter) indirectJump(n *node) {
	if n.Rd == 0 && n.Rs1 == riscv.RA && n.Imm == 0 {
		e.guestReturn()
		return
	}
	e.sum(rax, e.guest[n.Rs1], n.Imm)
	e.link(n.Rd, n)
	e.count(1)
	if n.Rd == riscv.RA {
		e.indirectCall(n)
		return
	}
	e.jumpToRoutine(notGreater, e.routines.stop)
	e.jumpToLikely(n)
	miss, found := e.lookUp(e.convention)
	e.linkLast(toRoutine, miss, uint32(e.routines.miss))
	e.op(indirect, jumpTo, found)
}

func (e *emitter) guestReturn() {
	if e.count(1); e.hot {
		stops := e.skip(notGreater)
		e.op(cmp.from()|wide, e.guest[riscv.RA].base, at(rsp, 8))
		unexpected := e.skip(notEqual)
		if !e.direct {
			e.loadWindow()
		}
		e.retAndDrop()
		e.land(stops)
		e.land(unexpected)
	}
	e.jumpToRoutine(always, e.routines.ret)
}

// indirectCall calls the guest address in rax, with the flags of the count.
func (e *emitter) indirectCall(n *node) {
	e.push(e.target(riscv.RA))
	if !e.hot || e.slow {
		e.jumpToRoutine(call, e.routines.stopOrJump)
		return
	}
	aside := uint32(len(e.other.code))
	e.jumpTo(notGreater, toSlow, aside)
	if targets := e.targets[n.at]; len(targets) > 0 {
		e.targetOffset()
		e.compareTarget(targets[0])
		e.jumpTo(notEqual, toSlow, aside)
		e.restoreWindow()
		e.jumpTo(call, toLabel, targets[0])
	} else {
		miss, found := e.lookUp(e.convention)
		e.linkLast(toSlow, miss, aside)
		e.op(indirect, callTo, found)
	}
	e.swap()
	e.op(test, leftReg, direct(leftReg))
	e.jumpToRoutine(call, e.routines.stopOrJump)
	e.jumpTo(always, toFast, uint32(len(e.other.code)))
	e.swap()
}
