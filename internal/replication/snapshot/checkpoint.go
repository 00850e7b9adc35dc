package snapshot

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"rookery/internal/machine"
	"rookery/internal/parallel"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wire"
)

// Checkpoint names the state of a kernel just after it applied the window at position: a committed
// cut. The zero checkpoint is the kernel's first state.
//
// A chain is a file that one leader appends checkpoints to, the first whole and the others as
// deltas. Each is: the blocks that changed, each compressed, a manifest that locates all live blocks, and the ledger
// of the channels. Backups copy the file byte for byte, so a size and a checksum of all before it
// name a checkpoint together with its bases.
type Checkpoint struct {
	wire.Position
	Chain                  uint64
	Manifest, Ledger, Size int64
	Sum                    uint32
	Weight                 uint64 // the memory that the machine held: see replica/memory.go
	// ChunkBytes is the size of the chunks that it names. If there are any, their list lies from ChunkList up to Manifest.
	ChunkBytes, ChunkList int64
}

func (k *Checkpoint) Code(c *wire.Coder) {
	k.Position.Code(c)
	c.Uint(&k.Chain)
	wire.Number(c, &k.Manifest)
	wire.Number(c, &k.Ledger)
	wire.Number(c, &k.Size)
	wire.Number(c, &k.Sum)
	c.Uint(&k.Weight)
	wire.Number(c, &k.ChunkBytes)
	wire.Number(c, &k.ChunkList)
}

// IsWellFormed reports whether its parts lie in order, and its index leaves room to count on.
func (k *Checkpoint) IsWellFormed() bool {
	return slices.IsSorted([]int64{0, k.ChunkList, k.Manifest, k.Ledger, k.Size}) && k.ChunkBytes >= 0 && k.Index < 1<<62
}

// A chain is read and sent ChunkSize bytes at a time.
const ChunkSize = 256 << 10

// Verify checks a chain up to the end of the checkpoint.
func (k *Checkpoint) Verify(f diskio.File) error {
	sum, err := SumOf(f, k.Size)
	if err == nil && sum != k.Sum {
		return diskio.ErrDamaged
	}
	return err
}

// SumOf is the checksum of the start of a file.
func SumOf(f diskio.File, size int64) (uint32, error) {
	const atOnce = 32 << 10 // each status reads every file, so a larger buffer would make much garbage
	return diskio.SumOf(f, 0, size, atOnce)
}

// ReadPart reads the record that lies between two offsets of a chain.
func ReadPart(f diskio.File, from, to int64, v wire.Coded) error {
	data, err := diskio.ReadRange(f, from, to)
	if err != nil {
		return err
	}
	if _, state := wire.ReadRecord(data, v); state != wire.RecordWhole {
		return diskio.ErrDamaged
	}
	return nil
}

type extent struct {
	key      uint64
	at, size int64
}

// manifest is the engine's part of a checkpoint.
type manifest struct {
	length uint64 // of the window that has just begun
	root   []byte
	blocks []extent
}

func (m *manifest) Code(c *wire.Coder) {
	c.Uint(&m.length)
	c.Bytes(&m.root)
	wire.List(c, &m.blocks, func(e *extent) {
		c.Uint(&e.key)
		wire.Number(c, &e.at)
		wire.Number(c, &e.size)
	})
}

// Load puts m in the state of the checkpoint, and returns the length of its window. It fills in the archive, which m goes on using.
func (k *Checkpoint) Load(a *Archive, m machine.Machine) (length uint64, err error) {
	// All that is read has a checksum of its own. The chain's is for the blocks that stay there, and need not be waited for first.
	verified := make(chan error, 1)
	go func() { verified <- k.Verify(a.file) }()
	defer func() { err = cmp.Or(<-verified, err) }()
	var man manifest
	if err := ReadPart(a.file, k.Manifest, k.Ledger, &man); err != nil {
		return 0, err
	}
	if len(man.blocks) > manyPieces*pieceBlocks {
		defer parallel.Widen(readers + 2)() // with the check of the chain, and the instance's loop
	}
	for _, e := range man.blocks {
		*a.find(e.key) = written{at: e.at, size: e.size}
	}
	root, err := s2.Decode(nil, man.root)
	if err != nil {
		return 0, fmt.Errorf("%w: %v", diskio.ErrDamaged, err)
	}
	a.OfferTo(m)
	return man.length, m.Load(root, a.block)
}

// Show shows the root and each block of the checkpoint. The bytes are valid only during the call.
func (k *Checkpoint) Show(chain diskio.File, see func([]byte)) error {
	var man manifest
	if err := ReadPart(chain, k.Manifest, k.Ledger, &man); err != nil {
		return err
	}
	data, err := s2.Decode(nil, man.root)
	if err != nil {
		return err
	}
	see(data)
	a, buf := NewArchive(chain), new(blockBuffer)
	for _, e := range man.blocks {
		if data, err = a.read(buf, e.key, &written{at: e.at, size: e.size}, data); err != nil {
			return err
		}
		see(data)
	}
	return nil
}

// Writer appends checkpoints to a chain. It belongs to the engine from the moment that a save
// is ordered until the engine reports it, and otherwise to the leader, who adds the ledger.
type Writer struct {
	File diskio.File
	// Tip is the checkpoint being written. Its size and sum cover what has been written.
	Tip Checkpoint
	// The archive has the file open a second time, since it is the engine's for good.
	Archive *Archive
	next    manifest
	Live    int64 // bytes that the last checkpoint needs
	Count   int64 // and blocks
	// Heaps is how many of those bytes the machine has said are no files. While it is saved, heap has their blocks.
	Heaps int64
	heap  []*written
	// Chunks are those that the last checkpoint names, and Change is how they differ from those of the one before.
	Chunks  []machine.Chunk
	Change  ChunkChange
	packing packing
	stage   stage
	// Writes is odd while one is under way. The leader may look at it at any time.
	Writes atomic.Uint64
	Err    error
}

func (w *Writer) write(data []byte) {
	if w.Err == nil && len(data) > 0 {
		w.Writes.Add(1)
		_, w.Err = w.File.WriteAt(data, w.Tip.Size)
		w.Writes.Add(1)
	}
	w.Tip.Size, w.Tip.Sum = w.Tip.Size+int64(len(data)), wire.Checksum(w.Tip.Sum, data)
}

// Finish writes the record that ends the engine's part or the leader's.
func (w *Writer) Finish(v wire.Coded) { w.write(wire.AppendRecord(nil, v)) }

// Save writes the machine's part of a checkpoint, just after it has applied the window at a position. The weight and the length are that window's.
// If it has been given a Stage, it may leave the writing to WritePiece.
func (w *Writer) Save(m machine.Machine, hold *Hold, window wire.Position, weight, length uint64) {
	w.Tip.Position, w.Tip.Weight = window, weight
	w.next, w.Live = manifest{length: length, blocks: make([]extent, 0, w.Count+w.Count/4)}, 0
	w.saveBlocks(m)
	w.Change = hold.Change
	list, err := hold.save()
	w.Chunks, w.Err = list, cmp.Or(w.Err, err)
	if !w.IsStaged() {
		w.conclude()
	}
}

// conclude follows the last block.
func (w *Writer) conclude() {
	p := &w.packing
	for _, e := range p.extents {
		w.Live += e.size
	}
	w.next.blocks, w.packing, w.Heaps = append(w.next.blocks, p.extents...), packing{}, 0
	for _, b := range w.heap {
		w.Heaps += b.size
	}
	w.heap = w.heap[:0]
	w.listChunks()
	w.Tip.Manifest = w.Tip.Size
	w.Finish(&w.next)
	w.Tip.Ledger = w.Tip.Size
	w.Live += w.Tip.Ledger - w.Tip.ChunkList
	w.next, w.Count = manifest{}, int64(len(w.next.blocks))
}

func (w *Writer) listChunks() {
	w.Tip.ChunkBytes, w.Tip.ChunkList = 0, w.Tip.Size
	for _, c := range w.Chunks {
		w.Tip.ChunkBytes += int64(c.Size)
	}
	if len(w.Chunks) > 0 {
		w.Finish((*chunkList)(&w.Chunks))
	}
}

// Root is part of machine.Saver, as are Put and Keep.
func (w *Writer) Root(data []byte) {
	w.stage.root = w.stage.copyOf(data)
	if w.stage.root == nil {
		w.next.root = s2.Encode(nil, data)
	}
}

func (w *Writer) Keep(key uint64) {
	e := w.Archive.find(key)
	if e.size == 0 {
		panic(fmt.Sprintf("the machine keeps block %#x, which it never put", key))
	}
	w.next.blocks = append(w.next.blocks, extent{key, e.at, e.size})
	w.Live += e.size
}

// Heap implements machine.HeapSaver. A block that has been put has its size only once all are written.
func (w *Writer) Heap(key uint64) { w.heap = append(w.heap, w.Archive.find(key)) }
