package vm

import "rookery/internal/riscv"

// hugePages is the length of what Linux would give one huge page.
const hugePages = riscv.BlockSize / PageSize

// growHuge goes before a store that faulted at addr. If that is the first in a huge page's worth of an anonymous mapping, and
// the guest has filled the one beside, all of it gets frames. The core can then have the host back and show it as one page.
func (x *Accessor) growHuge(addr uint64) {
	a, start := x.Space.arenaAt(addr), addr&^(riscv.BlockSize-1)
	if a == nil || a.pages.frames < hugePages {
		return
	}
	if m := a.soleMapping(start, start+riscv.BlockSize); m == nil || !m.written || m.Prot&riscv.Write == 0 || m.Marks&Sparse != 0 {
		return
	}
	here := spanOf(start, start+riscv.BlockSize)
	if !a.pages.untouched(here) || !a.pages.besideUsed(here) {
		return
	}
	x.Space.View().Expect(start)
	for index := here.First; index < here.End; index++ {
		a.pages.own(index, nil)
		a.pages.pages.at(index).set(pageSpare)
	}
	x.Filled, x.Faults = x.Filled+hugePages, x.Faults+hugePages
	x.task.Node.Charge(riscv.BlockSize)
}

// untouched reports whether all the pages of s are empty, and this kernel's alone.
func (o *Object) untouched(s span) bool {
	for range o.pages.each(s) {
		return false
	}
	return o.atHome()
}

// besideUsed reports whether the guest has filled as many pages just before s, or just after.
func (o *Object) besideUsed(s span) bool {
	length := s.End - s.First
	return s.First >= length && o.isUsed(span{s.First - length, s.First}) || o.isUsed(span{s.End, s.End + length})
}

// isUsed goes by what the pages hold. Their frames prove nothing, since they may have been given ahead:
// a program that touched one page in each range would go on getting all. Nor do samples, which some stride would hit.
func (o *Object) isUsed(s span) bool {
	blank, mostBlank := 0, s.length()/4
	for index := s.First; index < s.End && blank <= mostBlank; index++ {
		if !o.pages.get(index).holdsData() {
			blank++
		}
	}
	return blank <= mostBlank
}

const leastLaidOut = 2 * hugePages

// layOut gives the frames of a large arena that is being loaded the places that they would have grown into. Small pages in any
// order take several times as long to get from the host and to show, and the replay that follows runs slower on them.
func (o *Object) layOut() {
	if o.frames < leastLaidOut {
		return
	}
	view, judged := o.space.View(), uint64(0)
	for index, p := range o.pages.each(everything) {
		if p.frame == nil || p.frame.core.Bytes != nil {
			continue
		}
		if index >= judged {
			first := index / hugePages * hugePages
			if judged = first + hugePages; o.mostlyFramed(span{first, judged}) {
				view.Expect(first << pageShift)
			}
		}
		view.Alloc(&p.frame.core, index<<pageShift, false)
	}
}

func (o *Object) mostlyFramed(s span) bool {
	framed := uint64(0)
	for _, p := range o.pages.each(s) {
		if p.frame != nil {
			framed++
		}
	}
	return framed > (s.End-s.First)/4*3
}
