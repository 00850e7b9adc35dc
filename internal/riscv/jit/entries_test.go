package jit

import (
	"testing"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

const pingPongAt = 1 << 20

// pingPong is two functions whose entries want the same place in the cache. Each jumps to the address in a register.
func pingPong(t *testing.T) (*countingEngine, *riscv.Core, []byte, riscv.Registers) {
	const apart = 2 * riscv.JumpCacheSize
	engine := newEngine(t, "")
	core := riscv.NewCore(0, engine)
	t.Cleanup(core.Close)
	code := make([]byte, apart+riscv.PageSize)
	copy(code, rt.Assemble(rt.I(rt.JALR, 0, 6, 0), rt.J(riscv.RA, -4), rt.J(riscv.RA, apart-8)))
	copy(code[apart:], rt.Assemble(rt.I(rt.JALR, 0, 7, 0)))
	r := riscv.Registers{PC: pingPongAt}
	r.X[6], r.X[7] = pingPongAt+apart, pingPongAt
	return engine, core, code, r
}

func TestTwoEntriesMayShareAPlaceInTheCache(t *testing.T) {
	engine, core, code, r := pingPong(t)
	s := rt.NewSpace(core)
	translateNow(engine, s.MapText(pingPongAt, code), nil)
	if core.Run(s.View, &r, 10_000); engine.entries == 0 || engine.entries > 5 {
		t.Errorf("generated code was entered %d times", engine.entries)
	}
	r.X[6], r.X[7] = 0, 0
	if _, trap := core.Run(s.View, &r, 100); trap.Cause != riscv.Fault || r.PC != 0 {
		t.Errorf("a jump to 0 ended at %#x with %+v", r.PC, trap)
	}
}

func TestALargeProgramLeavesItsEntriesToTheNextAndNoneOfItsPages(t *testing.T) {
	const data = 2 << 20
	engine, core, _, _ := pingPong(t)
	if mappingLimit() == 0 {
		t.Skip("this host has no windows")
	}
	code := rt.Assemble(rt.I(rt.JALR, 0, 6, 0), rt.J(riscv.RA, 4), rt.I(rt.LD, 10, 7, 0), rt.ECALL).Pages()
	run := func(content []byte) (loaded uint64, trap riscv.Trap, entries int) {
		s := rt.NewSpace(core)
		s.View.SetLarge()
		defer s.View.End()
		text := s.MapText(hugeAt, code)
		text.End += riscv.HugeText
		translateNow(engine, text, nil)
		if content != nil {
			s.Load(data, content, riscv.Read)
		}
		r, before := riscv.Registers{PC: hugeAt}, engine.entries
		r.X[6], r.X[7] = hugeAt+8, data
		_, trap = core.Run(s.View, &r, 100)
		return r.X[10], trap, engine.entries - before
	}
	page := make([]byte, riscv.PageSize)
	page[0] = 1
	_, _, first := run(page)
	page[0] = 2
	if loaded, _, second := run(page); loaded != 2 || second >= first {
		t.Errorf("the heir loaded %d, and was entered %d times for the first's %d", loaded, second, first)
	}
	if loaded, trap, _ := run(nil); trap.Cause != riscv.Fault {
		t.Errorf("an heir with no such page loaded %d", loaded)
	}
}
