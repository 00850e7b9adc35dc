package jit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"rookery/internal/harness/seeds"
	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

// A maze is a short program that is mostly branches, accesses and writes of its few bases, so that many ports count on those.
// Its other registers are fixed.
const (
	mazeSize           = 48 // instructions
	mazeWild, mazeTurn = 28, 29
	mazeValue          = 30
)

var mazeBases = [...]uint8{5, 15, 10, 24, riscv.SP}

func maze(r *rand.Rand) (code rt.Program, samples map[sample]int64) {
	base := func() uint8 { return mazeBases[r.IntN(4*len(mazeBases)-3)/4] }
	samples = map[sample]int64{}
	for i := range mazeSize {
		elsewhere := 4 * (r.IntN(mazeSize) - i)
		switch kind := r.IntN(32); {
		case kind < 8:
			code.Add(rt.I(rt.LD, mazeValue, base(), 0))
		case kind < 11:
			code.Add(rt.S(rt.SD, [...]uint8{0, mazeWild, base()}[r.IntN(3)], base(), 0))
		case kind < 15:
			code.Add(rt.I(rt.ADDI, base(), base(), 8*(r.IntN(3)-1)))
		case kind < 18:
			code.Add(rt.R(rt.ADD, mazeTurn, mazeTurn, mazeTurn))
		case kind < 27:
			code.Add(rt.B(rt.BLT, mazeTurn, 0, elsewhere))
		case kind < 29:
			code.Add([...]uint32{rt.J(0, elsewhere), rt.J(riscv.RA, elsewhere), rt.J(base(), elsewhere), rt.RET}[r.IntN(4)])
		default:
			x := base()
			code.Add([...]uint32{rt.I(rt.ADDI, x, mazeWild, 0), rt.R(rt.SUB, x, mazeWild, 0), rt.I(rt.LD, x, base(), 0)}[r.IntN(3)])
		}
		if r.IntN(3) == 0 {
			samples[sample{uint32(4 * i), 1 + r.Uint32N(16)}] = 1 << r.IntN(16)
		}
	}
	return code, samples
}

// The wild pointer leads to the host's memory, if its test is left out.
func TestMazesAgreeWithInterpreter(t *testing.T) {
	engine, refused, runs := newEngine(t, ""), 0, 0
	if mappingLimit() == 0 {
		t.Skip("this host has no windows")
	}
	for seed := range seeds.Each(100) {
		refused += compareMaze(t, engine, seed)
		runs++
	}
	if refused < 10*runs || engine.faults < int64(10*runs) {
		t.Errorf("only %d wild pointers were used, with %d faults in windows", refused, engine.faults)
	}
}

func compareMaze(t *testing.T, engine *countingEngine, seed uint64) (refused int) {
	r := rand.New(rand.NewPCG(seed, 0))
	program, samples := maze(r)
	code, data := program.Pages(), make([]byte, dataSize)
	if seed%2 == 0 {
		code = append(code, favouringSecond...)
	}
	want, got := newMachine(nil, 0, movableText, nearCode, code, data, nil), newMachine(engine, 0, movableText, nearCode, code, data, samples)
	defer want.Core.Close()
	defer got.Core.Close()
	var wild uint64
	for step := range 300 {
		if step == 0 || engine.window == 0 {
			openWindow(got.Space)
			got.Core.Run(got.View, &riscv.Registers{PC: nearCode}, 1)
			wild = uint64(uintptr(unsafe.Pointer(&bait))) - engine.window
		}
		from := riscv.Registers{PC: nearCode + 4*r.Uint64N(mazeSize)}
		from.X = [32]uint64{riscv.RA: nearCode + 4*r.Uint64N(mazeSize), mazeWild: wild, mazeTurn: r.Uint64()}
		for _, x := range mazeBases {
			if from.X[x] = dataAt + 8*r.Uint64N(1024); x != riscv.SP && r.IntN(4) == 0 {
				from.X[x] = wild
			}
		}
		want.registers, got.registers = from, from
		budget := 1 + r.Uint64N(300)
		wantCount, wantTrap, _ := want.run(budget, false, false)
		gotCount, gotTrap, _ := got.run(budget, false, false)
		if gotCount != wantCount || gotTrap != wantTrap || got.registers != want.registers {
			t.Fatalf("seed %d, budget %d from %x\ninterpreter: %d, %+v, %x\ntranslator:  %d, %+v, %x",
				seed, budget, from, wantCount, wantTrap, want.registers, gotCount, gotTrap, got.registers)
		}
		if wantTrap.Cause == riscv.Fault && wantTrap.Addr == wild {
			refused++
		}
	}
	return refused
}

// A loop that stalls in every lap never finds its slice used up. Its pointer must be tested again before it has crossed the guard,
// beyond which the host can read a page.
func TestABaseCannotDriftAcrossTheGuard(t *testing.T) {
	const pointer, stride, steps = 15, 2048, 1 << 15
	const laps, loop, end = guardSize/(stride*steps) + 1, 4, 4 * (steps + 6)
	const first, last = laps*steps*stride - spanAt, 1<<64 - spanAt
	code := rt.Assemble(slices.Concat(
		[]uint32{rt.I(rt.LD, a0, pointer, 0)},
		slices.Repeat([]uint32{rt.I(rt.ADDI, pointer, pointer, -stride)}, steps),
		[]uint32{rt.I(rt.LD, a0, a3, -8), rt.I(rt.LD, a0, a3, 0), rt.I(rt.ADDI, a1, a1, -1), rt.B(rt.BEQ, a1, 0, 8), rt.J(0, loop-(end-4))},
		[]uint32{rt.I(rt.LD, a0, pointer, 0), rt.ECALL})...)
	samples := map[sample]int64{{0, steps + 6}: 100, {loop, steps + 5}: 1000, {loop, steps + 4}: 100, {end, 2}: 100}
	engine := newEngine(t, "")
	s := rt.NewSpace(riscv.NewCore(0, engine))
	defer s.Core.Close()
	frame := s.Load(first, []byte{1}, rt.All)[0]
	text := s.MapText(nearCode, code.Pages())
	if !countsOn(text, samples, loop, pointer) {
		t.Fatal("the loop does not count on its pointer")
	}
	translateNow(engine, text, samples)
	openWindow(s)
	r := riscv.Registers{PC: nearCode, X: [32]uint64{a1: laps, a3: dataAt + riscv.PageSize, pointer: first}}
	for total := uint64(0); ; {
		executed, trap := s.Core.Run(s.View, &r, 1<<30)
		if total += executed; r.X[a1] == 0 || trap.Cause != riscv.Fault {
			if trap.Cause != riscv.Fault || trap.Addr != last || total != laps*(steps+5) {
				t.Errorf("it loaded %#x, and ended with %+v after %d instructions", r.X[a0], trap, total)
			}
			return
		}
		page := trap.Addr &^ (riscv.PageSize - 1)
		s.Map(page, frame, riscv.Read)
		s.Map(page^riscv.PageSize, frame, 0)
	}
}
