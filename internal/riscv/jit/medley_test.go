package jit

import (
	"math/rand/v2"
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

const a3, a4 = 13, 14

// A medley is a core whose views share a few files, each of them code and data at once.
type medley struct {
	engine riscv.Engine
	core   *riscv.Core
	views  []*rt.Space
	files  [2][2]*riscv.Frame
	shown  [][medleySlots]int // the file in each slot of each view, or -1
}

const medleySlots, medleyViews = 3, 7

func slotAt(slot int) uint64 { return nearCode + uint64(slot)<<16 }

// In a medleyPage, a loop loads from a2, stores a1 at a3 and calls a4. Both it and its function add a step to a0.
const loopStep, function = 12, 24

func medleyPage(step int) []byte {
	return rt.Assemble(rt.I(rt.LW, 5, a2, 0), rt.R(rt.ADD, a0, a0, 5), rt.S(rt.SW, a1, a3, 0), addStep(step),
		rt.I(rt.JALR, riscv.RA, a4, 0), rt.J(0, -20), addStep(step), rt.RET).Pages()
}

func newMedley(engine riscv.Engine) *medley {
	m := &medley{engine: engine, core: riscv.NewCore(0, engine), shown: make([][medleySlots]int, medleyViews)}
	for i := range m.files {
		for page := range m.files[i] {
			m.files[i][page] = new(riscv.Frame)
			m.core.Alloc(m.files[i][page], false)
			copy(m.files[i][page].Bytes[:], medleyPage(i))
		}
	}
	for view := range medleyViews {
		m.views = append(m.views, rt.NewSpace(m.core))
		for slot := range medleySlots {
			m.show(view, slot, 0, slot)
		}
	}
	return m
}

// show maps a file as a program or as plain pages, or else the text of its number.
func (m *medley) show(view, slot, file, how int) {
	s, at := m.views[view], slotAt(slot)
	switch m.shown[view][slot] = file; how {
	case 0:
		m.shown[view][slot] = -1
		if text := s.MapText(at, append(medleyPage(file), medleyPage(file)...)); m.engine != nil {
			translateNow(m.engine, text, nil)
		}
	case 1:
		s.MapProgram(at, m.files[file][:])
	default:
		for page, f := range m.files[file] {
			s.Map(at+uint64(page)*riscv.PageSize, f, rt.All)
		}
	}
}

// replace frees a page of a file, and gives the file a new one.
func (m *medley) replace(file, page, step int) {
	m.core.Free(m.files[file][page])
	m.files[file][page] = new(riscv.Frame)
	m.core.Alloc(m.files[file][page], false)
	copy(m.files[file][page].Bytes[:], medleyPage(step))
	for view, slots := range m.shown {
		for slot, shown := range slots {
			if shown == file {
				m.show(view, slot, file, 1+(view+slot)%2)
			}
		}
	}
}

// step does something at random, and returns all that a guest could see of it.
func (m *medley) step(r *rand.Rand, windowed bool) (registers riscv.Registers, executed uint64, trap riscv.Trap) {
	view, file, page := r.IntN(1+r.IntN(medleyViews)), r.IntN(len(m.files)), r.IntN(2)
	s := m.views[view]
	somePage := func() uint64 { return slotAt(r.IntN(medleySlots)) + r.Uint64N(2)*riscv.PageSize }
	switch r.IntN(100) {
	case 0, 1, 2, 3:
		m.show(view, r.IntN(medleySlots-1), file, r.IntN(3))
	case 4:
		m.show(view, medleySlots-1, file, 2)
	case 5:
		m.replace(file, page, r.IntN(9))
	case 6:
		m.core.Modify(m.files[file][page])
		copy(m.files[file][page].Bytes[:], medleyPage(r.IntN(9)))
	case 7:
		m.core.FlushAll()
	case 8:
		if r.IntN(8) == 0 {
			m.core.Trim()
		}
	case 9, 10, 14, 15:
		if windowed {
			openWindow(s)
		}
	case 11, 12, 13:
		if m.engine != nil {
			wasteTime(s)
		}
	}
	registers.PC, registers.X[a1], registers.X[a2], registers.X[a4] = somePage(), uint64(addStep(r.IntN(9))), somePage()+loopStep, somePage()+function
	if registers.X[a3] = dataAt; r.IntN(6) == 0 {
		registers.X[a3] = slotAt(medleySlots-1) + uint64(page)*riscv.PageSize + [...]uint64{loopStep, function}[r.IntN(2)]
	}
	if _, mapped := s.Resolve(dataAt, riscv.Write); !mapped {
		s.Load(dataAt, []byte{0}, rt.All)
	}
	executed, trap = m.core.Run(s.View, &registers, 1+r.Uint64N(1<<r.IntN(17)))
	return registers, executed, trap
}

// All the caches at once: views that take turns, windows, copies and private pages, with code that keeps changing.
func TestViewsThatShareCodeAgreeWithInterpreter(t *testing.T) {
	withAndWithoutWindow(t, func(t *testing.T, windowed bool) {
		engine := newEngine(t, "")
		for seed := range seeds.Each(3) {
			want, got := newMedley(nil), newMedley(engine)
			wantRandom, gotRandom := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 0))
			for step := range 1500 {
				wantRegisters, wantCount, wantTrap := want.step(wantRandom, windowed)
				gotRegisters, gotCount, gotTrap := got.step(gotRandom, windowed)
				if gotRegisters != wantRegisters || gotCount != wantCount || gotTrap != wantTrap {
					t.Fatalf("seed %d, step %d\ninterpreter: %d, %+v, %x\ntranslator:  %d, %+v, %x",
						seed, step, wantCount, wantTrap, wantRegisters.X, gotCount, gotTrap, gotRegisters.X)
				}
			}
			want.core.Close()
			got.core.Close()
		}
		if engine.copies == 0 || windowed && engine.faults == 0 {
			t.Errorf("there were %d copies and %d faults", engine.copies, engine.faults)
		}
	})
}
