package vm

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/s2"

	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/storage/chunkfile"
	"rookery/internal/storage/image"
)

type packingArchive struct{ blankArchive }

func (packingArchive) PackedSize(page []byte) int { return len(s2.Encode(nil, page)) }

func TestAStoredPageThatIsWrittenOverCountsForWhatItTakes(t *testing.T) {
	const size = 128 * PageSize
	r := newRig(t, 1)
	n, m := r.Nodes[0], Of(r.Nodes[0])
	m.archive, n.Chunks = packingArchive{}, chunkfile.Memory{}
	file := NewObject(n, image.Hash{}, size)
	fill := func(with byte) {
		r.finish(r.Start(0, func(t *node.Task, _ *node.Ask) (any, error) {
			return nil, file.WriteAt(t, bytes.Repeat([]byte{with}, size), 0)
		}))
	}
	fill(1)
	chunk := m.beginChunk(mostInChunk)
	chunk.take(file)
	if chunk.finish(m); m.StoredBytes() != size {
		t.Fatalf("%d bytes are stored", m.StoredBytes())
	}
	m.NoteDisk(machine.DiskSlowsWrites)
	fill(2)
	m.NoteDisk(machine.DiskSlowsWrites)
	if unproven := m.NewInFiles() + m.RewrittenInFiles(); unproven <= 0 || unproven > size/16 {
		t.Errorf("%d bytes that are all alike count for %d", size, unproven)
	}
}
