package jit

import (
	"encoding/binary"
	"math"
	"testing"

	"rookery/internal/riscv"
)

func TestArenasKeepToTheLimit(t *testing.T) {
	const limit = 2 * leastArena
	e := newEngine(t, "").Engine
	defer LimitPrivateMemory(math.MaxInt64)
	LimitPrivateMemory(inArenas.Load() + limit)
	var page [riscv.PageSize]byte
	for at := 0; at < len(page); at += 4 {
		binary.LittleEndian.PutUint32(page[at:], 0x00a5b023) // sd a0, 0(a1)
	}
	entries := riscv.Halfwords{1}
	for _, most := range []int{limit, leastArena} {
		a := e.NewArena(0).(*arena)
		defer a.Close()
		for a.Translate(&page, 0x10000, &entries, false) != nil && a.used > 0 {
		}
		if a.used < most*3/4 || a.used > most*5/4 {
			t.Errorf("an arena that may have %d bytes is full with %d", most, a.used)
		}
	}
}
