package jit

import (
	"bytes"
	"debug/elf"
	"encoding/binary"

	"rookery/internal/riscv"
	"rookery/internal/riscv/vector"
)

// A source is the guest code of one unit.
type source struct {
	text   []byte
	slot   int    // where its address is found at run time, or NoSlot
	start  uint64 // its address, if it has no slot
	direct bool   // loads and stores use a window
	counts bool   // jumps count blocks
	// vectorSize is the bytes in a vector register.
	vectorSize int
	quirks     vector.Quirks
	// sections are the parts of text that are worth scanning, in order. Like entries they are only a
	// hint: what has no label is interpreted.
	sections []span
	entries  *riscv.Halfwords
	samples  map[sample]int64 // with how often each was seen
	under    image            // the text's translation without samples, if this one is to be an overlay
}

// A span is a range of offsets.
type span struct{ start, end uint32 }

func (s *source) base() operand { return basesField.plus(8 * int32(s.slot)) }

// decode returns the instruction at offset, and the offset of the next. One that is not wholly in the
// text is ILLEGAL, which generated code leaves to the interpreter.
func (s *source) decode(offset uint32) (riscv.Inst, uint32) {
	word, next := s.fetch(offset)
	return riscv.Decode(word), next
}

// fetch is decode's first half. The word has no bits of the next instruction, so a memo can be asked for it.
func (s *source) fetch(offset uint32) (word, next uint32) {
	switch rest := s.text[offset:]; {
	case len(rest) >= 4:
		word = binary.LittleEndian.Uint32(rest)
	case len(rest) >= 2 && riscv.Length(uint32(rest[0])) == 2:
		word = uint32(binary.LittleEndian.Uint16(rest))
	}
	full := word & (word >> 1) & 1 // with no branch, which could not be predicted
	return word & (0xffff | -full), offset + 2 + 2*full
}

// linkedToAnAddress reports whether a file is an ELF executable that is always mapped in one place.
func linkedToAnAddress(content []byte) bool {
	return len(content) > 18 && string(content[:4]) == elf.ELFMAG &&
		elf.Type(binary.LittleEndian.Uint16(content[16:])) == elf.ET_EXEC
}

// textSource returns the source for the part of a text that the file has bytes for.
func textSource(t *riscv.Text, slot int, direct bool) *source {
	text := t.Content[min(t.Offset, uint64(len(t.Content))):]
	size := min(uint64(len(text)), t.End-t.Start, maxText-riscv.PageSize) &^ 1
	s := &source{text: text[:size], slot: slot, start: t.Start, direct: direct, counts: t.Counts, vectorSize: vectorSize(t.VLEN), quirks: t.Quirks}
	end := uint64(0)
	for _, h := range sectionHeaders(t.Content) {
		start := h.Off - t.Offset
		if h.Flags&uint64(elf.SHF_EXECINSTR) != 0 && end <= start && start < size {
			end = start + min(h.Size, size-start)
			s.sections = append(s.sections, span{uint32(start) &^ 1, uint32(end) &^ 1})
		}
	}
	if s.sections == nil {
		s.sections = []span{{0, uint32(size)}}
	}
	return s
}

// sectionHeaders returns those of an ELF file, or none. Package elf would also read names and
// compressed sections, and is not meant for hostile files.
func sectionHeaders(content []byte) []elf.Section64 {
	var header elf.Header64
	if _, err := binary.Decode(content, binary.LittleEndian, &header); err != nil ||
		!bytes.HasPrefix(content, []byte(elf.ELFMAG)) || header.Shoff > uint64(len(content)) {
		return nil
	}
	sections := make([]elf.Section64, header.Shnum)
	if _, err := binary.Decode(content[header.Shoff:], binary.LittleEndian, sections); err != nil {
		return nil
	}
	return sections
}
