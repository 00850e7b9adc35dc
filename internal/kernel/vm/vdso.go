package vm

import (
	"encoding/binary"
	"strings"
)

// The vDSO is a shared library of one page that every program has mapped. Its functions are those of Linux's that
// are plain system calls. The clocks are left out, as Linux allows, because only the kernel can read them here:
// a C library that finds no such function makes the call itself, which is quicker than through a stub.

// VDSO returns the source of that page.
func VDSO() *Source { return &Source{builtin: true, Path: "[vdso]"} }

// SigreturnOffset is where in the vDSO signal handlers return to. It is the start of the code.
const SigreturnOffset = 0x800

var vdsoPage = linkVDSO()

// vdsoFunctions begin with rt_sigreturn. Unwinders know a signal frame by its first two instructions.
var vdsoFunctions = []struct {
	name string
	call uint32
}{{"__vdso_rt_sigreturn", 139}, {"__vdso_getcpu", 168}, {"__vdso_flush_icache", 259}}

// The structures of ELF64 that a shared library needs.
type (
	elfHeader struct {
		Ident                                                       [16]byte
		Type, Machine                                               uint16
		Version                                                     uint32
		Entry, SegmentsAt, SectionsAt                               uint64
		Flags                                                       uint32
		Size, SegmentSize, Segments, SectionSize, Sections, NamesIn uint16
	}
	elfSegment struct {
		Type, Flags                                   uint32
		Offset, Addr, Physical, FileSize, Size, Align uint64
	}
	elfSection struct {
		Name, Type                uint32
		Flags, Addr, Offset, Size uint64
		Link, Info                uint32
		Align, EntrySize          uint64
	}
	elfSymbol struct {
		Name        uint32
		Info, Other uint8
		Section     uint16
		Value, Size uint64
	}
	// elfVersion is a Verdef and its one Verdaux.
	elfVersion struct {
		Revision, Flags, Index, Names      uint16
		Hash, NamesAt, Next, Name, NextAux uint32
	}
)

// pack lays out values of fixed size, one after another.
func pack(values ...any) (b []byte) {
	for _, v := range values {
		b, _ = binary.Append(b, binary.LittleEndian, v) // it refuses only types of no fixed size
	}
	return b
}

// linkVDSO builds the page. Addresses in it equal offsets.
func linkVDSO() (page [PageSize]byte) {
	const (
		soname, sonameHash   = "linux-vdso.so.1", 0xdeebfa1
		version, versionHash = "LINUX_4.15", 0xae77f75
		// The indexes of the sections.
		symbolTable, stringTable, dynamicSection, textSection = 2, 3, 6, 7
		// Symbols and versions.
		globalFunction, baseVersion, versionIndex, verdefSize, versionSize, symbolSize = 0x12, 1, 2, 20, 28, 24
		// "li a7, 0", "ecall" and "ret".
		loadA7, ecall, ret, stubSize = 0x893, 0x73, 0x8067, 12
		// Where each part is in the page.
		hashAt, symbolsAt, stringsAt, versionsAt, definitionsAt, dynamicAt, sectionsAt = 0x100, 0x180, 0x280, 0x480, 0x4c0, 0x500, 0xa00
	)
	names := "\x00"
	name := func(s string) uint32 {
		if !strings.Contains(names, "\x00"+s+"\x00") {
			names += s + "\x00"
		}
		return uint32(strings.Index(names, "\x00"+s+"\x00") + 1)
	}

	// The hash table has one bucket, whose chain leads from the last symbol to the first.
	count := uint32(len(vdsoFunctions))
	symbols, versions, hash := []elfSymbol{{}}, []uint16{0}, []uint32{1, count + 1, count, 0}
	var code []uint32
	for i, f := range vdsoFunctions {
		symbols = append(symbols, elfSymbol{name(f.name), globalFunction, 0, textSection, uint64(SigreturnOffset + i*stubSize), stubSize})
		versions, hash = append(versions, versionIndex), append(hash, uint32(i))
		code = append(code, loadA7|f.call<<20, ecall, ret)
	}
	definitions := []elfVersion{
		{1, baseVersion, 1, 1, sonameHash, verdefSize, versionSize, name(soname), 0},
		{1, 0, versionIndex, 1, versionHash, verdefSize, 0, name(version), 0},
	}

	const progbits, strtab, hashType, dynamicType, dynsym, verdef, versym, allocated, executable = 1, 3, 5, 6, 11, 0x6ffffffd, 0x6fffffff, 2, 4
	sections := []elfSection{
		{},
		{Name: name(".hash"), Type: hashType, Addr: hashAt, Link: symbolTable, EntrySize: 4},
		symbolTable: {Name: name(".dynsym"), Type: dynsym, Addr: symbolsAt, Link: stringTable, Info: 1, EntrySize: symbolSize},
		stringTable: {Name: name(".dynstr"), Type: strtab, Addr: stringsAt},
		{Name: name(".gnu.version"), Type: versym, Addr: versionsAt, Link: symbolTable, EntrySize: 2},
		{Name: name(".gnu.version_d"), Type: verdef, Addr: definitionsAt, Link: stringTable, Info: uint32(len(definitions))},
		dynamicSection: {Name: name(".dynamic"), Type: dynamicType, Addr: dynamicAt, Link: stringTable, EntrySize: 16},
		textSection:    {Name: name(".text"), Type: progbits, Addr: SigreturnOffset, Flags: executable},
	}
	const dtHash, dtStrtab, dtSymtab, dtStrsz, dtSyment, dtSoname, dtVersym, dtVerdef, dtVerdefnum = 4, 5, 6, 10, 11, 14, 0x6ffffff0, 0x6ffffffc, 0x6ffffffd
	dynamic := []uint64{
		dtSoname, uint64(name(soname)), dtHash, hashAt, dtStrtab, stringsAt, dtStrsz, uint64(len(names)), dtSymtab, symbolsAt, dtSyment, symbolSize,
		dtVersym, versionsAt, dtVerdef, definitionsAt, dtVerdefnum, uint64(len(definitions)), 0, 0,
	}
	for i, content := range []any{hash, symbols, []byte(names), versions, definitions, dynamic, code} {
		s := &sections[i+1]
		s.Flags, s.Offset, s.Align = s.Flags|allocated, s.Addr, 8
		s.Size = uint64(copy(page[s.Offset:], pack(content)))
	}
	copy(page[sectionsAt:], pack(sections))

	const sharedObject, machineRISCV, compressedDoubleFloat, headerSize, segmentSize, sectionSize = 3, 243, 5, 64, 56, 64
	const load, dynamicSegment, readable, readableCode = 1, 2, 4, 5
	dynamicSize := sections[dynamicSection].Size
	segments := []elfSegment{
		{load, readableCode, 0, 0, 0, sectionsAt, sectionsAt, PageSize},
		{dynamicSegment, readable, dynamicAt, dynamicAt, dynamicAt, dynamicSize, dynamicSize, 8},
	}
	header := elfHeader{
		Ident: [16]byte{0x7f, 'E', 'L', 'F', 2, 1, 1}, Type: sharedObject, Machine: machineRISCV, Version: 1,
		SegmentsAt: headerSize, SectionsAt: sectionsAt, Flags: compressedDoubleFloat, Size: headerSize,
		SegmentSize: segmentSize, Segments: uint16(len(segments)), SectionSize: sectionSize, Sections: uint16(len(sections)), NamesIn: stringTable,
	}
	copy(page[:], pack(header, segments))
	return page
}
