package kernel_test

import (
	"testing"
	"time"

	"rookery/internal/codec"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/queue"
	"rookery/internal/kernel/sched"
	"rookery/internal/replication/sim"
)

// hogs starts jobs of testdata/hog.c on a new chip, and runs that until a condition holds.
func hogs(t *testing.T, kernels int, jobs []message.Start, until func(*sim.Chip) bool) *sim.Chip {
	t.Helper()
	chip := sim.New(sim.Options{Kernels: kernels, Seed: 1, Unsynced: true, Factory: compile(t, "testdata/hog.c").factory(kernels, 0)})
	t.Cleanup(chip.Close)
	for _, job := range jobs {
		client, err := chip.Attach(0, sim.AnyInstance)
		if err != nil {
			t.Fatal(err)
		}
		client.Send(codec.Append(nil, job))
	}
	if err := chip.RunUntil(func() bool { return chip.Machine(0) != nil && until(chip) }); err != nil {
		t.Fatal(err)
	}
	return chip
}

func hog(kind string) message.Start { return message.Start{Args: []string{"/guest", kind}} }

func TestAJobOfCallsGetsNoMoreOfACoreThanOneThatComputes(t *testing.T) {
	t.Parallel()
	var system, computed uint64
	n := nodesOf(hogs(t, 1, []message.Start{hog("calls"), hog("compute")}, func(chip *sim.Chip) bool {
		n := nodesOf(chip, 1)[0]
		if len(proc.Of(n).Processes()) < 2 {
			system, computed = n.SystemTicks, n.Counters.Instructions
		}
		return n.SystemTicks > system+16*proc.Slice
	}), 1)[0]
	if system, computed = n.SystemTicks-system, n.Counters.Instructions-computed; computed < 2*system {
		t.Errorf("one has had %d ticks of system time, each of which costs the host several, and the other only %d instructions", system, computed)
	}
}

func TestAForkBombIsALongComputation(t *testing.T) {
	t.Parallel()
	bomb := hog("bomb")
	bomb.PIDs = 200
	n := nodesOf(hogs(t, 1, []message.Start{bomb}, func(chip *sim.Chip) bool {
		return nodesOf(chip, 1)[0].SystemTicks > 16*proc.Slice
	}), 1)[0]
	if hints := sched.Of(n).Hints(); hints.Urgent || proc.Of(n).Queue.Len() < 100 {
		t.Errorf("with %d threads that wait, its hints are %+v", proc.Of(n).Queue.Len(), hints)
	}
}

func TestDetachedJobsWaitBeforeTheirFirstInstruction(t *testing.T) {
	t.Parallel()
	const running, submitted = 8, 40
	jobs := make([]message.Start, running)
	for i := range jobs {
		jobs[i] = hog("compute")
	}
	chip := hogs(t, 1, jobs, func(chip *sim.Chip) bool { return nodesOf(chip, 1)[0].Ticks > running*12*proc.Slice })
	detached := hog("compute")
	detached.Lasting, detached.Detached = true, true
	for range submitted {
		if _, _, err := ask(chip, detached); err != nil {
			t.Fatal(err)
		}
	}
	if err := chip.RunFor(50 * time.Millisecond); err != nil {
		t.Fatal(err)
	}
	n, started := nodesOf(chip, 1)[0], -running
	for _, p := range proc.Of(n).Processes() {
		if p.Account.Counters.Instructions > 0 {
			started++
		}
	}
	if queued := queue.Of(n).Length().ForCores; started < 1 || started > 6 || queued < submitted-started {
		t.Errorf("of %d jobs that found no core, %d have started, and %d are queued", submitted, started, queued)
	}
}
