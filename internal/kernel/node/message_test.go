package node_test

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/machine"
)

type echo struct{ data []byte }

func (e echo) Serve(*node.Task) (any, error) { return e.data, nil }

// A guest decides how large some messages are, so none may be too large to send.
func TestLongMessage(t *testing.T) {
	codec.Register(echo{})
	data := make([]byte, machine.MaxPayload+12345)
	rand.NewChaCha8([32]byte{}).Read(data)
	chip := nodetest.New(2)
	for _, n := range chip.Nodes {
		send := n.Send
		n.Send = func(to machine.Peer, payload []byte) {
			if len(payload) > machine.MaxPayload {
				t.Fatalf("a payload of %d bytes", len(payload))
			}
			send(to, payload)
		}
	}
	call := chip.Start(0, func(task *node.Task, ask *node.Ask) (any, error) {
		return node.Do[[]byte](task, ask, 1, echo{data})
	})
	chip.Settle()
	if answer, _ := call.Answer.([]byte); !bytes.Equal(answer, data) {
		t.Fatalf("%d bytes came back, which are not the %d that were sent (error %v)", len(answer), len(data), call.Err)
	}
}

// relay is passed on to each kernel of a route in turn, and the answer comes back the same way.
type relay struct {
	route []node.ID
	ask   node.Ask
}

func (r *relay) Serve(t *node.Task) (any, error) {
	if len(r.route) == 0 {
		return nil, nil
	}
	return nil, r.ask.Do(t, r.route[0], &relay{route: r.route[1:]})
}

// Two chains of requests cross the same kernels at the same time, and only one is urgent.
func TestUrgencyFollowsItsCause(t *testing.T) {
	codec.Register((*relay)(nil))
	chip := nodetest.New(5)
	urgent := map[nodetest.Link][]bool{}
	chip.Receive = func(link nodetest.Link, payload []byte) {
		urgent[link] = append(urgent[link], machine.IsUrgent(payload))
		chip.Nodes[link.To].Receive(link.From, payload)
	}
	for _, first := range []node.ID{0, 1} {
		chip.Nodes[first].Urgent = first == 0
		chip.Start(first, func(task *node.Task, ask *node.Ask) (any, error) {
			return nil, ask.Do(task, 2, &relay{route: []node.ID{3, 4}})
		})
	}
	chip.Settle()
	both := []bool{true, false}
	want := map[nodetest.Link][]bool{
		{From: 0, To: 2}: {true}, {From: 2, To: 0}: {true}, {From: 1, To: 2}: {false}, {From: 2, To: 1}: {false},
		{From: 2, To: 3}: both, {From: 3, To: 4}: both, {From: 4, To: 3}: both, {From: 3, To: 2}: both,
	}
	if !reflect.DeepEqual(urgent, want) {
		t.Errorf("the urgent messages are %v, want %v", urgent, want)
	}
}

type refused struct{}

func (refused) Serve(*node.Task) (any, error) { return nil, abi.EFAULT }

// No message can arrive while a kernel has tasks to step, so one that waits for a message must come to rest.
func TestARefusedFetchDoesNotWakeItsTaskForEver(t *testing.T) {
	codec.Register(refused{})
	chip, steps := nodetest.New(2), 0
	call := chip.Start(0, func(task *node.Task, ask *node.Ask) (any, error) {
		if steps++; steps > 100 {
			t.Fatal("the task spins")
		}
		if err := task.Fetch(0, refused{}); err == node.ErrWait {
			return nil, err
		}
		return nil, ask.Do(task, 1, refused{})
	})
	if chip.Settle(); call.Err != abi.EFAULT {
		t.Errorf("it has ended with %v", call.Err)
	}
}
