package vm

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// Marks are what mmap, mlock and madvise have said of a mapping.
//
// No access depends on them, and only the arena's home goes by them. So they change with no recall, and those of
// a granted copy are at most a hint.
type Marks uint8

// The marks.
const (
	Locked     Marks = 1 << iota // pages never leave memory anyway, but some calls refuse a locked range
	DontFork                     // a child does not have it
	GrowsDown                    // a fault just below it makes it longer
	WipeOnFork                   // a child has it empty
	OnFault                      // it is Locked only as its pages are touched
	Sparse                       // no page gets a frame ahead of its own first store
	DontDump                     // a core file does not have it
)

// Terms are the details of a Change that few calls need.
type Terms struct {
	// Clear are the marks that Mark takes off. It puts on those of the Change's Mapping.
	Clear Marks
	// IfLocked, if it is not 0, is the error for a range with a locked part.
	IfLocked abi.Errno
	// Anonymous makes it EINVAL if a part of the range is shared, or shows a file.
	Anonymous bool
	// Vacant makes it EEXIST if any part of the range is mapped.
	Vacant bool
	// PastHoles has all that is mapped changed, before a hole makes it ENOMEM.
	PastHoles bool

	overHoles bool // they are no error
}

func (m *Mapping) anonymous() bool { return m.Source == nil || m.Source.Zeros() }

// populated reports whether all of its pages count as being in memory.
func (m *Mapping) populated() bool { return m.Marks&(Locked|OnFault) == Locked }

// MarksAt returns those of the mapping at an address. It may return ErrWait.
func (s *Space) MarksAt(t *node.Task, addr uint64) (Marks, error) {
	_, m, err := s.mapping(t, addr, 0)
	if err != nil {
		return 0, err
	}
	return m.Marks, nil
}

func (terms Terms) check(m *Mapping) error {
	switch {
	case terms.IfLocked != 0 && m.Marks&Locked != 0:
		return terms.IfLocked
	case terms.Vacant:
		return abi.EEXIST
	case terms.Anonymous && !m.anonymous():
		return abi.EINVAL
	}
	return nil
}

func (a *arena) mark(start, end uint64, set, clear Marks) {
	first, last := a.isolate(start, end)
	for _, m := range a.mappings[first:last] {
		m.Marks = m.Marks&^clear | set
	}
	a.join(last)
	a.join(first)
}

// MarkAll changes the marks of every mapping, at the root. It may return ErrWait.
func (s *Space) MarkAll(t *node.Task, round *node.Round, set, clear Marks) error {
	if round.Len() == 0 {
		for _, a := range s.arenas {
			all := &Mapping{Start: a.number << arenaShift, End: a.end(), Marks: set}
			round.Ask(t, a.home(), &edit{Arena: a.pages.id, Action: Mark, Terms: Terms{Clear: clear, overHoles: true}, travelling: travelling{Mapping: all}})
		}
	}
	return round.Wait()
}

// heedMarks makes a whole copy of a space into what a child has of it.
func (s *Space) heedMarks() {
	for _, a := range s.arenas {
		for i, m := range slices.Backward(a.mappings) {
			if m.Marks&(DontFork|WipeOnFork) != 0 {
				a.pages.drop(spanOf(m.Start, m.End))
			}
			if m.Marks &^= Locked | OnFault; m.Marks&DontFork != 0 {
				a.countCode(m, -1)
				m.release(a.node(), nil)
				a.mappings, a.last, a.packed = slices.Delete(a.mappings, i, i+1), nil, 0
			}
		}
	}
}

// Populate is Fault, for a store if the mapping is private and allows that, and otherwise for a load.
func (x *Accessor) Populate(addr uint64) error {
	_, m, err := x.Space.mapping(x.task, addr, 0)
	if err != nil {
		return err
	} else if m.Prot&riscv.Write != 0 && !m.Shared {
		return x.Fault(addr, riscv.Write)
	}
	return x.Fault(addr, riscv.Read)
}
