package vm

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A diff says how a page differs from a base. Most pages of a small process differ from theirs in a few
// words, which are small numbers, or pointers that are much like the one before.
//
// For each such word there is a header, and then the low bytes of its exclusive or with the base's word, or
// with the word that was last written. The header has, from its lowest bit: the number of those bytes less one (3 bits),
// whether it is the last word that they go with (1), and how many words were passed over (4). If that is longGap or
// more, the number follows in two bytes.
//
// A diff as long as a page is the page itself.
type diff []byte

const (
	wordSize  = 8
	groupSize = 64 * wordSize

	likeLast = 1 << 3
	gapShift = 4
	longGap  = 15

	// longestDiff is where a page is better sent whole.
	longestDiff = PageSize * 7 / 8
)

func (d diff) isWhole() bool { return len(d) == PageSize }

// diffOf depends on nothing but the bytes of the two pages.
func diffOf(page, base *[PageSize]byte) diff {
	if d, ok := diffWithin(longestDiff, page, base); ok {
		return d
	}
	return slices.Clone(page[:])
}

// diffWithin gives up on a diff that has grown beyond a limit, of at most longestDiff.
func diffWithin(limit int, page, base *[PageSize]byte) (diff, bool) {
	var out [PageSize]byte
	var last uint64
	size, next := 0, 0
	for group := 0; group < PageSize; group += groupSize {
		for rest := changedWords((*[groupSize]byte)(page[group:]), (*[groupSize]byte)(base[group:])); rest != 0; rest &= rest - 1 {
			if size > limit {
				return nil, false
			}
			at := group + bits.TrailingZeros64(rest)*wordSize
			word := binary.LittleEndian.Uint64(page[at:])
			change, gap := word^binary.LittleEndian.Uint64(base[at:]), (at-next)/wordSize
			_, nearerLast := bits.Sub64(word^last, change, 0)
			change = min(change, word^last)
			extra := (bits.Len64(change|1) - 1) / 8
			out[size] = byte(min(gap, longGap)<<gapShift | int(nearerLast)*likeLast | extra)
			if size++; gap >= longGap {
				binary.LittleEndian.PutUint16(out[size:], uint16(gap))
				size += 2
			}
			binary.LittleEndian.PutUint64(out[size:], change)
			size, next, last = size+1+extra, at+wordSize, word
		}
	}
	return slices.Clone(out[:size]), true
}

// changedWords has a bit for each word that differs. No processor could predict a branch on that, so it has none.
func changedWords(group, base *[groupSize]byte) (changed uint64) {
	if *group == *base {
		return 0
	}
	for at := groupSize - wordSize; at >= 0; at -= wordSize {
		change := binary.LittleEndian.Uint64(group[at:]) ^ binary.LittleEndian.Uint64(base[at:])
		changed = changed<<1 | (change|-change)>>63
	}
	return changed
}

// patch turns a copy of the base into the page. The diff must not be whole.
func (d diff) patch(page *[PageSize]byte) {
	var word uint64
	for at := 0; len(d) > 0; at += wordSize {
		header := d[0]
		gap, size := int(header>>gapShift), int(header%likeLast)+1
		if d = d[1:]; gap == longGap {
			gap, d = int(binary.LittleEndian.Uint16(d)), d[2:]
		}
		if at += gap * wordSize; header&likeLast == 0 {
			word = binary.LittleEndian.Uint64(page[at:])
		}
		word ^= lowBytes(d, size)
		binary.LittleEndian.PutUint64(page[at:], word)
		d = d[size:]
	}
}

// lowBytes reads a little-endian number of so many bytes.
func lowBytes(b []byte, size int) uint64 {
	if len(b) < wordSize {
		var padded [wordSize]byte
		copy(padded[:], b)
		b = padded[:]
	}
	return binary.LittleEndian.Uint64(b) & (^uint64(0) >> (64 - 8*size))
}
