package codec

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

// message is the size and shape of a typical call between kernels.
type message struct {
	From, To      uint16
	Sequence, Key uint64
	Name          string
	Flags         uint32
	Urgent        bool
	Data          []byte
}

func init() { Register((*message)(nil), map[uint64]*node(nil)) }

// graph returns n objects that point at one another at random.
func graph(n int) map[uint64]*node {
	r := rand.New(rand.NewPCG(1, 2))
	nodes := map[uint64]*node{}
	for i := range uint64(n) {
		nodes[i] = &node{id: int(i), next: nodes[r.Uint64N(i+1)], other: nodes[r.Uint64N(i+1)]}
	}
	return nodes
}

func BenchmarkCodec(b *testing.B) {
	for _, c := range []struct {
		name  string
		value any
	}{
		{"message", &message{3, 200, 1 << 20, 1 << 40, "stdio.h", 0x241, true, make([]byte, 32)}},
		{"page", &message{Data: make([]byte, 4096)}},
		{"graph-1000", graph(1000)},
		{"graph-1000000", graph(1_000_000)},
	} {
		encoded := Append(nil, c.value)
		b.Run(c.name+"/encode", func(b *testing.B) {
			b.ReportAllocs()
			var e Encoder
			for b.Loop() {
				e.Append(encoded[:0], c.value)
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
		b.Run(c.name+"/decode", func(b *testing.B) {
			b.ReportAllocs()
			var d Decoder
			for b.Loop() {
				if _, err := d.Decode(encoded); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkRegister(b *testing.B) {
	for b.Loop() {
		Register((*message)(nil))
	}
}

func BenchmarkCompile(b *testing.B) {
	for b.Loop() {
		plans.Clear()
		if _, err := planFor(reflect.TypeFor[*message]()); err != nil {
			b.Fatal(err)
		}
	}
}
