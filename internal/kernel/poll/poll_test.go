package poll

import (
	"math/rand/v2"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/machine"
)

// A bell is readable once it has been rung.
type bell struct {
	caps.Inert
	home    *node.Node
	cap     caps.Cap
	rings   uint64
	waiters node.Queue
}

func (b *bell) Poll(t *node.Task) caps.Readiness {
	_ = b.waiters.Wait(t)
	return caps.Readiness{Events: uint32(min(b.rings, abi.POLLIN)), Arrivals: b.rings}
}

func (b *bell) ring() {
	b.rings++
	b.waiters.WakeAll()
	b.home.Drain()
}

// bells hangs three on each kernel.
func bells(chip *nodetest.Chip) (all []*bell) {
	for i := range 3 * len(chip.Nodes) {
		b := &bell{home: chip.Nodes[i%len(chip.Nodes)]}
		b.cap = caps.NewRoot(b.home, b, abi.O_RDONLY, "").Cap
		all = append(all, b)
	}
	return all
}

func TestStateCanBeSaved(t *testing.T) {
	if err := codec.Check(); err != nil {
		t.Fatal(err)
	}
}

func TestWaitAsksEachHomeOnce(t *testing.T) {
	chip := nodetest.New(5)
	all, wait := bells(chip), Wait{Deadline: machine.Never}
	for key, b := range all {
		wait.Interests = append(wait.Interests, Interest{Key: key, Cap: b.cap, Events: abi.POLLIN})
	}
	call := chip.Start(0, func(t *node.Task, _ *node.Ask) (any, error) { return wait.Step(t) })
	if traffic := chip.Settle(); call.Done || traffic.Messages != 4 {
		t.Fatalf("beginning to wait took %+v, and gave %v", traffic, call.Answer)
	}
	all[7].ring()
	traffic := chip.Settle() // one answer, three interrupts, and their answers
	if found, _ := call.Answer.([]Found); len(found) != 1 || found[0].Key != 7 || traffic.Messages != 7 {
		t.Errorf("found %v, with %+v", call.Answer, traffic)
	}
}

// Waiters on all kernels share an edge-triggered epoll, while bells are added and rung.
func TestEveryEdgeIsDeliveredAndNoneTwice(t *testing.T) {
	for seed := range seeds.Each(300) {
		chip, random := nodetest.New(3), rand.New(rand.NewPCG(seed, 0))
		all, epoll := bells(chip), NewEpoll(chip.Nodes[0]).Cap
		apply := func(on node.ID, op caps.Operation) *nodetest.Call {
			return chip.Start(on, func(t *node.Task, ask *node.Ask) (any, error) { return caps.DoCap[any](t, ask, epoll, op) })
		}
		waiters := make([]*nodetest.Call, len(chip.Nodes))
		deliveries, heard := make([]uint64, len(all)), make([]uint64, len(all))
		collect := func() {
			for on := range node.ID(len(waiters)) {
				for waiters[on] == nil || waiters[on].Done {
					if waiters[on] != nil {
						for _, event := range waiters[on].Answer.(Collected).Events {
							deliveries[event.Data]++
							heard[event.Data] = all[event.Data].rings
						}
					}
					waiters[on] = apply(on, Collect(2, machine.Never, caps.Waiter{}))
				}
			}
		}
		for step := range 200 {
			if i := step / 10; step%10 == 0 && i < len(all) {
				event := Event{Events: abi.POLLIN | abi.EPOLLET, Data: uint64(i)}
				apply(1, &Control{Command: abi.EPOLL_CTL_ADD, FD: i, Target: all[i].cap, Event: event})
			} else if random.IntN(5) == 0 || !chip.DeliverAny(random) {
				all[random.IntN(len(all))].ring()
			}
			collect()
		}
		for chip.DeliverAny(random) {
			collect()
		}
		for i, b := range all {
			if heard[i] != b.rings || deliveries[i] > b.rings {
				t.Fatalf("seed %d: bell %d rang %d times, was delivered %d times, and last after ring %d", seed, i, b.rings, deliveries[i], heard[i])
			}
		}
	}
}
