package proc

import (
	"slices"
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func TestWorkersThatWereWokenInVainDozeButNotForEver(t *testing.T) {
	const workers = 10
	var q RunQueue
	n, p := new(node.Node), &Process{Account: new(Account)}
	newThread := func(ran uint64) *Thread {
		thread := &Thread{Process: p, Task: &node.Task{Node: n}, Mem: new(vm.Accessor)}
		thread.Ticks, thread.Credit = ran, Slice
		return thread
	}
	for range workers {
		q.WakeBeside(newThread(futileTicks / 2))
	}
	busy := newThread(futileTicks)
	q.WakeBeside(busy)
	if first := []*Thread{q.Next(), q.Next(), q.Next()}; !slices.Contains(first, busy) {
		t.Fatal("a worker that had work last time waits behind those that had none")
	}
	for q.Yield(busy); q.Next() == busy; q.Yield(busy) {
		if n.Ticks += Slice; n.Ticks > longestDoze {
			t.Fatalf("%d workers still doze", q.Len())
		}
	}
	if n.Ticks < longestDoze {
		t.Errorf("they dozed for only %d ticks", n.Ticks)
	}
	for q.Len() > 0 {
		q.Next()
	}
	for range workers {
		q.WakeBeside(newThread(0))
	}
	for i := range workers {
		if q.Next() == nil {
			t.Fatalf("the core is free, and only %d workers have run", i)
		}
	}
}
