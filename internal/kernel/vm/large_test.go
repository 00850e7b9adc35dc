package vm

import (
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

func (r *rig) place(on node.ID, size uint64) uint64 {
	r.t.Helper()
	call := r.change(on, Place, Mapping{End: size})
	r.finish(call)
	return call.Answer.(uint64)
}

func (r *rig) remap(on node.ID, remap Remap) *nodetest.Call {
	return r.Start(on, func(t *node.Task, ask *node.Ask) (any, error) { return remap.Do(t, ask, r.threads[on].Space) })
}

func TestAMappingOfAboutAnArenaIsPlaced(t *testing.T) {
	r := newRig(t, 2)
	r.place(0, mmapTop-mmapFloor) // all of the first arena, which is larger
	for _, size := range []uint64{arenaSize, arenaSize - 136<<20, arenaSize - 3<<30} {
		r.place(0, size)
		r.place(1, size)
	}
	if got := len(r.threads[0].Space.arenas); got != 7 {
		t.Errorf("six mappings took %d arenas", got-1)
	}
}

// Kernels 0 and 1 use every arena in turn, while each keeps one mapping. Kernel 2 never gets one of its own.
func TestEmptyArenasAreUsedAgain(t *testing.T) {
	const size = 100 * arenaSize
	r, kept := newRig(t, 3), [2]uint64{}
	for round := range 50 {
		on := node.ID(round % 2)
		start := r.place(on, size)
		if other := kept[1-on]; other != 0 && start < other+size && other < start+size {
			t.Fatalf("a mapping was placed at %#x, over one at %#x", start, other)
		}
		if kept[on] != 0 {
			r.finish(r.change(on, Unmap, Mapping{Start: kept[on], End: kept[on] + size}))
		}
		kept[on] = start
	}
	for range Top / size {
		start := r.place(0, arenaSize)
		r.finish(r.change(0, Unmap, Mapping{Start: start, End: start + arenaSize}))
	}
	grown := r.remap(2, Remap{Start: r.place(2, PageSize), Size: PageSize, NewSize: size, MayMove: true})
	r.finish(grown)
	racing := []*nodetest.Call{r.change(1, Place, Mapping{End: size}), r.change(2, Place, Mapping{End: size})}
	r.finish(racing[0])
	r.finish(racing[1])
	if a, b := racing[0].Answer.(uint64), racing[1].Answer.(uint64); a < b+size && b < a+size {
		t.Errorf("two mappings were placed at %#x and %#x", a, b)
	}
	if tooLarge := r.change(2, Place, Mapping{End: Top - 5*size}); r.Settle().Messages == 0 || tooLarge.Err != abi.ENOMEM {
		t.Errorf("a mapping that does not fit ended with %v", tooLarge.Err)
	}
}

func TestAFillThatFailsLeavesNothing(t *testing.T) {
	r, border := newRig(t, 2), address(1, 0)
	r.finish(r.change(1, Fill, private(border, 1)))
	call := r.change(0, Fill, private(border-PageSize, 2))
	if r.Settle(); call.Err != abi.EEXIST {
		t.Fatalf("it ended with %v", call.Err)
	}
	r.finish(r.change(0, Fill, private(border-PageSize, 1)))
}

// No allowance counts what is on its way, and every byte of it is in three logs.
func TestALargeRangeMovesInPieces(t *testing.T) {
	const pages, mostOnTheirWay = 5000, 2100
	for name, to := range map[string]uint64{"within its arena": address(0, 8), "to another": address(2, 0), "across two": address(2, 0) - 1500*PageSize} {
		t.Run(name, func(t *testing.T) {
			r, from := newRig(t, 3), address(0, 0)
			r.finish(r.change(0, Fill, private(from, pages)))
			for page := range uint64(pages) {
				r.finish(r.store(1, from+page*PageSize, byte(page|1)))
			}
			r.Observe = func(nodetest.Message) {
				held := 0
				for _, n := range r.Nodes {
					held += Of(n).frames
				}
				if pages-held > mostOnTheirWay {
					t.Fatalf("%d pages are on their way", pages-held)
				}
			}
			r.finish(r.remap(2, Remap{Start: from, Size: pages * PageSize, NewSize: (pages + 1) * PageSize, MayMove: true, To: to}))
			r.Observe = nil
			for page := range uint64(pages + 1) {
				load, want := r.load(1, to+page*PageSize), byte(page|1)
				if r.finish(load); page == pages {
					want = 0
				}
				if load.Answer != want {
					t.Fatalf("page %d holds %v", page, load.Answer)
				}
			}
			if err := Audit(r.Nodes); err != nil {
				t.Error(err)
			}
		})
	}
}
