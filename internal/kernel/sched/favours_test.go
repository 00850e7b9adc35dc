package sched

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

type sleeper struct{}

func (sleeper) Serve(t *node.Task) (any, error) {
	return nil, t.WakeAt(t.Node.Now() + node.Millisecond)
}

// Kernel 0 only answers, kernel 1 only asks, and kernels 2 and 3 ask each other as often. Timers pace them all.
func TestOnlyAKernelThatAnswersFarMoreThanItAsksIsServing(t *testing.T) {
	chip := nodetest.New(4)
	for _, n := range chip.Nodes {
		for range manySleepers {
			n.Spawn(sleeper{})
		}
	}
	for now := node.Second; now < node.Second+3*servicePeriod; now += node.Millisecond {
		for _, n := range chip.Nodes {
			n.BeginWindow(now, 1)
			Of(n).BeginWindow()
			n.FireTimers()
			n.Drain()
		}
		for _, link := range []nodetest.Link{{From: 1, To: 0}, {From: 2, To: 3}, {From: 3, To: 2}} {
			chip.Finish(t, chip.Start(link.From, func(t *node.Task, ask *node.Ask) (any, error) { return nil, ask.Do(t, link.To, askPopulation{}) }))
		}
	}
	for id, n := range chip.Nodes {
		if hints := Of(n).Hints(); !hints.Paced || hints.Serving != (id == 0) || (n.Service() > 0) != (id == 0) {
			t.Errorf("kernel %d counts its service as %d threads, and its hints are %+v", id, n.Service(), hints)
		}
	}
}
