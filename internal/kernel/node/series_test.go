package node_test

import (
	"bytes"
	"slices"
	"testing"

	"rookery/internal/codec"
	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/machine"
)

type letter struct{ data []byte }

var inbox = node.NewPart(func(*node.Node) *[]letter { return new([]letter) })

func (l letter) Deliver(n *node.Node, _ node.ID) { *inbox.Of(n) = append(*inbox.Of(n), l) }

// Each letter is the last one with a few edits. Now and then they go to another kernel, or both ends are saved and loaded.
func TestSeriesArriveWholeAndCostLittle(t *testing.T) {
	codec.Register(letter{})
	chip, r := nodetest.New(3), seeds.Rand(5, 6)
	fresh := func(size int) (b []byte) {
		for range size {
			b = append(b, byte(r.Uint32()))
		}
		return b
	}
	written, sent, send := 0, 0, chip.Nodes[0].Send
	chip.Nodes[0].Send = func(to machine.Peer, payload []byte) {
		sent += len(payload)
		send(to, payload)
	}
	data, to := fresh(5000), node.ID(1)
	for round := range 2000 {
		for range r.IntN(10) {
			at := r.IntN(len(data) + 1)
			data = slices.Concat(data[:at], fresh(r.IntN(9)), data[min(at+r.IntN(9), len(data)):])
		}
		next := data
		switch r.IntN(100) {
		case 0:
			next = data[:r.IntN(12)]
		case 1, 2, 3:
			to = 3 - to
		case 4, 5:
			reload(t, chip)
		}
		chip.Nodes[0].TellInSeries(to, letter{next})
		chip.Settle()
		got := inbox.Of(chip.Nodes[to])
		if len(*got) != 1 || !bytes.Equal((*got)[0].data, next) {
			t.Fatalf("letter %d did not arrive as it was sent", round)
		}
		*got, written = nil, written+len(next)
	}
	if sent > written/10 {
		t.Errorf("%d bytes were sent for %d", sent, written)
	}
	if kept := len(codec.Append(nil, chip.Nodes[3-to])); kept > len(data)/2 {
		t.Errorf("a kernel whose series has ended keeps %d bytes", kept)
	}
}

func TestASilentSeriesIsForgotten(t *testing.T) {
	codec.Register(letter{})
	chip, text := nodetest.New(2), []byte("the hash of a file of the store")
	for second := range int64(2) {
		chip.Nodes[0].TellInSeries(1, letter{text})
		chip.Nodes[0].Drain()
		chip.Settle()
		got := inbox.Of(chip.Nodes[1])
		if len(*got) != 1 || !bytes.Equal((*got)[0].data, text) {
			t.Fatalf("in second %d, %q arrived", second, *got)
		}
		*got = nil
		reload(t, chip)
		chip.Nodes[0].BeginWindow((second+1)*node.Second, 0)
		chip.Nodes[0].FireTimers()
		chip.Nodes[0].Drain()
		chip.Settle()
		for _, n := range chip.Nodes {
			if bytes.Contains(codec.Append(nil, n), text) {
				t.Errorf("after second %d, kernel %d keeps the last letter", second, n.ID)
			}
		}
	}
}

func reload(t *testing.T, chip *nodetest.Chip) {
	for i, n := range chip.Nodes {
		loaded, err := codec.Decode(codec.Append(nil, n))
		if err != nil {
			t.Fatal(err)
		}
		chip.Nodes[i] = loaded.(*node.Node)
		chip.Nodes[i].Host = n.Host
	}
}
