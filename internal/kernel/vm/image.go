package vm

import (
	"slices"

	"rookery/internal/kernel/node"
)

// An Image is a whole address space on its way to another kernel.
type Image struct {
	parcel
	heapStart, heapEnd uint64
}

// Movable reports whether the space can be packed: it has one user, and no other kernel has ever held
// any of it.
func (s *Space) Movable() bool { return s.users == 1 && !s.Spans() }

// Pack ends a Movable space here.
func (s *Space) Pack() *Image {
	image := &Image{heapStart: s.heap.start, heapEnd: s.heap.end}
	image.Pages = make([]movedPage, 0, s.Resident()/PageSize)
	for _, a := range s.arenas {
		image.Mappings = slices.Grow(image.Mappings, len(a.mappings))
		image.packPages(a, everything)
		for _, m := range a.mappings {
			image.Mappings = append(image.Mappings, m.leave(s.memory.node))
		}
	}
	s.Release()
	return image
}

// Unpack makes the space again, with its root on n.
func (image *Image) Unpack(n *node.Node) *Space {
	s := NewSpace(n)
	s.heap.start, s.heap.end = image.heapStart, image.heapEnd
	image.unpack(s)
	return s
}
