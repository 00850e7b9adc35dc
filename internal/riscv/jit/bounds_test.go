package jit

import (
	"testing"
	"unsafe"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

// bait is the host's, and a base that is not tested would reach it.
var bait = uint64(0xbad)

// A loop counts on its pointer having been tested. Whoever comes in by another way must not get to the host's memory.
func TestNoWayIntoAPortSkipsItsTests(t *testing.T) {
	t.Run("first convention", func(t *testing.T) { testWaysIntoAPort(t, nil) })
	t.Run("second convention", func(t *testing.T) { testWaysIntoAPort(t, favouringSecond) })
}

func testWaysIntoAPort(t *testing.T, moreText []byte) {
	const loop, again = 4, 16
	const pointer = 15 // the conventions keep it in different places
	code := rt.Assemble(
		rt.I(rt.LD, a0, pointer, 0),
		rt.I(rt.LD, a0, pointer, 0), rt.I(rt.ADDI, a1, a1, -1), rt.B(rt.BNE, a1, 0, loop-12),
		rt.I(rt.ADDI, pointer, a3, 0), rt.I(rt.ADDI, a1, 0, 1), rt.J(0, loop-24))
	for name, samples := range map[string]map[sample]int64{
		"from untraced code": {{0, 4}: 100, {loop, 3}: 1000},
		"from a trace":       {{0, 4}: 100, {loop, 3}: 1000, {again, 3}: 1},
	} {
		t.Run(name, func(t *testing.T) {
			engine := newEngine(t, "")
			s := rt.NewSpace(riscv.NewCore(0, engine))
			defer s.Core.Close()
			s.Load(dataAt, []byte{1}, rt.All)
			text := s.MapText(nearCode, append(code.Pages(), moreText...))
			if !countsOn(text, samples, loop, pointer) {
				t.Fatal("the loop tests its pointer in each lap")
			}
			translateNow(engine, text, samples)
			openWindow(s)
			s.Core.Run(s.View, &riscv.Registers{PC: nearCode, X: [32]uint64{a1: 100, pointer: dataAt}}, 50)
			if engine.window == 0 {
				t.Skip("this process can have no windows")
			}
			far := uint64(uintptr(unsafe.Pointer(&bait))) - engine.window
			for _, r := range []riscv.Registers{
				{PC: nearCode + loop, X: [32]uint64{a1: 5, pointer: far}},
				{PC: nearCode, X: [32]uint64{a1: 5, pointer: dataAt, a3: far}},
			} {
				if _, trap := s.Core.Run(s.View, &r, 1000); trap.Cause != riscv.Fault || trap.Addr != far || r.X[a0] == bait {
					t.Errorf("it loaded %#x, and ended with %+v", r.X[a0], trap)
				}
			}
		})
	}
}

func countsOn(text *riscv.Text, samples map[sample]int64, label uint32, x uint8) bool {
	u := newUnit(textSource(text, riscv.NoSlot, true), nil)
	u.sweep(u.sections[0], new(riscv.DecodeMemo))
	for _, head := range u.traces(samples) {
		for b := head; b != nil; b = b.next {
			if b.start == label {
				return b.defines && b.flow.tested()&(1<<x) != 0
			}
		}
	}
	return false
}
