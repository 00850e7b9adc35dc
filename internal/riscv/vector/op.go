package vector

// An Op is what an instruction does to its elements. One Op serves the plain, widening and narrowing forms, with and
// without a sign, and the reduction: the Kind tells them apart. Below, a is from vs2, b from vs1 or the scalar, and d from vd.
type Op uint8

// The operations. Up to FirstCrossing, element i of the result depends only on element i of each operand.
const (
	Add Op = iota
	Sub
	ReverseSub
	And
	Or
	Xor
	AndNot
	OrNot
	Nand
	Nor
	Xnor
	Min
	Max
	ShiftLeft
	ShiftRight
	RotateLeft
	RotateRight
	Mul
	MulHigh
	Div
	Rem
	MulAccumulate // d + a×b
	MulAdd        // a + d×b
	Merge         // b, or with a mask a where that is clear
	Extend        // a
	Index         // i
	AddCarry      // into a mask, it gives the carry out
	SubBorrow
	Equal
	NotEqual
	Less
	LessOrEqual
	Greater
	GreaterOrEqual
	ReverseBitsOfBytes
	ReverseBytes
	ReverseBits
	LeadingZeros
	TrailingZeros
	CountOnes

	SaturatingAdd
	SaturatingSub
	AveragingAdd
	AveragingSub
	FractionalMul
	ScalingShift // into a narrower element, it clips

	ReverseDiv // these are only for floating point
	Sqrt
	SignInject
	SignNegate
	SignXor
	Classify
	Convert
	EstimateReciprocal
	EstimateRootReciprocal

	Gather
	SlideUp
	SlideDown
	SlideOneUp
	SlideOneDown
	Compress
	MoveWhole
	ToScalar
	FromScalar
	CountMask
	FindFirst
	BeforeFirst
	OnlyFirst
	IncludingFirst
	Iota

	UnitStride // these use memory
	UntilFault
	Strided
	Indexed
	WholeRegisters
	MaskBytes

	FirstCrossing = Gather
)

// A Shape is the size of an operand's elements and group, against the type.
type Shape uint8

// The shapes.
const (
	None Shape = iota
	Same
	Wide
	Half
	Quarter
	Eighth
	Mask
	First     // element 0 of one register
	WideFirst //
	Index16
	Encoded // the width is in the instruction
)

// Traits are what else sets a kind of instruction apart.
type Traits uint32

// The traits.
const (
	SignedA Traits = 1 << iota
	SignedB
	SignedD // of a conversion
	FloatA
	FloatB
	FloatD
	NegateProduct
	NegateAddend
	Truncates
	RoundsToOdd
	UnsignedImmediate
	MaskIsData // v0 is an operand, and every element is active
	OnlyMasked
	NeverMasked
	Apart    // the destination may overlap no source, nor the mask
	FromZero // vstart must be 0
	Stores
	InZvkb
	InZvbb

	Signed = SignedA | SignedB
	Float  = FloatA | FloatB | FloatD
)

// A Kind is an instruction without its operands.
type Kind struct {
	Op      Op
	D, A, B Shape
	Traits  Traits
}

// Has reports whether k has any of these traits.
func (k *Kind) Has(traits Traits) bool { return k.Traits&traits != 0 }

// Reduces reports whether k is a reduction.
func (k *Kind) Reduces() bool { return k.B == First || k.B == WideFirst }

// A Form says where operand b is.
type Form uint8

// The forms, numbered as funct3 is: integer, floating-point, or the group with masks and multiplications.
const (
	ivv Form = iota
	fvv
	mvv
	ivi
	ivx
	fvf
	mvx
)

// An Inst is a decoded instruction, other than vsetvl.
type Inst struct {
	Kind
	Vd, Vs1, Vs2 uint8
	Masked       bool
	// At most one of these is set, if Vs1 stands for an integer register, a floating-point one or Immediate.
	FromX, FromF, FromImmediate bool
	Immediate                   int8
	// Width and Fields are for loads and stores. The second is also the number of whole registers.
	Width  Width
	Fields uint8
}

// WritesX reports whether Vd is an integer register.
func (in *Inst) WritesX() bool { return in.D == None && !in.Has(FloatA) }
