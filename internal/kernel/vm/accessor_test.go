package vm

import (
	"testing"

	"rookery/internal/riscv"
)

// Kernel 1 has just been given a page, which kernel 2 wants too, and faults on others one after another.
func TestALocksPageOutlastsAFewFaults(t *testing.T) {
	const pages, middle = 64 * (mostCarried + 2), 32 * (mostCarried + 2)
	for name, c := range map[string]struct {
		isLock bool
		step   int
		want   int
	}{
		"a lock, and pages after it":  {true, 32, mostCarried},
		"a lock, and pages before it": {true, -32, 0}, // or two threads could wait for each other
		"no lock":                     {false, 32, 0},
	} {
		r, data := newRig(t, 3), private(address(0, 0), pages)
		r.finish(r.change(0, Fill, data))
		x, first := r.threads[1], data.Start+middle*PageSize
		r.finish(r.access(1, first, riscv.Write, nil))
		if c.isLock {
			x.Space.arenaAt(first).pages.pages.at(first>>pageShift).unelided++
		}
		rival := r.load(2, first)
		outlasted := -1
		for r.Settle(); !rival.Done && outlasted <= mostCarried; outlasted++ {
			x.UnpinAllButLocks()
			r.finish(r.access(1, first+uint64((outlasted+2)*c.step*PageSize), riscv.Write, nil))
		}
		if outlasted != c.want {
			t.Errorf("%s: the page stayed for %d faults, want %d", name, outlasted, c.want)
		}
	}
}
