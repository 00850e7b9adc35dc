package foldermsg

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestAPackedChangeIsNoLongerAndComesOutTheSame(t *testing.T) {
	noise, line := make([]byte, MostData), []byte("a line of a log\n")
	rand.NewChaCha8([32]byte{}).Read(noise)
	for name, c := range map[string]struct {
		data    []byte
		shrinks bool
	}{
		"none": {nil, false}, "short": {line, false}, "noise": {noise, false},
		"least": {make([]byte, leastPacked), true}, "zeros": {make([]byte, MostData), true}, "a long tail": {bytes.Repeat(line, MostData/4), true},
	} {
		change := Change{Op: Write, Data: bytes.Clone(c.data)}
		if change.Pack(); len(change.Data) > len(c.data) || len(change.Data) < len(c.data) != c.shrinks || change.Length() != len(c.data) {
			t.Errorf("%s: %d bytes are packed to %d, which stand for %d", name, len(c.data), len(change.Data), change.Length())
		}
		if got := change.Unpacked(); !bytes.Equal(got.Data, c.data) || got.Saved != 0 {
			t.Errorf("%s: other bytes come out", name)
		}
	}
}

// A replay must send what the first run did, whatever its process has packed before.
func TestPackingRemembersNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	packed := func(data []byte) []byte {
		c := Change{Data: data}
		c.Pack()
		return c.Data
	}
	text := make([]byte, MostData)
	for i := range text {
		text[i] = byte(random.IntN(4))
	}
	first := packed(text[:MostData/2])
	for range 8 {
		if packed(text[random.IntN(MostData/2):]); !bytes.Equal(packed(text[:MostData/2]), first) {
			t.Fatal("the same bytes are packed in two ways")
		}
	}
}
