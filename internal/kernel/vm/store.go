package vm

import (
	"encoding/binary"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/shelf"
	"rookery/internal/machine"
	"rookery/internal/storage/chunkfile"
)

// A file's home stores its cold pages: it moves them into chunks on the host's disk, and frees their frames. cooling.go says which and when.
// That is a step of the kernel like any other, so a replay makes the same chunks, and a stored page counts against no allowance.
//
// Invariant: a stored page shows through while the home has no frame for it and no other kernel owns it. A frame takes its place, and leaves
// it stored, so a page that was only read is not written again. No TLB shows a stored page that has no frame.

func init() { codec.Register((*compaction)(nil)) }

const (
	// mostInChunk is how many pages of files a chunk has at most. The pages after those list the files.
	mostInChunk = 1024
	// compactionDelay lets a tree be removed before anything is done about the chunks that it leaves half empty on the way.
	compactionDelay = 5 * node.Second
)

// stored is what a kernel has in chunks.
type stored struct {
	chunks shelf.Map[uint64, *chunkRecord] // by number
	last   uint64
	pages  uint64
	// fragments counts the extents that are not the first of their file.
	fragments int
	// sparse are those in which most pages are garbage. While there are any, a compaction runs.
	sparse  []uint64
	builder chunkfile.Builder `codec:"-"`
}

// A chunkRecord is of a chunk that was made with so many Pages of so many Files, and in which extents have so many Live.
type chunkRecord struct {
	Chunk              machine.Chunk
	Pages, Files, Live int
}

// Settled implements shelf.Record.
func (*chunkRecord) Settled() bool { return true }

func (c *chunkRecord) isSparse() bool { return 2*c.Live < c.Pages }

// StoredBytes is the size of the pages that are in chunks.
func (m *Memory) StoredBytes() uint64 { return m.stored.pages * PageSize }

// StoredOverhead is about what it takes to know where those pages are. A file's extents are copied and saved all together.
func (m *Memory) StoredOverhead() uint64 {
	const fragmentCost = 256
	return uint64(m.stored.fragments) * fragmentCost
}

// HasStored reports whether any of the file's pages are, at its home.
func (o *Object) HasStored() bool { return len(o.extents) > 0 }

// readStored copies a page if it is stored, and reports whether it is.
func (o *Object) readStored(index uint64, into *[PageSize]byte) bool {
	e, found := o.extents.find(index)
	if m := o.memory; found {
		m.node.Chunks.Read(m.stored.chunks.Look(e.Chunk).Chunk, int(e.Slot), into)
	}
	return found
}

// unstore forgets what is stored of some pages.
func (o *Object) unstore(s span) {
	if o.HasStored() {
		o.forget(o.extents.cut(s))
	}
}

// forget follows each change of the file's extents, and takes those that it no longer has off their chunks.
func (o *Object) forget(gone extents) {
	n, s := o.memory.node, &o.memory.stored
	fragments := max(0, len(o.extents)-1)
	s.fragments, o.fragments = s.fragments+fragments-int(o.fragments), uint32(fragments)
	for _, e := range gone {
		c := s.chunks.Get(e.Chunk)
		wasSparse := c.isSparse()
		c.Live, s.pages, o.storedPages = c.Live-int(e.Count), s.pages-uint64(e.Count), o.storedPages-uint64(e.Count)
		if c.Live == 0 {
			n.Chunks.Drop(c.Chunk)
			s.chunks.Delete(e.Chunk)
		} else if c.isSparse() && !wasSparse {
			if s.sparse = append(s.sparse, e.Chunk); len(s.sparse) == 1 {
				n.Spawn(&compaction{at: n.Now() + compactionDelay})
			}
		}
	}
}

// A batchOfPages is a chunk that is being filled.
type batchOfPages struct {
	*chunkfile.Builder
	most int
	// thawedOnly says that it takes no page that would have to be written.
	thawedOnly bool
	// files have the pages so far, in added.
	files []*Object
	added []extents
	// freed counts the frames that have gone, of which some were stored already.
	freed int
}

func (b *batchOfPages) isFull() bool { return b.freed >= b.most }

func (m *Memory) beginChunk(most int) *batchOfPages {
	m.stored.builder.Number = m.stored.last + 1
	return &batchOfPages{Builder: &m.stored.builder, most: most}
}

// take frees the file's frames from its cursor on, until the batch is full, and reports whether it has come to the end.
func (b *batchOfPages) take(o *Object) (ended bool) {
	var added extents
	var was [PageSize]byte
	s := span{o.cursor, everything.End}
	o.flush(s)
	for index, p := range o.pages.each(s) {
		if b.isFull() {
			s.End = index
			break
		}
		if !o.mayStore(index, p) {
			continue
		}
		if bytes := p.frame.page(); !o.readStored(index, &was) || was != *bytes {
			if b.thawedOnly {
				continue
			}
			added.add(extent{index, b.Number, uint16(b.Len()), 1})
			b.Add(bytes)
		}
		o.setFrame(p, nil)
		if p.clear(pageDirty | pageReserved); p.line == nil {
			*p = page{}
		}
		b.freed++
	}
	if o.pages.prune(s); len(o.pages.chunks) == 1 && o.pages.chunks[0].blank() {
		o.pages.end()
	}
	if len(added) > 0 {
		b.files, b.added = append(b.files, o), append(b.added, added)
	}
	o.cursor = s.End
	return s.End == everything.End
}

// mayStore leaves the pages that are in a protocol's hands, and those that fallocate has promised a write.
func (o *Object) mayStore(index uint64, p *page) bool {
	switch {
	case p.frame == nil || p.frame.refs > 1 || p.stay != notPassed || o.beyondEnd(index) || o.fenced(index):
		return false
	case p.line != nil && (p.line.Busy() || p.line.state != lineShared):
		return false
	case p.is(pageReserved) && *p.frame.page() == zeros:
		return false
	}
	h := o.memory.holds.find(pageKey{o.id, index})
	return h == nil || h.pins == 0
}

// finish gives the chunk to the host, and its pages to their files.
func (b *batchOfPages) finish(m *Memory) {
	m.node.Charge(b.freed * PageSize)
	if b.Len() == 0 {
		return
	}
	s, c := &m.stored, &chunkRecord{Pages: b.Len(), Live: b.Len(), Files: len(b.files)}
	for files := range slices.Chunk(b.files, PageSize/8) {
		var list [PageSize]byte
		for i, o := range files {
			binary.LittleEndian.PutUint64(list[8*i:], o.id.name.Serial)
		}
		b.Add(&list)
	}
	name, data := b.Finish()
	m.node.Chunks.Put(name, data)
	m.node.Mix(name.Sum)
	c.Chunk, s.last, s.pages = name, name.Number, s.pages+uint64(c.Pages)
	s.chunks.Set(name.Number, c)
	for i, o := range b.files {
		for _, e := range b.added[i] {
			o.storedPages += uint64(e.Count)
		}
		o.forget(o.extents.overlay(b.added[i]))
	}
}

// thaw gives frames to the stored pages of s that the home has.
func (o *Object) thaw(s span) {
	var bytes [PageSize]byte
	for _, e := range o.extents[o.extents.search(s.First):] {
		if e.First >= s.End {
			return
		}
		part := e.span().within(s)
		for index := part.First; index < part.End; index++ {
			if p := o.pages.get(index); p.frame == nil && o.modeOf(p) != absent {
				o.readStored(index, &bytes)
				o.setFrame(o.pages.at(index), o.newFrame(index, &bytes))
				o.memory.node.Charge(PageSize)
			}
		}
	}
}

// A compaction brings the last pages of sparse chunks back into memory, from where they go into new ones.
type compaction struct{ at int64 }

func (c *compaction) Serve(t *node.Task) (any, error) {
	n, m := t.Node, Of(t.Node)
	for s := &m.stored; len(s.sparse) > 0; {
		record := s.chunks.Look(s.sparse[0])
		switch {
		case record == nil:
			s.sparse = s.sparse[1:]
		case n.Now() < c.at:
			return nil, t.WakeAt(c.at)
		case m.Overdrawn() || m.cooling.isOverdue(m.warmPages()): // they would only pile up
			c.at = n.Now() + compactionDelay
		default:
			m.empty(record)
			s.sparse, c.at = s.sparse[1:], n.Now()+node.Millisecond
		}
	}
	return nil, nil
}

// empty leaves in a chunk only the pages that other kernels own. Those are replaced when they come home.
func (m *Memory) empty(c *chunkRecord) {
	list := make([]byte, RoundUp(8*uint64(c.Files)))
	for i := range len(list) / PageSize {
		m.node.Chunks.Read(c.Chunk, c.Pages+i, (*[PageSize]byte)(list[i*PageSize:]))
	}
	for i := range c.Files {
		o := m.files.Get(m.ownFile(binary.LittleEndian.Uint64(list[8*i:])))
		if o == nil {
			continue
		}
		m.node.Ticks += uint64(len(o.extents))
		var gone extents
		for _, e := range o.extents {
			if e.Chunk == c.Chunk.Number {
				o.thaw(e.span())
			}
		}
		o.extents = slices.DeleteFunc(o.extents, func(e extent) bool {
			thawed := e.Chunk == c.Chunk.Number && o.framesIn(e.span()) == int(e.Count)
			if thawed {
				gone = append(gone, e)
			}
			return thawed
		})
		o.forget(gone)
	}
}

func (m *Memory) ownFile(serial uint64) ObjectID {
	return ObjectID{name: node.Name{Home: m.node.ID, Serial: serial}, home: m.node.ID}
}

func (o *Object) framesIn(s span) (count int) {
	for _, p := range o.pages.each(s) {
		if p.frame != nil {
			count++
		}
	}
	return count
}
