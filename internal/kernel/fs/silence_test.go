package fs

import (
	"testing"

	"rookery/internal/kernel/node"
)

func TestAPrintSetsOutBesideItsRecallAndReturnsAfterIt(t *testing.T) {
	const anchor, writer = 0, 2
	c, job := newChip(t, 3, nil, nil), node.Name{Home: anchor, Serial: 1 << 40}
	silencesPart.Of(c.Nodes[anchor]).given[job] = &givenSilence{serials: map[node.ID]uint64{writer: 1}}
	silenceGrant{Job: job, Serial: 1, Left: NoOutput}.Install(c.Nodes[writer])
	setOut := 0
	printing := func() action {
		var breaking *Breaking
		return func(t *node.Task, _ *node.Ask) (any, error) {
			if breaking == nil {
				b, err := BeginPrint(t, job)
				if err != nil {
					return nil, err
				}
				breaking, setOut = &b, setOut+1
			}
			return nil, breaking.Wait(t)
		}
	}
	first, second := c.Start(anchor, printing()), c.Start(anchor, printing())
	if setOut != 2 || first.Done || second.Done {
		t.Fatalf("before any message %d prints have set out, and they have returned: %v, %v", setOut, first.Done, second.Done)
	}
	if traffic := c.Finish(t, first); traffic.Messages != 2 || !second.Done || useSilence(c.Nodes[writer], job) != LaterOutput {
		t.Errorf("after %d messages the second has returned: %v, and the writer has %v", traffic.Messages, second.Done, useSilence(c.Nodes[writer], job))
	}
}
