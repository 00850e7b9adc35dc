package vector

// A Group is the registers that hold one operand.
type Group struct {
	First, Count uint8 // Count is 0 if the instruction has no such operand
	Width        Width
	fraction     bool // it fills only a part of its register
}

// Operands are an instruction's groups under one type. For a segment, D is that of the first field.
type Operands struct{ D, A, B Group }

// Field returns the group of a later field of a segment.
func (g Group) Field(i int) Group {
	g.First += uint8(i) * g.Count
	return g
}

func (g Group) overlaps(other Group) bool {
	return g.Count > 0 && other.Count > 0 && g.First < other.First+other.Count && other.First < g.First+g.Count
}

// Operands returns the instruction's groups, or false if it is illegal under a type.
func (in *Inst) Operands(t Type) (o Operands, ok bool) {
	if in.Op == WholeRegisters {
		return Operands{D: Group{First: in.Vd, Count: in.Fields, Width: in.Width}}, true
	} else if !t.Valid() {
		return o, false
	} else if in.Op == MoveWhole {
		return Operands{D: Group{First: in.Vd, Count: in.Fields, Width: t.Width()}, A: Group{First: in.Vs2, Count: in.Fields, Width: t.Width()}}, true
	}
	ok = true
	group := func(shape Shape, first uint8, float Traits) Group {
		g, fits := in.group(shape, first, t)
		ok = ok && fits && (shape == None || !in.Has(float) || g.Width > W8)
		return g
	}
	o.D, o.A = group(in.D, in.Vd, FloatD), group(in.A, in.Vs2, FloatA)
	if in.FromX || in.FromF || in.FromImmediate {
		o.B.Width = t.Width()
		ok = ok && (!in.FromF || o.B.Width > W8)
	} else {
		o.B = group(in.B, in.Vs1, FloatB)
	}
	return o, ok && in.allowsOverlaps(o) && !in.readsTwoWidths(o)
}

func (in *Inst) group(shape Shape, first uint8, t Type) (_ Group, fits bool) {
	width := t.Width()
	switch shape {
	case None:
		return Group{}, true
	case Mask:
		return Group{First: first, Count: 1, Width: Bit}, true
	case First, WideFirst:
		width += Width(shape - First)
		return Group{First: first, Count: 1, Width: width}, width <= W64
	case Wide:
		width++
	case Half, Quarter, Eighth:
		width -= Width(shape-Half) + 1
	case Index16:
		width = W16
	case Encoded:
		width = in.Width
	}
	multiplier := t.Multiplier() + int(width-t.Width())
	g := Group{first, 1 << max(multiplier, 0), width, multiplier < 0}
	return g, W8 <= width && width <= W64 && multiplier <= 3 && first%g.Count == 0
}

// allowsOverlaps applies the manual's rules on groups that share registers. They see to it that no source element is
// overwritten before it is used, if elements are taken in ascending order.
func (in *Inst) allowsOverlaps(o Operands) bool {
	d := o.D
	if d.Count *= in.Fields; int(o.D.Count)*int(in.Fields) > 8 || d.First+d.Count > 32 {
		return false
	}
	if in.Has(Stores) || in.D == First || in.D == WideFirst {
		return true
	}
	if in.Masked && d.Count > 0 && d.First == 0 && (in.D != Mask || in.Has(Apart)) {
		return false
	}
	for _, source := range [...]Group{o.A, o.B} {
		switch {
		case !d.overlaps(source):
		case in.Has(Apart) || in.Fields > 1:
			return false
		case d.Width < source.Width && d.First != source.First:
			return false
		case d.Width > source.Width && (source.fraction || d.First+d.Count != source.First+source.Count):
			return false
		}
	}
	return true
}

// readsTwoWidths reports whether a register is a source of elements of two widths, which is reserved. Where qemu-user
// lets that pass, so does this: in a reduction, a comparison or a compression, for the carry of a sum, and in the data of a store that is not indexed.
func (in *Inst) readsTwoWidths(o Operands) bool {
	if in.Reduces() || in.D == Mask || in.Op == Compress {
		return false
	}
	sources := [...]Group{o.A, o.B, {}, {}}
	if in.Masked && in.Op != AddCarry && in.Op != SubBorrow {
		sources[2] = Group{Count: 1, Width: Bit}
	}
	if in.Op == MulAccumulate || in.Op == Indexed && in.Has(Stores) {
		sources[3] = o.D
		sources[3].Count *= in.Fields
	}
	for i, a := range sources {
		for _, b := range sources[:i] {
			if a.Width != b.Width && a.overlaps(b) {
				return true
			}
		}
	}
	return false
}

// UsesHalves reports whether an instruction has floating-point operands of 16 bits.
func (in *Inst) UsesHalves(o Operands) bool {
	return in.Has(FloatD) && o.D.Width == W16 || in.Has(FloatA) && o.A.Width == W16 || in.Has(FloatB) && o.B.Width == W16
}

// OnlyConvertsFloats reports whether Zvfhmin has the instruction.
func (in *Inst) OnlyConvertsFloats() bool { return in.Op == Convert && in.Traits == Float }
