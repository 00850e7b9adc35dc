// Package wiretest tests types that are coded with wire.
package wiretest

import (
	"bytes"
	"testing"

	"rookery/internal/replication/wire"
)

// Fuzz checks that no bytes make a decoder panic, and that what decodes encodes stably. samples returns a new value of
// each type. The other readers are given the same bytes, and must not panic either.
func Fuzz(f *testing.F, samples func() []wire.Coded, otherReaders ...func([]byte)) {
	for i, v := range samples() {
		data := wire.Encode(nil, v)
		if !wire.Decode(data, samples()[i]) || wire.Decode(data[:len(data)-1], samples()[i]) {
			f.Errorf("%T does not decode, or does so without its last byte", v)
		}
		f.Add(uint8(i), data)
	}
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		for _, read := range otherReaders {
			read(data)
		}
		first, second := samples(), samples()
		i := int(kind) % len(first)
		if !wire.Decode(data, first[i]) {
			return
		}
		once := wire.Encode(nil, first[i])
		if !wire.Decode(once, second[i]) || !bytes.Equal(once, wire.Encode(nil, second[i])) {
			t.Errorf("%T changes when it is encoded and decoded", first[i])
		}
	})
}
