package vector

// Quirks are choices that the manual leaves to a core, and that show up a program which counts on the usual ones.
// They are off because an instruction that fills elements is interpreted. Turn them on to test a vectorizer. See journal/drop-in.md.
type Quirks uint8

// The quirks.
const (
	// TailOnes fills an agnostic tail with ones, and MaskedOnes the agnostic elements that a mask leaves out.
	TailOnes Quirks = 1 << iota
	MaskedOnes
	// HalfLength gives a vl of half the length that is asked for, if that is between VLMAX and twice as much.
	HalfLength
)

const tailAgnostic, maskAgnostic Type = 1 << 6, 1 << 7

// Length is vl, where a program asks for one and VLMAX is most.
func (q Quirks) Length(wanted, most uint64) uint64 {
	if q&HalfLength != 0 && wanted > most {
		wanted -= wanted / 2
	}
	return min(wanted, most)
}

// Fills returns those of some quirks by which the instruction may fill elements.
func (in *Inst) Fills(q Quirks) Quirks {
	switch {
	case in.D == None || in.Has(Stores) || in.Op == MoveWhole || in.Op == WholeRegisters:
		return 0
	case in.Op == FromScalar: // as under qemu-user
		return 0
	case !in.Masked || in.Has(MaskIsData) || in.Reduces():
		return q & TailOnes
	}
	return q & (TailOnes | MaskedOnes)
}

// AlwaysHasTail reports whether its result may leave a part of its registers over, even if vl is VLMAX.
func (in *Inst) AlwaysHasTail(o *Operands) bool {
	return o.D.fraction || in.D == Mask || in.D == First || in.D == WideFirst || in.Op == Compress || in.Op == UntilFault
}

// A Filling is what an instruction must remember in order to fill its agnostic elements, since it may overwrite its mask.
type Filling struct {
	start int
	mask  [MaxSize]byte
}

// BeginFilling comes before an instruction that Fills.
func (u *Unit) BeginFilling() Filling { return Filling{int(u.Start), [MaxSize]byte(u.File[:])} }

// Fill comes after it, also if it has trapped at Start.
func (u *Unit) Fill(in *Inst, o *Operands, f *Filling) {
	quirks, first, end := in.Fills(u.Quirks), uint64(f.start), u.Length
	if u.Start != 0 {
		quirks, end = quirks&^TailOnes, u.Start
	}
	if in.Op == MaskBytes {
		first, end = 8*first, (end+7)&^7
	}
	if first >= end {
		return
	}
	tail := int(end)
	switch {
	case in.D == First || in.D == WideFirst:
		tail = 1
	case in.Op == Compress:
		tail = 0
		for i := range int(end) {
			tail += int(u.Get(o.B, i))
		}
	}
	for field := range int(in.Fields) {
		d := o.D.Field(field)
		for i := f.start; i < int(end) && quirks&MaskedOnes != 0 && u.Type&maskAgnostic != 0; i++ {
			if f.mask[i/8]>>(i%8)&1 == 0 {
				u.set(d, i, ^uint64(0))
			}
		}
		if quirks&TailOnes != 0 && (u.Type&tailAgnostic != 0 || d.Width == Bit) {
			u.fillFrom(d, tail)
		}
	}
}

// Spare keeps the elements below an offset as they are, which a slide upwards must.
func (f *Filling) Spare(offset uint64) {
	for i := range min(offset, 8*MaxSize) {
		f.mask[i/8] |= 1 << (i % 8)
	}
}

func (u *Unit) fillFrom(g Group, element int) {
	bit := element * g.Width.Bits()
	rest := u.File[int(g.First)*u.Size+bit/8 : int(g.First+g.Count)*u.Size]
	for i := range rest {
		rest[i] |= 0xff << (bit % 8)
		bit = 0
	}
}
