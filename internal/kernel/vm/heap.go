package vm

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

func init() { codec.Register((*setBreak)(nil)) }

// heap is the memory that brk moves the end of.
type heap struct {
	start, end uint64
	line       coherence.Line
}

// StartHeap sets the first break of a new space.
func (s *Space) StartHeap(addr uint64) { s.heap.start, s.heap.end = addr, addr }

// HeapEnd is the break. Only the root knows it.
func (s *Space) HeapEnd() uint64 { return s.heap.end }

// Break moves the break to addr if that maps no more than room bytes, and returns where it is. New pages have
// the marks. It may return ErrWait.
func (s *Space) Break(t *node.Task, ask *node.Ask, addr, room uint64, marks Marks) (uint64, error) {
	return node.Do[uint64](t, ask, s.name.Home, &setBreak{Space: s.name, Addr: addr, Room: room, Marks: marks})
}

type setBreak struct {
	Space      node.Name
	Addr, Room uint64
	Marks      Marks
	change     *Change
}

func (r *setBreak) Serve(t *node.Task) (any, error) {
	s := Of(t.Node).spaces[r.Space]
	h := &s.heap
	if err := h.line.Lock(t); err != nil {
		return nil, err
	}
	if r.Addr >= h.start && r.Addr < mmapTop && RoundUp(max(r.Addr, h.end))-RoundUp(h.end) <= r.Room {
		if old, next := RoundUp(h.end), RoundUp(r.Addr); r.change == nil && next >= old {
			r.change = &Change{Action: Fill, Mapping: Mapping{Start: old, End: next, Prot: riscv.Read | riscv.Write, Marks: r.Marks}}
		} else if r.change == nil {
			r.change = &Change{Action: Unmap, Mapping: Mapping{Start: next, End: old}}
		}
		if _, err := r.change.Step(t, s); err == node.ErrWait {
			return nil, err
		} else if err == nil {
			h.end = r.Addr
		}
	}
	h.line.Unlock(t)
	return h.end, nil
}
