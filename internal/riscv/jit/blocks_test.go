package jit

import (
	"encoding/binary"
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

// A window shows a whole block at once, but not if some of its pages have moved or are protected.
func TestWindowsShowBlocksAsTheyAreMapped(t *testing.T) {
	const at, pages = 1 << 28, 4 * 512
	engine, random := newEngine(t, ""), seeds.Rand(3, 4)
	s := rt.NewSpace(riscv.NewCore(0, engine))
	defer s.Core.Close()
	translateNow(engine, s.MapText(nearCode, rt.Assemble(rt.I(rt.LD, a0, a2, 0), rt.S(rt.SD, a1, a2, 0), rt.ECALL).Pages()), nil)
	openWindow(s)
	frames, allowed := make([]*riscv.Frame, pages), make([]riscv.Access, pages)
	show := func(page int, f *riscv.Frame, access riscv.Access) {
		frames[page], allowed[page] = f, access
		s.Map(at+uint64(page)*riscv.PageSize, f, access)
	}
	for page := range frames {
		f := new(riscv.Frame)
		s.View.Alloc(f, at+uint64(page)*riscv.PageSize, true)
		show(page, f, rt.All)
	}
	show(2*512+9, frames[2*512+9], riscv.Read)
	first, second := frames[3*512+5], frames[3*512+6]
	show(3*512+5, second, rt.All)
	show(3*512+6, first, rt.All)
	for step := range uint64(20 * pages) {
		if step%(5*pages) == 0 {
			s.Core.FlushAll()
		}
		page := random.IntN(pages)
		word := frames[page].Bytes[:8]
		old, r := binary.LittleEndian.Uint64(word), riscv.Registers{PC: nearCode, X: [32]uint64{a1: step, a2: at + uint64(page)*riscv.PageSize}}
		want, wantCause := step, riscv.Ecall
		if allowed[page] == riscv.Read {
			want, wantCause = old, riscv.Fault
		}
		if _, trap := s.Core.Run(s.View, &r, 10); trap.Cause != wantCause || r.X[a0] != old || binary.LittleEndian.Uint64(word) != want {
			t.Fatalf("step %d, page %d: %+v, having loaded %d for %d and left %x", step, page, trap, r.X[a0], old, word)
		}
	}
	if engine.window != 0 && engine.faults > pages {
		t.Errorf("%d pages took %d faults", pages, engine.faults)
	}
}

// A window that took such a page to be writable still would never mend a store's fault there.
func TestShowingABlockForReadingEndsWritesInIt(t *testing.T) {
	const at, pages = 1 << 28, 2 * 512
	const block = at + 512*riscv.PageSize
	engine := newEngine(t, "")
	s := rt.NewSpace(riscv.NewCore(0, engine))
	defer s.Core.Close()
	translateNow(engine, s.MapText(nearCode, rt.Assemble(rt.S(rt.SD, a1, a2, 0), rt.I(rt.LD, a0, a3, 0), rt.ECALL).Pages()), nil)
	openWindow(s)
	for addr := uint64(at); addr < at+pages*riscv.PageSize; addr += riscv.PageSize {
		f := new(riscv.Frame)
		s.View.Alloc(f, addr, true)
		if s.Map(addr, f, rt.All); addr == block {
			s.Map(addr, f, riscv.Read)
		}
	}
	for range 100 {
		s.Core.Run(s.View, &riscv.Registers{PC: nearCode, X: [32]uint64{a2: block + riscv.PageSize, a3: block}}, 10)
	}
	if engine.faults > 3 {
		t.Errorf("one store and one load took %d faults", engine.faults)
	}
}

// A checkpoint learns of stores because the core asks for the page again. Loads need not ask.
func TestProtectingEndsStoresAndKeepsLoads(t *testing.T) {
	withAndWithoutWindow(t, func(t *testing.T, windowed bool) {
		const at, pages = 1 << 28, 200
		engine := newEngine(t, "")
		s := rt.NewSpace(riscv.NewCore(0, engine))
		defer s.Core.Close()
		translateNow(engine, s.MapText(nearCode, rt.Assemble(rt.I(rt.LD, a0, a2, 0), rt.ECALL, rt.S(rt.SD, a1, a2, 0), rt.ECALL).Pages()), nil)
		frames := s.Load(at, make([]byte, pages*riscv.PageSize), riscv.Read|riscv.Write)
		memory := &watchedMemory{Memory: s}
		s.View = s.Core.NewView(memory)
		if windowed {
			mapHugeText(s)
			s.Core.Run(s.View, &riscv.Registers{PC: hugeAt}, 1)
		}
		for round := range uint64(3) {
			memory.asked = map[uint64]riscv.Access{}
			for page, f := range frames {
				addr := at + uint64(page)*riscv.PageSize
				r := riscv.Registers{PC: nearCode, X: [32]uint64{a1: round + 1, a2: addr}}
				s.Core.Run(s.View, &r, 10)
				s.Core.Run(s.View, &r, 10)
				asked := memory.asked[addr]
				if r.X[a0] != round || f.Bytes[0] != byte(round+1) || asked&riscv.Write == 0 || round > 0 && asked != riscv.Write {
					t.Fatalf("round %d, page %d: loaded %d, left %d, and asked for %v", round, page, r.X[a0], f.Bytes[0], asked)
				}
			}
			s.Core.ProtectAll()
		}
	})
}

type watchedMemory struct {
	riscv.Memory
	asked map[uint64]riscv.Access
}

func (m *watchedMemory) Resolve(addr uint64, access riscv.Access) (riscv.Page, bool) {
	if access != riscv.Execute {
		m.asked[addr] |= access
	}
	return m.Memory.Resolve(addr, access)
}
