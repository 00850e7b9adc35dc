package riscv

import (
	"rookery/internal/riscv/softfloat"
	"rookery/internal/riscv/vector"
)

// A thread has vector registers only once it has needed them. Until then every vector instruction is Missing, even on a
// core that has V, and the kernel makes the registers. So no other thread saves, sends or copies any.

// RunWithVectors is Run for a thread that may have vector registers, which must be of this core's length.
func (c *Core) RunWithVectors(v *View, r *Registers, vectors *vector.Registers, budget uint64) (executed uint64, trap Trap) {
	if vectors == nil {
		return c.Run(v, r, budget)
	}
	if v.space == nil {
		c.attach(v)
	}
	s := v.space
	s.loadVectors(vectors)
	executed, trap = c.Run(v, r, budget)
	s.unloadVectors(vectors)
	return executed, trap
}

func (s *space) loadVectors(vectors *vector.Registers) {
	s.state.Vector.Load(vectors)
	s.state.Vector.Quirks = s.core.extensions.Quirks()
	s.state.describeVectors()
}

func (s *space) unloadVectors(vectors *vector.Registers) {
	s.state.Vector.Unload(vectors)
	s.state.Shapes, s.stall.resume = Shapes{}, 0 // the code at a stall may count on the type
}

// Shapes tell generated code, in one comparison, whether it fits the vector registers. Each says more than the one before.
// All are 0 if the thread has no registers or vstart is set, and all but the first if vill is.
type Shapes [3]uint32

// The indices of Shapes.
const (
	SizeShape  = iota // the length of a register
	RatioShape        // and VLMAX
	WholeShape        // and the width of an element
)

// ShapesOf returns the shapes of a valid type, with registers of size bytes.
func ShapesOf(t vector.Type, size int) Shapes {
	ratio := uint32(size | t.Elements(size)<<8)
	return Shapes{uint32(size), ratio, ratio | uint32(t.Width())<<24}
}

// describeVectors brings Shapes and Body up to date.
func (s *State) describeVectors() {
	switch u := &s.Vector; {
	case u.Start != 0:
		s.Shapes = Shapes{}
	case u.Type == vector.Illegal:
		s.Shapes = Shapes{SizeShape: uint32(u.Size)}
	default:
		s.Shapes = ShapesOf(u.Type, u.Size)
		for first := 0; first < u.Type.Elements(u.Size); first += 64 {
			s.Body[first/64] = 1<<max(int(u.Length)-first, 0) - 1
		}
	}
}

// stepVector does the instruction at which generated code has stopped, if that is a vector instruction, and reports whether
// it was. Generated code can go on straight after one, and the interpreter is slow with those that usually follow.
func (c *Core) stepVector(s *space) (was bool, _ Trap) {
	r := &s.state.Registers
	word, _, _ := s.fetch(r.PC)
	in := c.memo.Decode(word)
	if !in.Op.IsVector() {
		return false, Trap{}
	}
	trap := c.execute(s, r, *in)
	if r.X[0] = 0; trap.Cause == noTrap {
		r.PC += 4
	}
	return true, trap
}

// The vector extension's control and status registers.
const (
	CSRVectorStart     = 0x008
	CSRVectorSaturated = 0x009
	CSRVectorRound     = 0x00a
	CSRVectorStatus    = 0x00f
	CSRVectorLength    = 0xc20
	CSRVectorType      = 0xc21
	CSRVectorSize      = 0xc22
)

func isVectorCSR(number int32) bool {
	return CSRVectorStart <= number && number <= CSRVectorRound || number == CSRVectorStatus || CSRVectorLength <= number && number <= CSRVectorSize
}

// decodeVector leaves the whole instruction in Imm, for package vector.
func decodeVector(w uint32) Inst {
	in := Inst{Rd: uint8(w >> 7 & 31), Rs1: uint8(w >> 15 & 31), Rs2: uint8(w >> 20 & 31), Imm: int32(w)}
	if w&0x707f == 0x7000|vector.OpcodeCompute {
		switch {
		case w>>31 == 0:
			return Inst{VSETVLI, in.Rd, in.Rs1, 0, int32(w >> 20)}
		case w>>30 == 3:
			return Inst{VSETIVLI, in.Rd, 0, 0, int32(w>>20&0x3ff) | int32(in.Rs1)<<vectorLengthShift}
		case w>>25 == 0x40:
			return Inst{VSETVL, in.Rd, in.Rs1, in.Rs2, 0}
		}
		return Inst{}
	}
	v, ok := vector.Decode(w)
	switch {
	case !ok:
		return Inst{}
	case v.Op >= vector.UnitStride && v.Has(vector.Stores):
		in.Op = VSTORE
	case v.Op >= vector.UnitStride:
		in.Op = VLOAD
	case v.Has(vector.InZvbb):
		in.Op = VZVBB
	case v.Has(vector.InZvkb):
		in.Op = VZVKB
	default:
		in.Op = VCOMPUTE
	}
	in.Rd *= uint8(bit(v.WritesX()))
	in.Rs1 *= uint8(bit(v.FromX))
	in.Rs2 *= uint8(bit(v.Op == vector.Strided))
	return in
}

const vectorLengthShift = 16

// VectorType returns the type that VSETVLI or VSETIVLI asks for, and the second's length.
func (in Inst) VectorType() (_ vector.Type, length uint64) {
	return vector.Type(uint16(in.Imm)), uint64(in.Imm >> vectorLengthShift)
}

// HalfNeeds returns the extension that an instruction needs because of the width of its operands, if any.
func HalfNeeds(in *vector.Inst, o vector.Operands) Extensions {
	switch {
	case !in.UsesHalves(o):
		return 0
	case in.OnlyConvertsFloats():
		return Zvfhmin
	}
	return Zvfh
}

func (c *Core) executeVector(s *space, r *Registers, in Inst) Trap {
	u := &s.state.Vector
	if u.Size == 0 {
		return MissingTrap(in.Op.Needs())
	}
	var trap Trap
	before := u.Control
	switch {
	case in.Op == VCSR:
		trap = executeVectorCSR(u, r, in)
	case in.Op <= VSETVL:
		configure(u, r, in)
	default:
		trap = c.executeOnElements(s, r, in)
	}
	if u.Control != before {
		s.state.describeVectors()
	}
	return trap
}

// A vectorMemo remembers instructions by their bits and a type, as DecodeMemo does. No word is 0.
type vectorMemo [1 << vectorMemoBits]preparedVector

const vectorMemoBits = 9

type preparedVector struct {
	word  uint32
	vtype vector.Type
	vector.Inst
	operands vector.Operands
	legal    bool
	needs    Extensions
}

func (c *Core) prepareVector(word uint32, t vector.Type) *preparedVector {
	if c.vectorMemo == nil {
		c.vectorMemo = new(vectorMemo)
	}
	p := &c.vectorMemo[(word+uint32(t))*scatter>>(32-vectorMemoBits)]
	if p.word != word || p.vtype != t {
		p.word, p.vtype = word, t
		p.Inst, _ = vector.Decode(word)
		p.operands, p.legal = p.Operands(t)
		p.needs = HalfNeeds(&p.Inst, p.operands)
	}
	return p
}

func (c *Core) executeOnElements(s *space, r *Registers, in Inst) Trap {
	u := &s.state.Vector
	v := c.prepareVector(uint32(in.Imm), u.Type)
	env := softfloat.Env{Round: uint8(r.FCSR >> roundShift & 7)}
	if !v.legal || v.Has(vector.FromZero) && u.Start != 0 || v.Has(vector.Float) && env.Round > softfloat.NearestAway {
		return Trap{Cause: Illegal}
	}
	if v.needs&^c.extensions != 0 {
		return MissingTrap(V | v.needs)
	}
	if u.Quirks == 0 || v.Fills(u.Quirks) == 0 {
		return s.doVector(v, r, in, env)
	}
	filling := u.BeginFilling()
	if v.Op == vector.SlideUp && v.FromX {
		filling.Spare(r.X[in.Rs1])
	} else if v.Op == vector.SlideUp {
		filling.Spare(uint64(v.Immediate))
	}
	trap := s.doVector(v, r, in, env)
	if trap.Cause == noTrap || u.Start != 0 {
		u.Fill(&v.Inst, &v.operands, &filling)
	}
	return trap
}

// doVector does an instruction that is legal, and that the core has.
func (s *space) doVector(v *preparedVector, r *Registers, in Inst, env softfloat.Env) Trap {
	u := &s.state.Vector
	if in.Op == VLOAD || in.Op == VSTORE {
		trap := s.accessVector(&v.Inst, &v.operands, r.X[in.Rs1], r.X[in.Rs2])
		if trap.Cause == noTrap {
			u.Work += uint64(v.Cost(u.Type, u.Size))
		}
		return trap
	}
	u.Work += uint64(v.Cost(u.Type, u.Size))
	scalar := r.X[in.Rs1]
	if v.FromF {
		scalar = r.F[v.Vs1]
	}
	if result := u.Execute(&v.Inst, &v.operands, scalar, &env); v.WritesX() {
		r.X[in.Rd] = result
	} else if v.D == vector.None {
		r.F[v.Vd] = result
	}
	r.FCSR |= uint32(env.Flags)
	return Trap{}
}

func configure(u *vector.Unit, r *Registers, in Inst) {
	t, wanted := in.VectorType()
	if in.Op == VSETVL {
		t = vector.Type(r.X[in.Rs2])
	}
	switch {
	case in.Op == VSETIVLI:
	case in.Rs1 != 0:
		wanted = r.X[in.Rs1]
	case in.Rd != 0:
		wanted = ^uint64(0)
	default:
		wanted = u.Length
	}
	if t.Valid() {
		wanted = u.Quirks.Length(wanted, uint64(t.Elements(u.Size)))
	}
	u.Configure(t, wanted, u.Size)
	r.X[in.Rd] = u.Length
}

// VectorCSR returns a VCSR as the access to a register that it stands for.
func (in Inst) VectorCSR() Inst {
	return Inst{csrOps[in.Imm>>12&7], in.Rd, in.Rs1, 0, int32(uint32(in.Imm) >> 20)}
}

func executeVectorCSR(u *vector.Unit, r *Registers, in Inst) Trap {
	in = in.VectorCSR()
	register, shift, mask := &u.Status, 0, uint64(7)
	switch in.Imm {
	case CSRVectorStart:
		register, mask = &u.Start, uint64(8*u.Size-1)
	case CSRVectorSaturated:
		mask = 1
	case CSRVectorRound:
		shift, mask = 1, 3
	case CSRVectorLength, CSRVectorType, CSRVectorSize:
		if in.WritesCSR() {
			return Trap{Cause: Illegal}
		}
		r.X[in.Rd] = [...]uint64{u.Length, uint64(u.Type), uint64(u.Size)}[in.Imm-CSRVectorLength]
		return Trap{}
	}
	old := *register >> shift & mask
	*register = *register&^(mask<<shift) | updateCSR(r, in, old)&mask<<shift
	r.X[in.Rd] = old
	return Trap{}
}
