package vm

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// In each round one kernel writes some scattered pages of a grid, and another reads them. The rounds alternate between two grids,
// and all begin with a look at the same page. A third kernel is the home.
func TestARoundsPagesComeTogether(t *testing.T) {
	const writer, reader, edges, rounds = 1, 2, 8, 10
	r, grids := newRig(t, 3), private(address(0, 0), 2048)
	r.finish(r.change(0, Fill, grids))
	pages := func(round int) []uint64 {
		addrs := []uint64{grids.Start}
		for i := range edges {
			addrs = append(addrs, grids.Start+uint64(round%2*1024+(i+1)*64)*PageSize)
		}
		return addrs
	}
	sweep := func(on node.ID, round int, access func(addr uint64) *nodetest.Call) (waits int) {
		r.Nodes[on].Ticks += habitTicks
		for _, addr := range pages(round) {
			call := access(addr)
			if r.finish(call).Messages > 0 {
				waits++
			}
			if on == reader && call.Answer != byte(round+1) {
				t.Fatalf("round %d read %v at %#x", round, call.Answer, addr)
			}
		}
		return waits
	}
	for round := range rounds {
		writes := sweep(writer, round, func(addr uint64) *nodetest.Call { return r.store(writer, addr, byte(round+1)) })
		for _, addr := range pages(round + 1)[1:] {
			if round > 0 && !Of(r.Nodes[reader]).has(r.keyOf(addr), shared) {
				t.Errorf("round %d took %#x of the other grid from its reader", round, addr)
			}
		}
		reads := sweep(reader, round, func(addr uint64) *nodetest.Call { return r.load(reader, addr) })
		if round >= 6 && (writes != 2 || reads != 2) {
			t.Errorf("in round %d the writer waited %d times and the reader %d, want 2 each", round, writes, reads)
		}
	}
	if err := Audit(r.Nodes); err != nil {
		t.Error(err)
	}
}

// One kernel fills the buffers of a ring, and another empties them. Each computes for long on every page.
func TestABuffersPagesComeTogether(t *testing.T) {
	const writer, reader, buffers, pages, laps = 1, 2, 24, 8, 12
	r, ring := newRig(t, 3), private(address(0, 0), buffers*256)
	r.finish(r.change(0, Fill, ring))
	for turn := range uint64(laps * buffers) {
		value, waits := byte(turn+1), 0
		for _, on := range []node.ID{writer, reader} {
			for page := range uint64(pages) {
				r.Nodes[on].Ticks += habitTicks
				addr := ring.Start + (turn%buffers*256+page)*PageSize
				var call *nodetest.Call
				if on == writer {
					call = r.store(on, addr, value)
				} else {
					call = r.load(on, addr)
				}
				if r.finish(call).Messages > 0 {
					waits++
				}
				if on == reader && call.Answer != value {
					t.Fatalf("turn %d read %v at %#x", turn, call.Answer, addr)
				}
			}
		}
		if turn >= (laps-1)*buffers && waits != 2 {
			t.Errorf("in turn %d the two waited %d times, want once each", turn, waits)
		}
	}
	if err := Audit(r.Nodes); err != nil {
		t.Error(err)
	}
}
