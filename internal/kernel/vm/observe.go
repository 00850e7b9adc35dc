package vm

import "rookery/internal/storage/image"

// This file answers questions about the memory of an observed job. It only looks.

// A Region is one mapping, as this kernel knows it.
type Region struct {
	Start, End, Offset uint64
	// Source is nil for anonymous private memory.
	Source *Source
	// Immutable says that its bytes are those of a file that never changes.
	Immutable bool
	// Shared says that other processes may store to its pages.
	Shared bool
}

// RegionAt returns the region that holds an address. If there is none, it returns that page as an anonymous one.
func (s *Space) RegionAt(addr uint64) Region {
	if a := s.arenaAt(addr); a != nil {
		if m := a.find(addr); m != nil {
			immutable := !m.written && m.Source != nil && m.Source.Object == (ObjectID{}) && m.Source.Content != (image.Hash{})
			return Region{m.Start, m.End, m.Offset, m.Source, immutable, m.sharesObject()}
		}
	}
	return Region{Start: RoundDown(addr), End: RoundDown(addr) + PageSize}
}

func (m *Mapping) sharesObject() bool {
	return m.Shared && m.Source != nil && m.Source.Object != (ObjectID{})
}
