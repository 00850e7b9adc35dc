package jit

import (
	"os"
	"testing"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

// A countingEngine counts what generated code does.
type countingEngine struct {
	riscv.Engine
	instructions, faults, copies, swapped int64
	entries                               int
	window                                uint64 // at the latest entry
	convention                            int    // likewise
	crossings                             int64
	profiles                              bool // random programs are to have their blocks counted
	wantsSecond                           bool // random programs are to have the second convention
}

func (e *countingEngine) Enter(state *riscv.State, code uintptr) {
	before := state.Left
	e.Engine.Enter(state, code)
	e.instructions += before - state.Left
	e.entries++
	if state.Convention != e.convention {
		e.convention = state.Convention
		e.crossings++
	}
	if state.Swaps != 0 {
		e.swapped++
	}
	if e.window = uint64(state.Window); state.Exit == riscv.ExitFault {
		e.faults++
	}
}

// Keep also translates the copy at once.
func (e *countingEngine) Keep(pages []*[riscv.PageSize]byte) *riscv.Text {
	text := e.Engine.Keep(pages)
	if text != nil {
		e.copies++
		variant := *text
		variant.Counts = e.profiles
		translateNow(e, &variant, nil)
	}
	return text
}

// wasteTime makes the core eager to copy a program.
func wasteTime(s *rt.Space) {
	const at = 3 << 29
	loop := s.Load(at, rt.Assemble(rt.I(rt.ADDI, 0, 0, 0), rt.I(rt.ADDI, 0, 0, 0), rt.J(0, -8)), rt.All)
	s.Core.Run(s.View, &riscv.Registers{PC: at}, 20*riscv.MaxSlice)
	s.Map(at, loop[0], 0)
}

func newEngine(t testing.TB, dir string) *countingEngine {
	engine := New(dir)
	if engine == nil {
		t.Skip("this host has no translator")
	}
	return &countingEngine{Engine: engine}
}

// cacheDir is like TempDir, which fails a test whose folder gains a file while it is being removed. An engine
// syncs and translates in the background, and allows any of its files to be removed at any time.
func cacheDir(t testing.TB) string {
	dir, err := os.MkdirTemp("", "translations")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for tries := 0; os.RemoveAll(dir) != nil && tries < 10; tries++ {
		}
	})
	return dir
}

// translateNow returns once the engine has both translations of a text, laid out for the samples: half the time, as overlays.
func translateNow(engine riscv.Engine, text *riscv.Text, samples map[sample]int64) {
	for _, direct := range []bool{false, true} {
		if f := engine.File(text, 0, direct).(*file); f.Pending() {
			gather := func() map[sample]int64 { return samples }
			if len(samples)%2 == 0 {
				f.obtain(lastGeneration, gather)
				continue
			}
			f.obtain(0, nil)
			f.obtain(1, gather)
			f.publish(f.current.Load().image, lastGeneration)
		}
	}
}

const hugeAt = 1 << 30

// mapHugeText maps a text that claims to be huge, and so gets a window when it first runs.
func mapHugeText(s *rt.Space) { s.MapText(hugeAt, rt.Assemble(rt.ECALL).Pages()).End += 64 << 20 }

// openWindow gives a space a new view, and that a window.
func openWindow(s *rt.Space) {
	s.View.Close()
	s.View = s.Core.NewView(s)
	mapHugeText(s)
	s.Core.Run(s.View, &riscv.Registers{PC: hugeAt}, 1)
}

// withAndWithoutWindow runs a test both ways.
func withAndWithoutWindow(t *testing.T, test func(t *testing.T, windowed bool)) {
	t.Run("TLB", func(t *testing.T) { test(t, false) })
	t.Run("window", func(t *testing.T) {
		if New("") == nil || mappingLimit() == 0 {
			t.Skip("this host has no windows")
		}
		test(t, true)
	})
}
