package insight

import (
	"debug/elf"
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/ianlancetaylor/demangle"

	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/storage/image"
)

// A MappedFile is a mapping of a file's beginning. A Start of zero stands for where exec puts a program.
type MappedFile struct {
	Path        string
	Start, Size uint64
}

// Describe says what is at an address of a process: a symbol of its program or of a library, a place in
// a file, or else the kind of memory. read returns a reader of a file, or nil.
func Describe(addr uint64, files []MappedFile, read func(path string) debug.Reader) string {
	for _, f := range slices.Backward(files) { // a later mapping may cover an earlier
		if addr < f.Start {
			continue
		}
		name := path.Base(f.Path)
		switch symbol, offset, inside := symbolAt(read(f.Path), f.Start, addr); {
		case symbol != "" && (f.Start == 0 || f == files[0]):
			return symbol
		case symbol != "":
			return fmt.Sprintf("%s (%s)", symbol, name)
		case inside:
			return fmt.Sprintf("%s+%#x", name, offset)
		case addr-f.Start < f.Size:
			return fmt.Sprintf("%s+%#x", name, addr-f.Start)
		}
	}
	if usualStack := uint64(8 << 20); addr < vm.StackTop && addr >= vm.StackTop-usualStack {
		return "[stack]"
	}
	if len(files) > 0 && files[0].Start == 0 && read(files[0].Path) == nil {
		return "[unknown: the program cannot be read]"
	}
	return "[heap or anonymous]"
}

// neighbours names the other variables among some addresses of a page, which share it with the one that is first.
func neighbours(first string, addresses []uint64, files []MappedFile, read func(path string) debug.Reader) (names []string) {
	const most = 3
	variable := func(name string) string {
		name, _, _ = strings.Cut(name, "+0x")
		return name
	}
	for _, addr := range addresses[:min(len(addresses), mostNeighbours)] {
		if name := variable(Describe(addr, files, read)); name != variable(first) && !slices.Contains(names, name) && len(names) < most {
			names = append(names, name)
		}
	}
	return names
}

// mostNeighbours bounds the addresses of one page that are looked up.
const mostNeighbours = 8

// symbolAt reports whether an address lies in an ELF file that is loaded at start, and where. The file may be hostile, or huge.
func symbolAt(read debug.Reader, start, addr uint64) (symbol string, offset uint64, inside bool) {
	movable, segments := loadedSegments(read)
	if len(segments) == 0 {
		return "", 0, false
	}
	if offset = addr; movable {
		offset -= biasOf(segments, start)
	}
	if !slices.ContainsFunc(segments, func(s elf.Prog64) bool { return offset-s.Vaddr < s.Memsz }) {
		return "", 0, false
	}
	var symbols debug.Symbols
	if symbols.ReadTable(read) != nil {
		return "", offset, true
	}
	if s, found := symbols.At(offset); found {
		symbol, _ = symbols.ReadName(read, s, debug.LongestName)
		if symbol = demangle.Filter(symbol, demangle.NoParams, boundedName); symbol != "" && offset != s.Offset {
			symbol = fmt.Sprintf("%s+%#x", symbol, offset-s.Offset)
		}
	}
	return symbol, offset, true
}

// biasOf is how far a file has been moved from where it was linked.
func biasOf(segments []elf.Prog64, start uint64) uint64 {
	first, align := segments[0].Vaddr&^(image.PageSize-1), uint64(image.PageSize)
	if start != 0 {
		return start - first
	}
	for _, s := range segments {
		if s.Align&(s.Align-1) == 0 {
			align = max(align, s.Align)
		}
	}
	return (proc.MovableBase - first + align - 1) &^ (align - 1)
}

// loadedSegments returns none for a file that is missing, or is no ELF file.
func loadedSegments(read debug.Reader) (movable bool, segments []elf.Prog64) {
	decode := func(offset uint64, into any) bool {
		raw := make([]byte, binary.Size(into))
		if n, _ := read(raw, int64(offset)); n < len(raw) {
			return false
		}
		_, err := binary.Decode(raw, binary.LittleEndian, into)
		return err == nil
	}
	const mostSegments = 128
	var header elf.Header64
	if read == nil || !decode(0, &header) || string(header.Ident[:len(elf.ELFMAG)]) != elf.ELFMAG {
		return false, nil
	}
	if segments = make([]elf.Prog64, min(header.Phnum, mostSegments)); !decode(header.Phoff, segments) {
		return false, nil
	}
	return elf.Type(header.Type) == elf.ET_DYN, slices.DeleteFunc(segments, func(s elf.Prog64) bool { return elf.ProgType(s.Type) != elf.PT_LOAD })
}

func listed(first string, others []string) string {
	return strings.Join(append([]string{first}, others...), ", ")
}
