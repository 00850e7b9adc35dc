package toy

import (
	"encoding/binary"
	"slices"

	"rookery/internal/machine"
	"rookery/internal/storage/chunkfile"
)

// ChunkingFactory makes kernels on which each job reads every chunk, and then makes or drops some.
func ChunkingFactory(kernels int) machine.Factory {
	return func(id int, send machine.Send) machine.Machine {
		m := Factory(kernels, false)(id, send).(*Machine)
		m.store = chunkfile.Memory{}
		return chunker{m}
	}
}

type chunker struct{ *Machine }

func (m chunker) KeepChunksIn(store machine.ChunkStore) { m.store = store }

// Chunks counts those that a machine of ChunkingFactory has. It takes nil for one that has never run.
func Chunks(m machine.Machine) int {
	if m == nil {
		return 0
	}
	return len(m.(chunker).state.Chunks)
}

func (m *Machine) churnChunks() {
	const usual = 6
	var page chunkfile.Page
	for _, c := range m.Chunks {
		m.store.Read(c, 0, &page)
		m.mix(binary.LittleEndian.Uint64(page[:]))
	}
	if i := int(m.mix(2) % (2 * usual)); i < len(m.Chunks) {
		m.store.Drop(m.Chunks[i])
		m.Chunks = slices.Delete(m.Chunks, i, i+1)
		return
	}
	binary.LittleEndian.PutUint64(page[:], m.mix(3))
	b := chunkfile.Builder{Number: m.state.Ticks}
	b.Add(&page)
	c, data := b.Finish()
	m.store.Put(c, data)
	m.Chunks = append(m.Chunks, c)
}
