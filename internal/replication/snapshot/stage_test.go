package snapshot

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"rookery/internal/replication/wire"
)

// The machine writes over all its pages as soon as it has been saved. The smaller stage takes only some of them.
func TestAStagedCheckpointHasThePagesAsTheyWere(t *testing.T) {
	const blocks = 5*stagedPiece + 7
	for _, room := range []int64{2 * blocks * pageSize, 100 * pageSize} {
		file, err := os.Create(t.TempDir() + "/chain")
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		w := &Writer{File: hostFile{file}, Archive: NewArchive(hostFile{file})}
		m, random := &pages{kept: make([]bool, blocks)}, rand.NewChaCha8([32]byte{})
		all := make([]byte, blocks*pageSize)
		m.data = slices.Collect(slices.Chunk(all, pageSize))
		for round := range 3 {
			random.Read(all[:len(all)>>round])
			then, sizeBefore := bytes.Clone(all), w.Tip.Size
			w.Stage(room)
			w.Save(m, new(Hold), wire.Position{}, 0, 0)
			if fits := room > blocks*pageSize; fits && w.Tip.Size != sizeBefore {
				t.Errorf("round %d: %d bytes were written while the machine stood still", round, w.Tip.Size-sizeBefore)
			}
			for clear(all); w.IsStaged(); {
				w.WritePiece()
			}
			var saved manifest
			if err := ReadPart(w.File, w.Tip.Manifest, w.Tip.Ledger, &saved); err != nil || w.Tip.Verify(w.File) != nil || len(saved.blocks) != blocks {
				t.Fatalf("round %d: %d blocks of %d: %v", round, len(saved.blocks), blocks, err)
			}
			for _, e := range saved.blocks {
				if got, err := w.Archive.read(new(blockBuffer), e.key, &written{at: e.at, size: e.size}, nil); !bytes.Equal(got, then[e.key*pageSize:][:pageSize]) {
					t.Fatalf("round %d: block %d is wrong: %v", round, e.key, err)
				}
			}
			copy(all, then)
		}
	}
}

// BenchmarkStandstill is how long a machine stands still to save 16 MiB of pointers and small numbers, of which half have changed.
func BenchmarkStandstill(b *testing.B) {
	for _, name := range []string{"plain", "staged"} {
		b.Run(name, func(b *testing.B) {
			file, err := os.Create(b.TempDir() + "/chain")
			if err != nil {
				b.Fatal(err)
			}
			defer file.Close()
			w, all := &Writer{File: hostFile{file}, Archive: NewArchive(hostFile{file})}, make([]byte, 16<<20)
			m := &pages{data: slices.Collect(slices.Chunk(all, pageSize)), kept: make([]bool, len(all)/pageSize)}
			for b.Loop() {
				b.StopTimer()
				for word := range slices.Chunk(all[:len(all)/2], 8) {
					binary.LittleEndian.PutUint64(word, [...]uint64{0, rand.Uint64N(256), 0x3fff000000 + rand.Uint64N(1<<21)*8}[rand.IntN(3)])
				}
				b.StartTimer()
				if name == "staged" {
					w.Stage(64 << 20)
				}
				w.Save(m, new(Hold), wire.Position{}, 0, 0)
				b.StopTimer()
				for w.IsStaged() {
					w.WritePiece()
				}
				b.StartTimer()
			}
		})
	}
}
