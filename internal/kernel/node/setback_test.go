package node_test

import (
	"testing"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

func TestAMessageFromBeforeTheClockWasSetBackBringsNoDate(t *testing.T) {
	c := newDatedChip(2)
	c.Nodes[0].Config.ManyHosts = false
	c.set, c.Held[nodetest.Link{From: 0, To: 1}] = hour, true
	c.window(0, func(n *node.Node) { n.Spawn(new(roundTrip)) })
	c.set, c.now = 0, c.now+second
	clear(c.Held)
	if c.Settle(); c.messages != 2 {
		t.Fatalf("%d messages have passed", c.messages)
	}
	for _, n := range c.Nodes {
		if lead := n.Date() - c.now; lead < 0 || lead > node.Millisecond {
			t.Errorf("kernel %d is %d ns ahead of its host", n.ID, lead)
		}
	}
}

type roundTrip struct{ ask node.Ask }

func (r *roundTrip) Serve(t *node.Task) (any, error) { return nil, r.ask.Do(t, 1, readDate{}) }

type readDate struct{}

func (readDate) Serve(t *node.Task) (any, error) { return t.Node.Date(), nil }

func init() { codec.Register(readDate{}) }
