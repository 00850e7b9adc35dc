package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"rookery/internal/machine"
	"rookery/internal/parallel"
)

// checkpoint names the state of a kernel just after it applied the window at position: a committed
// cut. The zero checkpoint is the kernel's first state.
//
// A chain is a file that one leader appends checkpoints to, the first whole and the others as
// deltas. Each is: the blocks that changed, each compressed, a manifest that locates all live blocks, and the ledger
// of the channels. Backups copy the file byte for byte, so a size and a checksum of all before it
// name a checkpoint together with its bases.
type checkpoint struct {
	position
	chain                  uint64
	manifest, ledger, size int64
	sum                    uint32
}

func (k *checkpoint) code(c *coder) {
	k.position.code(c)
	c.uint(&k.chain)
	number(c, &k.manifest)
	number(c, &k.ledger)
	number(c, &k.size)
	number(c, &k.sum)
}

// A chain is read and sent chunkSize bytes at a time.
const chunkSize = 256 << 10

var errDamaged = errors.New("the checkpoint is damaged")

func (k *checkpoint) verify(f File) error {
	buf := make([]byte, min(chunkSize, k.size))
	var sum uint32
	for at := int64(0); at < k.size; at += chunkSize {
		chunk := buf[:min(chunkSize, k.size-at)]
		if err := readFull(f, chunk, at); err != nil {
			return fmt.Errorf("%w: %v", errDamaged, err)
		}
		sum = checksum(sum, chunk)
	}
	if sum != k.sum {
		return errDamaged
	}
	return nil
}

// readPart reads the record that lies between two offsets of a chain.
func readPart(f File, from, to int64, v coded) error {
	data, err := readRange(f, from, to)
	if err != nil {
		return fmt.Errorf("%w: %v", errDamaged, err)
	}
	if _, state := readRecord(data, v); state != recordWhole {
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

func (m *manifest) code(c *coder) {
	c.uint(&m.length)
	c.bytes(&m.root)
	list(c, &m.blocks, func(e *extent) {
		c.uint(&e.key)
		number(c, &e.at)
		number(c, &e.size)
	})
}

// load puts m in the state of the checkpoint, and returns the length of its window. It fills in the archive, which m goes on using.
func (k *checkpoint) load(a *archive, m machine.Machine) (length uint64, err error) {
	var man manifest
	if err := errors.Join(k.verify(a.file), readPart(a.file, k.manifest, k.ledger, &man)); err != nil {
		return 0, err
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
	put     []putBlock
	packed  [packers][]byte
	err     error
}

func (w *chainWriter) write(data []byte) {
	if w.err == nil && len(data) > 0 {
		_, w.err = w.file.WriteAt(data, w.tip.size)
	}
	w.tip.size, w.tip.sum = w.tip.size+int64(len(data)), checksum(w.tip.sum, data)
}

// finish writes the record that ends the engine's part or the leader's.
func (w *chainWriter) finish(v coded) { w.write(appendRecord(nil, v)) }

func (w *chainWriter) save(m machine.Machine, window *Window) {
	w.tip.position = position{window.Term, window.Index}
	w.next, w.live = manifest{length: window.Length, blocks: make([]extent, 0, w.count+w.count/4)}, 0
	m.Save(w, w.tip.size == 0)
	w.writePut()
	w.put, w.packed = nil, [packers][]byte{}
	w.tip.manifest = w.tip.size
	w.finish(&w.next)
	w.tip.ledger = w.tip.size
	w.live += w.tip.ledger - w.tip.manifest
	w.next, w.count = manifest{}, int64(len(w.next.blocks))
}

// Root is part of machine.Saver, as are Put and Keep.
func (w *chainWriter) Root(data []byte) { w.next.root = s2.Encode(nil, data) }

// A putBlock has been put, and is yet to be written.
type putBlock struct {
	key  uint64
	data []byte
	last *written
	// size is what it has been compressed to, or zero if the chain has it already.
	size int64
}

// The kernel stands still while it is saved, so a large checkpoint is compressed in pieces of pieceBlocks, packers at a time.
const packers, pieceBlocks = 4, 512

func (w *chainWriter) Put(key uint64, data []byte) {
	if w.put = append(w.put, putBlock{key: key, data: data, last: w.archive.find(key)}); len(w.put) == packers*pieceBlocks {
		w.writePut()
	}
}

func (w *chainWriter) writePut() {
	pieces := slices.Collect(slices.Chunk(w.put, pieceBlocks))
	pack := func(i int) error {
		w.packed[i] = w.pack(w.packed[i][:0], pieces[i])
		return nil
	}
	if len(pieces) == 1 {
		_ = pack(0)
	} else {
		_ = parallel.Each(len(pieces), packers, pack) // it cannot fail
	}
	for i, piece := range pieces {
		at := w.tip.size
		for _, b := range piece {
			if b.size > 0 {
				b.last.at, b.last.size, at = at, b.size, at+b.size
			}
			w.Keep(b.key)
		}
		w.write(w.packed[i])
	}
	w.put = w.put[:0]
}

// pack leaves out the blocks that are as the chain has them. A machine knows only which pages may have been
// stored to, and half of a compiler's have not been.
func (w *chainWriter) pack(buf []byte, piece []putBlock) []byte {
	for i := range piece {
		b, before := &piece[i], len(buf)
		if digest := xxh3.Hash128Seed(b.data, w.tip.chain); b.last.size == 0 || b.last.digest != digest {
			buf = appendBlock(buf, b.key, b.data)
			b.size, b.last.digest = int64(len(buf)-before), digest
		}
	}
	return buf
}

func (w *chainWriter) Keep(key uint64) {
	e := w.archive.find(key)
	if e.size == 0 {
		panic(fmt.Sprintf("the machine keeps block %#x, which it never put", key))
	}
	w.next.blocks = append(w.next.blocks, extent{key, e.at, e.size})
	w.live += e.size
}
