package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// checkedEachTime is the size up to which hashing a file costs little more than a receipt would.
const checkedEachTime = 128 << 10

func (s Store) receipt(h image.Hash) string  { return s.path("checked", h.String()) }
func (s Store) sumsFile(h image.Hash) string { return s.receipt(h) + ".sums" }

// check returns the checksums of data, which is that of an open file, or nil if it is not the content named h.
func (s Store) check(h image.Hash, file *unix.Stat_t, data []byte) (sums hostfile.Sums) {
	if len(data) <= checkedEachTime {
		return s.checkCopy(h, data)
	}
	intact := hostfile.Intact(file, s.receipt(h), func() bool {
		sums = s.checkCopy(h, data)
		return sums != nil
	})
	if !intact || sums != nil {
		return sums
	}
	// Another process has just checked it.
	if kept := s.keptSums(h, len(data)); kept != nil {
		return kept
	}
	return s.checkCopy(h, data)
}

// checkCopy is check for bytes of which a receipt says nothing.
//
// SHA-256 of a large file would hold a linker up for half a second. So once one has been found right, its checksums are kept,
// which show damage as well. If those are missing or wrong, that only costs time.
func (s Store) checkCopy(h image.Hash, data []byte) hostfile.Sums {
	sums, large := hostfile.SumsOf(0, data), len(data) > checkedEachTime
	if large && slices.Equal(sums, s.keptSums(h, len(data))) {
		return sums
	}
	if image.Sum(data) != h {
		return nil
	}
	if large {
		hostfile.Leave(s.sumsFile(h), sumsRecord(h, sums))
	}
	return sums
}

// sumsRecord is what a sumsFile holds: the checksums, the content's name, and a hash of both.
func sumsRecord(h image.Hash, sums hostfile.Sums) []byte {
	record, _ := binary.Append(nil, binary.LittleEndian, []uint32(sums)) // it fails only for other types
	record = append(record, h[:]...)
	return binary.LittleEndian.AppendUint64(record, xxh3.Hash(record))
}

// keptSums returns what checkCopy has kept for a content of some size, or nil.
func (s Store) keptSums(h image.Hash, size int) hostfile.Sums {
	sums := make([]uint32, 1+(size+hostfile.SumBlock-1)/hostfile.SumBlock)
	record := hostfile.ReadUpTo(s.sumsFile(h), 4*len(sums)+len(h)+8)
	_, err := binary.Decode(record, binary.LittleEndian, sums)
	if err != nil || !bytes.Equal(record, sumsRecord(h, sums)) {
		return nil
	}
	return sums
}
