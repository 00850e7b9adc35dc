// Package trace records short stretches of a thread's instructions, from which any core's time can be worked out later.
// It is kernel code: what it records follows from the instructions alone, wherever the core has stopped between them.
//
// A stretch has two parts. The first is long, and only its lines are kept, in the order of their last uses. That is enough to fill a
// cache of any shape as the stretch would have. In the second, each instruction is a Step.
//
// Both are kept in records, so their encoding must stay as it is.
package trace

import (
	"encoding/binary"
	"iter"
)

// LineShift is the logarithm of the bytes in a line. A line's number is its address, shifted by that.
const LineShift = 6

// A Step is one instruction.
type Step struct {
	PC   uint64
	Word uint32
	// Jumped says that it does not follow the last, and Mispredicted that this was not foreseen, or that a jump to elsewhere was.
	Jumped, Mispredicted bool
	// Vector is as the last vector instruction found it.
	Vector Vector
	// Address is where it loads or stores, if it has Lines: those that it uses, in order.
	Address uint64
	Lines   []uint64
}

// Vector has vtype, vl and the bytes in a register.
type Vector struct{ Type, Length, Size uint64 }

// A step begins with a byte of these, and its Word. Then comes what each of them announces, in this order.
const (
	jumped       = 1 << iota // the distance from where it would have been
	mispredicted             // nothing
	newVector                // the fields of its Vector
	accesses                 // the distance of its Address from the last
	moreLines                // how many follow that of the Address, and the distance of each from the one before
)

// A reader takes numbers off some bytes. Once they are used up or make no sense, it gives zeros.
type reader []byte

func (r *reader) take(size int) {
	if size <= 0 {
		size = len(*r)
	}
	*r = (*r)[size:]
}

func (r *reader) number() uint64 {
	v, size := binary.Uvarint(*r)
	r.take(size)
	return v
}

func (r *reader) distance() uint64 {
	v, size := binary.Varint(*r)
	r.take(size)
	return uint64(v)
}

// Steps reads the second part of a stretch. Each step is good until the next.
func Steps(encoded []byte) iter.Seq[*Step] {
	return func(yield func(*Step) bool) {
		var s Step
		for r, next := reader(encoded), uint64(0); len(r) >= 3; {
			flags, size := r[0], 2
			if s.Word = uint32(binary.LittleEndian.Uint16(r[1:])); s.Word&3 == 3 && len(r) >= 5 {
				s.Word, size = binary.LittleEndian.Uint32(r[1:]), 4
			}
			r.take(1 + size)
			s.PC, s.Jumped, s.Mispredicted, s.Lines = next, flags&jumped != 0, flags&mispredicted != 0, s.Lines[:0]
			if s.Jumped {
				s.PC += r.distance()
			}
			if flags&newVector != 0 {
				s.Vector = Vector{r.number(), r.number(), r.number()}
			}
			if flags&accesses != 0 {
				s.Address += r.distance()
				s.Lines = append(s.Lines, s.Address>>LineShift)
			}
			if flags&(accesses|moreLines) == accesses|moreLines {
				for range min(r.number(), uint64(len(r))) {
					s.Lines = append(s.Lines, s.Lines[len(s.Lines)-1]+r.distance())
				}
			}
			if next = s.PC + uint64(size); !yield(&s) {
				return
			}
		}
	}
}

// Lines reads the first part of a stretch: each line, and whether it was used as code.
func Lines(encoded []byte) iter.Seq2[uint64, bool] {
	return func(yield func(uint64, bool) bool) {
		var last [2]uint64
		for r := reader(encoded); len(r) > 0; {
			v := r.distance()
			if last[v&1] += uint64(int64(v) >> 1); !yield(last[v&1], v&1 != 0) {
				return
			}
		}
	}
}

// encodeLines takes uses: each is a line, and below that a bit for code.
func encodeLines(uses []uint64) (encoded []byte) {
	var last [2]uint64
	for _, use := range uses {
		encoded = binary.AppendVarint(encoded, int64((use>>1-last[use&1])<<1|use&1))
		last[use&1] = use >> 1
	}
	return encoded
}
