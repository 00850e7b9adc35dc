package vm

import (
	"testing"

	"rookery/internal/kernel/node"
)

func TestAHistoryOfCutsGrowsOnlyWhileItIsReadAndIsCounted(t *testing.T) {
	r := newRig(t, 2)
	file, m := r.mapFile(0, address(0, 0), 1), Of(r.Nodes[0])
	cutTo := func(pages int64) {
		for _, size := range []int64{(pages + 1) * PageSize, pages * PageSize} {
			r.finish(r.Start(0, func(t *node.Task, _ *node.Ask) (any, error) { return nil, file.Truncate(t, size, nil, nil) }))
		}
	}
	for pages := range int64(100) {
		cutTo(1 + pages)
	}
	if len(file.cuts) != 1 || file.cuts.survivors(0) != 1 {
		t.Fatalf("the history is %v", file.cuts)
	}
	for pages := range int64(9) {
		seen := file.cuts.count()
		r.finish(r.Start(1, func(t *node.Task, ask *node.Ask) (any, error) { return nil, ask.Do(t, 0, fetchCuts{file.id}) }))
		cutTo(200 + pages)
		if cutTo(300); file.cuts.survivors(seen) != uint64(200+pages) {
			t.Fatalf("after %d cuts were seen, the history is %v", seen, file.cuts)
		}
	}
	if m.CutOverhead() != 10*cutCost {
		t.Errorf("%v counts for %d bytes", file.cuts, m.CutOverhead())
	}
	if file.Destroy(); m.CutOverhead() != 0 {
		t.Errorf("%d bytes are left", m.CutOverhead())
	}
}
