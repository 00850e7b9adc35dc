package insight

import (
	"bytes"
	"debug/elf"
	"fmt"

	"rookery/internal/kernel/proc"
)

// symbolAt names an address of a program, or returns "". Shared libraries, heaps and stacks have no names.
func symbolAt(program []byte, addr uint64) (name string) {
	defer func() { _ = recover() }() // debug/elf is not meant for the files of a hostile guest
	f, err := elf.NewFile(bytes.NewReader(program))
	if err != nil {
		return ""
	}
	if f.Type == elf.ET_DYN {
		addr -= proc.MovableBase
	}
	static, _ := f.Symbols()
	dynamic, _ := f.DynamicSymbols()
	for _, s := range append(static, dynamic...) {
		switch {
		case addr < s.Value || addr >= s.Value+s.Size || elf.ST_TYPE(s.Info) == elf.STT_TLS:
		case addr == s.Value:
			return s.Name
		default:
			return fmt.Sprintf("%s+%#x", s.Name, addr-s.Value)
		}
	}
	return ""
}
