package jit

import (
	"testing"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

// CPU time counts instructions, so a loop that leaves generated code at each turn hardly gains any.
func TestAnEmptyLoopStaysInGeneratedCode(t *testing.T) {
	for name, loop := range map[string]rt.Program{
		"a jump":   rt.Assemble(rt.J(0, 0)),
		"a branch": rt.Assemble(rt.B(rt.BEQ, 0, 0, 0)),
	} {
		engine := newEngine(t, "")
		s := rt.NewSpace(riscv.NewCore(0, engine))
		t.Cleanup(s.Core.Close)
		translateNow(engine, s.MapText(nearCode, loop.Pages()), nil)
		executed, _ := s.Core.Run(s.View, &riscv.Registers{PC: nearCode}, 10*riscv.MaxSlice)
		if engine.instructions < 9*riscv.MaxSlice {
			t.Errorf("%s to itself: generated code has run %d of %d instructions", name, engine.instructions, executed)
		}
	}
}
