package replica

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"rookery/internal/machine"
	"rookery/internal/parallel"
	"rookery/internal/replication/wire"
)

// checkpoint names the state of a kernel just after it applied the window at position: a committed
// cut. The zero checkpoint is the kernel's first state.
//
// A chain is a file that one leader appends checkpoints to, the first whole and the others as
// deltas. Each is: the blocks that changed, each compressed, a manifest that locates all live blocks, and the ledger
// of the channels. Backups copy the file byte for byte, so a size and a checksum of all before it
// name a checkpoint together with its bases.
type checkpoint struct {
	wire.Position
	chain                  uint64
	manifest, ledger, size int64
	sum                    uint32
	weight                 uint64 // see memory.go
}

func (k *checkpoint) Code(c *wire.Coder) {
	k.Position.Code(c)
	c.Uint(&k.chain)
	wire.Number(c, &k.manifest)
	wire.Number(c, &k.ledger)
	wire.Number(c, &k.size)
	wire.Number(c, &k.sum)
	c.Uint(&k.weight)
}

// A chain is read and sent chunkSize bytes at a time.
const chunkSize = 256 << 10

var errDamaged = errors.New("the checkpoint is damaged")

func (k *checkpoint) verify(f File) error {
	sum, err := sumOf(f, k.size)
	if err == nil && sum != k.sum {
		return errDamaged
	}
	return err
}

// sumOf is the checksum of the start of a file.
func sumOf(f File, size int64) (sum uint32, _ error) {
	const atOnce = 32 << 10 // each status reads every file, so a larger buffer would make much garbage
	buf := make([]byte, min(atOnce, size))
	for at := int64(0); at < size; at += atOnce {
		chunk := buf[:min(atOnce, size-at)]
		if err := readFull(f, chunk, at); err != nil {
			return 0, err
		}
		sum = wire.Checksum(sum, chunk)
	}
	return sum, nil
}

// readPart reads the record that lies between two offsets of a chain.
func readPart(f File, from, to int64, v wire.Coded) error {
	data, err := readRange(f, from, to)
	if err != nil {
		return err
	}
	if _, state := wire.ReadRecord(data, v); state != wire.RecordWhole {
		return errDamaged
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

// load puts m in the state of the checkpoint, and returns the length of its window. It fills in the archive, which m goes on using.
func (k *checkpoint) load(a *archive, m machine.Machine) (length uint64, err error) {
	// All that is read has a checksum of its own. The chain's is for the blocks that stay there, and need not be waited for first.
	verified := make(chan error, 1)
	go func() { verified <- k.verify(a.file) }()
	defer func() { err = cmp.Or(<-verified, err) }()
	var man manifest
	if err := readPart(a.file, k.manifest, k.ledger, &man); err != nil {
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
		return 0, fmt.Errorf("%w: %v", errDamaged, err)
	}
	a.offerTo(m)
	return man.length, m.Load(root, a.block)
}

// chainWriter appends checkpoints to a chain. It belongs to the engine from the moment that a save
// is ordered until the engine reports it, and otherwise to the leader, who adds the ledger.
type chainWriter struct {
	file File
	// tip is the checkpoint being written. Its size and sum cover what has been written.
	tip checkpoint
	// The archive has the file open a second time, since it is the engine's for good.
	archive *archive
	next    manifest
	live    int64 // bytes that the last checkpoint needs
	count   int64 // and blocks
	// heaps is how many of those bytes the machine has said are no files. While it is saved, heap has their blocks.
	heaps   int64
	heap    []*written
	packing packing
	// writes is odd while one is under way. The leader may look at it at any time.
	writes atomic.Uint64
	err    error
}

func (w *chainWriter) write(data []byte) {
	if w.err == nil && len(data) > 0 {
		w.writes.Add(1)
		_, w.err = w.file.WriteAt(data, w.tip.size)
		w.writes.Add(1)
	}
	w.tip.size, w.tip.sum = w.tip.size+int64(len(data)), wire.Checksum(w.tip.sum, data)
}

// finish writes the record that ends the engine's part or the leader's.
func (w *chainWriter) finish(v wire.Coded) { w.write(wire.AppendRecord(nil, v)) }

func (w *chainWriter) save(m machine.Machine, window *Window) {
	w.tip.Position, w.tip.weight = wire.Position{Term: window.Term, Index: window.Index}, window.weight
	w.next, w.live = manifest{length: window.Length, blocks: make([]extent, 0, w.count+w.count/4)}, 0
	w.saveBlocks(m)
	w.heaps = 0
	for _, b := range w.heap {
		w.heaps += b.size
	}
	w.heap = w.heap[:0]
	w.tip.manifest = w.tip.size
	w.finish(&w.next)
	w.tip.ledger = w.tip.size
	w.live += w.tip.ledger - w.tip.manifest
	w.next, w.count = manifest{}, int64(len(w.next.blocks))
}

// Root is part of machine.Saver, as are Put and Keep.
func (w *chainWriter) Root(data []byte) { w.next.root = s2.Encode(nil, data) }

func (w *chainWriter) Keep(key uint64) {
	e := w.archive.find(key)
	if e.size == 0 {
		panic(fmt.Sprintf("the machine keeps block %#x, which it never put", key))
	}
	w.next.blocks = append(w.next.blocks, extent{key, e.at, e.size})
	w.live += e.size
}

// Heap implements machine.HeapSaver. A block that has been put has its size only once all are written.
func (w *chainWriter) Heap(key uint64) { w.heap = append(w.heap, w.archive.find(key)) }
