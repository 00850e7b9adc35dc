package gdb

import (
	"encoding/binary"
	"slices"

	"rookery/internal/kernel/debug"
	"rookery/internal/riscv"
)

// gdb could write breakpoints into memory itself, but then nobody else would know what they cover: not a child of fork, and
// not the process once gdb has been killed.
//
// Invariant: the kernel has been told of a breakpoint before it is written. gdb's reads and writes see what is beneath it.

type breakpoints struct {
	// told is the kernel's list. It keeps those that were lately removed, which a fork in progress may have copied.
	told    []riscv.Cover
	planted []riscv.Cover
}

const (
	mostBreakpoints = 1 << 14
	mostRemoved     = 256
)

// changeBreakpoint answers a Z0 or a z0.
func (s *stub) changeBreakpoint(addr uint64, insert bool) string {
	i := slices.IndexFunc(s.planted, func(c riscv.Cover) bool { return c.Addr == addr })
	switch {
	case insert && i < 0:
		return s.plant(addr)
	case !insert && i >= 0:
		cover := s.planted[i]
		s.planted = slices.Delete(s.planted, i, i+1)
		return s.uncover(cover)
	}
	return "OK"
}

func (s *stub) uncover(cover riscv.Cover) string {
	// A library that has been unloaded may have made way for something else.
	if now, ok := s.halfwordAt(cover.Addr); ok && now == riscv.CompressedBreak {
		return s.writeHalfword(cover.Addr, cover.Original)
	}
	return "OK"
}

// removeLapsed takes out the breakpoints that a lost gdb has left in the process. This one must not stop at them, take one
// for the program's own instruction, or make the kernel forget them.
func (s *stub) removeLapsed() {
	s.told = s.ask(debug.Request{Op: debug.ListCovers}).Covers
	for _, cover := range s.told {
		s.uncover(cover)
	}
}

func (s *stub) plant(addr uint64) string {
	original, ok := s.halfwordAt(addr)
	cover := riscv.Cover{Addr: addr, Original: original}
	if !ok || len(s.planted) == mostBreakpoints || !s.tell(cover) {
		return failure
	}
	answer := s.writeHalfword(addr, riscv.CompressedBreak)
	if answer != failure {
		s.planted = append(s.planted, cover)
	}
	return answer
}

// tell adds a cover to the kernel's list. One that hides a c.ebreak of the program's own is left out, since that must still trap.
func (s *stub) tell(cover riscv.Cover) bool {
	if slices.Contains(s.told, cover) {
		return true
	}
	surplus := len(s.told) - len(s.planted) - mostRemoved
	list := slices.DeleteFunc(slices.Clone(s.told), func(old riscv.Cover) bool {
		if surplus > 0 && !slices.Contains(s.planted, old) {
			surplus--
			return true
		}
		return old.Addr == cover.Addr
	})
	if cover.Original != riscv.CompressedBreak {
		list = append(list, cover)
	}
	if s.ask(debug.Request{Op: debug.SetCovers, Covers: list}).Failed {
		return false
	}
	s.told = list
	return true
}

func (s *stub) halfwordAt(addr uint64) (uint16, bool) {
	a := s.ask(debug.Request{Op: debug.ReadMemory, Addr: addr, Size: 2})
	if a.Failed || addr%2 != 0 || len(a.Data) != 2 {
		return 0, false
	}
	return binary.LittleEndian.Uint16(a.Data), true
}

func (s *stub) writeHalfword(addr uint64, value uint16) string {
	return done(s.ask(debug.Request{Op: debug.WriteMemory, Addr: addr, Data: binary.LittleEndian.AppendUint16(nil, value)}))
}

func (s *stub) readMemory(addr, size uint64) debug.Answer {
	a := s.ask(debug.Request{Op: debug.ReadMemory, Addr: addr, Size: size})
	for _, cover := range s.planted {
		for i := range uint64(2) {
			if at := cover.Addr + i - addr; at < uint64(len(a.Data)) {
				a.Data[at] = byte(cover.Original >> (8 * i))
			}
		}
	}
	return a
}

// writeBeneath takes the bytes that fall on breakpoints out of data, which is about to be written, and puts the breakpoints' in.
func (s *stub) writeBeneath(addr uint64, data []byte) bool {
	for n, cover := range s.planted {
		for i := range uint64(2) {
			if at, shift := cover.Addr+i-addr, 8*i; at < uint64(len(data)) {
				cover.Original = cover.Original&^(0xff<<shift) | uint16(data[at])<<shift
				data[at] = byte(uint16(riscv.CompressedBreak) >> shift)
			}
		}
		if cover != s.planted[n] && !s.tell(cover) {
			return false
		}
		s.planted[n] = cover
	}
	return true
}
