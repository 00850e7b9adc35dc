package insight

import (
	"bytes"
	"cmp"
	"debug/elf"
	"fmt"
	"path"
	"slices"

	"rookery/internal/image"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

// A MappedFile is a mapping of a file's beginning. A Start of zero stands for where exec puts a program.
type MappedFile struct {
	Path        string
	Start, Size uint64
}

// Describe says what is at an address of a process: a symbol of its program or of a library, a place in
// a file, or else the kind of memory. read returns the bytes of a file, or nil.
func Describe(addr uint64, files []MappedFile, read func(path string) []byte) string {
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
	return "[heap or anonymous]"
}

// symbolAt reports whether an address lies in an ELF file that is loaded at start, and where.
func symbolAt(content []byte, start, addr uint64) (symbol string, offset uint64, inside bool) {
	defer func() { _ = recover() }() // debug/elf is not meant for the files of a hostile guest
	f, err := elf.NewFile(bytes.NewReader(content))
	if err != nil {
		return "", 0, false
	}
	segments := slices.DeleteFunc(f.Progs, func(p *elf.Prog) bool { return p.Type != elf.PT_LOAD })
	if offset = addr; f.Type == elf.ET_DYN {
		offset += segments[0].Vaddr&^(image.PageSize-1) - cmp.Or(start, proc.MovableBase)
	}
	if inside = slices.ContainsFunc(segments, func(p *elf.Prog) bool { return offset-p.Vaddr < p.Memsz }); !inside {
		return "", 0, false
	}
	static, _ := f.Symbols()
	dynamic, _ := f.DynamicSymbols()
	for _, s := range append(static, dynamic...) {
		switch {
		case offset-s.Value >= s.Size || elf.ST_TYPE(s.Info) == elf.STT_TLS:
		case offset == s.Value:
			return s.Name, offset, true
		default:
			return fmt.Sprintf("%s+%#x", s.Name, offset-s.Value), offset, true
		}
	}
	return "", offset, true
}
