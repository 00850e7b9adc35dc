package sched

import (
	"testing"

	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

func TestHintsOutlastAWindowThatTakesTheCore(t *testing.T) {
	n := nodetest.New(1).Nodes[0]
	s, computing := Of(n), &proc.Thread{Process: &proc.Process{Space: vm.NewSpace(n)}, Mem: new(vm.Accessor)}
	computing.Ticks = freshTicks - 1
	s.table.Current = computing
	onCore := s.Hints()
	s.table.Current = nil
	s.table.Queue.Preempt(computing)
	if aside := s.Hints(); !onCore.Fresh || aside.Fresh != onCore.Fresh || aside.Party != onCore.Party {
		t.Errorf("the hints are %+v while it is on the core, and %+v while it is set aside", onCore, aside)
	}
}
