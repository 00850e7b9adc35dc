package vm

import "rookery/internal/kernel/node"

// An Image is a whole address space on its way to another kernel.
type Image struct {
	mappings           []travelling
	pages              []movedPage
	heapStart, heapEnd uint64
}

type movedPage struct {
	index uint64
	data  []byte
}

// Movable reports whether the space can be packed: it has one user, and no other kernel has ever held
// any of it.
func (s *Space) Movable() bool { return s.users == 1 && !s.Spans() }

// Pack ends a Movable space here.
func (s *Space) Pack() *Image {
	n := s.memory.node
	image := &Image{heapStart: s.heap.start, heapEnd: s.heap.end}
	for _, a := range s.arenas {
		for _, m := range a.mappings {
			image.mappings = append(image.mappings, m.export(n))
		}
		for index, p := range a.pages.pages.each(everything) {
			if p.frame != nil {
				image.pages = append(image.pages, movedPage{index, p.frame.data()})
			}
		}
	}
	s.Release()
	return image
}

// Unpack makes the space again, with its root on n.
func (image *Image) Unpack(n *node.Node) *Space {
	s := NewSpace(n)
	s.heap.start, s.heap.end = image.heapStart, image.heapEnd
	for _, m := range image.mappings {
		s.learnArena(m.Mapping.Start>>arenaShift, n.ID).insert(m.arrive(n))
	}
	for _, p := range image.pages {
		o := s.learnArena(p.index<<pageShift>>arenaShift, n.ID).pages
		o.setFrame(o.pages.at(p.index), s.memory.frameOf(p.data))
	}
	s.recount()
	n.Counters.PageTransfers += uint64(len(image.pages))
	return s
}
