// Package wiretest tests types that are coded with wire.
package wiretest

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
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

// Bend puts a number that is out of range in some place of a frame, in a byte, a word or a varint.
func Bend(r *rand.Rand, frame []byte) []byte {
	if len(frame) == 0 {
		return frame
	}
	frame, at := slices.Clone(frame), r.IntN(min(len(frame), 8<<r.IntN(5)))
	number := []uint64{3, 4, 6, 7, 127, 255, 1024, 1<<31 - 1, 1 << 32, 1<<63 - 1, 1 << 63, 1<<64 - 1, 0, 1, 2}[r.IntN(15)]
	switch r.IntN(4) {
	case 0:
		frame[at] = byte(number)
	case 1:
		copy(frame[at:], binary.LittleEndian.AppendUint64(nil, number)[:1<<r.IntN(4)])
	default:
		_, size := binary.Uvarint(frame[at:])
		return slices.Concat(frame[:at], binary.AppendUvarint(nil, number), frame[at+max(size, 1):])
	}
	return frame
}
