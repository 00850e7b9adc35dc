package vm

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/machine"
)

func TestARequeueTakesNobodyWhoSleepsOnALaterValue(t *testing.T) {
	r, addr := newRig(t, 3), address(0, 0)
	r.finish(r.change(0, Fill, private(addr, 1)))
	r.finish(r.store(2, addr, 0))
	r.finish(r.store(1, addr, 1))
	key, slow := FutexKey{object: r.keyOf(addr).Object, offset: addr}, nodetest.Link{From: 1, To: 0}
	start := func(on node.ID, request node.Request) *nodetest.Call {
		return r.Start(on, func(t *node.Task, ask *node.Ask) (any, error) { return nil, ask.Do(t, 0, request) })
	}
	r.Held[slow] = true
	requeue := start(1, &FutexRequeue{Key: key, To: key, Count: 1, Checked: true, Sight: key.Sight(r.Nodes[1])})
	r.finish(r.store(2, addr, 2))
	sleep := start(2, &FutexWait{Key: key, Bits: 1, Deadline: machine.Never, Sight: key.Sight(r.Nodes[2])})
	r.Settle()
	delete(r.Held, slow)
	if r.Settle(); sleep.Done || requeue.Err != ErrOvertaken {
		t.Errorf("the sleep has ended: %t. The requeue gave %v", sleep.Done, requeue.Err)
	}
}
