package vm

import (
	"rookery/internal/riscv"
	"rookery/internal/tuning"
)

// A heap that grows takes a fault for each page, and if the core has a window the host takes one too. So a fault that ends a run of
// written pages brings the next few with it. A file gets none: only the fault tells a page that was stored to from a hole.
const (
	leastFrames  = 128 // that the arena must have: a small process is better left small
	aheadPerPage = 4
	mostAhead    = 32
	// A hash table fills in no order, and a stack backwards. So once an aligned range of mostAhead pages has
	// so many that are written, or lies beside one that is full, it gets all the rest.
	leastAround = 6
	// mostExtension is the longest step of a heap that is taken to be for one allocation, and about to be written.
	mostExtension = 8
	// A large program will not stay small. Until an arena of its has largeStart frames, each fault brings a whole range.
	largeStart = 4096
)

// noteSize is told of each new mapping.
func (s *Space) noteSize(m *Mapping) {
	if m.End-m.Start >= riscv.HugeText && !s.large && m.isCode() && s.memory.node.Switches.Use(tuning.LargePrograms) {
		s.large = true
		s.tellViewOfSize()
	}
}

func (s *Space) tellViewOfSize() {
	if s.large && s.view != nil {
		s.view.SetLarge()
	}
}

// growAhead follows a store that faulted at addr. It gives frames only to empty pages that this kernel
// owns, so it needs no message.
func (x *Accessor) growAhead(addr uint64) {
	a := x.Space.arenaAt(addr)
	switch m := a.find(addr); {
	case m.Marks&Sparse != 0:
		x.Filled++
	case m.written && m.Source == nil:
		before := a.pages.frames
		a.pages.growAround(addr>>pageShift, spanOf(m.Start, m.End))
		ahead := uint64(a.pages.frames - before)
		x.Filled, x.Faults = x.Filled+ahead+1, x.Faults+ahead
	}
}

func (p page) holdsData() bool { return p.frame != nil && *p.frame.page() != zeros }

func (o *Object) growAround(index uint64, bounds span) {
	starting := o.space.large && o.frames < largeStart
	if o.frames < leastFrames && !starting {
		return
	}
	ahead := uint64(0)
	for behind := index; ahead < mostAhead && behind > bounds.First && o.pages.get(behind-1).frame != nil; behind-- {
		ahead += aheadPerPage
	}
	first := index &^ (mostAhead - 1)
	around := span{max(first, bounds.First), min(first+mostAhead, bounds.End)}
	if !starting && !o.isFilling(around) && !o.besideUsed(span{first, first + mostAhead}) {
		around = span{max(index+1, around.First), min(index+1+ahead, around.End)}
	}
	spare := starting || o.hasData(span{first - min(first, mostAhead), first + 2*mostAhead}) // a range that is being filled with zeros is in use all the same
	for index = around.First; index < around.End; index++ {
		if p := o.pages.get(index); p.frame == nil && p.line == nil && o.modeOf(p) == owned {
			o.own(index, nil)
			o.pages.at(index).setTo(pageSpare, spare)
			o.memory.node.Charge(PageSize)
		}
	}
}

func (o *Object) hasData(s span) bool {
	for _, p := range o.pages.each(s) {
		if p.holdsData() {
			return true
		}
	}
	return false
}

// dropSpares takes back the frames that were given ahead and are still blank, so that nothing is killed for pages that it never touched.
func (a *arena) dropSpares() {
	o := a.pages
	for index, p := range o.pages.each(everything) {
		if !p.is(pageSpare) {
			continue
		}
		p.clear(pageSpare)
		if m := a.find(index << pageShift); m != nil && m.Source == nil && p.line == nil && o.modeOf(*p) == owned && !p.holdsData() {
			o.flush(span{index, index + 1})
			o.setFrame(p, nil)
		}
	}
}

// isFilling reports whether so many pages of s have been written that the rest probably will be. Some two must be neighbours,
// as no stores at a stride are.
func (o *Object) isFilling(s span) bool {
	written, neighbours, next := 0, false, s.End
	for index, p := range o.pages.each(s) {
		if p.frame != nil {
			written, neighbours, next = written+1, neighbours || index == next, index+1
		}
	}
	return written >= leastAround && neighbours
}

// Extend follows an mprotect that has made [start, end) writable. If that is a small step of a heap that is in use, its pages get frames
// at once: the allocator is about to write there.
func (x *Accessor) Extend(start, end uint64) {
	a, pages := x.Space.arenaAt(start), spanOf(start, end)
	if a == nil || a.pages.frames < leastFrames || pages.length() > mostExtension {
		return
	}
	o, m := a.pages, a.find(start)
	if m == nil || m.Start == start || m.End != end || m.Source != nil || m.Prot != readWrite || !m.written || m.Marks&Sparse != 0 ||
		!o.pages.get(pages.First-1).holdsData() {
		return
	}
	for index := pages.First; index < pages.End; index++ {
		if p := o.pages.get(index); p.frame != nil || p.line != nil || o.modeOf(p) != owned {
			return
		}
		o.own(index, nil)
		o.memory.node.Charge(PageSize)
		x.Filled++
		x.Faults++
	}
	x.Space.View().Extended(start, end)
}
