package pipeline

import (
	"rookery/internal/riscv"
	"rookery/internal/riscv/trace"
	"rookery/internal/riscv/vector"
)

// A Window is a sample, decoded for any core. One may be used for many samples in turn.
type Window struct {
	instructions []instruction
	lines        []uint64 // of all of them
	warmth       []use
	resident     uint64 // lines

	scalars [1 << memoBits]*operation
	vectors map[vectorKey]*operation
}

const memoBits = 13

type use struct {
	line uint64
	code bool
}

type instruction struct {
	*operation
	pc, address          uint64
	firstLine, endLine   int32
	owner                int32
	filled               float32 // the part of its group that is below vl
	jumped, mispredicted bool
}

// Load decodes the two parts of a stretch, of a process with so many bytes of memory. ownerOf numbers the function at an address.
func (w *Window) Load(warmth, steps []byte, resident uint64, ownerOf func(pc uint64) int) {
	w.instructions, w.lines, w.warmth, w.resident = w.instructions[:0], w.lines[:0], w.warmth[:0], resident>>trace.LineShift
	for line, code := range trace.Lines(warmth) {
		w.warmth = append(w.warmth, use{line, code})
	}
	for s := range trace.Steps(steps) {
		in := instruction{operation: w.decode(s), pc: s.PC, address: s.Address, jumped: s.Jumped, mispredicted: s.Mispredicted, filled: 1}
		in.owner, in.firstLine = int32(ownerOf(s.PC)), int32(len(w.lines))
		w.lines = append(w.lines, s.Lines...)
		if in.endLine = int32(len(w.lines)); in.vector != nil && in.vector.most > 0 {
			in.filled = min(float32(s.Vector.Length)/in.vector.most, 1)
		}
		w.instructions = append(w.instructions, in)
	}
}

// A class is a kind of instruction that has a cost of its own.
type class uint8

const (
	integer class = iota
	multiply
	divide
	load
	store
	atomic
	float
	floatDivide
	setLength
	custom

	vectorAdd
	vectorLogic
	vectorShift
	vectorSlide
	vectorCompare
	vectorExtend
	vectorMultiply
	vectorMultiply64
	vectorDivide
	vectorFloat
	vectorFloatDivide
	vectorReduce
	vectorGather
	vectorCompress
	vectorToScalar
	vectorLoad
	vectorStore
	segmentLoad
	segmentStore
	strided
	stridedStore
	indexed
	classes
)

// Registers are numbered x0 to x31, and then f0 to f31. Nothing waits for x0.
const firstFloat, scalarRegisters = 32, 64

// An operation is what the bits of an instruction say of its time.
type operation struct {
	word    uint32
	class   class
	result  uint8
	sources [3]uint8
	vector  *vectorOperation
}

type vectorOperation struct {
	result  vector.Group
	sources []vector.Group
	// table is a source that it needs whole before it begins.
	table vector.Group
	// size is what its class's cost is multiplied by, and registers how many its widest operand has.
	size, registers float64
	// most is VLMAX, or 0 if it does not depend on vl.
	most               float32
	stores, firstFault bool
}

type vectorKey struct {
	word        uint32
	vtype, size uint64
}

func (w *Window) decode(s *trace.Step) *operation {
	known := &w.scalars[s.Word*0x9e3779b1>>(32-memoBits)]
	if *known == nil || (*known).word != s.Word {
		*known = decodeScalar(s.Word)
	}
	if (*known).class < vectorAdd {
		return *known
	}
	const mostVectors = 1 << 14
	if w.vectors == nil || len(w.vectors) > mostVectors {
		w.vectors = map[vectorKey]*operation{}
	}
	key := vectorKey{s.Word, s.Vector.Type, s.Vector.Size}
	if w.vectors[key] == nil {
		w.vectors[key] = decodeVector(**known, vector.Type(key.vtype), int(min(key.size, vector.MaxSize)))
	}
	return w.vectors[key]
}

// decodeScalar gives a vector instruction only its integer registers, and the class vectorAdd.
func decodeScalar(word uint32) *operation {
	in := riscv.Decode(word)
	o, op := &operation{word: word, result: in.Rd, sources: [3]uint8{in.Rs1, in.Rs2}}, in.Op
	if op.IsZcb() {
		op = op.Expansion()
	} else if riscv.HALFMOVE <= op && op <= riscv.HALFZFA {
		op = in.Inner()
	}
	if !op.WritesX() {
		o.result += firstFloat
	}
	switch op.Class() {
	case "load":
		o.class = load
	case "store":
		if o.class = store; op == riscv.FSW || op == riscv.FSD || op == riscv.FSH {
			o.sources[1] += firstFloat
		}
	case "integer divide":
		o.class = divide
	case "integer multiply":
		o.class = multiply
	case riscv.CustomName:
		o.class = custom
	case "atomic":
		o.class = atomic
	case "floating-point divide or root":
		o.class, o.sources = floatDivide, floatSources(op, in)
	case "floating-point arithmetic":
		o.class, o.sources = float, floatSources(op, in)
	case "vector setting":
		o.class = setLength
	case "vector load or store", "vector arithmetic":
		o.class = vectorAdd
	}
	return o
}

func floatSources(op riscv.Op, in riscv.Inst) [3]uint8 {
	a, b := firstFloat+in.Rs1, firstFloat+in.Rs2
	switch {
	case op <= riscv.FNMADD:
		return [3]uint8{a, b, firstFloat + in.Rs3()}
	case op <= riscv.FDIV, riscv.FSGNJ <= op && op <= riscv.FEQ, op == riscv.FMINM, op == riscv.FMAXM, op >= riscv.FLEQ:
		return [3]uint8{a, b}
	case riscv.FCVTFW <= op && op <= riscv.FCVTFLU, op == riscv.FMVFX:
		return [3]uint8{in.Rs1}
	case op == riscv.FLI:
		return [3]uint8{}
	}
	return [3]uint8{a}
}

// longestSegment is the most fields that a core moves together. Longer segments go element by element.
const longestSegment = 4

func decodeVector(o operation, t vector.Type, size int) *operation {
	in, _ := vector.Decode(o.word)
	groups, legal := in.Operands(t)
	if !legal || size == 0 { // it has trapped
		o.class = integer
		return &o
	}
	v := &vectorOperation{result: groups.D, sources: []vector.Group{groups.A, groups.B}, stores: in.Has(vector.Stores), firstFault: in.Op == vector.UntilFault}
	o.vector, o.class = v, vectorClass(&in, t)
	var bits int
	if in.Op == vector.WholeRegisters || in.Op == vector.MoveWhole {
		bits = 8 * size * int(in.Fields)
	} else {
		v.most, v.result.Count = float32(t.Elements(size)), groups.D.Count*in.Fields
		width := func(shape vector.Shape, g vector.Group) int {
			if g.Count == 0 || shape == vector.First || shape == vector.WideFirst {
				return 0
			}
			return g.Width.Bits()
		}
		bits = t.Elements(size) * int(in.Fields) * max(width(in.D, groups.D), width(in.A, groups.A), width(in.B, groups.B))
	}
	v.size, v.registers = float64(bits)/128, max(float64(bits)/float64(8*size), 1)
	switch o.class {
	case vectorGather, vectorCompress:
		v.size, v.table = v.size*float64(groups.A.Count), groups.A
	case vectorToScalar:
		v.size, v.most = 1, 0
	case strided, stridedStore, indexed:
		v.size = float64(v.most)
		if in.Fields > longestSegment {
			v.size *= float64(in.Fields)
		}
	}
	if v.stores || in.Op == vector.MulAccumulate || in.Op == vector.MulAdd || in.Op == vector.SlideUp {
		v.sources = append(v.sources, v.result)
	}
	if in.Masked {
		v.sources = append(v.sources, vector.Group{Count: 1})
	}
	if v.stores {
		v.result = vector.Group{}
	}
	if in.FromF {
		o.sources[0] = firstFloat + in.Vs1
	}
	if in.D == vector.None && !in.WritesX() {
		o.result = firstFloat + in.Vd
	}
	return &o
}

func vectorClass(in *vector.Inst, t vector.Type) class {
	switch op, storing := in.Op, in.Has(vector.Stores); {
	case op == vector.Indexed:
		return indexed
	case op == vector.Strided || op != vector.WholeRegisters && op >= vector.UnitStride && in.Fields > longestSegment:
		if storing {
			return stridedStore
		}
		return strided
	case op != vector.WholeRegisters && op >= vector.UnitStride && in.Fields > 1:
		if storing {
			return segmentStore
		}
		return segmentLoad
	case storing:
		return vectorStore
	case op >= vector.UnitStride:
		return vectorLoad
	case in.D == vector.None:
		return vectorToScalar
	case in.Reduces():
		return vectorReduce
	case op == vector.Gather && !in.FromX && !in.FromImmediate:
		return vectorGather
	case op == vector.Compress:
		return vectorCompress
	case op == vector.Div || op == vector.Rem || op == vector.ReverseDiv || op == vector.Sqrt:
		if in.Has(vector.Float) {
			return vectorFloatDivide
		}
		return vectorDivide
	}
	return arithmeticClass(in, t)
}

func arithmeticClass(in *vector.Inst, t vector.Type) class {
	switch in.Op {
	case vector.Mul, vector.MulHigh, vector.MulAccumulate, vector.MulAdd, vector.FractionalMul:
		if in.Has(vector.Float) {
			return vectorFloat
		} else if t.Width() == vector.W64 {
			return vectorMultiply64
		}
		return vectorMultiply
	case vector.Add, vector.Sub, vector.ReverseSub, vector.Min, vector.Max, vector.SignInject, vector.SignNegate, vector.SignXor,
		vector.SaturatingAdd, vector.SaturatingSub, vector.AveragingAdd, vector.AveragingSub:
		if in.Has(vector.Float) {
			return vectorFloat
		} else if in.Masked { // which is a merge too
			return vectorLogic
		}
		return vectorAdd
	case vector.And, vector.Or, vector.Xor, vector.AndNot, vector.OrNot, vector.Nand, vector.Nor, vector.Xnor, vector.Merge, vector.MoveWhole:
		return vectorLogic
	case vector.SlideUp, vector.SlideDown, vector.SlideOneUp, vector.SlideOneDown, vector.Gather: // of one element
		return vectorSlide
	case vector.Equal, vector.NotEqual, vector.Less, vector.LessOrEqual, vector.Greater, vector.GreaterOrEqual:
		return vectorCompare
	case vector.Extend, vector.AddCarry, vector.SubBorrow, vector.Index, vector.Iota:
		return vectorExtend
	}
	return vectorShift
}
