package proc

import (
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/kernel/vm"
)

// The child of a vfork shares its parent's space, and can end while a kernel that would join it waits behind a fork.
func TestAJoinThatComesTooLateHoldsUpNoFork(t *testing.T) {
	const child = 7
	chip := nodetest.New(2)
	space := vm.NewSpace(chip.Nodes[0])
	chip.Finish(t, chip.Start(0, func(task *node.Task, _ *node.Ask) (any, error) {
		task.From = 1
		vm.Attach(chip.Nodes[1], space.Name())
		return nil, space.Admit(task)
	}))
	fork := func() *nodetest.Call {
		var f vm.Fork
		return chip.Start(0, func(task *node.Task, _ *node.Ask) (any, error) { return f.Step(task, space) })
	}
	processes := Of(chip.Nodes[0]).processes
	processes[child] = &Process{PID: child, Space: space}
	first := fork()
	late := chip.Start(0, func(task *node.Task, _ *node.Ask) (any, error) { return join{Address{child, space.Name()}}.Serve(task) })
	if late.Done {
		t.Fatal("it did not wait for the fork")
	}
	delete(processes, child)
	if chip.Finish(t, first); late.Err != abi.ESRCH {
		t.Fatalf("the join gave %v", late.Err)
	}
	chip.Finish(t, fork())
}
