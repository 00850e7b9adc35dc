package vm

import (
	"slices"

	"rookery/internal/riscv"
)

// This is a plain model of memory, for TestEverythingAtOnce. It knows of calls and their answers, and looks
// into no kernel. Every store is of a value that has never been stored before.

// A cell is the memory behind a page. It has one value, unless a store may or may not have been to it.
type cell struct {
	values []uint32
	ofFile bool
}

func newCell(ofFile bool) *cell { return &cell{[]uint32{0}, ofFile} }

// A view is what an address shows. It has no cell if nothing is mapped.
type view struct {
	cell *cell
	prot riscv.Access
}

func (v view) allows(access riscv.Access) bool { return v.cell != nil && v.prot&access != 0 }

// A slot is a page's address. While a change of it is in progress, it shows either now or next.
type slot struct {
	addr      uint64
	now, next view
	changing  bool
}

func (s *slot) views() []view {
	if s.changing {
		return []view{s.now, s.next}
	}
	return []view{s.now}
}

func (s *slot) mayRefuse(access riscv.Access) bool {
	return slices.ContainsFunc(s.views(), func(v view) bool { return !v.allows(access) })
}

// use reports whether an access may have found this value. If stored is not 0, it has left that.
func (s *slot) use(access riscv.Access, found, stored uint32) bool {
	var cells []*cell
	for _, v := range s.views() {
		if v.allows(access) && slices.Contains(v.cell.values, found) && !slices.Contains(cells, v.cell) {
			cells = append(cells, v.cell)
		}
	}
	for _, c := range cells {
		if stored != 0 && len(cells) == 1 {
			c.values = []uint32{stored}
		} else if stored != 0 {
			c.values = append(c.values, stored)
		}
	}
	return len(cells) > 0
}

// A past is all that a slot may have shown since a fork began.
type past struct {
	values     map[uint32]bool
	unreadable bool
	ofFile     bool
}

func (p *past) note(s *slot) {
	p.unreadable = p.unreadable || s.mayRefuse(riscv.Read)
	for _, v := range s.views() {
		if v.cell != nil {
			p.ofFile = p.ofFile || v.cell.ofFile
			for _, value := range v.cell.values {
				p.values[value] = true
			}
		}
	}
}
