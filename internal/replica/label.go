package replica

import (
	"bytes"
	"slices"
)

// A label comes before each record of a log file, in the same write, and says how far the log goes with it.
//
// A loss of power can leave some sectors of the last write as zeros. A record that was synced, acknowledged
// and then damaged looks the same, so the disk alone cannot tell whether anything is lost. The label lets
// the other seats tell: see report.mayLack.
//
// Invariant: a label lies within one sector, so a disk keeps all of it or none.
type label struct {
	size  int // of the record
	fence uint64
	// bounded says that the seat has acknowledged nothing after reach. A seat that has lost entries, or
	// that does not sync them, cannot say so.
	bounded bool
	reach   position
}

const (
	sectorSize = 512
	mostLabel  = 48 // bytes, with its header
)

func (b *label) code(c *coder) {
	number(c, &b.size)
	if c.bool(&b.bounded); b.bounded {
		c.uint(&b.fence)
		b.reach.code(c)
	}
}

// padding is how many zeros come before a label that would otherwise start at an offset.
func padding(offset int64) int {
	if room := sectorSize - int(offset%sectorSize); room < mostLabel {
		return room
	}
	return 0
}

// appendLabelled appends r as the next write to l.
func (s *store) appendLabelled(buf []byte, l *log, r *logRecord) []byte {
	buf = append(buf, make([]byte, padding(l.size))...)
	start := len(buf)
	buf = appendRecord(buf, r)
	s.label = label{size: len(buf) - start, fence: s.fence, reach: l.last()}
	s.label.bounded = s.syncs() && (s.doubt == "" || s.doubt == doubtZeroed)
	if n := len(r.entries); n > 0 {
		s.label.reach = position{r.entries[n-1].GetTerm(), r.entries[n-1].GetIndex()}
	}
	if s.doubt == doubtZeroed && s.reach.after(s.label.reach) {
		s.label.reach = s.reach
	}
	s.labelBuf = appendRecord(s.labelBuf[:0], &s.label)
	return slices.Insert(buf, start, s.labelBuf...)
}

// readLabelled reads the write that starts at an offset of a log file.
func readLabelled(file []byte, offset int, b *label, r *logRecord) (next int, state recordState) {
	data, gap := file[offset:], padding(int64(offset))
	if len(data) < gap || allZero(data) { // some file systems leave zeros where a whole write was lost
		return 0, recordTorn
	}
	if !allZero(data[:gap]) {
		return 0, recordCorrupt
	}
	data, state = readRecord(data[gap:], b)
	if state != recordWhole {
		return 0, state
	}
	if len(data) < b.size {
		return 0, recordTorn
	}
	if rest, state := readRecord(data, r); state == recordWhole {
		return len(file) - len(rest), state
	}
	lostSector := bytes.HasSuffix(data, []byte{0}) || bytes.Contains(data, make([]byte, sectorSize))
	if b.bounded && len(data) == b.size && lostSector {
		return 0, recordZeroed
	}
	return 0, recordCorrupt
}

func allZero(data []byte) bool {
	return !slices.ContainsFunc(data, func(b byte) bool { return b != 0 })
}
