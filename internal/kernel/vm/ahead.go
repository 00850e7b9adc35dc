package vm

import "rookery/internal/machine"

// A heap that grows, or a file that is filled through a mapping, takes a fault for each page, and if the core has a window the host takes one too. So
// a fault that ends a run of written pages brings the next few with it.
const (
	leastFrames  = 128 // that the arena or file must have: a small process is better left small
	aheadPerPage = 4
	mostAhead    = 32
	// A hash table fills in no order, and a stack backwards. So once an aligned range of mostAhead pages has
	// so many that are written, or lies beside one that is full, it gets all the rest.
	leastAround = 6
	// mostExtension is the longest step of a heap that is taken to be for one allocation, and about to be written.
	mostExtension = 8
)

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
		x.Filled += uint64(a.pages.frames-before) + 1
	case m.Shared:
		key, bounds := m.sourcePage(addr), m.sourcePages()
		o := x.Space.memory.files.Get(key.Object)
		if o.atHome() {
			bounds = span{max(bounds.First, o.basePages), min(bounds.End, RoundUp(uint64(o.size))>>pageShift)}
		}
		if o.frames < leastFrames || !o.followsData(key.Index) {
			return
		}
		if !m.Source.Transient && (o.memory.disk != machine.DiskHasRoom || !o.memory.hasRoomForFiles(mostAhead*PageSize)) {
			return
		}
		a.touchRuns(o.growAround(key.Index, bounds).moved(m.Offset, m.Start))
	}
}

// followsData reports whether a page beside this one holds anything but zeros. A file that is being filled with zeros gets nothing ahead,
// since those pages could not be told from holes.
func (o *Object) followsData(index uint64) bool {
	return o.pages.get(index-1).holdsData() || o.pages.get(index+1).holdsData()
}

func (p page) holdsData() bool { return p.frame != nil && *p.frame.page() != zeros }

// settleAhead makes a page of a file a hole again, if it was given a frame ahead and nothing has been put there. It comes
// before a count of the holes, and before the page leaves its owner.
func (o *Object) settleAhead(index uint64, p *page) {
	if p.ahead && !p.holdsData() {
		o.flush(span{index, index + 1})
		o.setFrame(p, nil)
		p.dirty = false
	}
	p.ahead = false
}

// growAround returns the pages that it has looked at.
func (o *Object) growAround(index uint64, bounds span) (grown span) {
	if o.frames < leastFrames {
		return span{}
	}
	ahead := uint64(0)
	for behind := index; ahead < mostAhead && behind > bounds.First && o.pages.get(behind-1).frame != nil; behind-- {
		ahead += aheadPerPage
	}
	first, dirty := index&^(mostAhead-1), o.pages.get(index).dirty
	around := span{max(first, bounds.First), min(first+mostAhead, bounds.End)}
	if !o.isFilling(around) && !o.besideUsed(span{first, first + mostAhead}) {
		around = span{max(index+1, around.First), min(index+1+ahead, around.End)}
	}
	for index = around.First; index < around.End; index++ {
		if p := o.pages.get(index); p.frame == nil && p.line == nil && o.modeOf(p) == owned {
			o.own(index, nil)
			p := o.pages.at(index)
			p.dirty, p.ahead = dirty, o.id.isFile() // as dirty as if it were part of one larger page
			o.memory.node.Charge(PageSize)
		} else if dirty && p.frame != nil && o.modeOf(p) == owned {
			o.pages.at(index).dirty = true // a file that was allocated beforehand
		}
	}
	return around.within(bounds)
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
	}
	x.Space.View().Extended(start, end)
}
