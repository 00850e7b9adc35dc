package riscv

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// A View is the core's knowledge of one address space. It is small: the caches belong to a space,
// which it borrows from the core when it runs and keeps until other views need it.
type View struct {
	core   *Core
	memory Memory
	space  *space
	Layout
	ousted bool // it has lost a window because another view needed its space
	left   leftOff
}

// NewView returns a view of m.
func (c *Core) NewView(m Memory) *View {
	return &View{core: c, memory: m, Layout: Layout{pool: &c.frames}}
}

// Flush forgets every page that overlaps [start, end).
func (v *View) Flush(start, end uint64) {
	if start >= end {
		return
	}
	first := start >> PageShift
	count := (end-1)>>PageShift - first + 1
	s := v.space
	if s == nil {
		v.left.flush(first, count)
		return
	}
	s.state.TLB.flush(first, count)
	s.flushCode(first, count)
	s.hide(first, count)
}

// Protect is Flush for whole pages that have lost only the right to write.
func (v *View) Protect(start, end uint64) {
	const mostPages = 16
	s := v.space
	if s == nil || s.window != nil || end-start > mostPages*PageSize {
		v.Flush(start, end)
		return
	}
	s.changes++
	for addr := start; addr < end; addr += PageSize {
		if tag := &s.state.TLB.Write[uint32(addr)>>PageShift]; *tag == addr>>PageShift {
			*tag = noPage
		}
	}
}

// Close gives back the view's caches.
func (v *View) Close() {
	if s := v.space; s != nil {
		s.closeWindow()
		v.leaveSpace(windowing{})
	}
}

func (v *View) leaveSpace(left windowing) {
	s := v.space
	s.windowing, s.copying = left, copying{}
	s.view, s.lastRun, v.space = nil, 0, nil
}

// FlushAll forgets every page of every view. Each finds that out when it next runs.
func (c *Core) FlushAll() { c.flushes, c.epoch = c.flushes+1, c.epoch+1 }

// ProtectAll makes every view ask again before it stores to a page.
func (c *Core) ProtectAll() { c.protect((*TLB).protectAll, true) }

const (
	// maxSpaces is how many views of a core keep their caches.
	maxSpaces = 48
	// Beyond so many spaces, views that hold at most fewPages take turns in one, if they run the same texts.
	// Filling it again costs less than fetching a space of their own into the host's caches.
	fewSpaces, fewPages = 4, 48
	// maxWear is how many TLB entries may be cleared by hand before the host takes the table
	// back. Views with different layouts touch different parts, and would in time touch it all.
	maxWear = 1 << 18
	// windowGrace is for how many runs of the core a space with a window is taken after those without.
	windowGrace = 20_000
)

// A space holds the caches of one view.
type space struct {
	core    *Core
	view    *View // nil while it is spare
	lastRun uint64
	flushes uint64 // the core's, when the caches were last good
	wear    int
	memory  []byte
	state   *State // in memory
	stall   stall
	elision *elision // during Elide
	counts  bool     // its generated code counts blocks
	// sinceEntry is the instructions that generated code has run with only stalls in between. Bounding that bounds how far a tested base can drift.
	sinceEntry int64
	// ignoredBits are those of the thread that is running.
	ignoredBits uint8
	codeMap
	windowing
}

// attach lends v a space.
func (c *Core) attach(v *View) *space {
	c.lapseLegacy()
	s := c.inherit(v)
	if s == nil {
		s = c.spaceToShare(v)
	}
	if s == nil {
		s = c.idlestSpace()
		s.keepTextsOf(v.memory)
	}
	if s.view != nil {
		s.view.left.keep(s)
		s.view.Close()
	}
	s.view, v.space, s.stall.resume, c.lastLent = v, s, 0, s
	if v.ousted {
		s.failures = 1 // or views that take turns in too few spaces would each fill a window in every turn
	}
	s.forgetPages()
	v.left.restore(s)
	for i := range s.texts {
		s.highest = max(s.highest, s.texts[i].End-1)
		s.openWindowForHuge(&s.texts[i].Text)
	}
	return s
}

// spaceToShare returns a space that has v's texts and no others, and that nobody will miss, or else nil. It looks beyond the
// last that was lent, or each program that started among small views would leave one of them behind in a space of its own.
func (c *Core) spaceToShare(v *View) *space {
	suits := func(s *space) bool {
		return (s.isLight() || s.view == nil && s.window == nil && s.wear <= maxWear) && (v.left.hasTextsOf(s) || s.hasOnlyTextsOf(v.memory))
	}
	if len(c.spaces) < fewSpaces {
		return nil
	} else if suits(c.lastLent) {
		return c.lastLent
	}
	for _, s := range c.spaces {
		if s != c.lastLent && suits(s) {
			return s
		}
	}
	return nil
}

// isLight reports whether little is lost if another view takes s.
func (s *space) isLight() bool {
	return s.view != nil && s.window == nil && s.state.TLB.count <= fewPages && s.computed < period/8
}

// idlestSpace returns a spare space, or a new one, or the one that has waited longest for its worth, without a view.
func (c *Core) idlestSpace() (s *space) {
	for _, other := range c.spaces {
		if other != c.legacy.space && (s == nil || other.keptUntil() < s.keptUntil()) {
			s = other
		}
	}
	if s == nil || s.view != nil && len(c.spaces) < maxSpaces {
		s = &space{core: c, memory: reserve(int(unsafe.Sizeof(State{})))}
		s.state = (*State)(unsafe.Pointer(&s.memory[0]))
		s.wear = maxWear + 1
		c.spaces = append(c.spaces, s)
	}
	if s.view != nil {
		s.view.ousted = s.view.ousted || s.window != nil
		s.view.Close()
	}
	if s.wear > maxWear {
		discard(s.memory, unix.MADV_DONTNEED)
		s.wear, s.state.Extensions, s.state.WindowSize = 0, c.extensions, noWindow
		s.texts = nil
		s.renameTexts()
		s.forgetEntries()
	}
	return s
}

// keptUntil orders the spaces that may be taken. Views run in turn, so the idlest is often the next to run, and
// a window is dear to fill again.
func (s *space) keptUntil() uint64 {
	if s.window != nil {
		return s.lastRun + windowGrace
	}
	return s.lastRun
}

// forgetPages empties the caches of pages, and leaves what is known of texts.
func (s *space) forgetPages() {
	s.emptyTLB()
	s.flushes = s.core.flushes
	s.forgetCodePages()
	s.hideAll()
}

func (c *Core) releaseSpaces() {
	c.dropBequeathedSpace()
	for _, s := range c.spaces {
		if s.view != nil {
			s.view.Close()
		}
		release(s.memory)
	}
	c.spaces, c.lastLent = nil, nil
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
	if e := s.elision; e != nil && addr&^pageMask == e.addr {
		return &e.draft
	}
	page, ok := s.view.memory.Resolve(addr, access)
	if !ok {
		return nil
	}
	if access == Write && page.Frame != nil {
		s.core.Modify(page.Frame)
	}
	if s.core.touch != nil {
		s.core.touch(addr>>PageShift, access)
	} else if touched := s.core.observer.Touched; touched != nil {
		touched(addr, access)
	}
	s.changes++
	s.highest = max(s.highest, addr)
	tlb.fill(addr, page.Bytes, access == Write)
	return page.Bytes
}
