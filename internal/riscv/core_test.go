package riscv_test

import (
	"encoding/binary"
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

const codeAt, dataAt = 0x10000, 0x20000

func newSpace(t *testing.T, extensions riscv.Extensions) *rt.Space {
	core := riscv.NewCore(extensions, nil)
	t.Cleanup(core.Close)
	return rt.NewSpace(core)
}

func TestWhereRunStops(t *testing.T) {
	const (
		noOp, loadReserved = rt.ADDI, 0x1000202f
		zeroIfZero         = 0x0e005033
		andNot             = 0x40007033
		end                = riscv.PageSize
	)
	faultAt := func(addr uint64, access riscv.Access) riscv.Trap {
		return riscv.Trap{Cause: riscv.Fault, Addr: addr, Access: access}
	}
	for name, c := range map[string]struct {
		code             []uint32
		budget, executed uint64
		pc               uint64
		trap             riscv.Trap
	}{
		"not at forward jumps":      {[]uint32{rt.J(0, 4), rt.B(rt.BEQ, 0, 0, 4), rt.ECALL}, 1, 3, 12, riscv.Trap{Cause: riscv.Ecall}},
		"not at an untaken branch":  {[]uint32{rt.B(rt.BNE, 0, 0, 0), rt.PAUSE}, 1, 2, 8, riscv.Trap{Cause: riscv.Pause}},
		"at a jump to itself":       {[]uint32{rt.J(0, 0)}, 5, 5, 0, riscv.Trap{}},
		"past the budget":           {[]uint32{noOp, noOp, rt.B(rt.BEQ, 0, 0, -8)}, 4, 6, 0, riscv.Trap{}},
		"at a forward indirect one": {[]uint32{rt.U(rt.AUIPC, 5, 0), rt.I(rt.JALR, 5, 5, 13)}, 1, 2, 12, riscv.Trap{}},
		"counter":                   {[]uint32{rt.I(rt.CSRRS, 7, 0, riscv.CSRTime)}, 1, 1, 4, riscv.CounterTrap(7, riscv.CSRTime)},
		"write to a counter":        {[]uint32{rt.I(rt.CSRRW, 7, 0, riscv.CSRTime)}, 1, 0, 0, riscv.Trap{Cause: riscv.Illegal}},
		"breakpoint":                {[]uint32{rt.CompressedNoOp, rt.EBREAK}, 1, 1, 2, riscv.Trap{Cause: riscv.Breakpoint}},
		"zeros":                     {[]uint32{noOp}, 1, 1, 4, riscv.Trap{Cause: riscv.Illegal}},
		"missing extension":         {[]uint32{zeroIfZero, andNot}, 1, 1, 4, riscv.MissingTrap(riscv.ZbbOrZbkb)},
		"misaligned atomic":         {[]uint32{rt.I(rt.ADDI, 5, 0, 2), rt.R(loadReserved, 0, 5, 0)}, 1, 1, 4, riscv.Trap{Cause: riscv.Misaligned, Access: riscv.Write, Addr: 2}},
		"null":                      {[]uint32{rt.I(rt.LD, 0, 0, 0)}, 1, 0, 0, faultAt(0, riscv.Read)},
		"wrapping":                  {[]uint32{rt.I(rt.LD, 0, 0, -4)}, 1, 0, 0, faultAt(1<<64-4, riscv.Read)},
		"store to code":             {[]uint32{rt.U(rt.AUIPC, 5, 0), rt.S(rt.SD, 0, 5, 0)}, 1, 1, 4, faultAt(codeAt, riscv.Write)},
		"jump to nothing":           {[]uint32{rt.J(0, end)}, 1, 1, end, faultAt(codeAt+end, riscv.Execute)},
	} {
		s := newSpace(t, riscv.Zicond)
		s.Load(codeAt, rt.Assemble(c.code...), riscv.Read|riscv.Execute)
		r := riscv.Registers{PC: codeAt}
		if executed, trap := s.Core.Run(s.View, &r, c.budget); executed != c.executed || trap != c.trap || r.PC != codeAt+c.pc {
			t.Errorf("%s: %d instructions to %+v at %#x", name, executed, trap, r.PC)
		}
	}
}

func TestConditionalZero(t *testing.T) {
	s := newSpace(t, riscv.Zicond)
	const ifZero, ifNotZero = 0x0e005033, 0x0e007033
	s.Load(codeAt, rt.Assemble(rt.R(ifZero, 1, 9, 0), rt.R(ifZero, 2, 9, 9), rt.R(ifNotZero, 3, 9, 0), rt.R(ifNotZero, 4, 9, 9)), rt.All)
	r := riscv.Registers{PC: codeAt, X: [32]uint64{1: 1, 1, 1, 1, 9: 7}}
	if s.Core.Run(s.View, &r, 1); [4]uint64(r.X[1:]) != [4]uint64{0, 7, 7, 0} {
		t.Errorf("got %d", r.X[1:5])
	}
}

func TestAcrossPagesItIsAllOrNothing(t *testing.T) {
	const second = dataAt + riscv.PageSize
	s := newSpace(t, 0)
	code := append(make(rt.Program, riscv.PageSize-2), rt.Assemble(rt.S(rt.SD, a0, a1, 0), rt.I(rt.LD, a2, a1, 0))...)
	s.Load(codeAt, code[:riscv.PageSize], rt.All)
	frames := s.Load(dataAt, make([]byte, 2*riscv.PageSize), rt.All)
	s.Map(second, frames[1], riscv.Read)
	r := riscv.Registers{PC: codeAt + riscv.PageSize - 2, X: [32]uint64{a0: 0x0807060504030201, a1: second - 3}}

	if _, trap := s.Core.Run(s.View, &r, 1); trap != (riscv.Trap{Cause: riscv.Fault, Access: riscv.Execute, Addr: codeAt + riscv.PageSize}) {
		t.Errorf("with half an instruction: %+v", trap)
	}
	s.Load(codeAt+riscv.PageSize, code[riscv.PageSize:], rt.All)
	if _, trap := s.Core.Run(s.View, &r, 1); trap.Addr != second || *frames[0].Bytes != [riscv.PageSize]byte{} {
		t.Errorf("with half a destination: %+v, and the first page ends in %x", trap, frames[0].Bytes[riscv.PageSize-3:])
	}
	s.Map(second, frames[1], rt.All)
	if s.Core.Run(s.View, &r, 1); r.X[a2] != r.X[a0] || frames[1].Bytes[0] != 4 {
		t.Errorf("read back %#x", r.X[a2])
	}
}

// A fickleMemory shows one frame at all the addresses in a set that changes.
type fickleMemory struct {
	code, data riscv.Frame
	mapped     map[uint64]bool
	view       *riscv.View
}

func (*fickleMemory) OnlyLoads(uint64) bool { return false }

func (m *fickleMemory) Resolve(addr uint64, access riscv.Access) (riscv.Page, bool) {
	if access == riscv.Execute {
		return riscv.Page{Bytes: m.code.Bytes, Frame: &m.code}, true
	}
	return riscv.Page{Bytes: m.data.Bytes, Frame: &m.data}, m.mapped[addr&^(riscv.PageSize-1)]
}

// There are more views than keep their caches, and the pages compete for entries at both ends of the TLB.
func TestNoRightOutlivesItsFlush(t *testing.T) {
	core, r := riscv.NewCore(0, nil), seeds.Rand(5, 6)
	defer core.Close()
	memories := make([]fickleMemory, 60)
	for i := range memories {
		m := &memories[i]
		core.Alloc(&m.code, true)
		core.Alloc(&m.data, true)
		copy(m.code.Bytes[:], rt.Assemble(rt.I(rt.LD, a0, a1, 0), rt.S(rt.SD, a0, a1, 0), rt.ECALL))
		binary.LittleEndian.PutUint64(m.data.Bytes[:], uint64(i))
		m.mapped, m.view = map[uint64]bool{}, core.NewView(m)
	}
	somePage := func() uint64 {
		return r.Uint64N(3)<<32 + [...]uint64{0, 1, 63, 64, 4096, riscv.TLBSize - 1}[r.IntN(6)]*riscv.PageSize
	}
	for range 100_000 {
		i := r.IntN(1 + r.IntN(2)*(len(memories)-1))
		m, page := &memories[i], somePage()
		switch r.IntN(8) {
		case 0, 1:
			m.mapped[page] = true
		case 2:
			end := [...]uint64{page + 1, page + 1, somePage(), 1<<64 - 1}[r.IntN(4)]
			for mapped := range m.mapped {
				m.mapped[mapped] = m.mapped[mapped] && (mapped < page || mapped >= end)
			}
			if m.view.Flush(page, end); r.IntN(500) == 0 {
				clear(m.mapped)
				core.FlushAll()
			}
		default:
			registers := riscv.Registers{PC: codeAt + 4*r.Uint64N(2), X: [32]uint64{a0: uint64(i), a1: page}}
			if _, trap := core.Run(m.view, &registers, 1); (trap.Cause == riscv.Ecall) != m.mapped[page] || registers.X[a0] != uint64(i) {
				t.Fatalf("view %d at %#x, mapped: %v, got %d and %+v", i, page, m.mapped[page], registers.X[a0], trap)
			}
		}
	}
}
