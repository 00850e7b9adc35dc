package sched

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

func TestASlowMakeFillsTheFastCoresBeforeItTriesOneAgain(t *testing.T) {
	const kernels, fast = 64, 16
	asker := nodetest.New(kernels).Nodes[0]
	for id := range fast {
		asker.Config.Cores[id].Hertz++
	}
	var taken node.Set
	for i := range int64(fast - 1) {
		asker.BeginWindow(node.Second+i*2*staleAfter, uint64(i))
		id, _ := Of(asker).choose(&seek{Load: 2, Seen: []sighting{{Kernel: asker.ID}}})
		if id >= fast || taken.Has(id) {
			t.Fatalf("child %d is sent to kernel %d, after others to %v", i, id, taken)
		}
		taken.Add(id)
	}
}
