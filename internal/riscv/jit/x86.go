package jit

import "encoding/binary"

// A reg is a register of the host: a general one, or a vector one where the opcode says so.
type reg uint8

const (
	rax reg = iota
	rcx
	rdx
	rbx
	rsp
	rbp
	rsi
	rdi
	r8
	r9
	r10
	r11
	r12
	r13
	r14
	r15

	xmm0, xmm1 reg = 0, 1
)

// An operand is a register, or memory at base + index<<scale + disp.
type operand struct {
	base, index reg // the index is rsp if there is none
	scale       uint8
	memory      bool
	inWindow    bool // the address is from the window's base, which is GS's
	disp        int32
}

func direct(r reg) operand            { return operand{base: r} }
func at(base reg, disp int32) operand { return indexed(base, rsp, 0, disp) }

func indexed(base, index reg, scale uint8, disp int32) operand {
	return operand{base: base, index: index, scale: scale, memory: true, disp: disp}
}

func (o operand) is(r reg) bool { return !o.memory && o.base == r }

func (o operand) plus(disp int32) operand {
	o.disp += disp
	return o
}

// An opcode is the last opcode byte, with flags for what goes before it.
type opcode uint32

const (
	wide    opcode = 1 << (8 + iota) // 64-bit operands
	byteReg                          // the register operand is a byte
	byteRM                           // the other operand is a byte

	// These two fields are numbered as in a VEX prefix.
	escapeShift = 12
	prefixShift = 14

	x0F, x0F38, x0F3A opcode = 1 << escapeShift, 2 << escapeShift, 3 << escapeShift
	p66, pF3, pF2     opcode = 1 << prefixShift, 2 << prefixShift, 3 << prefixShift
)

// Opcodes with a register first.
const (
	load     opcode = 0x8b
	store    opcode = 0x89
	store8          = 0x88 | byteReg
	lea      opcode = 0x8d
	test     opcode = 0x85
	movsxd          = 0x63 | wide
	movzx8          = 0xb6 | x0F | byteRM
	movzx16         = 0xb7 | x0F
	movsx8          = 0xbe | x0F | byteRM | wide
	movsx16         = 0xbf | x0F | wide
	imul            = 0xaf | x0F
	cmov            = 0x40 | x0F // plus a condition
	set             = 0x90 | x0F | byteRM
	popcnt          = 0xb8 | x0F | pF3
	tzcnt           = 0xbc | x0F | pF3
	lzcnt           = 0xbd | x0F | pF3
	bts             = 0xab | x0F
	btr             = 0xb3 | x0F
	btc             = 0xbb | x0F
	shlx            = 0xf7 | x0F38 | p66 // these four need a VEX prefix
	sarx            = 0xf7 | x0F38 | pF3
	shrx            = 0xf7 | x0F38 | pF2
	andn            = 0xf2 | x0F38
	movImm8  opcode = 0xc6
	movImm   opcode = 0xc7
	unary    opcode = 0xf7 // with one of the digits below
	testImm8        = 0xf6 | byteRM
	shiftCL  opcode = 0xd3
	indirect opcode = 0xff
	mxcsr           = 0xae | x0F
)

// Digits that stand in for the register of some opcodes.
const (
	not, neg, mul, imulWide, div, idiv reg = 2, 3, 4, 5, 6, 7
	rol, ror, shl, shr, sar            reg = 0, 1, 4, 5, 7
	callTo, jumpTo                     reg = 2, 4
	loadStatus, storeStatus            reg = 2, 3
)

// An alu is one of the eight classic two-operand operations.
type alu uint8

const add, or, and, sub, xor, cmp alu = 0, 1, 4, 5, 6, 7

// from is the opcode of "register op= operand", and into that of "operand op= register".
func (o alu) from() opcode { return opcode(o)<<3 | 3 }
func (o alu) into() opcode { return opcode(o)<<3 | 1 }

// A condition is what a jump tests. Its opposite differs in the low bit.
type condition uint8

const (
	overflow     condition = 0x0
	below        condition = 0x2
	notBelow     condition = 0x3
	equal        condition = 0x4
	notEqual     condition = 0x5
	notAbove     condition = 0x6
	above        condition = 0x7
	negative     condition = 0x8
	unordered    condition = 0xa
	less         condition = 0xc
	notLess      condition = 0xd
	notGreater   condition = 0xe
	greater      condition = 0xf
	always, call condition = 0x10, 0x12 // for jmp and call
)

// An assembler appends instructions to code.
type assembler struct {
	code   []byte
	stored stored
}

// stored says that, at an offset in the code, a register still holds what was stored from it.
type stored struct {
	end  int
	from reg
	to   operand
}

// here returns the offset of the next instruction, for something else to go to.
func (a *assembler) here() int {
	a.stored = stored{}
	return len(a.code)
}

// latest returns the cheapest place from which the next instruction can read the value of o.
func (a *assembler) latest(o operand) operand {
	if a.stored.end == len(a.code) && a.stored.to == o && o.memory {
		return direct(a.stored.from)
	}
	return o
}

func fits8(v int32) bool  { return v == int32(int8(v)) }
func fits32(v int64) bool { return v == int64(int32(v)) }

func (a *assembler) byte(b byte)   { a.code = append(a.code, b) }
func (a *assembler) int32(v int32) { a.code = binary.LittleEndian.AppendUint32(a.code, uint32(v)) }

// extensions returns the R, X and B bits of a prefix.
func extensions(r reg, rm operand) byte { return byte(r>>3<<2 | rm.index>>3<<1 | rm.base>>3) }

func (a *assembler) op(op opcode, r reg, rm operand) {
	code := a.code
	if rm.inWindow {
		code = append(code, 0x65)
	}
	if prefix := op >> prefixShift; prefix != 0 {
		code = append(code, "\x00\x66\xf3\xf2"[prefix&3])
	}
	rex := extensions(r, rm) | byte(op&wide>>5)
	if rex != 0 || op&byteReg != 0 && r >= rsp || op&byteRM != 0 && !rm.memory && rm.base >= rsp {
		code = append(code, 0x40|rex)
	}
	if op&x0F != 0 {
		code = append(code, 0x0f)
	}
	a.code = appendOperands(code, byte(op), r, rm)
}

// vex writes an instruction with a VEX prefix, whose extra operand is v.
func (a *assembler) vex(op opcode, r, v reg, rm operand) {
	escape, rxb := byte(op>>escapeShift&3), extensions(r, rm)
	last := byte(^v&15)<<3 | byte(op>>prefixShift&3)
	if rm.inWindow {
		a.code = append(a.code, 0x65)
	}
	if escape == 1 && rxb == 0 && op&wide == 0 {
		a.code = append(a.code, 0xc5, 0x80|last)
	} else {
		a.code = append(a.code, 0xc4, ^rxb<<5|escape, byte(op&wide>>1)|last)
	}
	a.code = appendOperands(a.code, byte(op), r, rm)
}

func appendOperands(code []byte, op byte, r reg, rm operand) []byte {
	base, mode := byte(rm.base&7), byte(r&7)<<3
	switch {
	case !rm.memory:
		return append(code, op, 0xc0|mode|base)
	case rm.disp == 0 && base != byte(rbp):
	case fits8(rm.disp):
		mode |= 0x40
	default:
		mode |= 0x80
	}
	if rm.index != rsp || base == byte(rsp) {
		code = append(code, op, mode|4, rm.scale<<6|byte(rm.index&7)<<3|base)
	} else {
		code = append(code, op, mode|base)
	}
	switch mode >> 6 {
	case 1:
		return append(code, byte(rm.disp))
	case 2:
		return binary.LittleEndian.AppendUint32(code, uint32(rm.disp))
	}
	return code
}

// immediate writes "rm op= v". size is wide or 0.
func (a *assembler) immediate(op alu, size opcode, rm operand, v int32) {
	switch {
	case fits8(v):
		a.op(0x83|size, reg(op), rm)
		a.byte(byte(v))
	case rm.is(rax) && size == wide:
		a.code = append(a.code, 0x48, byte(op)<<3|5)
		a.int32(v)
	default:
		a.op(0x81|size, reg(op), rm)
		a.int32(v)
	}
}

func (a *assembler) shift(op reg, size opcode, rm operand, count int32) {
	a.op(0xc1|size, op, rm)
	a.byte(byte(count))
}

func (a *assembler) testByte(rm operand, mask byte) {
	a.op(testImm8, 0, rm)
	a.byte(mask)
}

// move writes "r = from", unless that is so already.
func (a *assembler) move(r reg, from operand) {
	if from = a.latest(from); !from.is(r) {
		a.op(load|wide, r, from)
	}
}

// constant writes "r = v", and may change the flags.
func (a *assembler) constant(r reg, v int64) {
	switch {
	case v == 0:
		a.op(xor.from(), r, direct(r))
	case v == int64(uint32(v)):
		a.short(0xb8, r)
		a.int32(int32(v))
	case fits32(v):
		a.op(movImm|wide, 0, direct(r))
		a.int32(int32(v))
	default:
		a.code = append(a.code, 0x48|byte(r>>3), 0xb8|byte(r&7))
		a.code = binary.LittleEndian.AppendUint64(a.code, uint64(v))
	}
}

// storeZero needs no register.
func (a *assembler) storeZero(memory operand, size int) {
	a.op([...]opcode{1: movImm8, 2: movImm | p66, 4: movImm, 8: movImm | wide}[size], 0, memory)
	a.code = append(a.code, make([]byte, min(size, 4))...)
}

// short writes an instruction that has its register in the opcode.
func (a *assembler) short(op byte, r reg) {
	if r >= r8 {
		a.byte(0x41)
	}
	a.byte(op | byte(r&7))
}

func (a *assembler) push(r reg) { a.short(0x50, r) }
func (a *assembler) pop(r reg)  { a.short(0x58, r) }
func (a *assembler) ret()       { a.byte(0xc3) }

// retAndDrop returns, and drops one more word from the stack.
func (a *assembler) retAndDrop() { a.code = append(a.code, 0xc2, 8, 0) }

const callOpcode = 0xe8

// jump writes a jump or call, and returns the offset of its end, which patch needs.
func (a *assembler) jump(when condition) int {
	switch when {
	case always:
		a.code = append(a.code, 0xe9, 0, 0, 0, 0)
	case call:
		a.code = append(a.code, callOpcode, 0, 0, 0, 0)
	default:
		a.code = append(a.code, 0x0f, 0x80|byte(when), 0, 0, 0, 0)
	}
	return len(a.code)
}

// patch points the jump that ends at end to target.
func patch(code []byte, end, target int) {
	binary.LittleEndian.PutUint32(code[end-4:], uint32(target-end))
}

// skip writes a short conditional jump forward, to where land is called.
func (a *assembler) skip(when condition) int {
	a.code = append(a.code, 0x70|byte(when), 0)
	return len(a.code)
}

func (a *assembler) land(skip int) { a.code[skip-1] = byte(a.here() - skip) }
