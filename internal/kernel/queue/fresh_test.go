package queue

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func TestOnlyBriefProgramsOnManyHostsRunOutOfTurn(t *testing.T) {
	const probe, compile = 50e6, 500e6
	for _, c := range []struct {
		ticks             uint64
		manyHosts, parked bool
	}{{probe, true, false}, {compile, true, true}, {probe, false, true}} {
		n := node.New(0, node.Host{Config: &node.Config{ManyHosts: c.manyHosts, Cores: make([]node.Core, 1)}})
		thread := &proc.Thread{Task: n.NewTask(), Process: &proc.Process{Account: new(proc.Account)}}
		thread.Ticks = c.ticks
		thread.Process.Account.QueueForCore(true)
		if EndSlice(thread); thread.Attention != c.parked {
			t.Errorf("%+v: parked is %v", c, thread.Attention)
		}
	}
}
