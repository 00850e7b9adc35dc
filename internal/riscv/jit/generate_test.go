package jit

import (
	"math/rand/v2"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

// The address space of a random program.
const (
	codeSize  = 3 * riscv.PageSize
	dataAt    = 0x200000 // two writable pages, a read-only one, and a hole
	dataSize  = 3 * riscv.PageSize
	twinAt    = dataAt + 1<<32 // competes for the same entries of the TLB
	aliasAt   = 0x300000       // the code again, writable, if it is mutable
	nearCode  = 0x100000
	wideCode  = 0x123_4567_8000 // needs a wide window
	farCode   = 0x7654_3210_0000
	firstCode = 64 // leaves room for an ELF header
)

// pointers are the registers that mostly hold addresses of data. Some are resident and some are not.
var pointers = [...]uint8{riscv.SP, 8, 10, 15, 6, 24}

// A generator writes a program that is random, but rich in what the translator fuses and groups.
type generator struct {
	*rand.Rand
	rt.Program
	vectors bool     // it has vector instructions
	starts  []int    // of the instructions so far
	loops   []sample // each from the start of a loop to its branch
	jumps   []func(target int) (at int, words []uint32)
}

func generate(r *rand.Rand, vectors bool) (code []byte, starts []int, loops []sample) {
	g := generator{Rand: r, vectors: vectors, Program: make(rt.Program, firstCode)}
	kinds := []func(){g.arithmetic, g.anything, g.float, g.formula, g.access, g.constant, g.shifts, g.pointer, g.index, g.loop, g.jump, g.call}
	if vectors {
		kinds = append(kinds, g.vector, g.vector, g.vector)
	}
	for range 16 { // each program has its own mix
		kinds = append(kinds, kinds[r.IntN(len(kinds))])
	}
	for len(g.Program) < codeSize {
		g.starts = append(g.starts, len(g.Program))
		kinds[r.IntN(len(kinds))]()
	}
	for _, jump := range g.jumps {
		target := g.starts[r.IntN(len(g.starts))]
		if r.IntN(16) == 0 {
			target += 2 * r.IntN(4)
		}
		at, words := jump(target)
		copy(g.Program[at:], rt.Assemble(words...))
	}
	return g.Program[:codeSize], g.starts, g.loops
}

func (g *generator) register() uint8 { return uint8(g.IntN(32)) }
func (g *generator) base() uint8     { return pointers[g.IntN(len(pointers))] }

// result returns a register to write, which is seldom a pointer.
func (g *generator) result() uint8 {
	for {
		x, spared := g.register(), false
		for _, p := range pointers {
			spared = spared || p == x
		}
		if !spared || g.IntN(16) == 0 {
			return x
		}
	}
}

func (g *generator) full(first, last riscv.Op, rs1 uint8) uint32 {
	return rt.FullInstruction(g.Rand, rt.Op(g.Rand, first, last), g.result(), rs1)
}

func (g *generator) arithmetic() { g.Add(g.full(riscv.ADDI, riscv.REMUW, g.register())) }
func (g *generator) float()      { g.Add(g.full(riscv.FMADD, riscv.FMVFX, g.register())) }

// formula writes floating-point arithmetic on a few registers, so that each result feeds or replaces others. Most is of one width.
func (g *generator) formula() {
	const fused, other, dynamic = 0x43, 0x53, 7 << 12
	const squareRoot, convert, injectSign = 0x0b, 0x08, 0x04
	few := [...]uint32{8 + g.Uint32N(8), 8 + g.Uint32N(8), g.Uint32N(16), g.Uint32N(32), g.Uint32N(32)}
	f, usualWidth := func() uint32 { return few[g.IntN(len(few))] }, g.Uint32N(2)
	for range g.IntN(10) {
		width := usualWidth ^ g.Uint32N(16)/15
		word := width<<25 | f()<<15 | dynamic | f()<<7
		switch kind := g.IntN(16); {
		case kind < 7:
			g.Add(word | g.Uint32N(4)<<27 | f()<<20 | other)
		case kind < 11:
			g.Add(word | f()<<27 | f()<<20 | g.Uint32N(4)<<2 | fused)
		case kind == 11:
			g.Add(word | squareRoot<<27 | other)
		case kind == 12:
			g.Add(word | convert<<27 | (width^1)<<20 | other)
		case kind == 13:
			g.Add(word&^dynamic | injectSign<<27 | word>>15&31<<20 | g.Uint32N(3)<<12 | other)
		default:
			g.arithmetic()
		}
	}
}

func (g *generator) anything() {
	switch g.IntN(4) {
	case 0:
		g.Add(g.full(riscv.ADDUW, riscv.CZERONEZ, g.register()), g.full(riscv.CLMUL, riscv.HALFZFA, g.base()))
	case 1:
		g.Add(g.full(riscv.CSRRW, riscv.AMOMAXU, g.base()))
	case 2:
		base := g.base()
		g.Add(g.full(riscv.LR, riscv.LR, base), g.full(riscv.SC, riscv.SC, base))
	default:
		g.Add(rt.Instruction(g.Rand, rt.Op(g.Rand, riscv.ILLEGAL, riscv.LastOp)))
	}
}

func (g *generator) accessAt(base uint8, offset int) {
	if word := g.full(riscv.LB, riscv.FSD, 0); riscv.Decode(word).Op.IsStore() {
		g.Add(rt.S(word&0x707f, g.register(), base, offset))
	} else {
		g.Add(rt.I(word&0x707f, [...]uint8{g.result(), g.result(), g.result(), base}[g.IntN(4)], base, offset))
	}
}

func (g *generator) access() {
	for base := g.base(); g.IntN(3) != 0; {
		g.accessAt(base, g.IntN(96)-32)
	}
}

// vector writes a vector instruction, mostly after a vsetvli for it, and sometimes with other code between.
func (g *generator) vector() {
	word, t := rt.VectorInstruction(g.Rand, g.IntN(32) != 0)
	for range 8 * g.IntN(2) { // loads and stores are few among the kinds
		if op := riscv.Decode(word).Op; op != riscv.VLOAD && op != riscv.VSTORE {
			word, t = rt.VectorInstruction(g.Rand, true)
		}
	}
	switch g.IntN(8) {
	case 0:
	case 1:
		g.Add(rt.I(rt.VSETVLI, 0, 0, int(t)))
	case 2:
		g.Add(rt.I(rt.VSETIVLI, g.result(), g.register(), int(t)))
	default:
		g.Add(rt.I(rt.VSETVLI, g.result(), g.register()*uint8(g.IntN(2)), int(t)))
	}
	if g.IntN(4) == 0 {
		[]func(){g.access, g.anything, g.arithmetic}[g.IntN(3)]()
	}
	if op := riscv.Decode(word).Op; op == riscv.VLOAD || op == riscv.VSTORE {
		word = word&^(31<<15) | uint32(g.base())<<15
	}
	g.Add(word)
}

func (g *generator) pointer() { g.Add(rt.I(rt.ADDI, g.base(), g.base(), 8*(g.IntN(16)-8))) }

// index reaches into an array, mostly with a small number.
func (g *generator) index() {
	x, base := g.result(), g.base()
	g.accessAt(base, 0)
	g.Add(rt.I([...]uint32{rt.ANDI, rt.ANDI, rt.ADDIW, rt.SRLI}[g.IntN(4)], x, g.register(), g.IntN(64)))
	for g.IntN(2) == 0 {
		g.Add(rt.I([...]uint32{rt.SLLI, rt.ADDI}[g.IntN(2)], x, x, g.IntN(1<<g.IntN(7))))
	}
	for more := true; more; more = g.IntN(4) == 0 {
		g.Add(rt.R([...]uint32{rt.ADD, rt.ADD, rt.SUB}[g.IntN(3)], x, [...]uint8{base, base, x}[g.IntN(3)], [...]uint8{x, x, base}[g.IntN(3)]))
	}
	g.accessAt(x, 0)
}

func (g *generator) constant() {
	x, value := g.register(), dataAt+g.IntN(dataSize+64)-32
	switch g.IntN(8) {
	case 0:
		value = int(int32(rt.Integer(g.Rand)))
		g.Add(rt.U([...]uint32{rt.LUI, rt.AUIPC}[g.IntN(2)], x, value))
	case 1, 2, 3:
		g.Add(rt.U(rt.LUI, x, value))
	default:
		value -= nearCode + len(g.Program)
		g.Add(rt.U(rt.AUIPC, x, value))
	}
	if g.IntN(2) == 0 {
		g.Add(rt.I([...]uint32{rt.ADDI, rt.ADDIW}[g.IntN(2)], x, x, value))
		value = 0
	}
	for g.IntN(3) != 0 {
		g.accessAt(x, value+g.IntN(2)*8)
	}
}

func (g *generator) shifts() {
	x, by := g.result(), 8*g.IntN(8)
	if by == 0 && g.IntN(2) == 0 {
		g.Add(rt.I(rt.ANDI, x, g.register(), 0xff))
	}
	left, right := uint32(rt.SLLI), [...]uint32{rt.SRLI, rt.SRAI, rt.SRLIW, rt.SRAIW}[g.IntN(4)]
	if by < 32 && g.IntN(2) == 0 {
		left = rt.SLLIW
	}
	g.Add(rt.I(left, x, g.register(), by), rt.I(right, x, x, by))
}

// body writes a few instructions, which are seldom a loop, a call or a way out.
func (g *generator) body() {
	for range g.IntN(4) {
		if g.vectors && g.IntN(3) == 0 {
			g.vector()
		} else if g.IntN(12) == 0 {
			[]func(){g.loop, g.loop, g.call, g.jump, g.constant, g.shifts}[g.IntN(6)]()
		} else {
			[]func(){g.arithmetic, g.arithmetic, g.access, g.float, g.index, g.anything}[g.IntN(6)]()
		}
	}
}

// call calls a function that has a frame and returns, which a random jump hardly ever does.
func (g *generator) call() {
	switch x := uint8(5 + g.IntN(2)*6); g.IntN(3) {
	case 0:
		g.Add(rt.J(riscv.RA, 8))
	case 1:
		g.Add(rt.U(rt.AUIPC, riscv.RA, 0), rt.I(rt.JALR, riscv.RA, riscv.RA, 12))
	default:
		g.Add(rt.U(rt.AUIPC, x, 0), rt.I(rt.ADDI, x, x, 16), rt.I(rt.JALR, riscv.RA, x, 0))
	}
	back := len(g.Program)
	g.Add(rt.J(0, 0), rt.I(rt.ADDI, riscv.SP, riscv.SP, -128), rt.S(rt.SD, riscv.RA, riscv.SP, 120))
	g.body()
	g.Add(rt.I(rt.LD, riscv.RA, riscv.SP, 120), rt.I(rt.ADDI, riscv.SP, riscv.SP, 128), rt.RET)
	copy(g.Program[back:], rt.Assemble(rt.J(0, len(g.Program)-back)))
}

// loop goes round a few times, with a branch over part of its body.
func (g *generator) loop() {
	count := func(from int) (instructions uint32) {
		for ; from < len(g.Program); instructions++ {
			from += riscv.Length(uint32(g.Program[from]))
		}
		return instructions
	}
	start, counter := len(g.Program), g.result()
	g.body()
	skip := len(g.Program)
	g.Add(rt.BEQ)
	toSkip := count(start)
	g.body()
	join := len(g.Program)
	copy(g.Program[skip:], rt.Assemble(rt.B(rt.BEQ, g.register(), 0, join-skip)))
	g.Add(rt.I(rt.ADDI, counter, counter, 1), rt.I(rt.ANDI, counter, counter, 3))
	g.Add(rt.B(rt.BNE, counter, 0, start-len(g.Program)))
	g.loops = append(g.loops, sample{uint32(start), count(start)}, sample{uint32(start), toSkip}, sample{uint32(join), count(join)})
}

func (g *generator) jump() {
	at, link := len(g.Program), [...]uint8{0, riscv.RA, riscv.RA, g.result()}[g.IntN(4)]
	through := [...]uint8{riscv.RA, g.result()}[g.IntN(2)]
	var words func(offset int) []uint32
	switch g.IntN(10) {
	case 0:
		g.Add(rt.RET)
		return
	case 1:
		words = func(offset int) []uint32 { return []uint32{rt.J(link, offset)} }
	case 2:
		words = func(offset int) []uint32 {
			return []uint32{rt.U(rt.AUIPC, through, offset), rt.I(rt.JALR, link, through, offset+g.IntN(2))}
		}
	case 3:
		words = func(offset int) []uint32 {
			return []uint32{rt.U(rt.AUIPC, through, offset), rt.CompressedNoOp, rt.I(rt.JALR, link, through, offset+g.IntN(2))}
		}
	default:
		op, x, y := g.full(riscv.BEQ, riscv.BGEU, 0)&0x707f, g.register()*uint8(min(g.IntN(8), 1)), g.register()*uint8(g.IntN(2))
		words = func(offset int) []uint32 { return []uint32{rt.B(op, x, y, offset)} }
	}
	g.Add(words(0)...)
	g.jumps = append(g.jumps, func(target int) (int, []uint32) { return at, words(target - at) })
}
