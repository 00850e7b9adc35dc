package node_test

import (
	"testing"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// countServings answers how often it has been served.
type countServings struct{ count int }

func (r *countServings) Serve(*node.Task) (any, error) {
	r.count++
	return r.count, nil
}

// canvassing keeps what a Canvass has given.
type canvassing struct {
	round   node.Round
	replies node.Replies
}

func (c *canvassing) Serve(t *node.Task) (_ any, err error) {
	c.replies, err = node.Canvass(t, &c.round, new(countServings), node.BriefPatience)
	return nil, err
}

func TestAKernelThatComesBackInACanvassGetsAFreshRequest(t *testing.T) {
	codec.Register((*countServings)(nil))
	chip, now := nodetest.New(2), int64(0)
	pass := func(time int64) {
		for end := now + time; now < end; {
			now += 100 * node.Millisecond
			for _, n := range chip.Nodes {
				n.BeginWindow(now, 0)
				n.FireTimers()
				n.Drain()
			}
			chip.Settle()
		}
	}
	chip.Held[nodetest.Link{From: 0, To: 1}] = true
	first, second := new(canvassing), new(canvassing)
	chip.Nodes[0].Spawn(first)
	if pass(2 * node.BriefPatience); !first.replies.Silent.Has(1) {
		t.Fatalf("kernel 1 was not given up: %+v", first.replies)
	}
	chip.Nodes[0].Spawn(second)
	pass(node.Second)
	clear(chip.Held)
	pass(node.Second)
	if got := second.replies.Answers; len(got) != 2 || got[0] != 1 || got[1] != 1 {
		t.Errorf("the requests had been served %v times", got)
	}
}
