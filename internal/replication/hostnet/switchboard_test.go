package hostnet

import (
	"bytes"
	"slices"
	"testing"

	"rookery/internal/replication/replica"
)

// A short parcel with a long one behind it once made the rest of the stream look like nonsense. That closed trunks under load.
func TestParcelsArriveHoweverTheStreamIsCut(t *testing.T) {
	var stream []byte
	for _, size := range []int{0, 3, 200, 1, 90, 0, 300} {
		stream = AppendFrame(stream, append(AppendAddress(nil, 1, 2, replica.Urgent), bytes.Repeat([]byte{0xff}, size)...))
	}
	for piece := 1; piece <= len(stream); piece++ {
		var got []byte
		j := &jack{take: func(p parcel) bool {
			got = append(got, p...)
			return true
		}}
		for data := range slices.Chunk(stream, piece) {
			if !j.deliver(data) {
				t.Fatalf("in pieces of %d bytes, the stream is refused after %d", piece, len(got))
			}
		}
		if !bytes.Equal(got, stream) {
			t.Fatalf("in pieces of %d bytes, other parcels arrive than were sent", piece)
		}
	}
}
