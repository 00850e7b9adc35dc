package sched

import (
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

func TestAKernelIsTakenWhileItsThreadWaitsForAName(t *testing.T) {
	const dup3, openat, read = 24, 56, 63
	own, other := node.Name{Serial: 1}, node.Name{Serial: 2}
	for name, c := range map[string]struct {
		call     uint64
		waited   int64
		answered bool
		asker    node.Name
		want     int
	}{
		"an open":                    {openat, 2 * stallTime, false, own, 1},
		"the close of a redirection": {dup3, 2 * stallTime, false, own, 1},
		"no call":                    {1 << 40, 2 * stallTime, false, own, 0},
		"a read":                     {read, 2 * stallTime, false, own, 0},
		"an open that blocks":        {openat, longestErrand, false, own, 0},
		"one that has ended":         {openat, 2 * stallTime, true, own, 0},
		"another job's":              {openat, 2 * stallTime, false, other, 0},
	} {
		n := nodetest.New(1).Nodes[0]
		n.BeginWindow(node.Second, 1)
		s, thread := Of(n), &proc.Thread{Task: n.NewTask(), Mem: new(vm.Accessor), Process: &proc.Process{Job: own, Space: vm.NewSpace(n)}}
		thread.TID, thread.Registers.X[abi.RegA7] = 7, c.call
		s.Blocked(thread, true)
		s.Stalled(thread, true)
		n.BeginWindow(n.Now()+c.waited, 2)
		if c.answered {
			s.Waited(thread, true)
		}
		if got := s.demand(c.asker); got != c.want {
			t.Errorf("%s: the demand is %d, want %d", name, got, c.want)
		}
	}
}
