package jit

import "rookery/internal/riscv/vector"

// AVX2's encodings.

// The host's vector registers, by their use. None keeps a value from one guest instruction to the next. Those from
// firstBorrowed on are the mirrors of the least used floating-point registers, which are loaded again afterwards.
const (
	vecA, vecB = xmm0, xmm1

	vecResult, vecSpare, vecMask reg = boxMask - 1, boxMask - 2, boxMask - 3
	// These two are for what stands in for one instruction that the host lacks.
	vecTemp, vecOther reg = boxMask - 4, boxMask - 5

	firstBorrowed = vecOther
)

// hostVector is the bytes in the host's longest vector, and leastVector in its shortest.
const hostVector, leastVector = 32, 16

// avx writes an instruction on vectors of size bytes, whose extra operand is v.
func (a *assembler) avx(op opcode, size int, r, v reg, rm operand) {
	const shortPrefix, long = 0xc5, 4 // the second is in the prefix's last byte
	start := len(a.code)
	a.vex(op, r, v, rm)
	switch {
	case size < hostVector:
	case a.code[start] == shortPrefix:
		a.code[start+1] |= long
	default:
		a.code[start+2] |= long
	}
}

// clearUpperHalves spares the SSE code of Go the penalty that follows a use of long vectors.
func (a *assembler) clearUpperHalves() { a.code = append(a.code, 0xc5, 0xf8, 0x77) }

// A family is the opcodes of one operation, by the width of its elements. It has 0 where the host has none.
type family [4]opcode

const in0F, in0F38, in0F3A = x0F | p66, x0F38 | p66, x0F3A | p66

func anyWidth(op opcode) family { return family{op, op, op, op} }

// packed is the family of a floating-point operation, from the opcode for singles.
func packed(op opcode) family { return family{2: op, 3: op | p66 | wide} }

// A direction is one of the three kinds of shift.
type direction int

const leftward, rightward, signedRightward direction = 0, 1, 2

var (
	broadcasts  = family{0x78 | in0F38, 0x79 | in0F38, 0x58 | in0F38, 0x59 | in0F38}
	sums        = family{0xfc | in0F, 0xfd | in0F, 0xfe | in0F, 0xd4 | in0F}
	differences = family{0xf8 | in0F, 0xf9 | in0F, 0xfa | in0F, 0xfb | in0F}
	products    = family{0, 0xd5 | in0F, 0x40 | in0F38, 0}
	equalities  = family{0x74 | in0F, 0x75 | in0F, 0x76 | in0F, 0x29 | in0F38}
	greaters    = family{0x64 | in0F, 0x65 | in0F, 0x66 | in0F, 0x37 | in0F38} // with a sign
	topBits     = family{0xd7 | in0F, 0, 0x50 | x0F, 0x50 | in0F}
	shuffles    = anyWidth(0x00 | in0F38) // of bytes, within each half

	ands, notAnds, ors, xors = anyWidth(0xdb | in0F), anyWidth(0xdf | in0F), anyWidth(0xeb | in0F), anyWidth(0xef | in0F)

	// These are by direction. The first have an amount for each element, and the second one for all, in the low 64 bits.
	shiftsOfEach = [3]family{{2: 0x47 | in0F38, 0x47 | in0F38 | wide}, {2: 0x45 | in0F38, 0x45 | in0F38 | wide}, {2: 0x46 | in0F38}}
	shiftsOfAll  = [3]family{{0, 0xf1 | in0F, 0xf2 | in0F, 0xf3 | in0F}, {0, 0xd1 | in0F, 0xd2 | in0F, 0xd3 | in0F}, {0, 0xe1 | in0F, 0xe2 | in0F}}

	// These are without a sign, and then with one.
	minima       = [2]family{{0xda | in0F, 0x3a | in0F38, 0x3b | in0F38}, {0x38 | in0F38, 0xea | in0F, 0x39 | in0F38}}
	maxima       = [2]family{{0xde | in0F, 0x3e | in0F38, 0x3f | in0F38}, {0x3c | in0F38, 0xee | in0F, 0x3d | in0F38}}
	halfProducts = [2]family{{3: 0xf4 | in0F}, {3: 0x28 | in0F38}} // of the low halves of elements
)

const (
	loadVector, storeVector opcode = 0x6f | x0F | pF3, 0x7f | x0F | pF3

	// These are added to resizing.
	withSign, withZeros opcode = 0x20 | in0F38, 0x30 | in0F38

	testVectors opcode = 0x17 | in0F38
)

// resizing tells apart the opcodes that go between two widths.
func resizing(narrow, broad vector.Width) opcode {
	return opcode([...]vector.Width{-1, 1, 2}[narrow] + broad)
}

// loadBytes reads exactly size bytes, since the host can forward a store only to a load that is no longer. The rest of the register
// gets zeros, or copies if size is below 4.
func (a *assembler) loadBytes(to reg, from operand, size int) {
	op := loadVector
	if size < leastVector {
		op = [...]opcode{1: broadcasts[vector.W8], 2: broadcasts[vector.W16], 4: toVector, 8: toVector | wide}[size]
	}
	a.avx(op, size, to, 0, from)
}

func (a *assembler) storeBytes(from reg, to operand, size int) {
	op := storeVector
	if size < leastVector {
		op = [...]opcode{1: 0x14 | in0F3A, 2: 0x15 | in0F3A, 4: fromVector, 8: fromVector | wide}[size]
	}
	a.avx(op, size, from, 0, to)
	if size < 4 {
		a.byte(0) // which element
	}
}

// A pattern is one of the constant vectors that every unit has among its routines. Those that a width follows have that added.
type pattern int

const (
	laneBits   pattern = 0 // each element has the bit that stands for it in a mask, or for bytes in its byte of that
	lowHalves  pattern = 3 // a shuffle that brings together the low halves of elements of 16 bits or more
	spreadBits pattern = 7 // a shuffle that gives each byte its byte of a mask
)

func (a *assembler) patterns() (start int) {
	start = a.align(hostVector)
	write := func(at func(i int) int) {
		for i := range hostVector {
			a.byte(byte(at(i)))
		}
	}
	write(func(i int) int { return 1 << (i % 8) })
	for size := 2; size <= 8; size *= 2 {
		write(func(i int) int { return 1 << (i / size) >> (i % size * 8) })
	}
	for half := 1; half <= 4; half *= 2 {
		write(func(i int) int { return i%8/half*2*half + i%half })
	}
	write(func(i int) int { return i / 8 })
	return start
}

// loadElement and storeElement move one element between memory and a general register.
func (a *assembler) loadElement(r reg, from operand, w vector.Width, signed bool) {
	if signed {
		a.op(family{movsx8, movsx16, movsxd, load | wide}[w], r, from)
	} else {
		a.op(family{movzx8, movzx16, load, load | wide}[w], r, from)
	}
}

func (a *assembler) storeElement(r reg, to operand, w vector.Width) {
	a.op(family{store8, store | p66, store, store | wide}[w], r, to)
}

// storeConstant writes a word of 32 bits, or with size wide one of 64.
func (a *assembler) storeConstant(size opcode, to operand, v int32) {
	a.op(movImm|size, 0, to)
	a.int32(v)
}
