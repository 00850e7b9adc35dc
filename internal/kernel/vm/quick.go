package vm

import (
	"slices"

	"rookery/internal/riscv"
)

// These are the quick paths (see package kernel) of a Change and of a fault, for private memory that only its home
// has anything of. Each reports false, and has changed nothing, unless the general path would have had nothing to
// recall, refuse or wait for.

// undisputed returns the arena of a range, if this kernel can change it without a word to any other.
func (s *Space) undisputed(start, end uint64) *arena {
	a := s.arenaAt(start)
	if a == nil || end > a.end() || !a.pages.atHome() || a.pages.line.Busy() || len(a.mappings) >= MostMappings {
		return nil
	}
	if a.pages.lines > 0 { // what is on offer has them too
		for index := start >> pageShift; index < end>>pageShift; index++ {
			if a.pages.pages.get(index).line != nil {
				return nil
			}
		}
	}
	return a
}

// isSole reports whether a mapping is anonymous, and no other kernel has a copy of it.
func (m *Mapping) isSole() bool { return m.Source == nil && len(m.holders) == 0 }

// soleMapping returns the mapping that holds all of a range, if it isSole.
func (a *arena) soleMapping(start, end uint64) *Mapping {
	if m := a.find(start); m != nil && end <= m.End && m.isSole() {
		return m
	}
	return nil
}

// edited does what a Change does beside its edit.
func (s *Space) edited(a *arena) {
	s.tour.end()
	a.recountAtTimes()
}

// QuickMap is Place for anonymous private memory, with no hint.
func (s *Space) QuickMap(size uint64, prot riscv.Access, marks Marks) (uint64, bool) {
	start := s.Room(size)
	return start, start != 0 && s.quickInsert(start, size, prot, marks)
}

// QuickFill is Fill for anonymous private memory. It is also Replace, and Place with a hint, since it takes only a range that is free.
func (s *Space) QuickFill(start, size uint64, prot riscv.Access, marks Marks) bool {
	a := s.arenaAt(start)
	return a != nil && start >= Bottom && len(a.within(start, start+size)) == 0 && s.quickInsert(start, size, prot, marks)
}

func (s *Space) quickInsert(start, size uint64, prot riscv.Access, marks Marks) bool {
	a, pages := s.undisputed(start, start+size), spanOf(start, start+size)
	if a == nil || slices.ContainsFunc(a.vacancies.listed, func(v vacancy) bool { return v.pages.overlaps(pages) }) {
		return false
	}
	m := s.memory.spareMapping
	if m == nil {
		m = new(Mapping)
	}
	*m, s.memory.spareMapping, a.newest = Mapping{Start: start, End: start + size, Marks: marks}, nil, m
	m.setProt(prot)
	a.pages.dropUnmapped(pages)
	a.insert(m)
	s.edited(a)
	return true
}

// QuickProtect is Protect.
func (s *Space) QuickProtect(start, end uint64, prot riscv.Access) bool {
	a := s.undisputed(start, end)
	if a == nil || a.soleMapping(start, end) == nil {
		return false
	}
	a.protect(start, end, prot)
	s.edited(a)
	return true
}

// QuickUnmap is Unmap.
func (s *Space) QuickUnmap(start, end uint64) bool {
	a := s.undisputed(start, end)
	if a == nil {
		return false
	}
	mappings := a.within(start, end)
	if len(mappings) == 0 || !a.covers(start, end) || slices.ContainsFunc(mappings, func(m *Mapping) bool { return !m.isSole() }) {
		return false
	}
	if m := mappings[0]; m == a.newest && m.Start == start && m.End == end {
		s.memory.spareMapping, a.newest = m, nil
	}
	a.remove(start, end)
	a.pages.dropUnmapped(spanOf(start, end))
	s.edited(a)
	return true
}

// AtRest reports that the thread holds no page, and has asked for none. An access to a page that is here then needs no account.
func (x *Accessor) AtRest() bool {
	return len(x.pins) == 0 && x.retry.tries == 0 && x.awaited == pageKey{}
}

// QuickStore is Fault for a store to anonymous memory, by an Accessor that is at rest.
func (x *Accessor) QuickStore(addr uint64) bool {
	a := x.Space.arenaAt(addr)
	if a == nil || !a.pages.atHome() {
		return false
	}
	m, index := a.find(addr), addr>>pageShift
	if m == nil || m.Source != nil || !m.written || m.Prot&riscv.Write == 0 {
		return false
	}
	if p := a.pages.pages.get(index); p.line != nil || p.is(pageUnproven) || p.is(pageCentral) {
		return false
	}
	x.growHuge(addr)
	x.countNew(a.pages.pages.get(index))
	a.pages.own(index, nil)
	x.growAhead(addr)
	return true
}

// QuickTarget returns the memory for a call to store to, if it lies in one private page that is ready for that.
func (x *Accessor) QuickTarget(addr, size uint64) (Target, bool) {
	a := x.Space.arenaAt(addr)
	if a == nil || size > PageSize-addr%PageSize {
		return Target{}, false
	}
	m, p := a.find(addr), a.pages.pages.get(addr>>pageShift)
	ready := m != nil && m.written && m.Prot&riscv.Write != 0 && m.right() == nil && !m.copiesFile() && a.pages.ready(p, true)
	return Target{a.pages.memory, p.frame, addr % PageSize}, ready
}

// A Target is a place in a frame, good for one step.
type Target struct {
	memory *Memory
	frame  *frame
	offset uint64
}

// Write is Accessor.Write.
func (t Target) Write(data []byte) {
	t.memory.node.Charge(len(data))
	copy(t.memory.modify(t.frame)[t.offset:], data)
}

// Peek is ReadAt for bytes within one page and within the file, of which no other kernel has anything. They are not copied.
func (o *Object) Peek(offset int64, size int) ([]byte, bool) {
	at := uint64(offset)
	if o.lines > 0 || offset+int64(size) > o.size || at%PageSize+uint64(size) > PageSize {
		return nil, false
	}
	return o.bytes(at >> pageShift)[at%PageSize:][:size], true
}
