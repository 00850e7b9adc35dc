package vm

import (
	"testing"

	"rookery/internal/riscv"
)

func TestOnlyAHeapThatIsFilledGetsWholeHugePages(t *testing.T) {
	const ranges = 20
	r := newRig(t, 1)
	space := r.threads[0].Space
	start := space.Room(ranges * riscv.BlockSize)
	if start%riscv.BlockSize != 0 {
		t.Fatalf("whole huge pages were placed at %#x", start)
	}
	r.finish(r.change(0, Fill, private(start, ranges*hugePages)))
	for page := range uint64(hugePages) {
		r.finish(r.store(0, start+page*PageSize, 1))
	}
	r.finish(r.store(0, start+riscv.BlockSize, 1))
	if got := space.Resident(); got != 2*riscv.BlockSize {
		t.Errorf("a store beside a full range left %d pages, not %d", got/PageSize, 2*hugePages)
	}
	for i := uint64(2); i < ranges; i++ {
		r.finish(r.store(0, start+i*riscv.BlockSize, 1))
	}
	if got := space.Resident(); got > 2*riscv.BlockSize+ranges*(1+aheadPerPage)*PageSize+mostAhead*PageSize {
		t.Errorf("a store in each of %d ranges left %d pages", ranges, got/PageSize)
	}
}

func TestOnlyAHeapInUseGetsFramesAsItIsExtended(t *testing.T) {
	r := newRig(t, 1)
	x := r.threads[0]
	end := x.Space.Room(riscv.BlockSize)
	reserve := private(end, hugePages)
	reserve.Prot = 0
	r.finish(r.change(0, Fill, reserve))
	extend := func() (gained uint64) {
		before := x.Space.Resident()
		r.finish(r.change(0, Protect, private(end, 1)))
		x.Extend(end, end+PageSize)
		end += PageSize
		return (x.Space.Resident() - before) / PageSize
	}
	for page := range 2 * leastFrames {
		if gained := extend(); (gained == 1) != (page >= leastFrames) {
			t.Fatalf("step %d brought %d frames", page, gained)
		}
		r.finish(r.store(0, end-PageSize, 1))
	}
	if gained := extend() + extend() + extend(); gained != 1 {
		t.Errorf("three steps with no store brought %d frames", gained)
	}
}

func TestALargeProgramGetsWholeRangesOnlyAtItsStart(t *testing.T) {
	const stores = 2 * largeStart / mostAhead
	r := newRig(t, 1)
	space := r.threads[0].Space
	start := space.Room(stores * 2 * mostAhead * PageSize)
	r.finish(r.change(0, Fill, private(start, stores*2*mostAhead)))
	space.large = true
	for i := range uint64(stores) {
		r.finish(r.store(0, start+i*2*mostAhead*PageSize, 1))
	}
	if got, want := space.Resident()/PageSize, uint64(largeStart+stores/2); got != want {
		t.Errorf("stores that were far apart left %d pages, not %d", got, want)
	}
}
