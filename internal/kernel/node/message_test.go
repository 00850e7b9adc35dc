package node_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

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
