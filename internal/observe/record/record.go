// Package record keeps what a job has told its client in a file, from which it can be modelled again on other chips.
//
// A record is the line in magic, and then frames. Each has four bytes of length and eight of checksum, little-endian, and then one
// frame in gob's encoding, compressed by zstd. The first has the Start, and the last the End. Gob names its fields, so later
// releases can read a record for as long as they keep the names here and in package event.
package record

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"rookery/internal/kernel/event"
	"rookery/internal/storage/image"
)

// magic ends with the version of the format.
const (
	magicStart = "rookery record "
	magic      = magicStart + "1\n"
)

const (
	headerSize = 12
	// A frame is written once it has about frameSize bytes. One batch or one file's symbols may take it up to largestFrame.
	frameSize, largestFrame = 1 << 20, 128 << 20
	// mostSymbolBytes bounds those of immutable files, which a reader holds, and mostProgramBytes those that name pages.
	mostSymbolBytes, mostProgramBytes = 256 << 20, 64 << 20
)

// A frame has some of these.
type frame struct {
	Start *start
	// Files has the symbols of immutable files, before the first sample that is in each.
	Files []file
	// Batches have no counts. What those add up to is the same on any chip, and is in the End's report.
	Batches []event.Batch
	End     *end
}

type start struct {
	// Chip is the config.Description that the job ran on, in JSON.
	Chip    []byte
	Program string
}

type file struct {
	Content image.Hash
	Excerpt excerpt
}

type end struct {
	// Report is the insight.Report of the run, in JSON.
	Report []byte
	// Programs has the symbols of the files that it names pages by.
	Programs map[string]excerpt
}

// headerOf counts a frame's number into its checksum, so that none can be missing or out of its place.
func headerOf(packed []byte, number uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(len(packed))), xxh3.HashSeed(packed, number))
}
