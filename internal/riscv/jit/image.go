package jit

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// An image is a translated unit. It holds no address of the host's, so it runs wherever it is mapped.
//
// It is a header, then an index with two words for every 32 halfwords of guest code: which of them have
// labels, and how many labels come before. Then, for each label, the offset of its code. Then the code.
type image []byte

// The header's words.
const (
	sizeWord  = iota // of the whole image
	indexWord        // the number of pairs in the index
	headerWords
)

func (m image) word(i uint64) uint32       { return binary.LittleEndian.Uint32(m[4*i:]) }
func (m image) setWord(i uint64, v uint32) { binary.LittleEndian.PutUint32(m[4*i:], v) }

// labelWord returns which word holds the offset of a label's code, or 0 if there is no such label.
func (m image) labelWord(offset uint64) uint64 {
	pair, pairs := offset/bytesPerWord, uint64(m.word(indexWord))
	if pair >= pairs {
		return 0
	}
	labels, bit := m.word(headerWords+2*pair), uint32(1)<<(offset/2%32)
	if labels&bit == 0 {
		return 0
	}
	return headerWords + 2*pairs + uint64(m.word(headerWords+2*pair+1)) + uint64(bits.OnesCount32(labels&(bit-1)))
}

// Entry implements riscv.Code.
func (m image) Entry(offset uint64) uintptr {
	i := m.labelWord(offset)
	if i == 0 {
		return 0
	}
	return uintptr(unsafe.Pointer(&m[m.word(i)]))
}

// writeIndex returns the offset at which code may begin.
func (m image) writeIndex(labels offsetSet) int {
	m.setWord(indexWord, uint32(len(labels)))
	before := 0
	for i, word := range labels {
		m.setWord(uint64(headerWords+2*i), word)
		m.setWord(uint64(headerWords+2*i+1), uint32(before))
		before += bits.OnesCount32(word)
	}
	return roundUp(4*(headerWords+2*len(labels)+before), cacheLine)
}

const cacheLine = 64

func roundUp(n, to int) int { return (n + to - 1) / to * to }
