package gdb

import (
	"fmt"
	"slices"
	"strings"

	"rookery/internal/riscv"
)

// A thread halts before the access, as gdb expects of RISC-V. gdb then takes the watchpoint away for one step.

// These are by the type in a Z packet. 0 is a breakpoint, and 1, one in hardware, is not served.
var (
	watchedAccess = map[string]riscv.Access{"2": riscv.Write, "3": riscv.Read, "4": riscv.Read | riscv.Write}
	watchNames    = map[riscv.Access]string{riscv.Write: "watch", riscv.Read: "rwatch", riscv.Read | riscv.Write: "awatch"}
)

// changeWatchpoint answers "type,address,length".
func (s *stub) changeWatchpoint(request string, insert bool) string {
	kind, rest, _ := strings.Cut(request, ",")
	addr, size, _ := strings.Cut(rest, ",")
	w := riscv.Watchpoint{Addr: number(addr), Size: number(size), Access: watchedAccess[kind]}
	switch {
	case w.Access == 0:
		return ""
	case w.Addr+w.Size <= w.Addr:
		return failure
	}
	s.watchpoints = slices.DeleteFunc(s.watchpoints, func(old riscv.Watchpoint) bool { return old == w })
	if insert {
		s.watchpoints = append(s.watchpoints, w)
	}
	return "OK"
}

// watched is the part of a stop's reply that names the watchpoint, if it was for one.
func (s *stub) watched() string {
	for _, w := range s.watchpoints {
		if addr := s.halted.Watched; addr != nil && *addr-w.Addr < w.Size {
			return fmt.Sprintf("%s:%x;", watchNames[w.Access], *addr)
		}
	}
	return ""
}
