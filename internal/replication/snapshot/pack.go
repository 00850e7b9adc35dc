package snapshot

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"rookery/internal/machine"
	"rookery/internal/parallel"
)

// The kernel stands still while it is saved, unless that is staged (stage.go). So the blocks of a large checkpoint go through a pipeline, in pieces: the machine
// goes on naming more, while packers compress some and one goroutine writes the rest.
//
// Invariant: pieces are written in the order in which they were put, so the chain does not depend on timing. While the
// pipeline runs, only its writer uses the file, the tip and the error.

const (
	pieceBlocks = 256
	packers     = 12
	// The first plainPieces are packed and written at once, all in one buffer that stays in the cache. Most checkpoints have no more.
	// The pipeline's buffers would double such an instance's heap, and its threads would wait for cores.
	plainPieces = 32
	// To take more threads stops the whole instance for a moment, which is worth it from so many pieces on.
	manyPieces = 8
)

// A putBlock has been put, and is yet to be written.
type putBlock struct {
	key  uint64
	data []byte
	last *written
	// size is what it has been compressed to, or zero if the chain has it already.
	size int64
}

type piece struct {
	blocks []putBlock
	packed []byte
	ready  sync.WaitGroup
}

// pieces outlive a checkpoint, since fresh memory for them would be a tenth of its cost.
var pieces = sync.Pool{New: func() any { return new(piece) }}

// packing is a Writer's state during one checkpoint.
type packing struct {
	filling *piece
	// Pieces go round from toWrite to spare, once the pipeline runs.
	toWrite, spare chan *piece
	plain, sent    int
	writer         sync.WaitGroup
	narrow         func()
	// extents are those of the blocks that have been written.
	extents []extent
}

func (w *Writer) saveBlocks(m machine.Machine) {
	p := &w.packing
	p.filling, p.extents = pieces.Get().(*piece), make([]extent, 0, min(w.Count, plainPieces*pieceBlocks))
	func() {
		defer p.drain() // after a panic too, since the blocks are the machine's memory
		m.Save(w, w.Tip.Size == 0)
		p.filling.pack(w.Tip.Chain)
	}()
	w.writePiece(p.filling)
	pieces.Put(p.filling)
	for len(p.spare) > 0 {
		pieces.Put(<-p.spare)
	}
	*p = packing{extents: p.extents}
}

func (p *packing) drain() {
	if p.toWrite != nil {
		close(p.toWrite)
		p.writer.Wait()
	}
	if p.narrow != nil {
		p.narrow()
	}
}

func (w *Writer) Put(key uint64, data []byte) {
	if w.IsStaged() && w.putOnStage(key, data) {
		return
	}
	p := &w.packing
	full := p.filling
	if full.blocks = append(full.blocks, putBlock{key: key, data: data, last: w.Archive.find(key)}); len(full.blocks) < pieceBlocks {
		return
	}
	if p.plain < plainPieces {
		p.plain++
		full.pack(w.Tip.Chain)
		w.writePiece(full)
		return
	}
	switch p.sent++; p.sent {
	case 1:
		w.startWriter()
	case manyPieces:
		const others = 3 // the machine, the writer and the instance's loop
		p.narrow = parallel.Widen(packers + others)
	}
	seed := w.Tip.Chain
	full.ready.Go(func() { full.pack(seed) })
	p.toWrite <- full
	if p.sent <= packers {
		p.filling = pieces.Get().(*piece)
	} else {
		p.filling = <-p.spare
	}
}

func (w *Writer) startWriter() {
	p := &w.packing
	p.toWrite, p.spare = make(chan *piece, packers+1), make(chan *piece, packers+1)
	p.writer.Go(func() {
		for next := range p.toWrite {
			next.ready.Wait()
			w.writePiece(next)
			p.spare <- next
		}
	})
}

// pack leaves out the blocks that are as the chain has them. A machine knows only which pages may have been
// stored to, and half of a compiler's have not been.
func (p *piece) pack(seed uint64) {
	p.packed = slices.Grow(p.packed, len(p.blocks)*pageSize/2) // to grow by steps would touch five times the memory
	for i := range p.blocks {
		b, before := &p.blocks[i], len(p.packed)
		if digest := xxh3.Hash128Seed(b.data, seed); b.last.size == 0 || b.last.digest != digest {
			p.packed = appendBlock(p.packed, b.key, b.data)
			b.size, b.last.digest = int64(len(p.packed)-before), digest
		}
	}
}

// writePiece leaves the piece empty.
func (w *Writer) writePiece(p *piece) {
	at := w.Tip.Size
	for _, b := range p.blocks {
		if b.size > 0 {
			b.last.at, b.last.size, at = at, b.size, at+b.size
		}
		w.packing.extents = append(w.packing.extents, extent{b.key, b.last.at, b.last.size})
	}
	w.write(p.packed)
	clear(p.blocks)
	p.blocks, p.packed = p.blocks[:0], p.packed[:0]
}
