package jit

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"rookery/internal/riscv"
)

// An offsetSet holds even offsets in a unit. Many goroutines may add to it at once.
type offsetSet []uint32

const bytesPerWord = 2 * 32

func newOffsetSet(size int) offsetSet { return make(offsetSet, size/bytesPerWord+1) }

func (s offsetSet) add(offset uint32) {
	word, bit := &s[offset/bytesPerWord], uint32(1)<<(offset/2%32)
	if atomic.LoadUint32(word)&bit == 0 {
		atomic.OrUint32(word, bit)
	}
}

func (s offsetSet) has(offset int64) bool {
	return uint64(offset)/bytesPerWord < uint64(len(s)) && s[offset/bytesPerWord]>>(offset/2%32)&1 != 0
}

// next returns the first member in [from, end), or end.
func (s offsetSet) next(from, end uint32) uint32 {
	for from < end {
		if word := s[from/bytesPerWord] >> (from / 2 % 32); word != 0 {
			return min(from+2*uint32(bits.TrailingZeros32(word)), end)
		}
		from = from&^(bytesPerWord-1) + bytesPerWord
	}
	return end
}

// previous returns the last member below an offset.
func (s offsetSet) previous(offset uint32) (_ uint32, found bool) {
	i := int(offset / bytesPerWord)
	for word := s[i] & (1<<(offset/2%32) - 1); ; word = s[i] {
		if word != 0 {
			return uint32(i*bytesPerWord + 2*(bits.Len32(word)-1)), true
		}
		if i--; i < 0 {
			return 0, false
		}
	}
}

// A scanner finds labels. A label too many costs a little speed, and so does one too few.
type scanner struct {
	*source
	labels    offsetSet
	functions offsetSet    // the labels that are called
	favour    atomic.Int64 // of the second convention
	guesses   typeGuesses
}

func (s *scanner) label(offset int64) bool {
	inside := uint64(offset) < uint64(len(s.text))
	if inside {
		s.labels.add(uint32(offset))
	}
	return inside
}

func (s *scanner) jumpTarget(in riscv.Inst, target int64) {
	if s.label(target) && in.Rd == riscv.RA {
		s.functions.add(uint32(target))
	}
}

// sweep decodes a span from end to end. If it begins in the middle of an instruction it soon falls
// into step, as RISC-V code does.
func (s *scanner) sweep(in span, memo *riscv.DecodeMemo) {
	var upper [32]int64 // the offset that the latest LUI or AUIPC left in each register
	var previous riscv.Inst
	var favour int64
	s.label(int64(in.start))
	for at := in.start; at < in.end; {
		word, next := s.fetch(at)
		inst := *memo.Decode(word)
		switch op := inst.Op; {
		case op == riscv.LUI:
			upper[inst.Rd] = int64(inst.Imm) - int64(s.start)
		case op == riscv.AUIPC:
			upper[inst.Rd] = int64(at) + int64(inst.Imm)
		case op == riscv.ADDI && upper[inst.Rs1] > 0:
			s.jumpTable(upper[inst.Rs1]+int64(inst.Imm), at)
			upper[inst.Rd] = 0
		case op.IsBranch():
			s.label(int64(at) + int64(inst.Imm))
		case op == riscv.JAL:
			s.jumpTarget(inst, int64(at)+int64(inst.Imm))
			s.label(int64(next))
		case op == riscv.JALR:
			if previous.Op == riscv.AUIPC && previous.Rd == inst.Rs1 {
				s.jumpTarget(inst, (upper[inst.Rs1]+int64(inst.Imm))&^1)
			}
			s.label(int64(next))
		case op.IsVector():
			s.scanVector(inst, next)
		case op == riscv.ECALL || op != riscv.ILLEGAL && leftToInterpreter(inst):
			s.label(int64(next))
		case op == riscv.ILLEGAL:
			if following, _ := s.decode(min(next, uint32(len(s.text)))); following.Op != riscv.ILLEGAL {
				s.label(int64(next))
			}
		case op.WritesX():
			upper[inst.Rd] = 0
		}
		previous, at, favour = inst, next, favour+favourOf(inst)
	}
	s.favour.Add(favour)
}

// jumpTable guesses that an address which the code at user has formed is that of a switch's table, of
// words that are addresses or offsets from the table. Most cases have labels anyway, but not those
// that the case before falls into.
func (s *scanner) jumpTable(table int64, user uint32) {
	const maxCases, reach = 1024, 1 << 17
	if table < 0 || table%4 != 0 {
		return
	}
	near := func(offset int64) bool { return offset%2 == 0 && uint64(offset-int64(user)+reach) < 2*reach }
	for at := table; at+4 <= min(int64(len(s.text)), table+4*maxCases); at += 4 {
		word := int64(int32(binary.LittleEndian.Uint32(s.text[at:])))
		switch {
		case word < 0 && near(table+word):
			s.label(table + word)
		case s.slot == riscv.NoSlot && near(word-int64(s.start)):
			s.label(word - int64(s.start))
		default:
			return
		}
	}
}
