package diskio

import (
	"errors"

	"rookery/internal/replication/wire"
)

// Linux reports a failed write-back once, and then takes the pages for clean. A later sync succeeds, and reads come from the cache
// for as long as that keeps them. So the rule is that bytes count as on the disk only
//   - after a sync through a File that was open while they were written, and of which no sync has failed (wal.File), or
//   - when Confirm has found them there.

// An Extent is a range of a file's bytes, with their checksum.
type Extent struct {
	From, To int64
	Sum      uint32
}

// ErrNotStored says that a sync has succeeded, and proves nothing.
var ErrNotStored = errors.New("the disk lacks what was written to it")

// Confirm syncs a file that was written through another File, and fails unless the disk then has an extent of it.
func Confirm(f File, e Extent) error {
	if err := f.Sync(); err != nil {
		return err
	}
	const atOnce = 1 << 20 // each read waits for the disk
	sum, err := SumOf(Stored(f), e.From, e.To, atOnce)
	if errors.Is(err, ErrDamaged) || err == nil && sum != e.Sum {
		return ErrNotStored
	}
	return err
}

// Stored is a file as a reboot would find it, once it has been synced.
func Stored(f File) File { return storedFile{f} }

type storedFile struct{ File }

func (f storedFile) ReadAt(data []byte, at int64) (int, error) { return f.ReadStored(data, at) }

// SumOf is the checksum of the bytes between two offsets. It fails as ReadFull does.
func SumOf(f File, from, to, atOnce int64) (sum uint32, _ error) {
	for buf := make([]byte, min(to-from, atOnce)); from < to; from += atOnce {
		part := buf[:min(to-from, atOnce)]
		if err := ReadFull(f, part, from); err != nil {
			return 0, err
		}
		sum = wire.Checksum(sum, part)
	}
	return sum, nil
}
