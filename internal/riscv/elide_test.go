package riscv_test

import (
	"testing"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

func TestASectionIsKeptOnlyIfItLeavesItsPageAsItWas(t *testing.T) {
	const (
		lockAt, ownAt   = dataAt, dataAt + riscv.PageSize
		lock, own, one  = 10, 11, 12 // registers
		minusOne, found = 13, 14
		add             = 0x0000302f // amoadd.d
	)
	take, letGo, jump := rt.R(add, 0, lock, one), rt.R(add, 0, lock, minusOne), rt.J(0, 4)
	look, count := rt.I(rt.LD, found, lock, 0), rt.S(rt.SD, found, own, 0)
	for name, c := range map[string]struct {
		code     []uint32
		executed uint64
	}{
		"a lock that is let go":          {[]uint32{take, jump, look, count, letGo, jump, take}, 6},
		"a fault after it":               {[]uint32{take, look, count, letGo, rt.I(rt.LD, 0, 0, 0)}, 4},
		"a fault within it":              {[]uint32{take, look, count, rt.I(rt.LD, 0, 0, 0), letGo, jump}, 0},
		"a call within it":               {[]uint32{take, look, count, rt.ECALL, letGo, jump}, 0},
		"a store beside the lock":        {[]uint32{take, look, count, rt.S(rt.SD, one, lock, 8), letGo, rt.J(0, 0)}, 0},
		"a store across the page's edge": {[]uint32{take, look, count, rt.S(rt.SD, minusOne, own, -4), letGo, rt.J(0, 0)}, 0},
	} {
		s := newSpace(t, 0)
		s.Load(codeAt, rt.Assemble(c.code...), riscv.Read|riscv.Execute)
		shared := s.Load(lockAt, make([]byte, riscv.PageSize), riscv.Read)[0]
		owned := s.Load(ownAt, make([]byte, riscv.PageSize), riscv.Read|riscv.Write)[0]
		before := riscv.Registers{PC: codeAt, X: [32]uint64{lock: lockAt, own: ownAt, one: 1, minusOne: 1<<64 - 1}}
		r, want, wantOwned := before, before, [riscv.PageSize]byte{}
		if c.executed > 0 {
			want.PC, want.X[found], wantOwned[0] = codeAt+4*c.executed, 1, 1
		}
		executed, _ := s.Core.Elide(s.View, &r, lockAt, 100)
		if executed != c.executed || r != want || *owned.Bytes != wantOwned || *shared.Bytes != [riscv.PageSize]byte{} {
			t.Errorf("%s: %d instructions to %#x, with %d in its own page and %d in the lock", name, executed, r.PC, owned.Bytes[0], shared.Bytes[0])
		}
	}
}
