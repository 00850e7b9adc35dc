package wal

import (
	"bytes"
	"slices"

	"rookery/internal/replication/wire"
)

// A label comes before each record of a log file, in the same write, and says how far the log goes with it.
//
// A loss of power leaves some sectors of the last write blank (blank.go), and that write was never acknowledged. Zeros in
// the last record are damage, and it may have been. The label lets the other seats tell whether anything is lost: see report.mayLack.
//
// Invariant: a label lies within one sector, so a disk keeps all of it or none. And a write has at least leastPiece bytes in
// each sector that it touches, so that no piece looks blank by chance.
type label struct {
	size  int // of the record
	fence uint64
	// bounded says that the seat has acknowledged nothing after reach. A seat that has lost entries, or
	// whose files are never synced, cannot say so.
	bounded bool
	reach   wire.Position
	mark    watermark
	// guarded says that the write has a guard: see blank.go.
	guarded bool
}

const (
	sectorSize = 512
	mostLabel  = 64 // bytes, with its header
	leastPiece = 8
)

func (b *label) Code(c *wire.Coder) {
	wire.Number(c, &b.size)
	if c.Bool(&b.bounded); b.bounded {
		c.Uint(&b.fence)
		b.reach.Code(c)
	}
	b.mark.Code(c)
	c.Bool(&b.guarded)
}

// writeStart is where the write begins that follows one that ended at an offset.
func writeStart(offset int) int {
	if sectorEnd(offset)-offset < mostLabel {
		return sectorEnd(offset)
	}
	return offset
}

// writeEnd is where a write ends whose record does so at an offset. Zeros fill the rest.
func writeEnd(offset int) int {
	if piece := offset % sectorSize; piece > 0 && piece < leastPiece {
		return offset - piece + leastPiece
	}
	return offset
}

// labelled returns r as a write to l that begins at an offset. It is valid until the next call.
func (s *Store) labelled(l *Log, r *logRecord, at int) []byte {
	const room = 2 * mostLabel // for the label, so that the record need not be moved
	buf := wire.AppendRecord(slices.Grow(s.buf[:0], room)[:room], r)
	s.label = label{size: len(buf) - room, fence: s.Fence, reach: l.Last(), guarded: s.overwrites(l)}
	s.label.bounded = s.Syncs() && (s.Doubt == "" || s.Doubt == DoubtZeroed)
	if s.syncsLater() && !l.isJournalled() {
		s.label.mark = l.File.watermark(nameSum(s.Chip), int64(at))
	}
	if n := len(r.entries); n > 0 {
		s.label.reach = wire.Position{Term: r.entries[n-1].GetTerm(), Index: r.entries[n-1].GetIndex()}
	}
	if s.Doubt == DoubtZeroed && s.Reach.After(s.label.reach) {
		s.label.reach = s.Reach
	}
	s.labelBuf = wire.AppendRecord(s.labelBuf[:0], &s.label)
	start := room - len(s.labelBuf)
	copy(buf[start:], s.labelBuf)
	end := at + len(buf) - start
	buf = append(buf, make([]byte, writeEnd(end)-end)...)
	s.buf = wire.Reuse(buf)
	return buf[start:]
}

// readLabelled reads the write that follows an offset of a log file.
func readLabelled(file []byte, offset int, b *label, r *logRecord) (next int, state wire.RecordState) {
	start := writeStart(offset)
	switch {
	case start+wire.RecordHeader > len(file) || unused(file, offset, len(file)):
		return 0, wire.RecordTorn
	case !unused(file, offset, start):
		return 0, wire.RecordCorrupt
	case isBlank(file, start, min(sectorEnd(start), len(file))):
		return 0, wire.RecordTorn
	}
	data, state := wire.ReadRecord(file[start:], b)
	if state != wire.RecordWhole {
		_, state = wire.ReadRecord(TrimBlanks(file[start:], int64(start)), b) // the write may have ended inside it
		return 0, state
	}
	end := len(file) - len(data) + b.size
	if next = writeEnd(end); b.size < 0 || next > len(file) {
		return 0, wire.RecordTorn
	}
	data = data[:b.size]
	if _, state := wire.ReadRecord(data, r); state == wire.RecordWhole && AllZero(file[end:next]) {
		return next, state
	}
	if unused(file, next, len(file)) && hasBlankPiece(file, start, next) {
		return 0, wire.RecordTorn
	}
	lostSector := bytes.HasSuffix(data, []byte{0}) || bytes.Contains(data, make([]byte, sectorSize))
	if b.bounded && lostSector && unused(file, next, len(file)) && !bytes.Contains(file[next:], []byte{0}) {
		return 0, wire.RecordZeroed
	}
	return 0, wire.RecordCorrupt
}

// hasBlankPiece reports whether a write did not reach the end of its part of some sector.
func hasBlankPiece(file []byte, from, to int) bool {
	for from < to {
		from = min(to, sectorEnd(from))
		if isBlank(file, from-leastPiece, from) {
			return true
		}
	}
	return false
}

// AllZero reports whether every byte is zero.
func AllZero(data []byte) bool {
	return !slices.ContainsFunc(data, func(b byte) bool { return b != 0 })
}
