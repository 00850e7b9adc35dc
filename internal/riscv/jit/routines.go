package jit

import (
	"unsafe"

	"rookery/internal/riscv"
)

// routines holds the offsets of the code that a unit has once, at its start.
type routines struct {
	exitAt     int // leaves for the interpreter; ecx is a place
	exitCall   int // leaves from a function's entry
	stop       int // leaves at a stopping place; rax is the guest's pc
	ecall      int // leaves after an ECALL; rax is the guest's pc
	stopOrJump int // stop if the flags say that leftReg is used up, and otherwise jump
	jump       int // goes to the guest address in rax
	miss       int // follows a lookUp that has missed, and leaves if the second way has no entry either
	ret        int // the guest's return
	// translate turns the guest address in rax into the host's, or leaves from the place in ecx. It is indexed
	// by whether the access writes, and by the logarithm of its size.
	translate  [2][4]int
	readFlags  int // brings FCSR up to date with the host's flags
	clearFlags int // does clearHostFlags
	endBlock   int // only in code that counts blocks
	patterns   int // the constant vectors
}

// A place is an instruction's offset in the unit, with the number of instructions before it that have
// not yet been counted off leftReg, which is -1 if the instruction itself has been.
type place uint32

const (
	pendingBits = 6
	maxPending  = 1<<pendingBits - 2
	// maxText is how much guest code a unit can hold.
	maxText = 2 << (32 - pendingBits)
)

func placeOf(offset uint32, pending int32) place {
	return place(offset/2<<pendingBits | uint32(pending+1))
}

func (p place) offset() uint64 { return uint64(p>>pendingBits) * 2 }
func (p place) pending() int64 { return int64(p&(1<<pendingBits-1)) - 1 }

func (a *assembler) jumpBack(when condition, target int) {
	end := a.jump(when)
	patch(a.code, end, target)
}

func (a *assembler) writeRoutines(src *source, convention int) (r routines) {
	leave := len(a.code)
	a.leave()
	leaveWith := func(why riscv.Exit) {
		a.constant(rcx, int64(why))
		a.jumpBack(always, leave)
	}

	r.exitAt = len(a.code)
	a.goToPlace(src)
	leaveWith(riscv.ExitInterpret)

	missAt := len(a.code)
	a.op(store|wide, rax, addrField)
	a.pop(rcx)
	a.pop(rax)
	a.op(store|wide, rax, resumeField)
	a.goToPlace(src)
	leaveWith(riscv.ExitMiss)

	r.exitCall = len(a.code)
	a.move(rax, usual[riscv.RA])
	a.immediate(add, wide, direct(rsp), 16)
	leaveWith(riscv.ExitCall)

	r.ecall = len(a.code)
	leaveWith(riscv.ExitEcall)

	r.stop = len(a.code)
	a.immediate(and, wide, direct(rax), -2)
	leaveWith(riscv.ExitStop)

	noEntry := len(a.code)
	a.immediate(and, wide, direct(rax), -2)
	leaveWith(riscv.ExitJump)

	r.miss = len(a.code)
	a.secondWay(convention, noEntry)

	r.jump = len(a.code)
	a.op(test, leftReg, direct(leftReg)) // bounds what runs in one entry by the size of a unit
	a.jumpBack(notGreater, noEntry)

	r.stopOrJump = len(a.code)
	a.jumpBack(notGreater, r.stop)
	miss, found := a.lookUp(convention)
	patch(a.code, miss, r.miss)
	a.op(indirect, jumpTo, found)

	r.ret = a.align(32)
	a.move(rax, usual[riscv.RA])
	a.op(test, leftReg, direct(leftReg))
	a.jumpBack(notGreater, r.stop)
	a.immediate(and, wide, direct(rax), -2)
	a.op(cmp.from()|wide, rax, at(rsp, 8))
	a.jumpBack(notEqual, r.jump)
	a.loadWindow()
	a.retAndDrop()

	for write := range r.translate {
		for log := range r.translate[write] {
			r.translate[write][log] = a.translateRoutine(riscv.Read<<write, 1<<log, missAt)
		}
	}
	r.readFlags, r.clearFlags = a.flagRoutines()
	if src.counts {
		r.endBlock = a.endBlockRoutine()
	}
	r.patterns = a.patterns()
	return r
}

// goToPlace makes leftReg exact for the place in ecx, and puts the guest's pc in rax.
func (a *assembler) goToPlace(src *source) {
	a.op(load, rax, direct(rcx))
	a.immediate(and, 0, direct(rcx), 1<<pendingBits-1)
	a.immediate(sub, wide, direct(rcx), 1)
	a.op(sub.from(), leftReg, direct(rcx))
	a.op(store|wide, rcx, pendingField)
	a.shift(shr, 0, direct(rax), pendingBits)
	a.address(rcx, src, 0)
	a.op(lea|wide, rax, indexed(rcx, rax, 1, 0))
}

func (a *assembler) align(to int) int {
	for len(a.code)%to != 0 {
		a.byte(0xcc)
	}
	return len(a.code)
}

// address writes "r = the guest address of this offset in the unit".
func (a *assembler) address(r reg, src *source, offset int64) {
	if src.slot == riscv.NoSlot {
		a.constant(r, int64(src.start)+offset)
		return
	}
	a.move(r, src.base())
	if offset != 0 {
		a.immediate(add, wide, direct(r), int32(offset))
	}
}

// lookUp looks for the guest address in rax in State.Jumps. It returns the jump taken on a miss, and where the code is otherwise.
func (a *assembler) lookUp(convention int) (miss int, found operand) {
	a.op(load, rcx, direct(rax))
	return a.lookUpIn(convention)
}

// secondWay goes to the guest address in rax if the second way of State.Jumps has it. An empty entry there would match 0.
func (a *assembler) secondWay(convention, noEntry int) {
	a.op(test|wide, rax, direct(rax))
	a.jumpBack(equal, noEntry)
	a.op(load, rcx, direct(rax))
	a.shift(shr, 0, direct(rcx), riscv.SecondWayShift)
	a.op(add.from(), rcx, direct(rax))
	miss, found := a.lookUpIn(riscv.Conventions + convention)
	patch(a.code, miss, noEntry)
	a.op(indirect, jumpTo, found)
}

// lookUpIn is lookUp in one part of State.Jumps, which rcx indexes.
func (a *assembler) lookUpIn(part int) (miss int, found operand) {
	jump := element(jumpsField).plus(int32(part * riscv.JumpCacheSize * int(unsafe.Sizeof(riscv.Jump{}))))
	a.immediate(and, 0, direct(rcx), 2*(riscv.JumpCacheSize-1))
	a.op(cmp.from()|wide, rax, jump)
	miss = a.jump(notEqual)
	a.loadWindow()
	return miss, jump.plus(8)
}

// translateRoutine keeps the place on the stack, since the spare words may be in use.
func (a *assembler) translateRoutine(access riscv.Access, size int32, missAt int) int {
	tags := readTags
	if access == riscv.Write {
		tags = writeTags
	}
	start := a.align(16)
	a.push(rcx)
	a.push(rax)
	a.op(load, rcx, direct(rax))
	a.shift(shr, 0, direct(rcx), riscv.PageShift)
	a.immediate(add, wide, direct(rax), size-1)
	a.shift(shr, wide, direct(rax), riscv.PageShift)
	a.op(cmp.from()|wide, rax, element(tags))
	a.pop(rax)
	miss := a.skip(notEqual)
	a.op(add.from()|wide, rax, element(addends))
	a.pop(rcx)
	a.ret()
	a.land(miss)
	a.constant(rcx, int64(access)<<8|int64(size))
	a.op(store|p66, rcx, missedField)
	a.jumpBack(always, missAt)
	return start
}

// trampoline is called with the State in rdx, and goes to the generated code in rax.
func (a *assembler) trampoline() {
	a.op(lea|wide, stateReg, at(rdx, int32(stateBias)))
	a.op(store|wide, rsp, hostStackField)
	a.move(rsp, topField)
	a.move(leftReg, leftField)
	for _, r := range resident {
		a.move(r.host, home(r.guest))
	}
	for _, f := range mirrored {
		a.vex(floatLoad|pF2, mirror(f).base, 0, floatReg(f))
	}
	a.constant(rcx, -1<<32)
	a.vex(toVector|wide, boxMask, 0, direct(rcx))
	a.enterWindow()
	a.push(rax)
	a.clearHostFlags()
	a.pop(rcx)
	a.move(rax, addrField)
	a.op(indirect, jumpTo, direct(rcx))
}

// enterWindow sets the limit, and GS if there is a window. Go makes no use of GS.
func (a *assembler) enterWindow() {
	a.move(rcx, windowField)
	a.op(test|wide, rcx, direct(rcx))
	none := a.skip(equal)
	const setGS = 3
	a.op(0xae|x0F|pF3|wide, setGS, direct(rcx))
	a.land(none)
	a.move(rcx, windowSizeField)
	a.op(store|wide, rcx, limit)
}

// faultRoutine is where the handler of SIGSEGV resumes, with the host's pc in rax and State.Addr in rcx.
func (a *assembler) faultRoutine() {
	a.op(store|wide, rcx, addrField)
	a.constant(rcx, int64(riscv.ExitFault))
	a.leave()
}

// bottomRoutine is the Host of the outermost of State.Calls. Its Guest is odd, but so may RA be.
func (a *assembler) bottomRoutine() {
	a.immediate(sub, wide, direct(rsp), 16)
	a.move(rax, usual[riscv.RA])
	a.immediate(and, wide, direct(rax), -2)
	a.constant(rcx, int64(riscv.ExitJump))
	a.leave()
}

// leave returns from the trampoline, with the guest's pc in rax and the exit in ecx.
func (a *assembler) leave() {
	a.op(store|wide, rax, pcField)
	a.op(store, rcx, exitField)
	a.op(movsxd, leftReg, direct(leftReg))
	a.op(store|wide, leftReg, leftField)
	for _, r := range resident {
		a.op(store|wide, r.host, home(r.guest))
	}
	for _, f := range mirrored[:residentFloats] {
		a.vex(floatStore|pF2, mirror(f).base, 0, floatReg(f))
	}
	a.op(store|wide, rsp, topField)
	a.move(rsp, hostStackField)
	a.readHostFlags()
	a.op(or.into(), rcx, fcsrField)
	a.clearUpperHalves()
	a.ret()
}
