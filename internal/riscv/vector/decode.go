package vector

// A row is a kind of instruction, with its code and the set of its forms.
type row struct {
	code  uint8
	forms uint8
	Kind
}

const (
	vv, vx, vi = 1 << ivv, 1 << ivx, 1 << ivi
	mv, mx     = 1 << mvv, 1 << mvx
	fv, ff     = 1 << fvv, 1 << fvf
)

func plain(op Op, t Traits) Kind     { return Kind{op, Same, Same, Same, t} }
func widening(op Op, t Traits) Kind  { return Kind{op, Wide, Same, Same, t} }
func ontoWide(op Op, t Traits) Kind  { return Kind{op, Wide, Wide, Same, t} }
func narrowing(op Op, t Traits) Kind { return Kind{op, Same, Wide, Same, t | UnsignedImmediate} }
func comparing(op Op, t Traits) Kind { return Kind{op, Mask, Same, Same, t} }
func reducing(op Op, t Traits) Kind  { return Kind{op, First, Same, First, t | FromZero} }
func summing(t Traits) Kind          { return Kind{Add, WideFirst, Same, WideFirst, t | FromZero} }
func logical(op Op) Kind             { return Kind{op, Mask, Mask, Mask, NeverMasked} }
func unary(op Op, t Traits) Kind     { return Kind{op, Same, Same, None, t} }

// rows are those that funct6 alone names.
var rows = []row{
	{0x00, vv | vx | vi, plain(Add, 0)},
	{0x01, vv | vx, plain(AndNot, InZvkb)},
	{0x02, vv | vx, plain(Sub, 0)},
	{0x03, vx | vi, plain(ReverseSub, 0)},
	{0x04, vv | vx, plain(Min, 0)},
	{0x05, vv | vx, plain(Min, Signed)},
	{0x06, vv | vx, plain(Max, 0)},
	{0x07, vv | vx, plain(Max, Signed)},
	{0x09, vv | vx | vi, plain(And, 0)},
	{0x0a, vv | vx | vi, plain(Or, 0)},
	{0x0b, vv | vx | vi, plain(Xor, 0)},
	{0x0c, vv | vx | vi, plain(Gather, Apart|UnsignedImmediate)},
	{0x0e, vv, Kind{Gather, Same, Same, Index16, Apart}},
	{0x0e, vx | vi, plain(SlideUp, Apart|UnsignedImmediate)},
	{0x0f, vx | vi, plain(SlideDown, UnsignedImmediate)},
	{0x10, vv | vx | vi, plain(AddCarry, MaskIsData|OnlyMasked)},
	{0x11, vv | vx | vi, comparing(AddCarry, MaskIsData)},
	{0x12, vv | vx, plain(SubBorrow, MaskIsData|OnlyMasked)},
	{0x13, vv | vx, comparing(SubBorrow, MaskIsData)},
	{0x14, vv | vx | vi, plain(RotateRight, InZvkb|UnsignedImmediate)},
	{0x15, vi, plain(RotateRight, InZvkb|UnsignedImmediate)}, // by 32 more
	{0x15, vv | vx, plain(RotateLeft, InZvkb)},
	{0x17, vv | vx | vi, plain(Merge, MaskIsData)},
	{0x18, vv | vx | vi, comparing(Equal, 0)},
	{0x19, vv | vx | vi, comparing(NotEqual, 0)},
	{0x1a, vv | vx, comparing(Less, 0)},
	{0x1b, vv | vx, comparing(Less, Signed)},
	{0x1c, vv | vx | vi, comparing(LessOrEqual, 0)},
	{0x1d, vv | vx | vi, comparing(LessOrEqual, Signed)},
	{0x1e, vx | vi, comparing(Greater, 0)},
	{0x1f, vx | vi, comparing(Greater, Signed)},
	{0x20, vv | vx | vi, plain(SaturatingAdd, 0)},
	{0x21, vv | vx | vi, plain(SaturatingAdd, Signed)},
	{0x22, vv | vx, plain(SaturatingSub, 0)},
	{0x23, vv | vx, plain(SaturatingSub, Signed)},
	{0x25, vv | vx | vi, plain(ShiftLeft, UnsignedImmediate)},
	{0x27, vv | vx, plain(FractionalMul, Signed)},
	{0x27, vi, Kind{MoveWhole, Same, Same, None, NeverMasked | UnsignedImmediate}},
	{0x28, vv | vx | vi, plain(ShiftRight, UnsignedImmediate)},
	{0x29, vv | vx | vi, plain(ShiftRight, SignedA|UnsignedImmediate)},
	{0x2a, vv | vx | vi, plain(ScalingShift, UnsignedImmediate)},
	{0x2b, vv | vx | vi, plain(ScalingShift, SignedA|UnsignedImmediate)},
	{0x2c, vv | vx | vi, narrowing(ShiftRight, 0)},
	{0x2d, vv | vx | vi, narrowing(ShiftRight, SignedA)},
	{0x2e, vv | vx | vi, narrowing(ScalingShift, 0)},
	{0x2f, vv | vx | vi, narrowing(ScalingShift, SignedA)},
	{0x30, vv, summing(0)},
	{0x31, vv, summing(Signed)},
	{0x35, vv | vx | vi, widening(ShiftLeft, InZvbb|UnsignedImmediate)},

	{0x00, mv, reducing(Add, 0)},
	{0x01, mv, reducing(And, 0)},
	{0x02, mv, reducing(Or, 0)},
	{0x03, mv, reducing(Xor, 0)},
	{0x04, mv, reducing(Min, 0)},
	{0x05, mv, reducing(Min, Signed)},
	{0x06, mv, reducing(Max, 0)},
	{0x07, mv, reducing(Max, Signed)},
	{0x08, mv | mx, plain(AveragingAdd, 0)},
	{0x09, mv | mx, plain(AveragingAdd, Signed)},
	{0x0a, mv | mx, plain(AveragingSub, 0)},
	{0x0b, mv | mx, plain(AveragingSub, Signed)},
	{0x0e, mx, plain(SlideOneUp, Apart)},
	{0x0f, mx, plain(SlideOneDown, 0)},
	{0x10, mx, Kind{FromScalar, First, None, Same, NeverMasked}},
	{0x17, mv, Kind{Compress, Same, Same, Mask, Apart | NeverMasked | FromZero}},
	{0x18, mv, logical(AndNot)},
	{0x19, mv, logical(And)},
	{0x1a, mv, logical(Or)},
	{0x1b, mv, logical(Xor)},
	{0x1c, mv, logical(OrNot)},
	{0x1d, mv, logical(Nand)},
	{0x1e, mv, logical(Nor)},
	{0x1f, mv, logical(Xnor)},
	{0x20, mv | mx, plain(Div, 0)},
	{0x21, mv | mx, plain(Div, Signed)},
	{0x22, mv | mx, plain(Rem, 0)},
	{0x23, mv | mx, plain(Rem, Signed)},
	{0x24, mv | mx, plain(MulHigh, 0)},
	{0x25, mv | mx, plain(Mul, 0)},
	{0x26, mv | mx, plain(MulHigh, SignedA)},
	{0x27, mv | mx, plain(MulHigh, Signed)},
	{0x29, mv | mx, plain(MulAdd, 0)},
	{0x2b, mv | mx, plain(MulAdd, NegateProduct)},
	{0x2d, mv | mx, plain(MulAccumulate, 0)},
	{0x2f, mv | mx, plain(MulAccumulate, NegateProduct)},
	{0x30, mv | mx, widening(Add, 0)},
	{0x31, mv | mx, widening(Add, Signed)},
	{0x32, mv | mx, widening(Sub, 0)},
	{0x33, mv | mx, widening(Sub, Signed)},
	{0x34, mv | mx, ontoWide(Add, 0)},
	{0x35, mv | mx, ontoWide(Add, Signed)},
	{0x36, mv | mx, ontoWide(Sub, 0)},
	{0x37, mv | mx, ontoWide(Sub, Signed)},
	{0x38, mv | mx, widening(Mul, 0)},
	{0x3a, mv | mx, widening(Mul, SignedA)},
	{0x3b, mv | mx, widening(Mul, Signed)},
	{0x3c, mv | mx, widening(MulAccumulate, 0)},
	{0x3d, mv | mx, widening(MulAccumulate, Signed)},
	{0x3e, mx, widening(MulAccumulate, SignedA)},
	{0x3f, mv | mx, widening(MulAccumulate, SignedB)},

	{0x00, fv | ff, plain(Add, Float)},
	{0x01, fv, reducing(Add, Float)},
	{0x02, fv | ff, plain(Sub, Float)},
	{0x03, fv, reducing(Add, Float)},
	{0x04, fv | ff, plain(Min, Float)},
	{0x05, fv, reducing(Min, Float)},
	{0x06, fv | ff, plain(Max, Float)},
	{0x07, fv, reducing(Max, Float)},
	{0x08, fv | ff, plain(SignInject, Float)},
	{0x09, fv | ff, plain(SignNegate, Float)},
	{0x0a, fv | ff, plain(SignXor, Float)},
	{0x0e, ff, plain(SlideOneUp, Float|Apart)},
	{0x0f, ff, plain(SlideOneDown, Float)},
	{0x10, ff, Kind{FromScalar, First, None, Same, Float | NeverMasked}},
	{0x17, ff, plain(Merge, Float|MaskIsData)},
	{0x18, fv | ff, comparing(Equal, FloatA|FloatB)},
	{0x19, fv | ff, comparing(LessOrEqual, FloatA|FloatB)},
	{0x1b, fv | ff, comparing(Less, FloatA|FloatB)},
	{0x1c, fv | ff, comparing(NotEqual, FloatA|FloatB)},
	{0x1d, ff, comparing(Greater, FloatA|FloatB)},
	{0x1f, ff, comparing(GreaterOrEqual, FloatA|FloatB)},
	{0x20, fv | ff, plain(Div, Float)},
	{0x21, ff, plain(ReverseDiv, Float)},
	{0x24, fv | ff, plain(Mul, Float)},
	{0x27, ff, plain(ReverseSub, Float)},
	{0x28, fv | ff, plain(MulAdd, Float)},
	{0x29, fv | ff, plain(MulAdd, Float|NegateProduct|NegateAddend)},
	{0x2a, fv | ff, plain(MulAdd, Float|NegateAddend)},
	{0x2b, fv | ff, plain(MulAdd, Float|NegateProduct)},
	{0x2c, fv | ff, plain(MulAccumulate, Float)},
	{0x2d, fv | ff, plain(MulAccumulate, Float|NegateProduct|NegateAddend)},
	{0x2e, fv | ff, plain(MulAccumulate, Float|NegateAddend)},
	{0x2f, fv | ff, plain(MulAccumulate, Float|NegateProduct)},
	{0x30, fv | ff, widening(Add, Float)},
	{0x31, fv, summing(Float)},
	{0x32, fv | ff, widening(Sub, Float)},
	{0x33, fv, summing(Float)},
	{0x34, fv | ff, ontoWide(Add, Float)},
	{0x36, fv | ff, ontoWide(Sub, Float)},
	{0x38, fv | ff, widening(Mul, Float)},
	{0x3c, fv | ff, widening(MulAccumulate, Float)},
	{0x3d, fv | ff, widening(MulAccumulate, Float|NegateProduct|NegateAddend)},
	{0x3e, fv | ff, widening(MulAccumulate, Float|NegateAddend)},
	{0x3f, fv | ff, widening(MulAccumulate, Float|NegateProduct)},
}

// unaryRows are those that the field of vs1 tells apart, by funct6. Their code is that field.
var unaryRows = map[uint8][]row{
	0x10: {
		{0x00, mv, Kind{ToScalar, None, First, None, NeverMasked}},
		{0x10, mv, Kind{CountMask, None, Mask, None, FromZero}},
		{0x11, mv, Kind{FindFirst, None, Mask, None, FromZero}},
		{0x00, fv, Kind{ToScalar, None, First, None, FloatA | NeverMasked}},
	},
	0x12: append(conversions(), []row{
		{0x02, mv, Kind{Extend, Same, Eighth, None, 0}},
		{0x03, mv, Kind{Extend, Same, Eighth, None, SignedA}},
		{0x04, mv, Kind{Extend, Same, Quarter, None, 0}},
		{0x05, mv, Kind{Extend, Same, Quarter, None, SignedA}},
		{0x06, mv, Kind{Extend, Same, Half, None, 0}},
		{0x07, mv, Kind{Extend, Same, Half, None, SignedA}},
		{0x08, mv, unary(ReverseBitsOfBytes, InZvkb)},
		{0x09, mv, unary(ReverseBytes, InZvkb)},
		{0x0a, mv, unary(ReverseBits, InZvbb)},
		{0x0c, mv, unary(LeadingZeros, InZvbb)},
		{0x0d, mv, unary(TrailingZeros, InZvbb)},
		{0x0e, mv, unary(CountOnes, InZvbb)},
	}...),
	0x13: {
		{0x00, fv, unary(Sqrt, Float)},
		{0x04, fv, unary(EstimateRootReciprocal, Float)},
		{0x05, fv, unary(EstimateReciprocal, Float)},
		{0x10, fv, unary(Classify, Float)},
	},
	0x14: {
		{0x01, mv, Kind{BeforeFirst, Mask, Mask, None, Apart | FromZero}},
		{0x02, mv, Kind{OnlyFirst, Mask, Mask, None, Apart | FromZero}},
		{0x03, mv, Kind{IncludingFirst, Mask, Mask, None, Apart | FromZero}},
		{0x10, mv, Kind{Iota, Same, Mask, None, Apart | FromZero}},
		{0x11, mv, Kind{Index, Same, None, None, 0}},
	},
}

// conversions come in three sets of eight: of one width, widening and narrowing.
func conversions() (all []row) {
	const firstOfFloats, toOdd = 4, 5
	for set, shapes := range [...][2]Shape{{Same, Same}, {Wide, Same}, {Same, Wide}} {
		for i, traits := range [...]Traits{
			FloatA, FloatA | SignedD, FloatD, FloatD | SignedA, Float, Float | RoundsToOdd, FloatA | Truncates, FloatA | SignedD | Truncates,
		} {
			if (i != firstOfFloats || set > 0) && (i != toOdd || set > 1) {
				all = append(all, row{uint8(8*set + i), fv, Kind{Convert, shapes[0], shapes[1], None, traits}})
			}
		}
	}
	return all
}

// kinds is indexed by funct3, funct6 and the field of vs1. It holds an index of allKinds, or 0.
var kinds, allKinds = func() (table *[8][64][32]uint8, all []Kind) {
	table, all = new([8][64][32]uint8), []Kind{{}}
	add := func(r row, funct6, firstVs1, lastVs1 uint8) {
		for form := range table {
			for vs1 := firstVs1; vs1 <= lastVs1 && r.forms>>form&1 != 0; vs1++ {
				table[form][funct6][vs1] = uint8(len(all))
			}
		}
		all = append(all, r.Kind)
	}
	for _, r := range rows {
		add(r, r.code, 0, 31)
	}
	for funct6 := range uint8(64) {
		for _, r := range unaryRows[funct6] {
			add(r, funct6, r.code, r.code)
		}
	}
	return table, all
}()

// The major opcodes.
const (
	OpcodeLoad, OpcodeStore, OpcodeCompute = 0x07, 0x27, 0x57
)

// Decode decodes an instruction with one of those opcodes. It reports false if that is reserved for every type.
func Decode(word uint32) (in Inst, ok bool) {
	in = Inst{Vd: uint8(word >> 7 & 31), Vs1: uint8(word >> 15 & 31), Vs2: uint8(word >> 20 & 31), Masked: word>>25&1 == 0, Fields: 1}
	if word&0x7f == OpcodeCompute {
		ok = in.decodeCompute(Form(word>>12&7), word>>26)
	} else {
		ok = in.decodeAccess(word)
	}
	return in, ok && !(in.Masked && in.Has(NeverMasked)) && (in.Masked || !in.Has(OnlyMasked))
}

func (in *Inst) decodeCompute(form Form, funct6 uint32) bool {
	index := kinds[form][funct6][in.Vs1]
	in.Kind, in.FromX, in.FromF, in.FromImmediate = allKinds[index], form == ivx || form == mvx, form == fvf, form == ivi
	if in.Immediate = int8(in.Vs1<<3) >> 3; in.Has(UnsignedImmediate) {
		in.Immediate = int8(in.Vs1)
	}
	switch {
	case in.Op == RotateRight:
		in.Immediate += int8(funct6 & 1 * 32)
	case in.Op == Merge && !in.Masked:
		in.A = None
	case in.Op == MoveWhole:
		in.Fields = in.Vs1 + 1
		return in.wholeGroup(in.Vd) && in.wholeGroup(in.Vs2)
	}
	return index != 0 && (in.A != None || in.Vs2 == 0)
}

// wholeGroup reports whether Fields registers from first on are a group.
func (in *Inst) wholeGroup(first uint8) bool {
	return in.Fields <= 8 && in.Fields&(in.Fields-1) == 0 && first%in.Fields == 0
}

func (in *Inst) decodeAccess(word uint32) bool {
	const unit, strided = 0, 2
	const whole, mask, untilFault = 0x08, 0x0b, 0x10
	funct3, mode := word>>12&7, word>>26&3
	in.D, in.Width, in.Fields, in.FromX = Encoded, Width(funct3&3), uint8(word>>29)+1, true
	if word&0x7f == OpcodeStore {
		in.Traits = Stores
	}
	switch {
	case 1 <= funct3 && funct3 <= 4 || word>>28&1 != 0:
		return false
	case mode == strided:
		in.Op = Strided
	case mode != unit:
		in.Op, in.D, in.A = Indexed, Same, Encoded
	case in.Vs2 == whole:
		in.Op, in.Traits = WholeRegisters, in.Traits|NeverMasked
		return in.wholeGroup(in.Vd) && (in.Width == W8 || !in.Has(Stores))
	case in.Vs2 == mask:
		in.Op, in.D, in.Traits = MaskBytes, Mask, in.Traits|NeverMasked
		return in.Fields == 1 && in.Width == W8
	case in.Vs2 == untilFault:
		in.Op = UntilFault
		return !in.Has(Stores)
	default:
		in.Op = UnitStride
		return in.Vs2 == 0
	}
	return true
}
