package vm

import (
	"slices"

	"rookery/internal/storage/image"
)

// This file answers questions about the memory of an observed job. It only looks.

// A Region is one mapping, as this kernel knows it.
type Region struct {
	Start, End, Offset uint64
	// Source is nil for anonymous private memory.
	Source *Source
	// Immutable says that its bytes are those of a file that never changes.
	Immutable bool
}

// RegionAt returns the region that holds an address. If there is none, it returns that page as an anonymous one.
func (s *Space) RegionAt(addr uint64) Region {
	m := s.known(addr)
	if m == nil {
		return Region{Start: RoundDown(addr), End: RoundDown(addr) + PageSize}
	}
	immutable := !m.written && m.Source != nil && m.Source.Object == (ObjectID{}) && m.Source.Content != (image.Hash{})
	return Region{m.Start, m.End, m.Offset, m.Source, immutable}
}

// SharesObjects reports whether the space has pages that other processes can change, or see it change.
func (s *Space) SharesObjects() bool {
	return s.mapsShared && slices.ContainsFunc(s.arenas, func(a *arena) bool { return slices.ContainsFunc(a.mappings, (*Mapping).sharesObject) })
}

// SharedPage names such a page, by a number for its object and its index there. For any other address the object is zero.
func (s *Space) SharedPage(addr uint64) (object, index uint64) {
	if !s.mapsShared {
		return 0, 0
	}
	m := s.known(addr)
	if m == nil || !m.sharesObject() {
		return 0, 0
	}
	key := m.sourcePage(addr)
	return key.Object.name.Serial<<16 | uint64(key.Object.name.Home), key.Index
}

// known returns the mapping that holds an address, if this kernel has it.
func (s *Space) known(addr uint64) *Mapping {
	if a := s.arenaAt(addr); a != nil {
		return a.find(addr)
	}
	return nil
}

func (m *Mapping) sharesObject() bool {
	return m.Shared && m.Source != nil && m.Source.Object != (ObjectID{})
}
