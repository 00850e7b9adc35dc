package vm

import (
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// A parcel is the mappings and pages of a range, each in order, on their way to another home: with a whole
// process (image.go), or to another arena (relocate.go).
type parcel struct {
	Mappings []travelling
	Pages    []movedPage
	Touched  []span
}

// pack adds a copy of a range of which this kernel has every page.
func (p *parcel) pack(a *arena, start, end uint64) {
	for _, m := range a.within(start, end) {
		p.Mappings = append(p.Mappings, m.part(max(m.Start, start), min(m.End, end)).export(a.node()))
	}
	p.packPages(a, spanOf(start, end))
}

func (p *parcel) packPages(a *arena, pages span) {
	p.Touched = a.touched.appendRuns(p.Touched, pages)
	for index, page := range a.pages.pages.each(pages) {
		if page.frame != nil {
			p.Pages = append(p.Pages, a.packPage(index, page))
		}
	}
}

// unpack fills a free range, in arenas that this kernel is home to.
func (p *parcel) unpack(s *Space) {
	n := s.memory.node
	for _, m := range p.Mappings {
		s.learnArena(arenaNumber(m.Mapping.Start), n.ID).insert(m.arrive(n))
	}
	for _, moved := range p.Pages {
		s.learnArena(arenaNumber(moved.index<<pageShift), n.ID).unpackPage(moved)
	}
	for _, run := range p.Touched {
		for ; run.First < run.End; run.First = arenaEnd(run.First<<pageShift) >> pageShift {
			s.arenaAt(run.First << pageShift).touchRuns(run)
		}
	}
	s.recount()
	n.Counters.PageTransfers += uint64(len(p.Pages))
}

// unload takes [start, end) off the front of a parcel whose references are held on n.
func (p *parcel) unload(n *node.Node, start, end uint64) (front parcel) {
	for len(p.Mappings) > 0 && p.Mappings[0].Mapping.Start < end {
		m := p.Mappings[0].Mapping
		front.Mappings = append(front.Mappings, m.part(max(m.Start, start), min(m.End, end)).export(n))
		if m.End > end {
			break
		}
		m.release(n, nil)
		p.Mappings = p.Mappings[1:]
	}
	for len(p.Pages) > 0 && p.Pages[0].index < end>>pageShift {
		front.Pages, p.Pages = append(front.Pages, p.Pages[0]), p.Pages[1:]
	}
	for _, run := range p.Touched {
		if run = run.within(spanOf(start, end)); run.First < run.End {
			front.Touched = append(front.Touched, run)
		}
	}
	return front
}

// A movedPage is a private page that goes with its mapping.
type movedPage struct {
	index uint64
	// diff is against what lies beneath the page.
	diff diff
	// forked says that other processes had the frame too, and so may some at the destination (merge.go).
	forked bool
}

// beneath is what a private page showed before it was written, if that can never change, and otherwise zeros.
func (a *arena) beneath(index uint64) *[PageSize]byte {
	addr := index << pageShift
	if m := a.find(addr); m != nil && m.Source != nil && m.Source.Object == (ObjectID{}) {
		if page, ok := a.pages.space.resolveImmutable(m, m.sourcePage(addr).Index, riscv.Read); ok {
			return page.Bytes
		}
	}
	return &zeros
}

func (a *arena) packPage(index uint64, p *page) movedPage {
	return movedPage{index, p.frame.diffFrom(a.beneath(index)), p.copiesOnWrite()}
}

// unpackPage is the reverse of packPage, in an arena that has the page's mapping.
func (a *arena) unpackPage(moved movedPage) {
	o, base := a.pages, a.beneath(moved.index)
	var f *frame
	if moved.forked && len(moved.diff) <= longestMerged {
		f = o.mergedFrame(moved, base)
	} else {
		f = o.patchedFrame(moved, base)
	}
	p := o.pages.at(moved.index)
	o.receive(p, f)
	p.setTo(pageForked, moved.forked)
}

// patchedFrame returns a new frame with the bytes of a page that has moved.
func (o *Object) patchedFrame(moved movedPage, base *[PageSize]byte) *frame {
	if moved.diff.isWhole() {
		return o.frameOf(moved.index, moved.diff)
	}
	f := o.newFrame(moved.index, base)
	moved.diff.patch(f.page())
	return f
}
