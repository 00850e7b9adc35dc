package foldermsg

import (
	"encoding/binary"
	"sort"
)

// Gaps lists holes of a file, in order and apart. It is packed, so that a Stat can be compared.
type Gaps string

// MostGaps bounds those of one file. Any further holes count as data.
const MostGaps = 4096

const gapSize = 16

// AppendGap adds the hole from start up to end to what will be a Gaps.
func AppendGap(packed []byte, start, end int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(packed, uint64(start)), uint64(end))
}

// Next returns the first hole that ends after an offset.
func (g Gaps) Next(offset int64) (start, end int64, found bool) {
	at := func(i int) int64 { return int64(binary.BigEndian.Uint64([]byte(g[i : i+8]))) }
	i := sort.Search(len(g)/gapSize, func(i int) bool { return at(i*gapSize+8) > offset }) * gapSize
	if i+gapSize > len(g) {
		return 0, 0, false
	}
	return at(i), at(i + 8), true
}
