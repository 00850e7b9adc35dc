package riscvtest

import (
	"debug/elf"
	"encoding/binary"

	"rookery/internal/riscv"
)

// HeadersSize is the room that a program leaves at its start, to be made an Executable. It is entered just after.
const HeadersSize = 256

// Data is a writable segment.
type Data struct {
	At    uint64
	Bytes []byte
}

// Executable returns an ELF file of a program of whole pages, and up to two segments of data.
func Executable(at uint64, program []byte, data ...Data) (file []byte) {
	var segments []elf.Prog64
	add := func(flags elf.ProgFlag, addr uint64, content []byte) {
		size := uint64(len(content))
		segments = append(segments, elf.Prog64{
			Type: uint32(elf.PT_LOAD), Flags: uint32(flags), Off: uint64(len(file)), Vaddr: addr, Filesz: size, Memsz: size, Align: riscv.PageSize,
		})
		file = Program(append(file, content...)).Pages()
	}
	add(elf.PF_R|elf.PF_X, at, program)
	for _, d := range data {
		add(elf.PF_R|elf.PF_W, d.At, d.Bytes)
	}
	header := elf.Header64{
		Type: uint16(elf.ET_EXEC), Machine: uint16(elf.EM_RISCV), Version: 1, Entry: at + HeadersSize,
		Phoff: 64, Ehsize: 64, Phentsize: 56, Phnum: uint16(len(segments)),
	}
	copy(header.Ident[:], elf.ELFMAG+"\x02\x01\x01")
	size, _ := binary.Encode(file, binary.LittleEndian, header)
	_, _ = binary.Encode(file[size:HeadersSize], binary.LittleEndian, segments)
	return file
}
