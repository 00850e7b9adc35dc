package vm

import (
	"math/bits"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

func init() { codec.Register((*parcel)(nil)) }

// A parcel is the mappings and pages of a range, each in order, on their way to another home: with a whole
// process (image.go), or to another arena (relocate.go).
type parcel struct {
	Mappings []travelling
	Pages    []movedPage
}

// pack adds a copy of a range of which this kernel has every page.
func (p *parcel) pack(a *arena, start, end uint64) {
	for _, m := range a.within(start, end) {
		p.Mappings = append(p.Mappings, m.part(max(m.Start, start), min(m.End, end)).export(a.node()))
	}
	for index, page := range a.pages.pages.each(spanOf(start, end)) {
		if page.frame != nil {
			p.Pages = append(p.Pages, a.difference(index, page.frame.Bytes))
		}
	}
}

// unpack fills a free range, in arenas that this kernel is home to.
func (p *parcel) unpack(s *Space) {
	n := s.memory.node
	for _, m := range p.Mappings {
		s.learnArena(m.Mapping.Start>>arenaShift, n.ID).insert(m.arrive(n))
	}
	for _, moved := range p.Pages {
		s.learnArena(moved.index<<pageShift>>arenaShift, n.ID).restore(moved)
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
		m.release(n)
		p.Mappings = p.Mappings[1:]
	}
	for len(p.Pages) > 0 && p.Pages[0].index < end>>pageShift {
		front.Pages, p.Pages = append(front.Pages, p.Pages[0]), p.Pages[1:]
	}
	return front
}

// A movedPage is a private page that goes with its mapping, as its difference from what lies beneath it: zeros, or
// a file that every kernel can read. Most pages of a small process differ from that in a few lines.
type movedPage struct {
	index uint64
	// lines has a bit for each line of the page that differs, and data has those lines.
	lines uint64
	data  []byte
}

const lineSize = PageSize / 64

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

func (a *arena) difference(index uint64, page *[PageSize]byte) movedPage {
	moved, base := movedPage{index: index}, a.beneath(index)
	for at := 0; at < PageSize; at += lineSize {
		if string(page[at:at+lineSize]) != string(base[at:at+lineSize]) {
			moved.lines |= 1 << (at / lineSize)
		}
	}
	moved.data = make([]byte, 0, bits.OnesCount64(moved.lines)*lineSize)
	for at := range moved.offsets {
		moved.data = append(moved.data, page[at:at+lineSize]...)
	}
	return moved
}

// restore is the reverse of difference, in an arena that has the page's mapping.
func (a *arena) restore(moved movedPage) {
	f, data := a.pages.newFrame(moved.index, a.beneath(moved.index)), moved.data
	for at := range moved.offsets {
		data = data[copy(f.Bytes[at:at+lineSize], data):]
	}
	a.pages.setFrame(a.pages.pages.at(moved.index), f)
}

// offsets yields where each line that differs begins.
func (p movedPage) offsets(yield func(int) bool) {
	for left := p.lines; left != 0 && yield(bits.TrailingZeros64(left)*lineSize); left &= left - 1 {
	}
}
