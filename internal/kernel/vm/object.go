package vm

import (
	"slices"

	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
	"rookery/internal/storage/image"
)

// ObjectID names an Object. The zero ObjectID names none.
type ObjectID struct {
	name  node.Name // of the file's object, or of the address space
	arena uint16    // the arena's number plus one, or 0 for a file
	home  node.ID
}

// Home is the kernel that keeps the object's page directory.
func (id ObjectID) Home() node.ID { return id.home }

func (id ObjectID) isFile() bool { return id.arena == 0 }

// An Object is an array of pages, as one kernel knows it. The pages of an arena are numbered by
// their addresses.
type Object struct {
	memory *Memory
	id     ObjectID
	space  *Space // for an arena
	pages  table
	frames int
	sweep  sweep
	layout *riscv.Layout `codec:"-"` // of a large file
	// mappedBase has the bytes of base, once they have been wanted.
	mappedBase *image.Mapped `codec:"-"`
	// cuts are a file's truncates (cut.go). Away from the home they are a grant, while knowsCuts.
	cuts      cuts
	knowsCuts bool
	// received counts the grants of an arena, and granted those to each kernel (release.go).
	received uint64
	granted  map[node.ID]uint64
	// passing are the requests to hand pages over that wait here, and arrivals all that wait for an owner epoch.
	passing  []*handOver
	arrivals node.Queue
	// paired says that a page has been passed to or from here at some time (pair.go).
	paired bool
	// protected says that a store to a file must ask first, and storedAt is when one last made a page dirty (dirty.go).
	protected bool
	storedAt  int64
	// tally is the last of Memory's in which a store to it was counted, and it has been seen to swell by so many bytes in that (disk.go).
	tally   uint64
	swollen int64

	// The rest is kept at the home.

	lines       int // pages that have one
	away        int // those of them that another kernel owns
	ownerEpochs uint64
	// line orders the operations on ranges. For an arena that includes grants of mappings.
	line     coherence.Line
	fence    *fence
	unfenced node.Queue
	// former are the kernels that have given up single pages. They still have a record of the object.
	former node.Set
	// copiers are the kernels that have a grant of cuts. cutsSeen says that a mapping may have been trimmed to the last of those.
	copiers  node.Set
	cutsSeen bool
	// storers are the other kernels on which a file may not be protected.
	storers node.Set
	// A file's size, and the immutable content that shows through its empty pages below basePages.
	size      int64
	base      image.Hash
	basePages uint64
	// baseStart is the page of base at which the file begins.
	baseStart uint32
	// extents have the storedPages, which lie over that (store.go).
	extents     extents
	storedPages uint64
	// The pages before cursor have been stored since the file got its ticket, which is 0 while it is in no queue (cooling.go).
	cursor uint64
	ticket uint32
	// fragments is its part of stored.fragments.
	fragments uint32
	tier      tier
	// overdue is as in SetOverdue.
	overdue node.Request
}

// object returns what this kernel has of an object, or nil.
func (m *Memory) object(id ObjectID) *Object {
	if id.isFile() {
		return m.files.Get(id)
	}
	if a := m.arena(id); a != nil {
		return a.pages
	}
	return nil
}

// file returns this kernel's record of a file, which may be new.
func (m *Memory) file(id ObjectID) *Object {
	if m.files.Get(id) == nil {
		m.files.Set(id, &Object{memory: m, id: id})
	}
	return m.files.Get(id)
}

// arena returns the arena whose pages these are.
func (o *Object) arena() *arena { return o.space.arenaAt(uint64(o.id.arena-1) << arenaShift) }

func (o *Object) atHome() bool { return o.id.home == o.memory.node.ID }

// modeOf says what this kernel may do with a page of o.
func (o *Object) modeOf(p page) mode {
	if p.line == nil && o.atHome() {
		return owned
	}
	return p.mode
}

// setFrame replaces a page's frame. It takes over the reference to f, which may be nil.
func (o *Object) setFrame(p *page, f *frame) {
	before := o.frames
	if s := o.space; s != nil && (f == nil) != (p.frame == nil) && o.atHome() {
		if f == nil {
			s.note(-1)
		} else {
			s.note(1)
		}
	}
	if p.frame != nil {
		o.memory.release(p.frame)
		o.frames--
	}
	p.clear(pageForked | pageFetched | pageUpgraded)
	if p.frame = f; f != nil {
		o.frames++
	}
	if o.id.isFile() {
		o.memory.fileFrames += o.frames - before
		if o.tier != inMemory {
			o.warm(o.frames - before)
		}
	}
}

// own returns the frame of an owned page, ready to be written. An empty page starts as beneath.
func (o *Object) own(index uint64, beneath *[PageSize]byte) *frame {
	p := o.pages.at(index)
	if o.space != nil && p.copiesOnWrite() {
		o.space.divided++
	}
	if p.clear(pageGuessed | pageSpare | pageForked); p.frame == nil || p.frame.refs > 1 {
		if p.frame != nil {
			beneath = p.frame.page()
		}
		f := o.newFrame(index, beneath)
		o.flush(span{index, index + 1})
		o.setFrame(p, f)
	}
	return p.frame
}

// drop forgets this kernel's copy of some pages. At the home they must have no lines, and become empty.
func (o *Object) drop(s span) {
	o.flush(s)
	o.dropUnmapped(s)
}

// dropUnmapped is drop for pages that no TLB shows.
func (o *Object) dropUnmapped(s span) {
	o.blankUnmapped(s)
	o.pages.prune(s)
}

// blankOut is drop, but keeps the chunks.
func (o *Object) blankOut(s span) {
	o.flush(s)
	o.blankUnmapped(s)
}

func (o *Object) blankUnmapped(s span) {
	for _, p := range o.pages.each(s) {
		o.setFrame(p, nil)
		*p = page{}
	}
	o.memory.holds.forget(o.id, s)
}

// flush takes pages out of every TLB on this kernel.
func (o *Object) flush(s span) {
	if o.space != nil {
		o.space.flush(s.First<<pageShift, min(s.End, Top>>pageShift)<<pageShift)
		return
	}
	for _, viewer := range o.memory.viewers[o.id] {
		viewer.flushFile(o.id, s)
	}
}

// view notes that the TLB of s may come to show a file's pages.
func (m *Memory) view(s *Space, id ObjectID) {
	if s.viewed[id] {
		return
	}
	if m.viewers == nil {
		m.viewers = map[ObjectID][]*Space{}
	}
	if s.viewed == nil {
		s.viewed = map[ObjectID]bool{}
	}
	s.viewed[id] = true
	s.viewedList = append(s.viewedList, id)
	m.viewers[id] = append(m.viewers[id], s)
}

// unview undoes every view by s, whose TLB must be empty.
func (m *Memory) unview(s *Space) {
	for _, id := range s.viewedList {
		m.viewers[id] = slices.DeleteFunc(m.viewers[id], func(other *Space) bool { return other == s })
		if len(m.viewers[id]) == 0 {
			delete(m.viewers, id)
		}
	}
	s.viewed, s.viewedList = nil, nil
}

// forgetFile ends this kernel's record of a file, of which no TLB may show a page.
func (m *Memory) forgetFile(id ObjectID) {
	for _, s := range m.viewers[id] {
		if delete(s.viewed, id); len(s.viewedList) > 2*len(s.viewed) {
			s.viewedList = slices.DeleteFunc(s.viewedList, func(other ObjectID) bool { return !s.viewed[other] })
		}
	}
	delete(m.viewers, id)
	m.files.Delete(id)
}
