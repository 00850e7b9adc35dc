package vm

import "rookery/internal/riscv"

// A page travels by many roads: for a fault, ahead of one, behind a thread, or with a whole process. The model of time charges one
// transfer on all of them, when a thread first uses the page. So each is marked as it comes, and in a modelled space that use faults.
//
// Invariant: no TLB of a space that counts fetches shows a page for an access that would count.

// receive is setFrame for bytes that have come from another kernel.
func (o *Object) receive(p *page, f *frame) {
	o.setFrame(p, f)
	p.set(pageFetched)
}

// noteUpgrade goes before this kernel comes to own a page, with no bytes sent.
func (p *page) noteUpgrade() {
	if p.frame != nil && p.mode == shared {
		p.set(pageUpgraded)
	}
}

// unusedMarks returns those that a use takes away.
func unusedMarks(write bool) pageFlags {
	if write {
		return pageFetched | pageUpgraded
	}
	return pageFetched
}

// CountFetches has the space's threads on this kernel count their Fetches from now on.
func (s *Space) CountFetches() {
	if !s.countsFetches {
		s.countsFetches = true
		s.flush(0, Top)
	}
}

// hides reports whether an access must fault to be counted. Code does not, since the core wants all of a program, even what never runs.
func (s *Space) hides(p page, access riscv.Access) bool {
	return s.countsFetches && access != riscv.Execute && p.is(unusedMarks(access == riscv.Write))
}

func (x *Accessor) countFetch(o *Object, index uint64, p page, write bool) {
	if marks := unusedMarks(write); x.Space.countsFetches && p.is(marks) {
		o.pages.at(index).clear(marks)
		x.Fetches++
	}
}

// A Copy is a call's use of a page. Fetched says that it is among the thread's Fetches.
type Copy struct {
	Addr    uint64
	Access  riscv.Access
	Fetched bool
}

// mostCopies bounds those of one call.
const mostCopies = 1 << 16

func (x *Accessor) noteCopy(addr uint64, access riscv.Access, fetched bool) {
	if !x.Space.countsFetches {
		return
	}
	if c, n := (Copy{RoundDown(addr), access, fetched}), len(x.Copies); n == 0 || n < mostCopies && x.Copies[n-1] != c {
		x.Copies = append(x.Copies, c)
	}
}

// WrittenPages lists, by number, the private pages that have been written and that this kernel has used last.
func (s *Space) WrittenPages(yield func(index uint64) bool) {
	for _, a := range s.arenas {
		for index, p := range a.pages.pages.each(everything) {
			written := p.frame != nil && (!p.is(pageSpare) || *p.frame.page() != zeros)
			if written && !p.is(pageFetched) && !yield(index) {
				return
			}
		}
	}
}
