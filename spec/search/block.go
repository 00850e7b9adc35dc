package search

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

// A block holds states, each as the bytes in which it differs from the one before; before the first come zeros.
// Neighbours are mostly successors of one state, so a few dozen bytes do for a state of thousands.
//
// Each difference is its distance from the last, as a varint, and the new byte. A distance of 0 ends a state.
type block []byte

// blockBytes is small enough to share a level fairly among the cores.
const blockBytes = 16 << 10

func bytesOf[T any](v *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)) }

// each unpacks the states in turn into state, which visit must not change.
func (b block) each(state []byte, visit func()) {
	clear(state)
	for at := -1; len(b) > 0; {
		distance, n := binary.Uvarint(b)
		if b = b[n:]; distance == 0 {
			visit()
			at = -1
			continue
		}
		at += int(distance)
		state[at], b = b[0], b[1:]
	}
}

// A packer fills blocks.
type packer struct {
	full []block
	open block
	last []byte
}

func (p *packer) add(state []byte) {
	if len(p.open) == 0 {
		p.last = make([]byte, len(state))
	}
	for previous, i := -1, mismatch(state, p.last, 0); i < len(state); previous, i = i, mismatch(state, p.last, i+1) {
		p.open = append(binary.AppendUvarint(p.open, uint64(i-previous)), state[i])
	}
	copy(p.last, state)
	if p.open = append(p.open, 0); len(p.open) >= blockBytes {
		p.finish()
	}
}

// finish closes the open block, and returns them all.
func (p *packer) finish() []block {
	if len(p.open) > 0 {
		p.full, p.open = append(p.full, slices.Clone(p.open)), p.open[:0]
	}
	return p.full
}

// mismatch returns the first place from i on where a and b differ, or their length.
func mismatch(a, b []byte, i int) int {
	for ; i+8 <= len(a); i += 8 {
		if d := binary.LittleEndian.Uint64(a[i:]) ^ binary.LittleEndian.Uint64(b[i:]); d != 0 {
			return i + bits.TrailingZeros64(d)/8
		}
	}
	for i < len(a) && a[i] == b[i] {
		i++
	}
	return i
}
