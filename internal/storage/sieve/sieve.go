// Package sieve finds which of some hashes occur in bytes of any form. Very rarely it finds one that is not there.
//
// A hash is known by any of its marks, which are words from the middle of each half, at every offset that a stride may leave.
// So it is found even if it has been cut in two, or if a few bytes at its ends have been left to a delta.
package sieve

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sort"

	"rookery/internal/storage/image"
)

// A Mark stands for a hash.
type Mark uint64

func markAt(data []byte) Mark { return Mark(binary.LittleEndian.Uint64(data)) }

// stride is how far apart the words are that Sift looks at.
const stride = 4

func marksOf(h image.Hash) []Mark {
	marks := make([]Mark, 0, 2*stride)
	for at := 2; at < 2+stride; at++ {
		marks = append(marks, markAt(h[at:]), markAt(h[len(h)/2+at:]))
	}
	return marks
}

// Found is a set of marks.
type Found map[Mark]bool

// Has reports whether a hash has been found.
func (f Found) Has(h image.Hash) bool {
	return slices.ContainsFunc(marksOf(h), func(m Mark) bool { return f[m] })
}

// A Sieve is a set of hashes, in a form that processes can share by mapping it: the size of a filter, the filter, and the marks in order.
// The filter has a bit for each value of a mark's low bits.
type Sieve []byte

// Of makes the sieve of some hashes.
func Of(hashes iter.Seq[image.Hash]) Sieve {
	var marks []Mark
	for h := range hashes {
		marks = append(marks, marksOf(h)...)
	}
	slices.Sort(marks)
	size := max(4<<bits.Len(uint(len(marks))), 16<<10)
	s := append(Sieve(binary.LittleEndian.AppendUint64(nil, uint64(size))), make([]byte, size)...)
	for _, m := range marks {
		s[8+m>>3%Mark(size)] |= 1 << (m % 8)
		s = binary.LittleEndian.AppendUint64(s, uint64(m))
	}
	return s
}

func (s Sieve) parts() (filter, marks []byte) { return s[8:][:markAt(s)], s[8+markAt(s):] }

func (s Sieve) has(m Mark) bool {
	_, marks := s.parts()
	i := sort.Search(len(marks)/8, func(i int) bool { return markAt(marks[8*i:]) >= m })
	return 8*i < len(marks) && markAt(marks[8*i:]) == m
}

// Has reports whether a hash is one of the set.
func (s Sieve) Has(h image.Hash) bool { return s.has(marksOf(h)[0]) && s.has(marksOf(h)[1]) }

// Sift adds the marks that occur in data.
func (s Sieve) Sift(data []byte, into Found) {
	filter, _ := s.parts()
	for mask, last := Mark(len(filter)-1), ^Mark(0); len(data) >= 8; data = data[stride:] {
		if m := markAt(data); filter[m>>3&mask]&(1<<(m%8)) != 0 && m != last { // zeros may pass the filter
			if last = m; s.has(m) {
				into[m] = true
			}
		}
	}
}
