package riscv

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// A View is the core's knowledge of one address space. It is tiny: the caches belong to a space,
// which it borrows from the core when it runs and keeps until other views need it.
type View struct {
	core   *Core
	memory Memory
	space  *space
}

// NewView returns a view of m.
func (c *Core) NewView(m Memory) *View { return &View{core: c, memory: m} }

// Flush forgets every page that overlaps [start, end).
func (v *View) Flush(start, end uint64) {
	if s := v.space; s != nil && start < end {
		first := start >> PageShift
		count := (end-1)>>PageShift - first + 1
		s.state.TLB.flush(first, count)
		s.flushCode(first, count)
		s.hide(first, count)
	}
}

// Close gives back the view's caches.
func (v *View) Close() {
	if s := v.space; s != nil {
		s.closeWindow()
		s.windowing = windowing{}
		s.view, s.lastRun, v.space = nil, 0, nil
	}
}

// FlushAll forgets every page of every view.
func (c *Core) FlushAll() {
	for _, s := range c.spaces {
		if s.view != nil {
			s.state.TLB.reset()
			s.resetCode()
			s.hide(0, WindowSize>>PageShift)
		}
	}
}

const (
	// maxSpaces is how many views of a core keep their caches.
	maxSpaces = 48
	// maxWear is how many runs of TLB entries may be cleared by hand before the host takes the table
	// back. Views with different layouts touch different parts, and would in time touch it all.
	maxWear = 1 << 14
)

// A space holds the caches of one view.
type space struct {
	core    *Core
	view    *View // nil while it is spare
	lastRun uint64
	wear    int
	memory  []byte
	state   *State // in memory
	codeMap
	windowing
}

// attach lends v a spare space, or a new one, or the one that has waited longest.
func (c *Core) attach(v *View) *space {
	var s *space
	for _, other := range c.spaces {
		if s == nil || other.lastRun < s.lastRun {
			s = other
		}
	}
	if s == nil || s.view != nil && len(c.spaces) < maxSpaces {
		s = &space{core: c, memory: reserve(int(unsafe.Sizeof(State{})))}
		s.state = (*State)(unsafe.Pointer(&s.memory[0]))
		c.spaces = append(c.spaces, s)
	}
	if s.view != nil {
		s.view.Close()
	}
	if s.wear > maxWear {
		discard(s.memory, unix.MADV_DONTNEED)
		s.wear = 0
	}
	s.wear += s.state.TLB.reset()
	s.state.Extensions = c.extensions
	s.resetCode()
	s.view, v.space = v, s
	return s
}

func (c *Core) releaseSpaces() {
	for _, s := range c.spaces {
		if s.view != nil {
			s.view.Close()
		}
		release(s.memory)
	}
	c.spaces = nil
}

// page returns the page that holds addr for a Read or a Write, or nil.
func (s *space) page(addr uint64, access Access) *[PageSize]byte {
	tlb := &s.state.TLB
	in := &tlb.Read
	if access == Write {
		in = &tlb.Write
	}
	if bytes := tlb.findPage(in, addr); bytes != nil {
		return bytes
	}
	page, ok := s.view.memory.Resolve(addr, access)
	if !ok {
		return nil
	}
	if access == Write && page.Frame != nil {
		s.core.Modify(page.Frame)
	}
	s.changes++
	tlb.fill(addr, page.Bytes, access == Write)
	return page.Bytes
}
