package jit

import (
	"sync"
	"unsafe"

	"rookery/internal/riscv"
	"rookery/internal/riscv/vector"
)

// What a vector instruction does depends on vtype and on the length of the registers. A unit is translated for one
// length, and each instruction for the type that the vsetvli before it has set, or is guessed to have. A guess is tested
// against State.Shapes, and if it is wrong the interpreter does that one instruction. The registers stay in the State.

func vectorField(offset uintptr) operand { return field(unsafe.Offsetof(layout.Vector) + offset) }

var (
	shapesField       = field(unsafe.Offsetof(layout.Shapes))
	bodyField         = field(unsafe.Offsetof(layout.Body))
	vectorFile        = vectorField(unsafe.Offsetof(layout.Vector.File))
	vectorTypeField   = vectorField(unsafe.Offsetof(layout.Vector.Type))
	vectorLengthField = vectorField(unsafe.Offsetof(layout.Vector.Length))
	vectorStartField  = vectorField(unsafe.Offsetof(layout.Vector.Start))
	vectorStatusField = vectorField(unsafe.Offsetof(layout.Vector.Status))
	vectorWorkField   = vectorField(unsafe.Offsetof(layout.Vector.Work))
)

// vectorKnowledge is the part of knowledge that is about vectors.
type vectorKnowledge struct {
	shapes riscv.Shapes // those that are not 0 are the State's
	vtype  vector.Type  // if shapes has it all
	full   bool         // vl is as great as it can be
}

// typeGuesses has the type that each vector instruction probably finds, by its offset.
type typeGuesses struct {
	mutex sync.Mutex
	types map[uint32]vector.Type
}

// guessReach is how many instructions are searched for the users of one vsetvli.
const guessReach = 1000

// spreadType follows every way from a vsetvli to the next, or to a call or a return. If several lead to one instruction, the
// compiler has seen to it that they agree on all that it depends on.
func (s *scanner) spreadType(t vector.Type, from uint32) {
	s.guesses.mutex.Lock()
	defer s.guesses.mutex.Unlock()
	if s.guesses.types == nil {
		s.guesses.types = map[uint32]vector.Type{}
	}
	seen := map[int64]bool{}
	for ways := []int64{int64(from)}; len(ways) > 0 && len(seen) < guessReach; ways = ways[1:] {
		at := ways[0]
		if seen[at] || uint64(at) >= uint64(len(s.text)) {
			continue
		}
		seen[at] = true
		switch in, next := s.decode(uint32(at)); {
		case in.Op == riscv.JAL && in.Rd == 0:
			ways = append(ways, at+int64(in.Imm))
		case in.Op.IsBranch():
			ways = append(ways, int64(next), at+int64(in.Imm))
		case in.Op == riscv.JAL || in.Op == riscv.JALR || in.Op == riscv.ILLEGAL || in.Op.IsVector() && in.Op <= riscv.VSETVL:
		default:
			if ways = append(ways, int64(next)); in.Op.IsVector() {
				s.guesses.types[uint32(at)] = t
			}
		}
	}
}

// scanVector gives the next instruction a label, since the interpreter may be left this one alone.
func (s *scanner) scanVector(in riscv.Inst, next uint32) {
	s.label(int64(next))
	if t, _ := in.VectorType(); (in.Op == riscv.VSETVLI || in.Op == riscv.VSETIVLI) && t.Valid() {
		s.spreadType(t, next)
	}
}

// vectorSize is the bytes in a register. A core without vectors shares the translations for the shortest.
func vectorSize(vlen int) int { return max(vlen, riscv.MinVLEN) / 8 }

// A vectorEmitter writes one vector instruction.
type vectorEmitter struct {
	*emitter
	n *node
	vector.Inst
	groups   vector.Operands
	elements int // VLMAX
}

func (e *emitter) vector(n *node) {
	if !e.tryVector(n) {
		e.exit(always, n)
	}
}

// tryVector reports false, having changed nothing that the guest can see, for what only the interpreter does.
func (e *emitter) tryVector(n *node) bool {
	if n.Op == riscv.VCSR {
		return e.vectorCSR(n)
	} else if n.Op <= riscv.VSETVL {
		return e.configure(n)
	}
	v := vectorEmitter{emitter: e, n: n}
	v.Inst, _ = vector.Decode(uint32(n.Imm))
	t, guessed := e.known.vector.vtype, true
	if e.known.vector.shapes[riscv.WholeShape] == 0 {
		t, guessed = e.guesses.types[n.at]
	}
	var legal bool
	if v.groups, legal = v.Operands(t); !legal {
		return false
	}
	switch v.elements = t.Elements(e.vectorSize); {
	case v.Op == vector.WholeRegisters:
		e.requireShape(n, t, riscv.SizeShape)
	case v.Op == vector.MoveWhole:
		e.requireAnyType(n)
	case !guessed:
		return false
	case v.A == vector.Mask && v.D != vector.Same || v.Op >= vector.UnitStride && v.Op != vector.Indexed:
		e.requireShape(n, t, riscv.RatioShape)
	default:
		e.requireShape(n, t, riscv.WholeShape)
	}
	if v.Has(vector.Float) {
		v.requireFloats()
	}
	if !v.requireNothingToFill() || !v.onElements() {
		return false
	}
	// This comes after every exit, since the interpreter counts an instruction that it is left.
	e.immediate(add, wide, vectorWorkField, int32(v.Cost(t, e.vectorSize)))
	return true
}

// requireNothingToFill leaves the instruction to the interpreter when the core's quirks may have it fill elements. It reports false if that is always.
func (v *vectorEmitter) requireNothingToFill() bool {
	fills := v.Fills(v.quirks)
	if fills == vector.TailOnes && !v.AlwaysHasTail(&v.groups) {
		v.immediate(cmp, wide, vectorLengthField, int32(v.elements))
		v.exit(notEqual, v.n)
		return true
	}
	return fills == 0
}

// onElements is tryVector, once the type is known to fit.
func (v *vectorEmitter) onElements() bool {
	switch {
	case v.Op >= vector.UnitStride:
		v.access()
		return true
	case v.A == vector.Mask && v.Op != vector.Iota:
		return v.maskWords()
	case v.Op >= vector.FirstCrossing || v.Reduces() || v.lacksHostVector():
		return v.oneByOne()
	case v.Has(vector.Float) && v.Op != vector.Merge:
		return v.floats()
	}
	return v.integers()
}

// requireShape leaves n to the interpreter unless the type is like t, as far as one of Shapes says.
func (e *emitter) requireShape(n *node, t vector.Type, which int) {
	k, shapes := &e.known.vector, riscv.ShapesOf(t, e.vectorSize)
	if k.shapes[which] != shapes[which] {
		e.immediate(cmp, 0, shapesField.plus(4*int32(which)), int32(shapes[which]))
		e.exit(notEqual, n)
		copy(k.shapes[:which+1], shapes[:])
		if which == riscv.WholeShape {
			k.vtype = t
		}
	}
}

// requireAnyType leaves n to the interpreter if vill is set.
func (e *emitter) requireAnyType(n *node) {
	if e.requireShape(n, 0, riscv.SizeShape); e.known.vector.shapes[riscv.RatioShape] == 0 {
		e.immediate(cmp, 0, shapesField.plus(4*riscv.RatioShape), 0)
		e.exit(equal, n)
	}
}

// configure does a vsetvli or a vsetivli.
func (e *emitter) configure(n *node) bool {
	t, length := n.VectorType()
	if n.Op == riscv.VSETVL || !t.Valid() {
		return false
	}
	k, shapes, elements := &e.known.vector, riscv.ShapesOf(t, e.vectorSize), t.Elements(e.vectorSize)
	if keeps := n.Op == riscv.VSETVLI && n.Rs1 == 0 && n.Rd == 0; keeps {
		e.requireShape(n, t, riscv.RatioShape)
	} else {
		e.requireShape(n, t, riscv.SizeShape)
		if n.Op == riscv.VSETVLI {
			length = uint64(elements)
		}
		length = e.quirks.Length(length, uint64(elements))
		if k.full = n.Rs1 == 0 && length == uint64(elements); n.Rs1 == 0 {
			e.setFixedLength(n, int(length), elements)
		} else {
			e.setLength(n, elements)
		}
	}
	e.storeConstant(wide, vectorTypeField, int32(t))
	for which, shape := range shapes {
		if k.shapes[which] != shape {
			e.storeConstant(0, shapesField.plus(4*int32(which)), int32(shape))
		}
	}
	k.shapes, k.vtype = shapes, t
	return true
}

func (e *emitter) setFixedLength(n *node, length, elements int) {
	for first := 0; first < elements; first += 64 {
		e.constant(rax, int64(1)<<max(length-first, 0)-1)
		e.op(store|wide, rax, bodyField.plus(int32(first/8)))
	}
	e.constant(rax, int64(length))
	e.op(store|wide, rax, vectorLengthField)
	e.write(n.Rd, rax)
}

func (e *emitter) setLength(n *node, elements int) {
	const keepLowBits = 0xf5 | x0F38 | wide
	e.constant(rax, int64(elements))
	wanted := e.guest[n.Rs1]
	if e.quirks&vector.HalfLength != 0 { // the interpreter halves what is between VLMAX and twice that
		e.move(rcx, wanted)
		e.immediate(sub, wide, direct(rcx), int32(elements+1))
		e.immediate(cmp, wide, direct(rcx), int32(elements-1))
		e.exit(below, n)
	}
	e.op(cmp.from()|wide, rax, wanted)
	e.op(cmov+opcode(above)|wide, rax, wanted)
	e.op(store|wide, rax, vectorLengthField)
	e.write(n.Rd, rax)
	for first := int32(0); first < int32(elements); first += 64 {
		if elements > 64 { // rax becomes what is left of vl, from 0 to 64
			e.move(rax, vectorLengthField)
			e.constant(rcx, 0)
			e.immediate(sub, 0, direct(rax), first)
			e.op(cmov+opcode(below), rax, direct(rcx))
			e.constant(rcx, 64)
			e.op(cmp.from(), rax, direct(rcx))
			e.op(cmov+opcode(above), rax, direct(rcx))
		}
		e.constant(rcx, -1)
		e.vex(keepLowBits, rcx, rax, direct(rcx))
		e.op(store|wide, rcx, bodyField.plus(first/8))
	}
}

// vectorCSR does the accesses that compilers write: reads of vl and vlenb, and setting vxrm.
func (e *emitter) vectorCSR(n *node) bool {
	e.requireShape(n, 0, riscv.SizeShape)
	switch in := n.VectorCSR(); {
	case in.Imm == riscv.CSRVectorRound && in.Op == riscv.CSRRWI && in.Rd == 0:
		e.immediate(and, wide, vectorStatusField, 1)
		e.immediate(or, wide, vectorStatusField, int32(in.Rs1&3)<<1)
	case in.Imm == riscv.CSRVectorSize && !in.WritesCSR():
		e.constant(rax, int64(e.vectorSize))
	case in.Imm == riscv.CSRVectorLength && !in.WritesCSR():
		e.move(rax, vectorLengthField)
	default:
		return false
	}
	e.write(n.Rd, rax)
	return true
}

// element returns the place of element i of a group. For a mask, i is a multiple of 8.
func (v *vectorEmitter) element(g vector.Group, i int) operand {
	return vectorFile.plus(int32(int(g.First)*v.vectorSize + i*g.Width.Bits()/8))
}

// elementAt is element for the index in a register.
func (v *vectorEmitter) elementAt(g vector.Group, index reg) operand {
	return indexed(stateReg, index, uint8(g.Width), v.element(g, 0).disp)
}

// v0 is the mask of an instruction that has one.
var v0 = vector.Group{Width: vector.Bit}

// hasScalar reports whether operand b is in no vector register.
func (v *vectorEmitter) hasScalar() bool { return v.FromX || v.FromF || v.FromImmediate }

// loadScalar puts that operand in rax.
func (v *vectorEmitter) loadScalar() {
	switch {
	case v.FromImmediate:
		v.constant(rax, int64(v.Immediate))
	case v.FromF:
		v.move(rax, v.floatInState(v.Vs1))
	default:
		v.move(rax, v.guest[v.Vs1])
	}
}
