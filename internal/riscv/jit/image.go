package jit

import (
	"encoding/binary"
	"math/bits"
	"sort"
	"unsafe"

	"rookery/internal/riscv"
)

// An image is a translated unit. It holds no address of the host's, so it runs wherever it is mapped.
//
// It is a header, then an index with two words for every 32 halfwords of guest code: which of them have
// labels, and how many labels come before. Then, for each label, the offset of its code. Then a directory
// of the pieces of code, and the pieces, each followed by a list of its accesses to the window.
// An overlay (overlay.go) is followed by a second image, which has the labels that it lacks.
type image []byte

// The header's words.
const (
	indexWord     = iota // the number of pairs in the index
	directoryWord        // the word where the directory begins
	piecesWord           // the number of pieces
	untracedWord         // the offset at which the traces end
	conventionWord
	underWord // the offset of that second image, or 0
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

// code returns the offset of the code for a label that m itself has.
func (m image) code(label uint32) int { return int(m.word(m.labelWord(uint64(label)))) }

// labels returns a copy of the set of those.
func (m image) labels() offsetSet {
	labels := make(offsetSet, m.word(indexWord))
	for i := range labels {
		labels[i] = m.word(uint64(headerWords + 2*i))
	}
	return labels
}

// Entry implements riscv.Code.
func (m image) Entry(offset uint64) uintptr {
	if i := m.labelWord(offset); i != 0 {
		return uintptr(unsafe.Pointer(&m[m.word(i)]))
	}
	if under := m.word(underWord); under != 0 {
		return m[under:].Entry(offset)
	}
	return 0
}

// isTraced reports whether the entry for an offset leads into a trace.
func (m image) isTraced(offset uint64) bool {
	i := m.labelWord(offset)
	return i != 0 && m.word(i) < m.word(untracedWord)
}

// writeIndex returns the offset at which code may begin.
func (m image) writeIndex(labels offsetSet, pieces int) int {
	m.setWord(indexWord, uint32(len(labels)))
	m.setWord(underWord, 0)
	before := 0
	for i, word := range labels {
		m.setWord(uint64(headerWords+2*i), word)
		m.setWord(uint64(headerWords+2*i+1), uint32(before))
		before += bits.OnesCount32(word)
	}
	directory := headerWords + 2*len(labels) + before
	m.setWord(directoryWord, uint32(directory))
	m.setWord(piecesWord, uint32(pieces))
	return roundUp(4*(directory+pieceWords*pieces), cacheLine)
}

// The words that the directory has for a piece.
const (
	codeWord  = iota // its offset
	listWord         // the offset of its list
	countWord        // the length of that
	pieceWords
)

const accessSize = 8

func (m image) pieceWord(piece int, word uint64) uint64 {
	return uint64(m.word(directoryWord)) + pieceWords*uint64(piece) + word
}

func (m image) writeAccesses(piece, code, list int, accesses []access) {
	m.setWord(m.pieceWord(piece, codeWord), uint32(code))
	m.setWord(m.pieceWord(piece, listWord), uint32(list))
	m.setWord(m.pieceWord(piece, countWord), uint32(len(accesses)))
	for i, a := range accesses {
		binary.LittleEndian.PutUint64(m[list+accessSize*i:], uint64(a.place)<<32|uint64(a.at+uint32(code)))
	}
}

// Locate implements riscv.Code.
func (m image) Locate(host uintptr) (_ riscv.Site, ok bool) {
	at := uint64(host - uintptr(unsafe.Pointer(&m[0])))
	if at >= uint64(len(m)) {
		return riscv.Site{}, false
	}
	if under := m.word(underWord); under != 0 && at >= uint64(under) {
		return m[under:].Locate(host)
	}
	piece := sort.Search(int(m.word(piecesWord)), func(i int) bool { return uint64(m.word(m.pieceWord(i, codeWord))) > at }) - 1
	list := uint64(m.word(m.pieceWord(piece, listWord))) / 4
	after := sort.Search(int(m.word(m.pieceWord(piece, countWord))), func(i int) bool { return uint64(m.word(list+2*uint64(i))) > at })
	start, p := m.word(list+2*uint64(after)-2), place(m.word(list+2*uint64(after)-1))
	return riscv.Site{Offset: p.offset(), Pending: p.pending(), Host: uintptr(unsafe.Pointer(&m[start]))}, true
}

const cacheLine = 64

func roundUp(n, to int) int { return (n + to - 1) / to * to }
