package vm

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// Which pages of files and of shared memory a space has touched. They count as resident, as those in a page table do on Linux.
// The core looks pages up as often as it likes, so only a fault can tell. As on Linux, one fault does for the pages around it.
// The core takes a mapping of code whole, so one fault does for all of that.
//
// The arena's home keeps the count. Another kernel tells it of its own faults in batches, and never waits. That comes before
// its answer to any later recall, so the home still has the mapping that was touched.
//
// Invariant: no TLB shows a page of a mapping's source unless that kernel lists it as touched.

func init() { codec.Register(reportTouched{}) }

const (
	faultAround = 16 // pages
	// Once one page in denseShare has been touched of a huge page's worth, all count, as if the file had such pages.
	denseShare = 4
	// mostUnreported is how many pages a kernel may have touched without telling the home.
	mostUnreported = 128
)

// isCode reports whether the core may run all of m once it has looked up one page (riscv.Text, riscv.Page.Program).
func (m *Mapping) isCode() bool {
	return m.Prot&riscv.Execute != 0 && !m.written && !m.anonymous() && (!m.Shared || m.Source.Object == ObjectID{})
}

// filePages is how many pages of sources count as resident.
func (a *arena) filePages() int { return a.touched.count + a.codePages }

// FilePages is how many bytes of files and of shared memory are resident, in the arenas that this kernel is home to.
func (s *Space) FilePages() (bytes uint64) {
	for _, a := range s.arenas {
		if a.pages.atHome() {
			bytes += uint64(a.filePages()) * PageSize
		}
	}
	return bytes
}

func (a *arena) note(change int) {
	if a.pages.atHome() {
		a.pages.space.note(change)
	}
}

// countCode goes with each mapping that comes, with a sign of 1, or goes, with -1.
func (a *arena) countCode(m *Mapping, sign int) {
	if m.entered && m.isCode() {
		pages := spanOf(m.Start, m.End)
		a.untouch(pages)
		a.note(sign * pages.length())
		a.codePages += sign * pages.length()
	}
}

func (a *arena) enter(code *Mapping) {
	if !code.entered {
		code.entered = true
		a.countCode(code, 1)
	}
}

func (a *arena) hasTouched(m *Mapping, index uint64) bool {
	if m.isCode() {
		return m.entered
	}
	return a.touched.has(index)
}

// touchAround follows an access to a page of m's source, and takes an aligned range of so many.
func (a *arena) touchAround(m *Mapping, index, size uint64) {
	if m.isCode() {
		a.enter(m)
	}
	if a.hasTouched(m, index) {
		return
	}
	if a.touched.countIn(alignedAround(index, hugePages))*denseShare >= hugePages {
		size = hugePages
	}
	a.touch(m, alignedAround(index, size))
}

// touch lists the pages of s that show m's source, and not a private copy.
func (a *arena) touch(m *Mapping, s span) {
	s = s.within(spanOf(m.Start, m.End))
	if m.written {
		for index, p := range a.pages.pages.each(s) {
			if p.filled() {
				a.list(span{s.First, index})
				s.First = index + 1
			}
		}
	}
	a.list(s)
}

func (a *arena) list(s span) {
	added := s.length() - a.touched.countIn(s)
	if added == 0 {
		return
	}
	words := len(a.touched.words)
	a.note(added)
	a.touched.add(s)
	if words/1024 != len(a.touched.words)/1024 {
		a.pages.space.recount()
	}
	if a.pages.atHome() {
		return
	}
	if a.unreported.add(s); a.unreported.count >= mostUnreported {
		a.node().Tell(a.home(), reportTouched{a.pages.id, a.unreported.appendRuns(nil, everything)})
		a.unreported = pageSet{}
	}
}

// untouch is for pages that the caller takes out of the TLB.
func (a *arena) untouch(s span) {
	if a.touched.count == 0 {
		return
	}
	if count := a.touched.countIn(s); count > 0 {
		a.note(-count)
		a.touched.remove(s)
		a.unreported.remove(s)
	}
}

// touchRuns is touch for whatever is mapped there.
func (a *arena) touchRuns(runs ...span) {
	for _, run := range runs {
		for _, m := range a.within(run.First<<pageShift, run.End<<pageShift) {
			if !m.anonymous() && !m.isCode() {
				a.touch(m, run)
			}
		}
	}
}

type reportTouched struct {
	Arena ObjectID
	Pages []span
}

func (r reportTouched) Deliver(n *node.Node, _ node.ID) {
	if a := Of(n).arena(r.Arena); a != nil {
		a.touchRuns(r.Pages...)
	}
}
