package sched

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

func TestSearchesShunAKernelThatServesMany(t *testing.T) {
	const kernels, server, idle = 3, 1, 2
	chip := nodetest.New(kernels)
	asker := chip.Nodes[0]
	for _, n := range chip.Nodes {
		n.BeginWindow(node.Second, 1)
	}
	asker.Config.Cores[server].Hertz++
	chip.Nodes[server].ServingUntil = 2 * node.Second
	search := &seek{Load: 2, Seen: []sighting{{Kernel: asker.ID}}}
	if search.suits(Of(chip.Nodes[server]).demand(node.Name{})) {
		t.Error("it takes a thread as if it were idle")
	}
	chip.Finish(t, chip.Start(asker.ID, func(t *node.Task, ask *node.Ask) (any, error) { return nil, ask.Do(t, server, askInvitation{}) }))
	if id, _ := Of(asker).choose(search); id != idle {
		t.Errorf("a search goes to kernel %d", id)
	}
}
