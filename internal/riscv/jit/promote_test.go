package jit

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

// Random samples seldom fit their program well enough for a jump to be promoted. So these programs are made of
// indirect jumps, and the core samples them itself.

// A samplingEngine gathers the samples of a text, which it never translates again.
type samplingEngine struct {
	riscv.Engine
	samples map[sample]int64
}

type sampledFile struct {
	riscv.File
	samples *samplingEngine
}

func (e *samplingEngine) File(text *riscv.Text, variant int, direct bool) riscv.File {
	f := e.Engine.File(text, variant, direct).(*file)
	f.obtain(lastGeneration, nil)
	return sampledFile{f, e}
}

func (f sampledFile) Burst(uint64) int64 { return 1 << 15 }

func (f sampledFile) Sample(offset uint64, instructions int64) {
	f.samples.samples[sample{uint32(offset), uint32(instructions)}]++
}

func (f sampledFile) SampleJump(from, to uint64) {
	f.samples.samples[jumpSample(uint32(from), uint32(to))]++
}

// dice is the register that decides which way those programs go. They write to none above it.
const dice, linkBase = 30, 29

const xorWord, andWord = rt.ADD | 4<<12, rt.ADD | 7<<12

// throw leaves in x some random bits under a mask.
func (g *generator) throw(x uint8, mask int) {
	for i, by := range [...]int{13, 7, 17} {
		g.Add(rt.I([...]uint32{rt.SLLI, rt.SRLI}[i%2], x, dice, by), rt.R(xorWord, dice, dice, x))
	}
	g.Add(rt.I(rt.ANDI, x, dice, mask))
}

func (g *generator) free() uint8 { return uint8(3 + g.IntN(linkBase-3)) }

func (g *generator) compute(rd uint8) {
	g.Add(rt.FullInstruction(g.Rand, rt.Op(g.Rand, riscv.ADDI, riscv.MUL), rd, [...]uint8{rd, g.register()}[g.IntN(2)]))
}

// dispatch jumps to one of several cases, or calls it. Some are much likelier than others, and the address may be odd.
func (g *generator) dispatch() {
	const cases, caseSize, prelude = 8, 8, 16
	x, link := g.free(), uint8(g.IntN(2))*riscv.RA
	g.throw(x, (cases-1)*caseSize|g.IntN(2))
	for range g.IntN(6) {
		g.throw(linkBase, -1)
		g.Add(rt.R(andWord, x, x, linkBase))
	}
	g.Add(rt.U(rt.AUIPC, linkBase, 0), rt.R(rt.ADD, x, x, linkBase), rt.I(rt.JALR, link, x, prelude), rt.J(0, 4+cases*caseSize))
	for i := range cases {
		g.compute(g.free())
		if link == 0 {
			g.Add(rt.J(0, (cases-i)*caseSize-4))
		} else {
			g.Add(rt.RET)
		}
	}
}

func TestPromotedJumpsAgreeWithInterpreter(t *testing.T) {
	withAndWithoutWindow(t, func(t *testing.T, windowed bool) {
		promoted, runs := 0, 0
		for seed := range seeds.Each(40) {
			r := rand.New(rand.NewPCG(seed, 1))
			g := generator{Rand: r, Program: make(rt.Program, firstCode)}
			large := runs < 12
			for range 1 << r.IntN(5) { // in a small program the jumps are short
				g.dispatch()
			}
			for large && len(g.Program) < codeSize-riscv.PageSize {
				g.dispatch()
			}
			g.Add(rt.J(0, firstCode-len(g.Program)))
			code, how, at := g.Pages(), r.IntN(2), [...]uint64{nearCode, wideCode}[r.IntN(2)]
			if how == fixedText {
				copy(code, "\x7fELF............\x02\x00")
			}
			start := riscv.Registers{PC: at + firstCode, X: [32]uint64{dice: r.Uint64() | 1}}
			n := compareSampled(t, r, code, how, at, start, windowed)
			if large && n < 4 {
				t.Fatalf("only %d jumps of a large program were promoted", n)
			}
			promoted += n
			runs++
		}
		if promoted < runs/2 {
			t.Errorf("only %d jumps were promoted in %d programs", promoted, runs)
		}
	})
}

// compareSampled returns how many jumps the samples had promoted.
func compareSampled(t *testing.T, r *rand.Rand, code []byte, how int, at uint64, start riscv.Registers, windowed bool) int {
	sampler := &samplingEngine{newEngine(t, ""), map[sample]int64{}}
	trainee, registers := rt.NewSpace(riscv.NewCore(0, sampler)), start
	defer trainee.Core.Close()
	text := trainee.MapText(at, code)
	trainee.Core.Run(trainee.View, &registers, 10*riscv.MaxSlice)
	u := newUnit(textSource(text, riscv.NoSlot, false), nil)
	u.findTargets(sampler.samples)

	engine, data := newEngine(t, ""), bytes.Repeat([]byte{1}, dataSize)
	want, got := newMachine(nil, 0, how, at, code, data, nil), newMachine(engine, 0, how, at, code, data, sampler.samples)
	defer want.Core.Close()
	defer got.Core.Close()
	want.registers, got.registers = start, start
	if windowed {
		openWindow(got.Space)
	}
	var total uint64
	for step := range 2000 {
		budget := 1 + r.Uint64N(1<<r.IntN(12))
		wantCount, wantTrap := want.Core.Run(want.View, &want.registers, budget)
		gotCount, gotTrap := got.Core.Run(got.View, &got.registers, budget)
		if gotCount != wantCount || gotTrap != wantTrap || got.registers != want.registers || wantTrap.Cause != riscv.Budget {
			t.Fatalf("step %d, budget %d\ninterpreter: %d, %+v, %x\ntranslator:  %d, %+v, %x",
				step, budget, wantCount, wantTrap, want.registers, gotCount, gotTrap, got.registers)
		}
		total += wantCount
	}
	if engine.instructions < int64(total/2) {
		t.Errorf("only %d instructions of %d ran as generated code", engine.instructions, total)
	}
	return len(u.targets)
}
