package insight

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"runtime"
	"strings"
	"testing"

	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
	"rookery/internal/storage/image"
)

const functionsAt = 0x10000

// oddProgram has so many functions of four bytes, with names that are the tails of one long one.
func oddProgram(functions, nameLength int) []byte {
	const sectionsAt, tableAt = 64 + 56, 64 + 56 + 3*64
	namesAt := uint64(tableAt + 24*functions)
	parts := []any{
		elf.Header64{
			Ident: [16]byte{0x7f, 'E', 'L', 'F', 2, 1, 1}, Type: uint16(elf.ET_EXEC), Version: 1,
			Phoff: 64, Phentsize: 56, Phnum: 1, Shoff: sectionsAt, Shentsize: 64, Shnum: 3,
		},
		elf.Prog64{Type: uint32(elf.PT_LOAD), Memsz: 1 << 30},
		[]elf.Section64{{}, {Type: uint32(elf.SHT_STRTAB), Off: namesAt, Addr: namesAt, Size: uint64(nameLength + 1)},
			{Type: uint32(elf.SHT_SYMTAB), Off: tableAt, Size: uint64(24 * functions), Link: 1}},
	}
	for i := range functions {
		parts = append(parts, elf.Sym64{Name: uint32(i), Info: byte(elf.STT_FUNC), Shndx: 1, Value: uint64(functionsAt + 4*i), Size: 4})
	}
	var file []byte
	for _, part := range parts {
		file, _ = binary.Append(file, binary.LittleEndian, part)
	}
	return append(file, strings.Repeat("f", nameLength)+"\x00"...)
}

func allocatedBy(do func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	do()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestAnAddressIsNamedCheaplyAmongLongNames(t *testing.T) {
	file, said := oddProgram(200, 1<<20), ""
	used := allocatedBy(func() {
		said = Describe(functionsAt+6, []MappedFile{{Path: "odd"}}, func(string) debug.Reader { return bytes.NewReader(file).ReadAt })
	})
	if !strings.HasSuffix(said, "fff+0x2") || used > 10<<20 {
		t.Errorf("it took %d bytes to say %.40q", used, said)
	}
}

func TestAProfileHoldsLittleOfLongNames(t *testing.T) {
	file := oddProgram(200, 1<<20)
	p, batch := NewProfile(func(image.Hash) debug.Reader { return bytes.NewReader(file).ReadAt }), event.Batch{Places: []event.Place{{Content: image.Hash{1}}}}
	for i := range uint64(200) {
		batch.Counts = append(batch.Counts, event.Count{Offset: functionsAt + 4*i, Starts: 1, Times: 1})
	}
	if used := allocatedBy(func() { p.Add(batch) }); used > 20<<20 {
		t.Errorf("it took %d bytes", used)
	}
	for at := range p.sites {
		if !strings.HasPrefix(at.symbol, "fff") {
			t.Errorf("a count is in %q", at.symbol)
		}
	}
}
