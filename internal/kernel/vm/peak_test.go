package vm

import (
	"testing"

	"rookery/internal/kernel/node"
)

// Two kernels hold memory in turn, many times more often than a history has samples.
func TestPeakOutlivesItsHistory(t *testing.T) {
	const usual, most = 2 * mostDrift, 10 * mostDrift
	r := newRig(t, 3)
	for turn := range 3 * mostSamples {
		on, pages := node.ID(1+turn%2), uint64(usual)
		if turn == 10 {
			pages = most
		}
		region := private(address(on, 0), pages)
		r.finish(r.change(on, Fill, region))
		for page := range pages {
			r.finish(r.store(on, region.Start+page*PageSize, 1))
		}
		r.finish(r.change(on, Unmap, region))
		r.Settle()
		for _, n := range r.Nodes {
			n.BeginWindow(int64(turn+1)*node.Millisecond, 0)
		}
	}
	root := r.threads[0].Space
	if peak := root.Peak() / PageSize; peak <= most-mostDrift || peak >= most+mostDrift {
		t.Errorf("the peak is %d pages, and not about %d", peak, most)
	}
	for id, x := range r.threads {
		if kept := len(x.Space.usage.samples) + len(root.usage.heard[node.ID(id)].Samples); kept > mostSamples {
			t.Errorf("%d samples of kernel %d are kept", kept, id)
		}
	}
}
