package jit

import "rookery/internal/riscv"

// An emitter writes the code of one piece of a unit. It has two sections: the code that normally runs,
// and the slow copies and exits, which are kept out of its way.
type emitter struct {
	reader
	section         // the one being written
	other   section // swapped with it
	slow    bool    // whether that is the second
	hot     bool    // the piece is of traces, for which speed is worth more bytes
	zone    *zone   // that the code is in, if any
	guest   *places
	ports   map[uint32]*port // the labels of this piece, if it is of traces
	planner planner
	nodes   []node
	known   knowledge
	serving *group // the group that rax serves

	defined   []definition
	entrances []definition // to ports, in the second section
	exits     []place      // each becomes a stub at the end of the second section
	accesses  []access     // to the window, all in the first section
	retries   []retry      // of the slow copy to come
}

// A section is code with the jumps in it that are still to be linked.
type section struct {
	assembler
	links []link
}

// A link is a jump, by the offset of its end, and its target.
type link struct {
	end, to uint32
	kind    linkKind
}

type linkKind uint8

const (
	toLabel    linkKind = iota // the guest's offset
	toInner                    // the same, for a port, past its entrance
	toFunction                 // the same, for the entry that a call uses
	toRoutine                  // an offset in the unit's image
	toFast                     // an offset in the first section
	toSlow                     // an offset in the second
	toExit                     // an index of exits
)

// A definition says where in the first section the code for a label is.
type definition struct {
	label, at uint32
	kind      linkKind // of the jumps that it serves
}

// A retry is the link by which a group's first node goes to the slow copy.
type retry struct{ node, link int }

// knowledge is what holds at a point of a region, in the slow copy too.
type knowledge struct {
	pending    int32 // instructions that have been done but not yet counted off leftReg
	extensions riscv.Extensions
	nearest    bool // FCSR rounds to nearest
	floats     floatKnowledge
	vector     vectorKnowledge
	tested     registerSet // for a jump from here
}

func (e *emitter) swap() {
	e.section, e.other, e.slow = e.other, e.section, !e.slow
	e.here()
}

func (e *emitter) linkLast(kind linkKind, end int, to uint32) {
	e.links = append(e.links, link{uint32(end), to, kind})
}

func (e *emitter) jumpTo(when condition, kind linkKind, to uint32) {
	e.linkLast(kind, e.jump(when), to)
}

func (e *emitter) jumpToRoutine(when condition, routine int) {
	e.jumpTo(when, toRoutine, uint32(routine))
}

// exit leaves n to the interpreter, on a condition. n must have had no effect so far.
func (e *emitter) exit(when condition, n *node) { e.exitTo(when, placeOf(n.at, e.known.pending)) }

func (e *emitter) exitTo(when condition, p place) {
	if last := len(e.exits) - 1; last < 0 || e.exits[last] != p {
		e.exits = append(e.exits, p)
	}
	e.jumpTo(when, toExit, uint32(len(e.exits)-1))
}

// exitSize is the length of a stub.
const exitSize = 10

func (e *emitter) loadPlace(p place) {
	e.short(0xb8, rcx)
	e.int32(int32(p))
}

// emitUntraced writes the regions whose labels are in a span, but for those that traces or the image underneath define.
func (e *emitter) emitUntraced(in span) {
	fallsIn := false
	for label := e.nextUntraced(in.start, in.end); label < in.end; {
		following := e.nextUntraced(label+2, in.end)
		e.define(label, fallsIn)
		e.nodes = e.decodeRun(e.nodes[:0], label, e.beforeLabel)
		fallsIn = e.emitRegion(e.nodes, knowledge{})
		e.count(0)
		if next := e.nodes[len(e.nodes)-1].next; fallsIn && (next != following || following == in.end) {
			e.goTo(always, int64(next))
			fallsIn = false
		}
		label = following
	}
}

func (e *emitter) nextUntraced(from, end uint32) uint32 {
	for from = e.own.next(from, end); from < end && e.traced.has(int64(from)); {
		from = e.own.next(from+2, end)
	}
	return from
}

// emitExits ends the second section with the stubs, and returns where they begin.
func (e *emitter) emitExits() (stubs int) {
	e.swap()
	stubs = len(e.code)
	for _, p := range e.exits {
		e.loadPlace(p)
		e.jumpToRoutine(always, e.routines.exitAt)
	}
	e.swap()
	return stubs
}

// emitRegion returns whether control reaches its end.
func (e *emitter) emitRegion(nodes []node, known knowledge) bool {
	e.planner.traced = e.hot
	e.planner.plan(nodes, e.guest, e.direct, known.tested)
	e.known, e.serving = known, nil
	for i := 0; i < len(nodes); {
		if nodes[i].group != nil {
			i = e.emitTwice(nodes, i)
		} else {
			e.emitNode(&nodes[i], i)
			i++
		}
	}
	e.testResults()
	if last := &nodes[len(nodes)-1]; last.ends() && !last.followed {
		e.known = knowledge{}
		return last.isCall()
	}
	e.known.tested = e.planner.testedRegisters()
	return true
}

// emitTwice writes the nodes from start until no group is unfinished, and then their slow copy. It
// returns the index of the next node.
func (e *emitter) emitTwice(nodes []node, start int) (end int) {
	e.testResults()
	before := e.known
	e.retries = e.retries[:0]
	for i, last := start, start; i <= last; i++ {
		if g := nodes[i].group; g != nil {
			last = max(last, g.last)
		}
		e.emitNode(&nodes[i], i)
		end = i + 1
	}
	rejoin := e.here()
	e.swap()
	e.known = before
	for i, retries := start, e.retries; i < end; i++ {
		if len(retries) > 0 && retries[0].node == i {
			e.other.links[retries[0].link].to = uint32(e.here())
			retries = retries[1:]
		}
		e.emitNode(&nodes[i], i)
	}
	e.jumpTo(always, toFast, uint32(rejoin))
	e.swap()
	return end
}

// count takes the pending instructions, and so many more, off leftReg. If it does anything it sets
// the flags.
func (e *emitter) count(more uint8) {
	e.known.pending += int32(more)
	e.countAllBut(0)
}

func (e *emitter) countAllBut(pending int32) {
	if total := e.known.pending - pending; total != 0 {
		current := e.stored.end == len(e.code)
		if e.immediate(sub, 0, direct(leftReg), total); current {
			e.stored.end = len(e.code)
		}
	}
	e.known.pending = pending
}

func (e *emitter) emitNode(n *node, index int) {
	if e.known.floats.untested != 0 && !n.keepsUntested() {
		e.testResults()
	}
	e.known.tested = n.tested
	if n.needs&^riscv.V != 0 { // for V itself, State.Shapes are tested
		e.require(n, n.needs)
	}
	if e.counts && (n.Op.IsBranch() || n.Op == riscv.JAL || n.Op == riscv.JALR) {
		e.endBlock(n)
	}
	usedScratch := usesScratch(n.Op)
	switch op := n.Op; {
	case op.IsLoad() || op.IsStore():
		e.access(n, index)
	case op.IsBranch():
		e.branch(n)
		return
	case op == riscv.JAL:
		e.directJump(n)
		return
	case op == riscv.JALR:
		e.indirectJump(n)
		return
	case op == riscv.ECALL:
		e.count(1)
		e.address(rax, e.source, int64(n.next))
		e.jumpToRoutine(always, e.routines.ecall)
		return
	case op == riscv.ILLEGAL:
		e.exit(always, n)
		return
	case op == riscv.FENCE:
	case op < riscv.FENCE || op >= zeroExtend32:
		e.integer(n)
	case op.IsAtomic():
		e.atomic(n)
	case op.IsFloat():
		e.float(n)
	case op.IsVector():
		e.vector(n)
	case op > riscv.CZERONEZ:
		e.recent(n)
	case op.Needs() != 0:
		usedScratch = e.optional(n)
	default:
		e.csr(n)
	}
	if beforeVector := index+1 < len(e.nodes) && e.nodes[index+1].Op.IsVector(); usedScratch && !beforeVector {
		e.restoreWindow()
	}
	e.pass(n)
	if n.Rd == riscv.SP && n.Op.WritesX() && (n.Op != riscv.ADDI || n.Rs1 != riscv.SP) {
		e.op(cmp.from()|wide, e.read(riscv.SP, rcx), limit) // see guardSize
		e.exitTo(notBelow, placeOf(n.next, e.known.pending))
	}
}

// pass notes that n has been done.
func (e *emitter) pass(n *node) {
	if e.known.pending += int32(n.ticks); e.known.pending > maxPending-2 {
		e.count(0)
	}
}

// target returns the host register in which to compute a value for x.
func (e *emitter) target(x uint8) reg {
	if e.guest[x].memory {
		return rcx
	}
	return e.guest[x].base
}

// write sets the guest's register x.
func (e *emitter) write(x uint8, from reg) {
	if x != 0 && !e.guest[x].is(from) {
		e.op(store|wide, from, e.guest[x])
		e.stored = stored{len(e.code), from, e.guest[x]}
	}
}

// read returns a host register that holds x: its own, or else scratch.
func (e *emitter) read(x uint8, scratch reg) reg { return e.readFrom(e.guest[x], scratch) }

func (e *emitter) readFrom(place operand, scratch reg) reg {
	if !place.memory {
		return place.base
	}
	e.move(scratch, place)
	return scratch
}
