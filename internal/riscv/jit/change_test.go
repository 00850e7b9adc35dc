package jit

import (
	"encoding/binary"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"rookery/internal/harness/seeds"
	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

const a0, a1, a2 = 10, 11, 12

// adder returns a loop that stores a1 at a2 and then adds step to a0.
func adder(step int) []byte {
	return rt.Assemble(rt.S(rt.SW, a1, a2, 0), addStep(step), rt.J(0, -8)).Pages()
}

func addStep(step int) uint32 { return rt.I(rt.ADDI, a0, a0, step) }

// laps runs an adder until it is hot, with its store going to target, and returns its mean step.
func laps(t *testing.T, engine *countingEngine, s *rt.Space, at, target uint64, word uint32) float64 {
	t.Helper()
	const count = 100_000
	r, before := riscv.Registers{PC: at}, engine.instructions
	r.X[a1], r.X[a2] = uint64(word), target
	if executed, trap := s.Core.Run(s.View, &r, 3*count); executed != 3*count || trap.Cause != riscv.Budget {
		t.Fatalf("ran %d instructions to %+v", executed, trap)
	}
	if target == dataAt && engine.instructions == before {
		t.Fatal("the loop was never translated")
	}
	return float64(r.X[a0]) / count
}

func TestChangesToCodeTakeEffectAtOnce(t *testing.T) {
	type scene struct {
		engine     *countingEngine
		own, other *rt.Space
		code       *riscv.Frame
	}
	writeFromOther := func(t *testing.T, s scene, step int) {
		laps(t, s.engine, s.other, nearCode, aliasAt+4, addStep(step))
	}
	for name, change := range map[string]func(*testing.T, scene){
		"store to the next instruction": func(t *testing.T, s scene) {
			if step := laps(t, s.engine, s.own, nearCode, aliasAt+4, addStep(2)); step != 2 {
				t.Errorf("the mean step is %v", step)
			}
		},
		"store in another view": func(t *testing.T, s scene) { writeFromOther(t, s, 2) },
		"kernel writes": func(_ *testing.T, s scene) {
			s.own.Core.Modify(s.code)
			copy(s.code.Bytes[:], adder(2))
		},
		"frame is used again": func(_ *testing.T, s scene) {
			s.own.Core.Free(s.code)
			s.own.Load(nearCode, adder(2), rt.All)
		},
		"another frame is mapped": func(_ *testing.T, s scene) { s.own.Load(nearCode, adder(2), rt.All) },
		"a text is mapped":        func(_ *testing.T, s scene) { s.own.MapText(nearCode, adder(2)) },
	} {
		test := func(t *testing.T, windowed, copied bool) {
			engine := newEngine(t, "")
			core := riscv.NewCore(0, engine)
			defer core.Close()
			s := scene{engine: engine, own: rt.NewSpace(core), other: rt.NewSpace(core)}
			s.code = s.own.Load(nearCode, adder(1), rt.All)[0]
			if copied {
				s.own.MapProgram(nearCode, []*riscv.Frame{s.code})
				wasteTime(s.own)
			}
			s.own.Map(aliasAt, s.code, rt.All)
			s.own.Load(dataAt, []byte{0}, rt.All)
			translateNow(engine, s.other.MapText(nearCode, adder(0)), nil)
			if windowed {
				openWindow(s.other)
			}
			s.other.Map(aliasAt, s.code, rt.All)
			writeFromOther(t, s, 1) // so that its caches allow the store before the code is translated
			if step := laps(t, engine, s.own, nearCode, dataAt, 0); step != 1 {
				t.Fatalf("before the change, the mean step is %v", step)
			}
			if copied != (engine.copies == 1) {
				t.Fatalf("%d copies were made", engine.copies)
			}
			change(t, s)
			if step := laps(t, engine, s.own, nearCode, dataAt, 0); step != 2 {
				t.Errorf("after the change, the mean step is %v", step)
			}
		}
		for how, copied := range map[string]bool{"page": false, "copy": true} {
			t.Run(name+"/"+how, func(t *testing.T) {
				withAndWithoutWindow(t, func(t *testing.T, windowed bool) { test(t, windowed, copied) })
			})
		}
	}
}

// A copy has pages that have never run, and a store to those must end it too.
func TestAStoreToAnyPageEndsACopy(t *testing.T) {
	withAndWithoutWindow(t, func(t *testing.T, windowed bool) {
		engine := newEngine(t, "")
		core := riscv.NewCore(0, engine)
		defer core.Close()
		own, other := rt.NewSpace(core), rt.NewSpace(core)
		frames := own.LoadProgram(nearCode, append(adder(1), adder(1)...))
		own.Load(dataAt, []byte{0}, rt.All)
		translateNow(engine, other.MapText(nearCode, adder(0)), nil)
		if windowed {
			openWindow(other)
		}
		other.Map(aliasAt, frames[1], rt.All)
		laps(t, engine, other, nearCode, aliasAt+4, addStep(1))
		wasteTime(own)
		laps(t, engine, own, nearCode, dataAt, 0)
		laps(t, engine, other, nearCode, aliasAt+4, addStep(2))
		if step := laps(t, engine, own, nearCode+riscv.PageSize, dataAt, 0); step != 2 || engine.copies != 1 {
			t.Errorf("the mean step is %v, after %d copies", step, engine.copies)
		}
	})
}

// The next process finds the copy, but only for the same pages in the same order.
func TestACopyServesLaterViews(t *testing.T) {
	engine := newEngine(t, cacheDir(t))
	core := riscv.NewCore(0, engine)
	defer core.Close()
	first := rt.NewSpace(core)
	frames := first.LoadProgram(nearCode, append(adder(1), adder(2)...))
	first.Load(dataAt, []byte{0}, rt.All)
	wasteTime(first)
	laps(t, engine, first, nearCode, dataAt, 0)
	for want, order := range map[float64][]*riscv.Frame{1: frames, 2: {frames[1], frames[0]}} {
		next := rt.NewSpace(core)
		next.MapProgram(farCode, order)
		next.Load(dataAt, []byte{0}, rt.All)
		before := engine.instructions
		step := laps(t, engine, next, farCode, dataAt, 0)
		if atOnce := engine.instructions-before > 299_900; step != want || atOnce != (want == 1) || engine.copies != 1 {
			t.Errorf("a step of %v came to %v, translated at once: %t, with %d copies", want, step, atOnce, engine.copies)
		}
	}
}

func TestAFlushEndsAText(t *testing.T) {
	engine := newEngine(t, "")
	s := rt.NewSpace(riscv.NewCore(0, engine))
	defer s.Core.Close()
	s.Load(dataAt, []byte{0}, rt.All)
	for step := range 3 {
		translateNow(engine, s.MapText(nearCode, adder(step)), nil)
		if got := laps(t, engine, s, nearCode, dataAt, 0); got != float64(step) {
			t.Errorf("text %d has a mean step of %v", step, got)
		}
	}
}

// Small processes take turns in one set of caches. None may run another's code, or store to its pages.
func TestViewsThatTakeTurns(t *testing.T) {
	engine, random := newEngine(t, ""), seeds.Rand(1, 2)
	core := riscv.NewCore(0, engine)
	defer core.Close()
	type process struct {
		*rt.Space
		data  *riscv.Frame
		steps [2]int
	}
	places := [...]uint64{nearCode, farCode}
	load := func(p *process, which int) {
		if p.steps[which] = max(random.IntN(12)-9, 0); random.IntN(8) == 0 {
			p.Load(places[which], adder(p.steps[which]), rt.All)
		} else {
			translateNow(engine, p.MapText(places[which], adder(p.steps[which])), nil)
		}
	}
	processes := make([]process, 80)
	for i := range processes {
		p := &processes[i]
		p.Space = rt.NewSpace(core)
		p.data = p.Load(dataAt, []byte{0}, rt.All)[0]
		load(p, 0)
		load(p, 1)
	}
	for turn := range 20_000 {
		p, which := &processes[random.IntN(len(processes))], random.IntN(2)
		switch random.IntN(50) {
		case 0:
			load(p, which)
		case 1:
			core.FlushAll()
		}
		r := riscv.Registers{PC: places[which], X: [32]uint64{a1: uint64(turn), a2: dataAt}}
		core.Run(p.View, &r, 3000)
		if stored := binary.LittleEndian.Uint32(p.data.Bytes[:]); r.X[a0] != uint64(1000*p.steps[which]) || stored != uint32(turn) {
			t.Fatalf("turn %d: a step of %d came to %d, and %d was stored", turn, p.steps[which], r.X[a0], stored)
		}
	}
}

// One file at many addresses needs a slot for each, and then runs out of variants.
func TestOneTextAtManyAddresses(t *testing.T) {
	engine := newEngine(t, "")
	s := rt.NewSpace(riscv.NewCore(0, engine))
	defer s.Core.Close()
	code := rt.Assemble(rt.U(rt.AUIPC, a0, 0), rt.J(0, -4)).Pages()
	for range 3 {
		for at := uint64(farCode); at < farCode+8*riscv.PageSize; at += riscv.PageSize {
			if _, mapped := s.Resolve(at, riscv.Execute); !mapped {
				s.MapText(at, code)
			}
			r := riscv.Registers{PC: at}
			if s.Core.Run(s.View, &r, 500_000); r.X[a0] != at {
				t.Errorf("the text at %#x takes itself to be at %#x", at, r.X[a0])
			}
		}
	}
}

// Calls that never return must not overrun State.Calls, and the collector must get its turn.
func TestEndlessCallsBesideTheCollector(t *testing.T) {
	const count = 20_000_000
	engine := newEngine(t, "").Engine
	code := rt.Assemble(rt.J(riscv.RA, 4), rt.J(riscv.RA, -4)).Pages()
	var done atomic.Bool
	var cores, collector sync.WaitGroup
	collector.Go(func() {
		for !done.Load() {
			runtime.GC()
		}
	})
	for range 4 {
		cores.Go(func() {
			s := rt.NewSpace(riscv.NewCore(0, engine))
			defer s.Core.Close()
			translateNow(engine, s.MapText(nearCode, code), nil)
			r := riscv.Registers{PC: nearCode}
			if executed, _ := s.Core.Run(s.View, &r, count); executed != count || r.PC != nearCode {
				t.Errorf("ran %d instructions to %#x", executed, r.PC)
			}
		})
	}
	cores.Wait()
	done.Store(true)
	collector.Wait()
}

// The handler of SIGSEGV must pass on what is not its own, even on a thread that has used a window.
func TestGoStillGetsItsFaults(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	engine := newEngine(t, "")
	s := rt.NewSpace(riscv.NewCore(0, engine))
	defer s.Core.Close()
	translateNow(engine, s.MapText(nearCode, adder(1)), nil)
	openWindow(s)
	var secret uint32
	if s.Core.Run(s.View, &riscv.Registers{PC: nearCode}, 1); engine.window == 0 {
		t.Skip("this host has no windows")
	}
	host := uint64(uintptr(unsafe.Pointer(&secret)))
	for _, addr := range []uint64{0, host, host - engine.window, narrowWindow, 1 << 63, 1<<64 - 4} {
		r := riscv.Registers{PC: nearCode, X: [32]uint64{a1: 1, a2: addr}}
		before := engine.faults
		if _, trap := s.Core.Run(s.View, &r, 1); trap.Addr != addr || trap.Cause != riscv.Fault || engine.faults != before+1 {
			t.Errorf("a store to %#x: %+v", addr, trap)
		}
	}
	defer func() {
		if recover() == nil || secret != 0 {
			t.Errorf("no panic, or the guest has written %d", secret)
		}
	}()
	var nothing *uint32
	secret = *nothing
}

// A view gets its window in the middle of a stretch of private code, which then patches the instruction after its store.
func TestAChangeToCodeTakesEffectJustAfterAWindowHasOpened(t *testing.T) {
	const t0, t1, t2, a3, spins, patched = 5, 6, 7, 13, 2000, 9
	code := rt.Assemble(
		rt.U(rt.LUI, t2, riscv.PageSize),
		rt.I(rt.ADDI, t0, 0, spins),
		rt.I(rt.ADDI, t0, t0, -1), rt.B(rt.BNE, t0, 0, -4),
		rt.I(rt.LD, t1, a1, 0), rt.R(rt.ADD, a1, a1, t2), // a miss ends each entry
		rt.I(rt.ADDI, a0, a0, -1), rt.B(rt.BNE, a0, 0, -24),
		rt.S(rt.SW, a2, a3, 4*patched), addStep(1), rt.ECALL).Pages()
	const roundsToAWindow = 8 << 20 / (2*spins + 5)
	for rounds := uint64(roundsToAWindow - 20); rounds < roundsToAWindow+60; rounds += 10 {
		core := riscv.NewCore(0, newEngine(t, ""))
		other, s := rt.NewSpace(core), rt.NewSpace(core)
		other.Load(nearCode, rt.Assemble(rt.J(0, 0)), rt.All)
		core.Run(other.View, &riscv.Registers{PC: nearCode}, riscv.MaxSlice/2) // or the window opens just as a slice ends
		s.Load(nearCode, code, rt.All)
		data := s.Load(dataAt, []byte{0}, rt.All)[0]
		for page := range rounds {
			s.Map(dataAt+page*riscv.PageSize, data, riscv.Read)
		}
		r := riscv.Registers{PC: nearCode, X: [32]uint64{a0: rounds, a1: dataAt, a2: uint64(addStep(2)), a3: nearCode}}
		if _, trap := core.Run(s.View, &r, 1<<30); trap.Cause != riscv.Ecall || r.X[a0] != 2 {
			t.Errorf("after %d rounds the step was %d, and the trap %+v", rounds, r.X[a0], trap)
		}
		core.Close()
	}
}
