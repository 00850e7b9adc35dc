package gdb

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/debug"
)

// glibc keeps a library's index among the blocks of thread-local storage in a private part of its struct link_map. It has a
// symbol that tells debuggers where: three words, of which the last is the offset.
const indexSymbol = "_thread_db_link_map_l_tls_modid"

// symbol answers a qSymbol, with which gdb offers to look one up after each new library.
func (s *stub) symbol(offer string) string {
	if offer == ":" {
		return fmt.Sprintf("qSymbol:%x", indexSymbol)
	}
	if addr, _, _ := strings.Cut(offer, ":"); addr != "" {
		if a := s.readMemory(number(addr)+8, 4); len(a.Data) == 4 {
			s.indexOffset = uint64(binary.LittleEndian.Uint32(a.Data))
		}
	}
	return "OK"
}

// threadLocal answers a qGetTLSAddr, which has a thread, an offset, and the link_map of the library if the program is dynamic.
func (s *stub) threadLocal(request string) string {
	const entrySize, previous, unallocated = 16, 32, math.MaxUint64
	thread, rest, _ := strings.Cut(request, ",")
	offset, library, _ := strings.Cut(rest, ",")
	pid, tid := parseThread(thread)
	registers := s.ask(debug.Request{Op: debug.ReadRegisters, PID: pid, TID: tid})
	if registers.Failed {
		return failure
	}
	word := func(addr uint64) uint64 { // or 0
		var b [8]byte
		copy(b[:], s.ask(debug.Request{Op: debug.ReadMemory, PID: pid, Addr: addr, Size: 8}).Data)
		return binary.LittleEndian.Uint64(b[:])
	}
	block := binary.LittleEndian.Uint64(registers.Data[8*abi.RegTP:]) // the program's own
	if number(library) != 0 && word(number(library)+previous) != 0 {
		table, index := word(block-entrySize), word(number(library)+s.indexOffset)
		if block = word(table + index*entrySize); s.indexOffset == 0 || index == 0 || index > word(table-entrySize) || block == 0 || block == unallocated {
			return failure
		}
	}
	return fmt.Sprintf("%x", block+number(offset))
}
