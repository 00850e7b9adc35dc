package chunkfile

import (
	"bytes"

	"rookery/internal/machine"
)

// Memory is a machine.ChunkStore for a machine that has no disk. No checkpoint has its chunks.
type Memory map[machine.Chunk][]byte

// Put implements machine.ChunkStore, as do Drop and Read.
func (m Memory) Put(c machine.Chunk, data []byte) { m[c] = bytes.Clone(data) }

func (m Memory) Drop(c machine.Chunk) { delete(m, c) }

func (m Memory) Read(c machine.Chunk, slot int, into *Page) {
	r, err := NewReader(bytes.NewReader(m[c]), c)
	if err == nil {
		err = r.Read(slot, into)
	}
	if err != nil {
		panic(err)
	}
}
