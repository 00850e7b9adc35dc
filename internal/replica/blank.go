package replica

import (
	"bytes"
	"slices"
)

// A sync that lengthens a file must write the file system's own records too, and takes twice as long as one that does not.
// So a journal that syncs keeps some blank sectors after its last record, and writes the next ones over those.
//
// A loss of power may then leave any sectors of the last record as they were. Blanks are not zeros, or anything else that damage
// leaves, so that cannot be mistaken for the loss of a record that was confirmed.
//
// Invariant: in such a journal every record is whole sectors, so no write changes a sector of an earlier one.

var (
	blankMark   = []byte("not yet written\n")
	blankSector = bytes.Repeat(blankMark, sectorSize/len(blankMark))
)

// The blanks are a part of the segment, but so few that writing them does not hold up a commit.
const blankPart, mostBlank = 8, 256 << 10

// padRecord makes a record whole sectors.
func padRecord(record []byte) []byte {
	record = append(record, make([]byte, -len(record)&(sectorSize-1))...)
	sealRecord(record)
	return record
}

// appendBlanks appends those that are to follow a segment of this size.
func appendBlanks(buf []byte, size int64) []byte {
	for range min(size/blankPart, mostBlank) / sectorSize {
		buf = append(buf, blankSector...)
	}
	return buf
}

// allBlank reports whether no record was begun in data. Some file systems leave zeros where a write that lengthened a file was lost.
func allBlank(data []byte) bool {
	for sector := range slices.Chunk(data, sectorSize) {
		if !allZero(sector) && !bytes.HasPrefix(blankSector, sector) {
			return false
		}
	}
	return true
}

// partlyBlank reports whether the record that data begins with, and that is not whole, was never written in full.
func partlyBlank(data []byte) bool {
	end, sound := recordEnd(data)
	if !sound {
		end = sectorSize
	}
	for sector := range slices.Chunk(data[:min(end, len(data))], sectorSize) {
		if bytes.HasSuffix(sector, blankMark) {
			return true
		}
	}
	return false
}
