package snapshot

import (
	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// All who need a kernel wait while it is saved. So the blocks that have changed may only be copied, to a stage, and then be
// packed and written a piece at a time while the kernel goes on. What does not fit there is written at once.
//
// Invariant: the archive lacks those blocks until the last piece is written. The machine is not offered it, nor trimmed, before that.

// stagedPiece is how many blocks take about as long to pack and write as a kernel's slice does to run.
const stagedPiece = 64

const backedAhead = 256 << 10

// A stage is outside Go's heap, which would keep as much again for garbage, and for long. It has small pages, which Linux gives out
// backedAhead at a time. A virtual machine may have returned its free huge pages to its host, and to get one back takes milliseconds.
type stage struct {
	room         []byte
	used, backed int
	blocks       []putBlock
	root         []byte
}

// Stage has the next Save leave up to so many bytes to WritePiece. It does nothing if the host has no memory for that.
func (w *Writer) Stage(bytes int64) {
	room, err := unix.Mmap(-1, 0, int(bytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err == nil {
		_ = unix.Madvise(room, unix.MADV_NOHUGEPAGE) // only advice
		w.stage = stage{room: room}
	}
}

// IsStaged reports whether the checkpoint has yet to be completed by WritePiece.
func (w *Writer) IsStaged() bool { return w.stage.room != nil }

// copyOf returns nil if there is no room.
func (s *stage) copyOf(data []byte) []byte {
	if s.room == nil || len(data) > len(s.room)-s.used {
		return nil
	}
	if s.used += len(data); s.used > s.backed {
		end := min((s.used+backedAhead)/backedAhead*backedAhead, len(s.room))
		_ = unix.Madvise(s.room[s.backed:end], unix.MADV_POPULATE_WRITE) // or else they come one by one
		s.backed = end
	}
	return append(s.room[s.used-len(data):][:0:len(data)], data...)
}

// putOnStage reports whether it has dealt with a block.
func (w *Writer) putOnStage(key uint64, data []byte) bool {
	last := w.Archive.find(key)
	if last.size != 0 && last.digest == xxh3.Hash128Seed(data, w.Tip.Chain) {
		w.Keep(key)
		return true
	}
	copied := w.stage.copyOf(data)
	if copied != nil {
		w.stage.blocks = append(w.stage.blocks, putBlock{key: key, data: copied, last: last})
	}
	return copied != nil
}

// WritePiece takes a checkpoint that IsStaged one step on.
func (w *Writer) WritePiece() {
	s := &w.stage
	if len(s.blocks) == 0 {
		if s.root != nil {
			w.next.root = s2.Encode(nil, s.root)
		}
		w.Unstage()
		w.conclude()
		return
	}
	p, count := pieces.Get().(*piece), min(len(s.blocks), stagedPiece)
	defer pieces.Put(p)
	p.blocks, s.blocks = append(p.blocks, s.blocks[:count]...), s.blocks[count:]
	p.pack(w.Tip.Chain)
	w.writePiece(p)
}

// Unstage gives the stage back to the host. A checkpoint that was not complete is lost.
func (w *Writer) Unstage() {
	if w.IsStaged() {
		_ = unix.Munmap(w.stage.room) // it cannot fail for a whole mapping
		w.stage = stage{}
	}
}
