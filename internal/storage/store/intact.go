package store

import (
	"bytes"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// checkedEachTime is the size up to which hashing a file costs little more than a receipt would.
const checkedEachTime = 128 << 10

// isIntact reports whether data, which is that of an open file, is the content named h.
func (s Store) isIntact(h image.Hash, file *unix.Stat_t, data []byte) bool {
	if len(data) <= checkedEachTime {
		return image.Sum(data) == h
	}
	return hostfile.Intact(file, s.path("checked", h.String()), func() bool { return s.recheck(h, data) })
}

// isIntactCopy is isIntact for bytes that were read from a file that may have been changing, of which a receipt says nothing.
func (s Store) isIntactCopy(h image.Hash, data []byte) bool {
	if len(data) <= checkedEachTime {
		return image.Sum(data) == h
	}
	return s.recheck(h, data)
}

// recheck is for a file whose receipt has run out, as all do each minute. SHA-256 would hold a linker up for half a second. So once a
// file has been found right, a quick checksum of it is kept, which shows damage as well. One that is missing or wrong only costs time.
func (s Store) recheck(h image.Hash, data []byte) bool {
	sum, path := xxh3.Hash128(data).Bytes(), s.path("checked", h.String()+".sum")
	record := append(sum[:], h[:]...)
	if bytes.Equal(hostfile.ReadUpTo(path, len(record)+1), record) {
		return true
	}
	if image.Sum(data) != h {
		return false
	}
	hostfile.Leave(path, record)
	return true
}

// removeIfDamaged reads all of a file, and reports whether it has put it aside. It leaves one that it cannot read.
func (s Store) removeIfDamaged(h image.Hash) bool {
	f, err := os.Open(s.object(h))
	if err != nil {
		return false
	}
	defer f.Close()
	if sum, _, err := Sum(f); err != nil || sum == h {
		return false
	}
	read, err := f.Stat()
	if now, gone := os.Stat(s.object(h)); err == nil && gone == nil && !os.SameFile(read, now) { // another import has mended it meanwhile
		return false
	}
	s.removeDamaged(h)
	return true
}
