package coherence_test

import (
	"testing"

	"rookery/internal/codec"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

func init() { codec.Register(take{}, taken{}, giveUp{}) }

// A token is homed on kernel 0, and one kernel has it at a time.
type token struct {
	line coherence.Line
	here bool
}

var tokens = node.NewPart(func(*node.Node) *token { return new(token) })

type take struct{}

func (take) Serve(t *node.Task) (any, error) {
	k := tokens.Of(t.Node)
	if err := k.line.Change(t, giveUp{}); err != nil {
		return nil, err
	}
	if k.here = false; t.From != t.Node.ID {
		k.line.Add(t.From)
	}
	k.line.Unlock(t)
	return taken{}, nil
}

type taken struct{}

func (taken) Install(n *node.Node) { tokens.Of(n).here = true }

type giveUp struct{}

func (giveUp) Serve(t *node.Task) (any, error) {
	tokens.Of(t.Node).here = false
	return nil, nil
}

// The home's own grant needs no message, and so nothing orders it before the next request in the line.
func TestEveryGrantIsUsedBeforeItIsTakenAway(t *testing.T) {
	chip, misses := nodetest.New(3), make([]int, 3)
	use := func(on node.ID) {
		chip.Start(on, func(t *node.Task, _ *node.Ask) (any, error) {
			if tokens.Of(t.Node).here {
				return nil, nil
			}
			misses[on]++
			return nil, t.Fetch(0, take{})
		})
	}
	use(1)
	chip.Settle()
	use(2)
	use(0) // kernel 2's request arrives while this one waits for its recall
	if chip.Settle(); misses[0] != 1 || misses[2] != 1 {
		t.Errorf("the kernels asked %v times, want once each", misses)
	}
}
