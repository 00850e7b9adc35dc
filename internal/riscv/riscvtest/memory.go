// Package riscvtest has what the tests of the interpreter and the translator share: an address space,
// an assembler for a few instructions, and sources of random instructions and operands.
package riscvtest

import (
	"crypto/sha256"

	"rookery/internal/riscv"
)

// All allows every kind of access.
const All = riscv.Read | riscv.Write | riscv.Execute

// Everything is all the extensions that have a name.
const Everything = riscv.ZbbOrZbkb - 1

// A Space is an address space, with a view of it.
type Space struct {
	Core  *riscv.Core
	View  *riscv.View
	pages map[uint64]mapping
}

type mapping struct {
	riscv.Page
	allowed riscv.Access
}

// NewSpace returns an empty space.
func NewSpace(core *riscv.Core) *Space {
	s := &Space{Core: core, pages: map[uint64]mapping{}}
	s.View = core.NewView(s)
	return s
}

// Resolve implements riscv.Memory.
func (s *Space) Resolve(addr uint64, access riscv.Access) (riscv.Page, bool) {
	m := s.pages[addr>>riscv.PageShift]
	return m.Page, m.allowed&access != 0
}

// OnlyLoads implements riscv.Memory.
func (s *Space) OnlyLoads(addr uint64) bool {
	return s.pages[addr>>riscv.PageShift].allowed&riscv.Write == 0
}

// Map shows a frame at addr.
func (s *Space) Map(addr uint64, f *riscv.Frame, allowed riscv.Access) {
	s.pages[addr>>riscv.PageShift] = mapping{riscv.Page{Bytes: f.Bytes, Frame: f}, allowed}
	s.View.Flush(addr, addr+riscv.PageSize)
}

// Load copies content to new frames from addr on, and returns them.
func (s *Space) Load(addr uint64, content []byte, allowed riscv.Access) (frames []*riscv.Frame) {
	for at := 0; at < len(content); at += riscv.PageSize {
		f := new(riscv.Frame)
		s.Core.Alloc(f, true)
		copy(f.Bytes[:], content[at:])
		s.Map(addr+uint64(at), f, allowed)
		frames = append(frames, f)
	}
	return frames
}

// MapText shows an immutable file of whole pages at addr.
func (s *Space) MapText(addr uint64, content []byte) *riscv.Text {
	text := &riscv.Text{File: sha256.Sum256(content), Content: content, Start: addr, End: addr + uint64(len(content))}
	for at := 0; at < len(content); at += riscv.PageSize {
		page := riscv.Page{Bytes: (*[riscv.PageSize]byte)(content[at:]), File: content, Text: text}
		s.pages[(addr+uint64(at))>>riscv.PageShift] = mapping{page, riscv.Read | riscv.Execute}
	}
	s.View.Flush(text.Start, text.End)
	return text
}

// LoadProgram is Load for code in a file that can change.
func (s *Space) LoadProgram(addr uint64, content []byte) []*riscv.Frame {
	frames := s.Load(addr, content, 0)
	s.MapProgram(addr, frames)
	return frames
}

// MapProgram shows the frames of such a file at addr.
func (s *Space) MapProgram(addr uint64, frames []*riscv.Frame) {
	all := &riscv.Range{Start: addr, End: addr + uint64(len(frames))*riscv.PageSize}
	for i, f := range frames {
		s.pages[addr>>riscv.PageShift+uint64(i)] = mapping{riscv.Page{Bytes: f.Bytes, Frame: f, Program: all}, riscv.Read | riscv.Execute}
	}
	s.View.Flush(all.Start, all.End)
}
