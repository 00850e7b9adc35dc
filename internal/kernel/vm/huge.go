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
	if m := a.soleMapping(start, start+riscv.BlockSize); m == nil || !m.written || m.Prot&riscv.Write == 0 {
		return
	}
	here := spanOf(start, start+riscv.BlockSize)
	if !a.pages.untouched(here) || !a.pages.besideUsed(here) {
		return
	}
	x.Space.View().Expect(start)
	for index := here.First; index < here.End; index++ {
		a.pages.own(index, nil)
	}
	x.Filled += hugePages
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

// isUsed goes by what a few of the pages hold. Their frames prove nothing, since they may have been given ahead:
// a program that touched one page in each range would go on getting all.
func (o *Object) isUsed(s span) bool {
	const samples, mostBlank = 8, 2
	blank := 0
	for index := s.First; index < s.End && blank <= mostBlank; index += (s.End - s.First) / samples {
		if f := o.pages.get(index).frame; f == nil || *f.page() == zeros {
			blank++
		}
	}
	return blank <= mostBlank
}
