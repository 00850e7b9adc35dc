package machine

// A Chunk names a few megabytes that never change, and that a machine keeps on its host's disk. Package chunkfile has their form.
type Chunk struct {
	// Number is one that the machine gives to no other chunk. Sum tells it from that of a run which has been given up.
	Number, Sum uint64
	Size        uint32
}

// A Chunker is a Machine that can move pages out of its memory.
type Chunker interface {
	// KeepChunksIn comes before Load and Apply.
	KeepChunksIn(ChunkStore)
}

// A ChunkStore holds the chunks that a machine has put and not dropped. They are a part of its state, which each checkpoint names.
// No call fails: if the disk does, the machine is given up, and another is replayed.
type ChunkStore interface {
	// Put keeps data, which is valid only during the call. No Chunk comes twice.
	Put(c Chunk, data []byte)
	// Read copies one page of a chunk.
	Read(c Chunk, slot int, into *[PageSize]byte)
	Drop(c Chunk)
}

// PageSize is that of a chunk's pages.
const PageSize = 4096
