package debug

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"iter"

	"rookery/internal/abi"
)

// Symbols is the parts of an ELF file that name its functions, as they are in the file. A kernel may have to wait for any
// page of that, so each method that reads goes on where the last call stopped. The file may be hostile.
type Symbols struct{ Header, Sections, Table, Names []byte }

// A Reader fills the start of a buffer from an offset of a file, or fails.
type Reader func(buf []byte, offset int64) (int, error)

// A Function is at an Offset of its file. Name is an offset in the table of names. So is Source, the file that a
// local function was compiled from, which is zero for any other.
type Function struct {
	Offset, Size uint64
	Name, Source uint32
}

const (
	headerSize, sectionSize, symbolSize = 64, 64, 24
	// longestTable bounds what is read of each part.
	longestTable = 16 << 20
)

var le = binary.LittleEndian

// fill makes part hold size bytes from an offset.
func (read Reader) fill(part *[]byte, offset, size uint64) error {
	if size > longestTable || offset > 1<<40 {
		return abi.ENOEXEC
	}
	for uint64(len(*part)) < size {
		var page [4096]byte
		n, err := read(page[:min(uint64(len(page)), size-uint64(len(*part)))], int64(offset)+int64(len(*part)))
		if err != nil {
			return err
		}
		*part = append(*part, page[:n]...)
	}
	return nil
}

// ReadSections reads the Header and the Sections.
func (s *Symbols) ReadSections(read Reader) error {
	if err := read.fill(&s.Header, 0, headerSize); err != nil {
		return err
	}
	if !bytes.HasPrefix(s.Header, []byte(elf.ELFMAG)) {
		return abi.ENOEXEC
	}
	var header elf.Header64
	_, _ = binary.Decode(s.Header, le, &header)
	return read.fill(&s.Sections, header.Shoff, uint64(header.Shnum)*sectionSize)
}

// ReadTable reads all but the Names.
func (s *Symbols) ReadTable(read Reader) error {
	if err := s.ReadSections(read); err != nil {
		return err
	}
	table, _ := s.tables()
	return read.fill(&s.Table, table.Off, table.Size)
}

// ReadAll reads all.
func (s *Symbols) ReadAll(read Reader) error {
	if err := s.ReadTable(read); err != nil {
		return err
	}
	_, names := s.tables()
	return read.fill(&s.Names, names.Off, names.Size)
}

// ReadName reads the start of one name, for a caller that has no use for the others.
func (s *Symbols) ReadName(read Reader, f Function, longest uint64) (string, error) {
	var text []byte
	_, names := s.tables()
	err := read.fill(&text, names.Off+uint64(f.Name), min(longest, names.Size-min(names.Size, uint64(f.Name))))
	text, _, _ = bytes.Cut(text, []byte{0})
	return string(text), err
}

// LongestName is where a name is cut. Every symbol may have the same one, as long as the whole table.
const LongestName = 4096

// Name returns a part of the Names.
func (s *Symbols) Name(f Function) []byte {
	text := s.Names[min(int(f.Name), len(s.Names)):]
	text, _, _ = bytes.Cut(text[:min(len(text), LongestName)], []byte{0})
	return text
}

// At finds the first symbol in the Table, of code or of data, that holds an address as the file was linked. It returns that
// with its address in place of its Offset.
func (s *Symbols) At(addr uint64) (_ Function, found bool) {
	for raw := s.Table; len(raw) >= symbolSize; raw = raw[symbolSize:] {
		if start, size := le.Uint64(raw[8:]), le.Uint64(raw[16:]); addr-start < size && elf.ST_TYPE(raw[4]) != elf.STT_TLS {
			return Function{Offset: start, Size: size, Name: le.Uint32(raw)}, true
		}
	}
	return Function{}, false
}

func (s *Symbols) sections() []elf.Section64 {
	sections := make([]elf.Section64, len(s.Sections)/sectionSize)
	_, _ = binary.Decode(s.Sections, le, sections)
	return sections
}

// tables finds the full table of symbols, or else that of the dynamic linker, and its names.
func (s *Symbols) tables() (table, names elf.Section64) {
	sections := s.sections()
	for _, section := range sections {
		if kind := elf.SectionType(section.Type); kind == elf.SHT_SYMTAB || kind == elf.SHT_DYNSYM && table.Size == 0 {
			table = section
		}
	}
	if int(table.Link) < len(sections) {
		names = sections[table.Link]
	}
	return table, names
}

// Functions lists those in the Table.
func (s *Symbols) Functions() iter.Seq[Function] {
	return func(yield func(Function) bool) {
		sections, source := s.sections(), uint32(0)
		for raw := s.Table; len(raw) >= symbolSize; raw = raw[symbolSize:] {
			index, start, size := int(le.Uint16(raw[6:])), le.Uint64(raw[8:]), le.Uint64(raw[16:])
			if elf.ST_TYPE(raw[4]) == elf.STT_FILE {
				source = le.Uint32(raw)
			} else if elf.ST_BIND(raw[4]) != elf.STB_LOCAL { // the local symbols come first
				source = 0
			}
			if elf.ST_TYPE(raw[4]) != elf.STT_FUNC || index == 0 || index >= len(sections) || size == 0 {
				continue
			}
			if !yield(Function{start - sections[index].Addr + sections[index].Off, size, le.Uint32(raw), source}) {
				return
			}
		}
	}
}
