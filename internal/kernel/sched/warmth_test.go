package sched

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

func TestASearchPrefersAWarmKernelOnlyIfItIsAsIdleAndAsFast(t *testing.T) {
	const kernels, warm, fast = 16, 5, 9
	chip := nodetest.New(kernels)
	asker := chip.Nodes[0]
	for _, n := range chip.Nodes {
		n.BeginWindow(node.Second, 1)
	}
	chip.Nodes[warm].Warm = true
	choose := func() node.ID {
		id, _ := Of(asker).choose(&seek{Load: 2, Seen: []sighting{{Kernel: asker.ID}}})
		return id
	}
	hearFromAll := func() {
		for id := node.ID(1); id < kernels; id++ {
			chip.Finish(t, chip.Start(asker.ID, func(t *node.Task, ask *node.Ask) (any, error) { return nil, ask.Do(t, id, askInvitation{}) }))
		}
	}
	for range 3 {
		hearFromAll()
		if first, second := choose(), choose(); first != warm || second == warm {
			t.Fatalf("two searches go to kernels %d and %d, and only %d is warm", first, second, warm)
		}
	}
	asker.Config.Cores[fast].Hertz++
	hearFromAll()
	if id := choose(); id != fast {
		t.Errorf("a search goes to kernel %d, though %d is faster", id, fast)
	}
}
