package wal

import (
	"encoding/binary"

	"rookery/internal/failpoint"
	"rookery/internal/replication/wire"
)

// If a file's entries are synced later, a loss of power may leave any sectors of its tail blank or zero. So each record says how
// far the file was known to be synced, and a short one follows each sync. In a file of another boot the first record that is not
// whole ends the log, and is damage only if a later one says that it had been synced (R2). Within a boot nothing can have been lost.

// A watermark is that statement. The zero one says nothing.
type watermark struct {
	// behind is how many of the bytes before the record were not known to be synced.
	behind int64
	// place is a checksum of the record's offset and the chip's name. Records after a hole must be searched for, and a guest's data may look like one.
	place uint32
}

func (w *watermark) Code(c *wire.Coder) {
	if wire.Number(c, &w.place); w.place != 0 {
		wire.Number(c, &w.behind)
	}
}

// nameSum stands for the name of a chip or a boot. It is never zero.
func nameSum(name string) uint32 { return wire.Checksum(0, []byte(name)) | 1 }

// placeOf is never zero either.
func placeOf(chip uint32, at int64) uint32 {
	const golden = 0x9e3779b97f4a7c15
	return uint32((uint64(at)^uint64(chip)<<32)*golden>>32) | 1
}

// watermark is for a record that is to begin at an offset.
func (f *File) watermark(chip uint32, at int64) watermark {
	return watermark{behind: at - f.synced, place: placeOf(chip, at)}
}

// wasSynced reports whether some record of a file says that the byte at an offset had been synced. Reading one into v fills in mark.
func wasSynced(file []byte, offset int, chip uint32, v wire.Coded, mark *watermark) bool {
	if failpoint.On(failpoint.HoleIsDamage) || failpoint.On(failpoint.DamageIsHole) {
		return failpoint.On(failpoint.HoleIsDamage)
	}
	for at := offset + 1; at+wire.RecordHeader < len(file); at++ {
		if size := binary.LittleEndian.Uint64(file[at:]); size == 0 || size > uint64(len(file)-at) {
			continue
		}
		*mark = watermark{}
		if _, state := wire.ReadRecord(file[at:], v); state == wire.RecordWhole &&
			mark.place == placeOf(chip, int64(at)) && int64(at)-mark.behind > int64(offset) {
			return true
		}
	}
	return false
}
