package wal

import (
	"bytes"
	"slices"
	"sync"

	"rookery/internal/failpoint"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wire"
)

// A sync that lengthens a file must write the file system's own records too, and takes twice as long as one that does not.
// So a journal or a log that syncs keeps some blank sectors after its last record, and writes the next ones over those.
//
// A loss of power may then leave any sectors of the last record as they were. Blanks are not zeros, or anything else that damage
// leaves, so that cannot be mistaken for the loss of a record that was confirmed.
//
// Invariant: in such a file every record is written over blanks that have been synced, so none that is torn leaves zeros in a record.
// A journal's records are whole sectors. Those of a log are too many and too small for that: see label.go.
//
// Those blanks go on for a whole sector past the one in which the next will begin: its guard.
// So a file that has none after its last whole record, or zeros where the next would begin, has lost its end to damage, and not to a crash. That takes no second sync.
//
// A file whose entries are synced later has watermarks for that (watermark.go), and blanks only for speed. It gets them while its syncs
// are small, so a busy one is not written twice.

var (
	blankMark   = []byte("not yet written\n")
	blankSector = bytes.Repeat(blankMark, sectorSize/len(blankMark))
	blankRun    = sync.OnceValue(func() []byte { return bytes.Repeat(blankSector, mostBlank/sectorSize) })
)

// The blanks are a part of the segment, but so few that writing them does not hold up a commit.
const blankPart, mostBlank = 8, 256 << 10

// padRecord makes a record whole sectors.
func padRecord(record []byte) []byte {
	record = append(record, make([]byte, -len(record)&(sectorSize-1))...)
	wire.SealRecord(record)
	return record
}

// blanks says how far a file's go.
type blanks struct{ written, synced int64 }

// overwrite writes a record. It adds blanks before they run out, so that they can share its sync.
func (b *blanks) overwrite(file diskio.File, record []byte, at int64) error {
	end := int64(sectorEnd(writeStart(int(at)+len(record)))) + sectorSize // of its guard
	spare := min(end/blankPart, mostBlank) &^ (sectorSize - 1)
	if b.written < end+spare/2 {
		if err := b.extend(file, end+spare); err != nil {
			return err
		}
	}
	if b.synced < end && !failpoint.On(failpoint.SkipBlankSync) {
		if err := file.Sync(); err != nil {
			return err
		}
		b.synced = b.written
	}
	_, err := file.WriteAt(record, at)
	return err
}

// topUp comes before a sync, which then covers the new blanks too. Nothing waits for them.
func (b *blanks) topUp(f *File, size int64) {
	const smallSync, leastBlank = 32 << 10, 4 << 10
	spare := min(max(size/4, leastBlank), mostBlank)
	if b.written = max(b.written, size); f.unsynced() < smallSync && b.written < size+spare/2 {
		_ = b.extend(f, sectorEnd(size+spare)) // without them it is only slower
	}
}

func (b *blanks) extend(file diskio.File, to int64) error {
	for b.written < to {
		run := blankRun()[b.written%sectorSize:]
		n, err := file.WriteAt(run[:min(to-b.written, int64(len(run)))], b.written)
		if err != nil {
			return err
		}
		b.written += int64(n)
	}
	return nil
}

// hasGuard reports whether a file could be as a crash has left it, if the write that would begin at an offset had a guard before it.
func hasGuard(file []byte, offset int) bool {
	for at := sectorEnd(offset); at+sectorSize <= len(file); at += sectorSize {
		if isBlank(file, at, at+sectorSize) {
			return !AllZero(file[offset:sectorEnd(offset)])
		}
	}
	return false
}

// isBlank reports whether a part of a file, which lies within one sector, is as the blanks were written.
func isBlank(file []byte, from, to int) bool {
	return bytes.HasPrefix(blankSector[from%sectorSize:], file[from:to])
}

// unused reports whether no record was begun in a part of a file. Some file systems leave zeros where a write that lengthened it was lost.
func unused(file []byte, from, to int) bool {
	for from < to {
		end := min(to, sectorEnd(from))
		if !AllZero(file[from:end]) && !isBlank(file, from, end) {
			return false
		}
		from = end
	}
	return true
}

func sectorEnd[T int | int64](offset T) T { return offset&^(sectorSize-1) + sectorSize }

// Blanks returns what a file with blanks has at an offset, where nothing else has been written.
func Blanks(at int64, n int) []byte {
	return bytes.Repeat(blankMark, n/len(blankMark)+2)[at%int64(len(blankMark)):][:n]
}

// TrimBlanks returns a part of a file that begins at an offset, without the blanks at its end.
func TrimBlanks(part []byte, at int64) []byte {
	for n := len(part); n > 0 && part[n-1] == blankMark[(at+int64(n)-1)%int64(len(blankMark))]; n-- {
		part = part[:n-1]
	}
	return part
}

// partlyBlank reports whether the record that data begins with, and that is not whole, was never written in full.
func partlyBlank(data []byte) bool {
	end, sound := wire.RecordEnd(data)
	if !sound {
		end = sectorSize
	}
	for sector := range slices.Chunk(data[:min(end, len(data))], sectorSize) {
		if bytes.HasSuffix(sector, blankMark) && !failpoint.On(failpoint.TornIsDamaged) {
			return true
		}
	}
	return false
}
