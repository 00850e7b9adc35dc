package hostfile

import (
	"hash/crc32"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"rookery/internal/footprint"
)

// SumBlock is how many bytes each checksum of a Sums covers.
const SumBlock = 4096

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sums lets any part of a file be checked without reading the rest. It has a seed, and then the running CRC-32C
// at the end of each block. So the last is the checksum of the whole file.
type Sums []uint32

// SumsOf returns the Sums of a file's bytes.
func SumsOf(seed uint32, data []byte) Sums {
	sums := append(make(Sums, 0, len(data)/SumBlock+2), seed)
	for at := 0; at < len(data); at += SumBlock {
		seed = addBlock(seed, data[at:])
		sums = append(sums, seed)
	}
	return sums
}

// addBlock sums the first block of what is left of a scan. Each instance reads a compiler and its translation so, which waits mostly for memory.
func addBlock(sum uint32, left []byte) uint32 {
	footprint.PrefetchBytes(left[min(2*SumBlock, len(left)):])
	return crc32.Update(sum, castagnoli, left[:min(SumBlock, len(left))])
}

// Whole is the checksum of all the file.
func (s Sums) Whole() uint32 { return s[len(s)-1] }

// Match reports whether part is what the file has at an offset. It must begin with a block, and end with one or with the file.
func (s Sums) Match(part []byte, offset int) bool {
	first, end := offset/SumBlock, (offset+len(part)+SumBlock-1)/SumBlock
	sum := s[first]
	for at := 0; at < len(part); at += SumBlock {
		sum = addBlock(sum, part[at:])
	}
	return sum == s[end]
}

// MatchCopy is Match for any bytes that have been copied from a file's mapping, which may have changed since.
// Only the rest of their first and last blocks is read from there.
func (s Sums) MatchCopy(copied, mapping []byte, offset int) bool {
	after := offset + len(copied)
	first, end := offset/SumBlock, (after+SumBlock-1)/SumBlock
	sum := crc32.Update(s[first], castagnoli, mapping[first*SumBlock:offset])
	sum = crc32.Update(sum, castagnoli, copied)
	return crc32.Update(sum, castagnoli, mapping[after:min(end*SumBlock, len(mapping))]) == s[end]
}

// UnlessItFaults runs a read of a mapped file. Linux answers that with SIGBUS where read(2) would fail, as for a bad sector.
func UnlessItFaults(read func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		p := recover()
		if _, faulted := p.(interface{ Addr() uintptr }); faulted {
			err = unix.EIO
		} else if p != nil {
			panic(p)
		}
	}()
	read()
	return nil
}
