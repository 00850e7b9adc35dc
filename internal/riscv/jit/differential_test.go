package jit

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
	"rookery/internal/riscv/vector"
)

// A machine is one side of a comparison.
type machine struct {
	*rt.Space
	registers riscv.Registers
	vectors   *vector.Registers
	frames    []*riscv.Frame
}

// observed is what Count told of one run, without the repeats that it may make.
type observed struct {
	blocks       []countedBlock // in the order of their first runs
	times        map[countedBlock]uint64
	instructions uint64
	pages        map[uint64]touchedPage
}

type countedBlock struct {
	start, instructions uint64
	firstBytes          [2]byte
}

type touchedPage struct {
	first   uint64
	written bool
}

// run counts blocks if it profiles, and then may watch pages too.
func (m *machine) run(budget uint64, profiles, watches bool) (executed uint64, trap riscv.Trap, seen observed) {
	if !profiles {
		executed, trap = m.Core.RunWithVectors(m.View, &m.registers, m.vectors, budget)
		return executed, trap, observed{instructions: executed}
	}
	seen.times, seen.pages = map[countedBlock]uint64{}, map[uint64]touchedPage{}
	observer := riscv.Observer{Executed: func(blocks []riscv.Block) {
		for _, b := range blocks {
			page, _ := m.Resolve(b.Start, riscv.Execute)
			key := countedBlock{b.Start, b.Instructions, [2]byte(page.Bytes[b.Start%riscv.PageSize:])}
			if seen.times[key] == 0 {
				seen.blocks = append(seen.blocks, key)
			}
			seen.times[key] += b.Times
			seen.instructions += b.Times * b.Instructions
		}
	}}
	if watches {
		m.View.ForgetTouches()
		observer.Touched = func(addr uint64, access riscv.Access) {
			page, known := seen.pages[addr/riscv.PageSize]
			if !known {
				page.first = addr
			}
			page.written = page.written || access == riscv.Write
			seen.pages[addr/riscv.PageSize] = page
		}
	}
	executed, trap = m.Core.Count(m.View, &m.registers, m.vectors, budget, observer)
	return executed, trap, seen
}

// The ways in which a program is mapped.
const (
	movableText = iota
	fixedText
	mutableCode
	selfModifying
	mappings
)

func newMachine(engine riscv.Engine, extensions riscv.Extensions, how int, at uint64, code, data []byte, samples map[sample]int64) *machine {
	m := &machine{Space: rt.NewSpace(riscv.NewCore(extensions, engine))}
	m.frames = m.Load(dataAt, data, riscv.Read|riscv.Write)
	m.Map(dataAt+dataSize-riscv.PageSize, m.frames[len(m.frames)-1], riscv.Read)
	m.frames = append(m.frames, m.Load(twinAt, data[riscv.PageSize:], riscv.Read|riscv.Write)...)
	if how >= mutableCode {
		for i, f := range m.LoadProgram(at, code) {
			m.Map(aliasAt+uint64(i)*riscv.PageSize, f, riscv.Read|riscv.Write)
			m.frames = append(m.frames, f)
		}
	} else if text := m.MapText(at, code); engine != nil {
		text.VLEN, text.Quirks = extensions.VLEN(), extensions.Quirks()
		if rig, ok := engine.(*countingEngine); ok {
			text.Counts = rig.profiles
		}
		translateNow(engine, text, samples)
	}
	return m
}

// poke writes to a frame as the kernel does.
func (m *machine) poke(frame, at int, b byte) {
	m.Core.Modify(m.frames[frame])
	m.frames[frame].Bytes[at] = b
}

// scramble gives the registers fresh values, most of which let the program get somewhere.
func scramble(r *rand.Rand, to *riscv.Registers, how int, someCode func() uint64) {
	for i := range to.X {
		to.X[i], to.F[i] = rt.Integer(r), rt.Float(r)
	}
	for _, x := range pointers {
		to.X[x] = dataAt + 8*uint64(r.IntN(2*riscv.PageSize/8))
		switch r.IntN(64) {
		case 0, 1, 2, 3, 4, 5:
			to.X[x] = dataAt + uint64(r.IntN(4)*riscv.PageSize+r.IntN(128)-64)
		case 6, 7:
			to.X[x] += twinAt - dataAt
		case 8:
			to.X[x] += 1 << (33 + r.IntN(31))
		case 9:
			to.X[x] = uint64(r.IntN(64) - 32)
		case 10:
			if how == selfModifying && r.IntN(16) == 0 {
				to.X[x] = aliasAt + uint64(r.IntN(codeSize))
			}
		}
	}
	to.X[riscv.RA], to.PC = someCode()+uint64(r.IntN(2)), someCode()
	to.FCSR = [...]uint32{0, 0, r.Uint32N(32), r.Uint32N(256)}[r.IntN(4)]
}

// scrambleVectors returns fresh vector registers, or seldom none. Many elements are small enough to be indices.
func scrambleVectors(r *rand.Rand, vlen int) *vector.Registers {
	if r.IntN(16) == 0 {
		return nil
	}
	v := vector.NewRegisters(vlen / 8)
	for i, sparse := 0, r.IntN(2); i < len(v.Bytes); i += 1 + 7*sparse {
		v.Bytes[i] = byte(r.Uint32())
	}
	v.Restore(vector.Control{Type: rt.VectorType(r), Length: r.Uint64N(40), Status: r.Uint64()})
	return v
}

// compare runs the random program of a seed on the interpreter and on the engine.
func compare(t *testing.T, engine *countingEngine, seed uint64, windowed bool) {
	r := rand.New(rand.NewPCG(seed, 0))
	vlen := [...]int{0, 0, 128 << r.IntN(4)}[seed%3]
	code, starts, loops := generate(r, vlen != 0)
	how, at := r.IntN(mappings), [...]uint64{nearCode, nearCode, wideCode, farCode}[r.IntN(4)]
	if engine.wantsSecond {
		how, code = how%mutableCode, append(code, favouringSecond...)
	}
	if how == fixedText {
		copy(code, "\x7fELF............\x02\x00")
	}
	data := make([]byte, dataSize)
	for i := range data {
		data[i] = byte(r.Uint32())
	}
	extensions := [...]riscv.Extensions{rt.Everything, rt.Everything &^ riscv.Extensions(r.Uint32()&r.Uint32())}[r.IntN(2)]
	if extensions &^= riscv.V; vlen != 0 {
		extensions = (extensions | riscv.V).WithVLEN(vlen)
	}
	if vlen != 0 && seed%5 == 0 {
		extensions = extensions.WithQuirks(vector.Quirks(seed / 5 % 8))
	}
	samples := map[sample]int64{}
	for range r.IntN(2) * r.IntN(2000) {
		samples[sample{uint32(starts[r.IntN(len(starts))] + r.IntN(20)/18*r.IntN(20000)), r.Uint32N(40)}] += 1 << r.IntN(12)
	}
	for _, s := range loops[:r.IntN(2)*len(loops)] {
		samples[s] += 1 << r.IntN(16)
	}
	want := newMachine(nil, extensions, how, at, code, data, nil)
	got := newMachine(engine, extensions, how, at, code, data, samples)
	defer want.Core.Close()
	defer got.Core.Close()

	for step := range 6000 {
		if step == 0 || r.IntN(3) == 0 {
			scramble(r, &want.registers, how, func() uint64 { return at + uint64(starts[r.IntN(len(starts))]) })
			if vlen != 0 && (step == 0 || r.IntN(8) == 0) {
				want.vectors = scrambleVectors(r, vlen)
			}
		}
		if windowed && (step == 0 || engine.window == 0 && r.IntN(16) == 0) {
			openWindow(want.Space)
			openWindow(got.Space)
		}
		if how >= mutableCode && seed%2 == 0 && step%2000 == 1 {
			before := engine.instructions
			wasteTime(got.Space)
			engine.instructions = before
		}
		switch r.IntN(200) {
		case 0:
			got.View.Flush(0, 1<<r.IntN(48))
		case 3:
			got.Core.FlushAll()
		case 4:
			if r.IntN(20) == 0 {
				got.Core.Trim()
			}
		case 5:
			if how == selfModifying && r.IntN(4) == 0 {
				frame, at, b := len(want.frames)-1-r.IntN(codeSize/riscv.PageSize), r.IntN(riscv.PageSize), byte(r.Uint32())
				want.poke(frame, at, b)
				got.poke(frame, at, b)
			}
		case 1, 2:
			page, frame, allowed := dataAt+r.Uint64N(3)*riscv.PageSize, r.IntN(4), [...]riscv.Access{0, riscv.Read, rt.All, rt.All}[r.IntN(4)]
			want.Map(page, want.frames[frame], allowed)
			got.Map(page, got.frames[frame], allowed)
		}
		from, budget := want.registers, 1+r.Uint64N(1<<r.IntN(11))
		got.registers, got.vectors = from, want.vectors.Clone()
		profiles := engine.profiles && step%1000 < 990 // a space also changes between the two kinds of code
		wantCount, wantTrap, wantSeen := want.run(budget, profiles, !windowed)
		gotCount, gotTrap, gotSeen := got.run(budget, profiles, !windowed)
		if gotCount != wantCount || gotTrap != wantTrap || got.registers != want.registers {
			t.Fatalf("seed %d, step %d, budget %d from %x\ninterpreter: %d, %+v, %x\ntranslator:  %d, %+v, %x",
				seed, step, budget, from, wantCount, wantTrap, want.registers, gotCount, gotTrap, got.registers)
		}
		if gotSeen.instructions != gotCount || !reflect.DeepEqual(gotSeen, wantSeen) {
			t.Fatalf("seed %d, step %d, %d instructions from %x\ninterpreter: %v\ntranslator:  %v", seed, step, gotCount, from.PC, wantSeen, gotSeen)
		}
		if !reflect.DeepEqual(got.vectors, want.vectors) {
			t.Fatalf("seed %d, step %d, budget %d from %x\ninterpreter: %x\ntranslator:  %x", seed, step, budget, from, want.vectors, got.vectors)
		}
		for i, f := range want.frames {
			if *f.Bytes != *got.frames[i].Bytes {
				t.Fatalf("seed %d, step %d, budget %d from %x: frame %d differs", seed, step, budget, from, i)
			}
		}
		if page := wantTrap.Addr &^ (riscv.PageSize - 1); wantTrap.Cause == riscv.Fault && page-dataAt < dataSize && r.IntN(4) == 0 {
			frame := r.IntN(4) // the kernel serves the fault
			want.Map(page, want.frames[frame], rt.All)
			got.Map(page, got.frames[frame], rt.All)
		} else if wantTrap.Cause >= riscv.Fault {
			want.registers.PC += 4
		}
	}
}

func TestAgreesWithInterpreter(t *testing.T) {
	withAndWithoutWindow(t, func(t *testing.T, windowed bool) {
		engine, usual, runs := newEngine(t, ""), 300, int64(0)
		if testing.Short() {
			usual = 45
		}
		for seed := range seeds.Each(usual) {
			compare(t, engine, seed, windowed)
			runs++
		}
		if engine.instructions < runs*5000 || windowed && engine.faults < runs*100 || engine.copies < runs/16 || engine.swapped < runs*10 {
			t.Errorf("only %d instructions ran as generated code, with %d faults, %d copies and %d exits from zones",
				engine.instructions, engine.faults, engine.copies, engine.swapped)
		}
	})
}

func TestCountsAgreeWithInterpreter(t *testing.T) {
	withAndWithoutWindow(t, func(t *testing.T, windowed bool) {
		engine, runs := newEngine(t, ""), int64(0)
		engine.profiles = true
		for seed := range seeds.Each(45) {
			compare(t, engine, seed, windowed)
			runs++
		}
		if engine.instructions < runs*5000 {
			t.Errorf("only %d instructions ran as generated code", engine.instructions)
		}
	})
}

// favouringSecond gives a text the second convention.
var favouringSecond = bytes.Repeat(rt.Assemble(rt.R(rt.ADD, 5, 6, 7), 0), leastForSecond/4)[:leastForSecond]

// The pages that are translated for the entries which a text lacks have the first convention, so the two call each other.
func TestConventionsAgreeWithInterpreter(t *testing.T) {
	withAndWithoutWindow(t, func(t *testing.T, windowed bool) {
		engine, runs := newEngine(t, ""), int64(0)
		engine.wantsSecond = true
		for seed := range seeds.Each(30) {
			compare(t, engine, seed, windowed)
			runs++
		}
		if engine.crossings < runs*20 || engine.swapped < runs {
			t.Errorf("only %d changes of convention, and %d exits from zones", engine.crossings, engine.swapped)
		}
	})
}

func FuzzAgreesWithInterpreter(f *testing.F) {
	f.Add(uint64(1<<32), true)
	f.Fuzz(func(t *testing.T, seed uint64, windowed bool) { compare(t, newEngine(t, ""), seed, windowed) })
}
