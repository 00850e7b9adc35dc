package jit

import (
	"testing"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

// More compilers than a core has spaces take turns. Some must keep their windows, and the rest do without.
// How many can is up to the address space, of which the race detector leaves little.
func TestManyHugeProgramsDoNotTakeEachOthersWindows(t *testing.T) {
	const programs, rounds, laps = 60, 10, 1000
	engine := newEngine(t, "")
	core := riscv.NewCore(0, engine)
	defer core.Close()
	var spaces []*rt.Space
	for range programs {
		s := rt.NewSpace(core)
		s.Load(dataAt, []byte{0}, rt.All)
		translateNow(engine, s.MapText(nearCode, adder(1)), nil)
		mapHugeText(s)
		spaces = append(spaces, s)
	}
	windowed := 0
	for round := range rounds {
		if round == 1 && windowed == 0 {
			t.Skip("this process can have no windows")
		}
		if round == rounds/2 {
			engine.faults, windowed = 0, 0
		}
		for _, s := range spaces {
			core.Run(s.View, &riscv.Registers{PC: hugeAt}, 1)
			r := riscv.Registers{PC: nearCode, X: [32]uint64{a2: dataAt}}
			if core.Run(s.View, &r, 3*laps); r.X[a0] != laps {
				t.Fatalf("%d laps came to %d", laps, r.X[a0])
			}
			if engine.window != 0 {
				windowed++
			}
		}
	}
	if engine.faults > 0 || windowed == 0 {
		t.Errorf("in the later rounds, %d turns had a window, and filling them took %d faults", windowed, engine.faults)
	}
}
