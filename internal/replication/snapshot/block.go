package snapshot

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/s2"

	"rookery/internal/replication/wire"
)

// A block is stored as its form, its compressed bytes, and a checksum of those and its key.
//
// Most of what checkpoints hold is pages of heaps: words that are zero, small, or point near where another has. A
// general compressor finds that too, but takes three times as long, and was a third of a checkpoint's cost
// (journal/large-heaps.md). So such a page is tried word by word first, and goes to S2 only if that does badly.

const (
	formS2 byte = iota
	formWords
)

const (
	pageSize = 4096
	lineSize = 64 // a line of zeros takes one bit
	// wordsRoom is more than the words of any page can take. It is a power of two, so that a mask can stand for a test of bounds.
	wordsRoom = 2 * pageSize
	// poorSize is where S2 begins to be worth its time.
	poorSize = pageSize * 5 / 8
	// nearTag is the least tag of a word that is coded against a recent one. A lower tag is the length of a plain word.
	nearTag = 9
)

// appendBlock compresses data onto buf.
func appendBlock(buf []byte, key uint64, data []byte) []byte {
	start := len(buf)
	buf = slices.Grow(buf, 1+max(wordsRoom+8, s2.MaxEncodedLen(len(data)))+4)
	room := buf[start+1 : cap(buf)]
	form, size := formWords, poorSize
	if len(data) == pageSize && looksLikeHeap(data) {
		size = packWords((*[wordsRoom + 8]byte)(room), (*[pageSize]byte)(data))
	}
	if size >= poorSize {
		form, size = formS2, len(s2.Encode(room, data))
	}
	buf = append(buf, form)[:start+1+size]
	return binary.LittleEndian.AppendUint32(buf, wire.Checksum(uint32(key), buf[start:]))
}

// looksLikeHeap samples some words for a top byte of zero. Text has none, and though it may pack to half, S2 does far better.
func looksLikeHeap(page []byte) bool {
	const step, least = 61 * 8, 3
	found := 0
	for at := 7; at < pageSize; at += step {
		if page[at] == 0 {
			found++
		}
	}
	return found >= least
}

// A blockBuffer has room for any page as it is stored.
type blockBuffer [1 + wordsRoom + 8]byte

// readBlock is the reverse of appendBlock. It uses into if that is large enough.
func readBlock(key uint64, stored, into []byte) ([]byte, error) {
	end := len(stored) - 4
	if end < 1 || binary.LittleEndian.Uint32(stored[end:]) != wire.Checksum(uint32(key), stored[:end]) {
		return nil, errors.New("a block has the wrong checksum")
	}
	if stored[0] == formS2 {
		return s2.Decode(into, stored[1:end])
	}
	// What follows the words is read with them, and masked off.
	words := slices.Grow(stored, max(0, len(blockBuffer{})-len(stored)))[1:len(blockBuffer{})]
	page := slices.Grow(into[:0], pageSize)[:pageSize]
	unpackWords((*[pageSize]byte)(page), (*[wordsRoom + 8]byte)(words))
	return page, nil
}

// slotOf says where a word is remembered. Words that differ only in their low bytes share a slot.
func slotOf(word uint64) uint64 { return word >> 16 * 0x9e3779b97f4a7c15 >> 56 }

func bytesIn(word uint64) uint64 { return uint64(bits.Len64(word)+7) / 8 }

func isZero(line *[lineSize]byte) bool {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(line[8*i:]) }
	return word(0)|word(1)|word(2)|word(3)|word(4)|word(5)|word(6)|word(7) == 0
}

// packWords writes a bit for each line that is not zero, and then for each such line eight tags of four bits, and its
// words. A word is its significant bytes or, if that is shorter, a slot and its difference from the word last put there.
// The inner loop has no branch, since no processor could predict one.
func packWords(out *[wordsRoom + 8]byte, page *[pageSize]byte) (size int) {
	var recent [256]uint64
	lines, at := uint64(0), uint64(8)
	for l := range pageSize / lineSize {
		line := (*[lineSize]byte)(page[l*lineSize:])
		if isZero(line) {
			continue
		}
		tagsAt, tags := at, uint64(0)
		lines, at = lines|1<<l, at+4
		for i := 0; i < lineSize; i += 8 {
			word := binary.LittleEndian.Uint64(line[i:])
			slot := slotOf(word)
			difference := word ^ recent[slot]
			recent[slot] = word
			length, nearLength := bytesIn(word), 1+bytesIn(difference)
			code, tag, near := word, length, difference<<8|slot
			if nearLength < length {
				code, tag, length = near, nearLength+nearTag-1, nearLength
			}
			binary.LittleEndian.PutUint64(out[at%wordsRoom:], code)
			at, tags = at+length, tags>>4|tag<<28
		}
		binary.LittleEndian.PutUint32(out[tagsAt%wordsRoom:], uint32(tags))
	}
	binary.LittleEndian.PutUint64(out[:], lines)
	return int(at)
}

// byTag has, for each tag, the length of its code, a mask of that length, and a mask that is set for a near word.
var byTag = func() (table [16]struct{ length, code, near uint64 }) {
	for tag := range table {
		t := &table[tag]
		if t.length = uint64(tag); tag >= nearTag {
			t.length, t.near = uint64(tag-nearTag+1), ^uint64(0)
		}
		t.code = 1<<(8*t.length) - 1
	}
	return table
}()

func unpackWords(page *[pageSize]byte, in *[wordsRoom + 8]byte) {
	var recent [256]uint64
	at := uint64(8)
	clear(page[:])
	for lines := binary.LittleEndian.Uint64(in[:]); lines != 0; lines &= lines - 1 {
		line := (*[lineSize]byte)(page[bits.TrailingZeros64(lines)*lineSize:])
		tags := binary.LittleEndian.Uint32(in[at%wordsRoom:])
		at += 4
		for i := 0; i < lineSize; i, tags = i+8, tags>>4 {
			t := &byTag[tags%16]
			code := binary.LittleEndian.Uint64(in[at%wordsRoom:]) & t.code
			word := code&^t.near | (recent[byte(code)]^code>>8)&t.near
			recent[slotOf(word)], at = word, at+t.length
			binary.LittleEndian.PutUint64(line[i:], word)
		}
	}
}
