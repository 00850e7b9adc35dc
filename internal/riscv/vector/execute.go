package vector

import "rookery/internal/riscv/softfloat"

// A step is one instruction on its way through its elements.
type step struct {
	*Unit
	in *Inst
	*Operands
	scalar uint64 // operand b, if it is in no vector register
	env    *softfloat.Env
}

// Execute does an instruction that uses no memory, from Start on. scalar is the register that Vs1 names, if it names
// one. It returns the result of an instruction that writes no vector register.
func (u *Unit) Execute(in *Inst, o *Operands, scalar uint64, env *softfloat.Env) (result uint64) {
	s := step{u, in, o, scalar, env}
	if in.FromImmediate {
		s.scalar = uint64(in.Immediate)
	} else if in.FromF {
		s.scalar = o.B.Width.format().Unbox(scalar)
	}
	switch {
	case in.Op >= FirstCrossing:
		result = s.cross()
	case in.Reduces():
		s.reduce()
	default:
		s.each()
	}
	u.Start = 0
	return result
}

func (w Width) format() softfloat.Format { return softfloat.Format(w) }

func (s *step) a(i int) uint64 { return s.A.Width.extend(s.Get(s.A, i), s.in.Has(SignedA)) }

func (s *step) b(i int) uint64 {
	b := s.scalar
	if s.B.Count > 0 {
		b = s.Get(s.B, i)
	}
	return s.B.Width.extend(b, s.in.Has(SignedB))
}

// each does an operation whose elements have nothing to do with each other.
func (s *step) each() {
	in, float := s.in, s.in.Has(Float) && s.in.Op != Merge
	for i := int(s.Start); i < int(s.Length); i++ {
		switch active := s.Active(in, i); {
		case !active && !in.Has(MaskIsData):
		case float:
			s.set(s.D, i, s.float(s.a(i), s.b(i), i))
		default:
			s.set(s.D, i, s.integer(s.a(i), s.b(i), i, active))
		}
	}
}

func (s *step) reduce() {
	if s.Length == 0 {
		return
	}
	total := s.b(0)
	for i := range int(s.Length) {
		switch {
		case !s.Active(s.in, i):
		case s.in.Has(Float):
			total = s.float(s.a(i), total, i)
		default:
			total = s.integer(s.a(i), total, i, true)
		}
	}
	s.set(s.D, 0, total)
}

// cross does the operations that move data between elements.
func (s *step) cross() uint64 {
	start, length := int(s.Start), int(s.Length)
	switch s.in.Op {
	case MoveWhole:
		if size := int(s.in.Fields)*s.Size - start<<s.D.Width; size > 0 {
			copy(s.At(s.D, start)[:size], s.At(s.A, start))
		}
	case ToScalar:
		if s.in.Has(FloatA) {
			return s.Get(s.A, 0) | s.A.Width.format().Box()
		}
		return s.A.Width.extend(s.Get(s.A, 0), true)
	case FromScalar:
		if start < length {
			s.set(s.D, 0, s.scalar)
		}
	case Compress:
		kept := 0
		for i := range length {
			if s.Get(s.B, i) != 0 {
				s.set(s.D, kept, s.Get(s.A, i))
				kept++
			}
		}
	case Gather, SlideUp, SlideDown, SlideOneUp, SlideOneDown:
		for i := start; i < length; i++ {
			if s.Active(s.in, i) {
				s.set(s.D, i, s.permute(uint64(i)))
			}
		}
	default:
		return s.scanMask()
	}
	return 0
}

// permute returns element i of a gather or a slide.
func (s *step) permute(i uint64) uint64 {
	from, elements := s.scalar, uint64(s.Type.Elements(s.Size))
	switch op := s.in.Op; {
	case op == SlideOneUp && i == 0, op == SlideOneDown && i == s.Length-1:
		return s.scalar
	case op == SlideOneUp:
		from = i - 1
	case op == SlideOneDown:
		from = i + 1
	case op == SlideUp && i < s.scalar:
		return s.Get(s.D, int(i))
	case op == SlideUp:
		from = i - s.scalar
	case op == SlideDown:
		from = i + min(s.scalar, elements)
	case s.B.Count > 0:
		from = s.Get(s.B, int(i))
	}
	if from >= elements {
		return 0
	}
	return s.Get(s.A, int(from))
}

// scanMask does the operations that depend on how many active bits of a mask have been set so far.
func (s *step) scanMask() (seen uint64) {
	for i := range int(s.Length) {
		if !s.Active(s.in, i) {
			continue
		}
		here := s.Get(s.A, i)
		switch s.in.Op {
		case FindFirst:
			if here != 0 {
				return uint64(i)
			}
		case BeforeFirst:
			s.set(s.D, i, bit(seen+here == 0))
		case OnlyFirst:
			s.set(s.D, i, bit(seen == 0)&here)
		case IncludingFirst:
			s.set(s.D, i, bit(seen == 0))
		case Iota:
			s.set(s.D, i, seen)
		}
		seen += here
	}
	if s.in.Op == FindFirst {
		return ^uint64(0)
	}
	return seen
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}
