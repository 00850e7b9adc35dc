package jit

import (
	"encoding/binary"
	"math/bits"

	"rookery/internal/riscv/vector"
)

// AVX-512's encodings. Its masks do in one step what vl and v0 ask for, its registers from 16 on are free, and
// an element that is masked off neither faults nor raises a flag.

// The host's vector and mask registers, by their use. None keeps a value from one guest instruction to the next.
const (
	vecA reg = 16 + iota
	vecB
	vecResult
	vecOld
	vecSpare

	noMask, activeMask, spareMask, oldMask reg = 0, 1, 2, 3
	// zeroing may be added to a mask. Otherwise the elements that it leaves out keep their values.
	zeroing reg = 0x80
)

// hostVector is the bytes in the host's longest vector, and leastVector in its shortest.
const hostVector, leastVector = 64, 16

// evex writes an instruction on vectors of size bytes, whose extra operand is v.
func (a *assembler) evex(op opcode, size int, mask, r, v reg, rm operand) {
	x := rm.index >> 3
	if !rm.memory {
		x = rm.base >> 4
	}
	a.code = append(a.code, 0x62,
		^byte(r>>3&1<<3|x<<2|rm.base>>3&1<<1|r>>4)<<4|byte(op>>escapeShift&3),
		byte(op&wide>>1)|byte(^v&15)<<3|4|byte(op>>prefixShift&3),
		byte(mask)|byte(bits.Len(uint(size/32)))<<5|byte(^v>>4&1)<<3)
	// A displacement of one byte would be scaled, so it gets four.
	disp, short := rm.disp, rm.memory && rm.disp != 0 && fits8(rm.disp)
	if short {
		rm.disp = 1 << 8
	}
	if a.code = appendOperands(a.code, byte(op), r, rm); short {
		binary.LittleEndian.PutUint32(a.code[len(a.code)-4:], uint32(disp))
	}
}

// A family is the opcodes of one operation, by the width of its elements. It has 0 where the host has none.
type family [4]opcode

const in0F, in0F38, in0F3A = x0F | p66, x0F38 | p66, x0F3A | p66

func anyWidth(op opcode) family { return family{op, op, op, op | wide} }

// packed is the family of a floating-point operation, from the opcode for singles.
func packed(op opcode) family { return family{2: op, 3: op | p66 | wide} }

var (
	loadElements = family{0x6f | x0F | pF2, 0x6f | x0F | pF2 | wide, 0x6f | x0F | pF3, 0x6f | x0F | pF3 | wide}
	broadcasts   = family{0x7a | in0F38, 0x7b | in0F38, 0x7c | in0F38, 0x7c | in0F38 | wide}
	sums         = family{0xfc | in0F, 0xfd | in0F, 0xfe | in0F, 0xd4 | in0F | wide}
	differences  = family{0xf8 | in0F, 0xf9 | in0F, 0xfa | in0F, 0xfb | in0F | wide}
	products     = family{0, 0xd5 | in0F, 0x40 | in0F38, 0x40 | in0F38 | wide}
	leftShifts   = family{0, 0x12 | in0F38 | wide, 0x47 | in0F38, 0x47 | in0F38 | wide}

	ands, notAnds, ors, xors = anyWidth(0xdb | in0F), anyWidth(0xdf | in0F), anyWidth(0xeb | in0F), anyWidth(0xef | in0F)

	// These are without a sign, and then with one.
	rightShifts = [2]family{
		{0, 0x10 | in0F38 | wide, 0x45 | in0F38, 0x45 | in0F38 | wide},
		{0, 0x11 | in0F38 | wide, 0x46 | in0F38, 0x46 | in0F38 | wide},
	}
	minima = [2]family{
		{0xda | in0F, 0x3a | in0F38, 0x3b | in0F38, 0x3b | in0F38 | wide},
		{0x38 | in0F38, 0xea | in0F, 0x39 | in0F38, 0x39 | in0F38 | wide},
	}
	maxima = [2]family{
		{0xde | in0F, 0x3e | in0F38, 0x3f | in0F38, 0x3f | in0F38 | wide},
		{0x3c | in0F38, 0xee | in0F, 0x3d | in0F38, 0x3d | in0F38 | wide},
	}
	comparisons = [2]family{
		{0x3e | in0F3A, 0x3e | in0F3A | wide, 0x1e | in0F3A, 0x1e | in0F3A | wide},
		{0x3f | in0F3A, 0x3f | in0F3A | wide, 0x1f | in0F3A, 0x1f | in0F3A | wide},
	}

	// These move one element between memory and a mask register, and so do for a mask of 8 to 64 bits.
	loadMasks = family{0x90 | in0F, 0x90 | x0F, 0x90 | in0F | wide, 0x90 | x0F | wide}
)

const (
	toStore     = 0x10 // added to one of loadElements
	toStoreMask = 1    // added to one of loadMasks

	// These are added to resizing.
	withSign, withZeros, truncating opcode = 0x20 | in0F38, 0x30 | in0F38, 0x30 | x0F38 | pF3

	andMasks, notAndMasks, orMasks, testMasks opcode = 0x41 | x0F | wide, 0x42 | x0F | wide, 0x45 | x0F | wide, 0x98 | x0F | wide
)

// resizing tells apart the opcodes that go between two widths.
func resizing(narrow, broad vector.Width) opcode {
	return opcode([...]vector.Width{-1, 1, 2}[narrow] + broad)
}

// combineMasks writes "to = x op y".
func (a *assembler) combineMasks(op opcode, to, x, y reg) {
	const long = 4 // in the last byte of the prefix
	start := len(a.code)
	a.vex(op, to, x, direct(y))
	a.code[start+2] |= long
}

// loadElement and storeElement move one element between memory and rax or rcx.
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
