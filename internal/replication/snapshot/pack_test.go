package snapshot

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"rookery/internal/machine"
	"rookery/internal/replication/wire"
)

// pages is a machine of which only Save works. It puts those that are not marked as kept.
type pages struct {
	machine.Machine
	data [][]byte
	kept []bool
}

func (m *pages) Save(w machine.Saver, whole bool) {
	for i, data := range m.data {
		if m.kept[i] && !whole {
			w.Keep(uint64(i))
		} else {
			w.Put(uint64(i), data)
		}
	}
	w.Root(nil)
}

type hostFile struct{ *os.File }

func (hostFile) Size() (int64, error) { panic("unused") }

func (hostFile) ReadStored([]byte, int64) (int, error) { panic("unused") }

func TestACheckpointOfManyPiecesHasEveryBlockAndIsAlwaysTheSame(t *testing.T) {
	const blocks = (3*plainPieces/2+3*packers)*pieceBlocks + 7
	var tips [2]Checkpoint
	for run := range tips {
		file, err := os.Create(t.TempDir() + "/chain")
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		w := &Writer{File: hostFile{file}, Archive: NewArchive(hostFile{file})}
		m, random := &pages{data: make([][]byte, blocks), kept: make([]bool, blocks)}, rand.NewChaCha8([32]byte{})
		for round := range 3 {
			for i := range m.data {
				fate := random.Uint64() % 3
				if m.kept[i] = fate == 0; fate == 1 || round == 0 {
					m.data[i] = make([]byte, pageSize)
					random.Read(m.data[i][:random.Uint64()%256])
				}
			}
			w.Save(m, new(Hold), wire.Position{}, 0, 0)
			var saved manifest
			if err := ReadPart(w.File, w.Tip.Manifest, w.Tip.Ledger, &saved); err != nil || w.Tip.Verify(w.File) != nil || len(saved.blocks) != blocks {
				t.Fatalf("round %d: %d blocks of %d: %v", round, len(saved.blocks), blocks, err)
			}
			for _, e := range saved.blocks {
				if got, err := w.Archive.read(new(blockBuffer), e.key, &written{at: e.at, size: e.size}, nil); !bytes.Equal(got, m.data[e.key]) {
					t.Fatalf("round %d: block %d is wrong: %v", round, e.key, err)
				}
			}
		}
		tips[run] = w.Tip
	}
	if tips[0] != tips[1] {
		t.Errorf("the same checkpoints came to %+v and %+v", tips[0], tips[1])
	}
}
