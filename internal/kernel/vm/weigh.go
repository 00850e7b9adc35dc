package vm

import (
	"math/bits"
	"strings"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// What processes weigh, when one must be killed. A kernel or a pool that is short goes by frames, copies included. A job's limit
// does not, since where its threads run is not its choice.
//
// Invariant: against a limit a page counts once, however many kernels have copies of it. So no copy need be dropped for a limit.

func init() { codec.Register(SizeObjects{}, []uint64(nil)) }

// Proportional is Weight, with each frame divided among those that share it. It takes time for every page.
func (s *Space) Proportional() uint64 { return s.proportional(nil) }

func (s *Space) proportional(leftOut map[*frame]bool) uint64 {
	bytes := s.records
	for _, a := range s.arenas {
		for _, p := range a.pages.pages.each(everything) {
			if p.frame != nil && !leftOut[p.frame] {
				bytes += PageSize / uint64(p.frame.refs)
			}
		}
	}
	return bytes
}

// Originals is Proportional for each of some spaces, without the frames that are copies of private pages. The home of such a page
// has it too, and counts it. A fork that shares the copy has that same page.
func Originals(spaces []*Space) (bytes []uint64) {
	copies := map[*frame]bool{}
	for _, s := range spaces {
		for _, a := range s.arenas {
			if a.pages.atHome() {
				continue
			}
			for _, p := range a.pages.pages.each(everything) {
				if p.frame != nil && p.mode == shared {
					copies[p.frame] = true
				}
			}
		}
	}
	for _, s := range spaces {
		bytes = append(bytes, s.proportional(copies))
	}
	return bytes
}

// TakeDivided returns how many bytes of pages that a fork had shared have been stored to since it was last called. That takes
// memory, and adds nothing to Weight.
func (s *Space) TakeDivided() (bytes uint64) {
	bytes, s.divided = s.divided*PageSize, 0
	return bytes
}

// A Use is a shared mapping that weighs: one of shared memory, or one of a file that it may store to.
type Use struct {
	Object ObjectID
	// Touched is how many of its pages have been.
	Touched uint64
	// Memory says that the object is anonymous or a memfd, and Transient that it is the first.
	Memory, Transient bool
}

func (s *Source) isMemory() bool {
	return s.Transient || s.unnamed() && strings.HasPrefix(s.Path, "/memfd:")
}

func (m *Mapping) weighs() bool {
	return m.Shared && m.Source != nil && m.Source.Object != ObjectID{} && (m.Prot&riscv.Write != 0 || m.Source.isMemory())
}

// Uses lists those that this kernel knows of.
func (s *Space) Uses() (uses []Use) {
	for _, a := range s.arenas {
		for _, m := range a.mappings {
			if m.weighs() {
				uses = append(uses, Use{m.Source.Object, uint64(a.touched.countIn(spanOf(m.Start, m.End))), m.Source.isMemory(), m.Source.Transient})
			}
		}
	}
	return uses
}

// SharedWeight is what this kernel holds of the objects that the space Uses, and how much of that is Memory. Objects in counted
// are left out, and the others are added to it.
func (s *Space) SharedWeight(counted map[ObjectID]bool) (bytes, memory uint64) {
	for _, a := range s.arenas {
		for _, m := range a.mappings {
			if !m.weighs() || counted[m.Source.Object] {
				continue
			}
			held := s.memory.Held(m.Source.Object)
			if counted[m.Source.Object], bytes = true, bytes+held; m.Source.isMemory() {
				memory += held
			}
		}
	}
	return bytes, memory
}

// Held is how many bytes of a file this kernel has in frames.
func (m *Memory) Held(file ObjectID) uint64 {
	if o := m.files.Look(file); o != nil {
		return uint64(o.frames) * PageSize
	}
	return 0
}

// Copies is how many of those another kernel may have too.
func (m *Memory) Copies(file ObjectID) (bytes uint64) {
	if o := m.files.Look(file); o != nil && (o.lines > 0 || !o.atHome()) {
		for _, p := range o.pages.each(everything) {
			if p.frame != nil && o.modeOf(*p) == shared {
				bytes += PageSize
			}
		}
	}
	return bytes
}

// SizeObjects is served at their home. It answers with the bytes that each has in memory, on whatever kernels.
type SizeObjects struct{ Objects []ObjectID }

// Serve implements node.Request.
func (r SizeObjects) Serve(t *node.Task) (any, error) {
	sizes := make([]uint64, len(r.Objects))
	for i, id := range r.Objects {
		if o := File(t.Node, id); o != nil {
			sizes[i] = uint64(o.frames+o.away) * PageSize
		}
	}
	return sizes, nil
}

// Divide gives each user its share of the objects that it uses, by how much of them it has touched.
func Divide(users [][]Use, sizeOf func(ObjectID) uint64) []uint64 {
	touched, shares := map[ObjectID]uint64{}, make([]uint64, len(users))
	for _, uses := range users {
		for _, use := range uses {
			touched[use.Object] += use.Touched + 1
		}
	}
	for i, uses := range users {
		for _, use := range uses {
			high, low := bits.Mul64(sizeOf(use.Object), use.Touched+1)
			share, _ := bits.Div64(high, low, touched[use.Object])
			shares[i] += share
		}
	}
	return shares
}
