package vm

import (
	"bytes"
	"errors"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/shelf"
	"rookery/internal/machine"
	"rookery/internal/riscv"
)

// A frame holds the bytes of a page on this kernel. One with several references is copied before it
// is written.
type frame struct {
	// core has no Bytes while the frame is shed, and may be sealed, so they are read through page.
	core riscv.Frame
	// merged is set while the frame is in Memory.merged.
	merged *merging
	refs   int32

	// Caches: whether the frame's block in checkpoints is up to date, and its key. The rest is for shed.go.
	saved          bool
	recent, listed bool
	packsBy        uint8 // see packing.go
	key            uint64
	file           *Object // that the page belongs to, if one does
}

// zeros stands in for every page that has never been written.
var zeros [PageSize]byte

// An arena with fewer than fewFrames takes any free page. One that maps and unmaps a page again and again would
// otherwise pass for a large one, and get a block of the pool to itself.
const fewFrames = 48

// newFrame returns a frame for a page of o that holds a copy of content, or zeros if that is nil.
func (o *Object) newFrame(index uint64, content *[PageSize]byte) *frame {
	m, f := o.memory, o.memory.frameRecord()
	blank := content == nil || content == &zeros
	if layout := o.layoutOfFrames(); layout != nil {
		layout.Alloc(&f.core, index<<pageShift, blank)
	} else {
		m.node.Core.Alloc(&f.core, blank)
	}
	if !blank {
		*f.core.Bytes = *content
	}
	if o.id.isFile() {
		f.file = o
		m.list(f)
		m.countInFile(f, index)
	}
	m.frames++
	m.unsaved++
	return f
}

// countInFile counts a new frame. Where writes are slowed, one that takes the place of a stored page is a rewrite like any other, and is measured.
func (m *Memory) countInFile(f *frame, index uint64) {
	if m.writes != 0 {
		if _, stored := f.file.extents.find(index); stored {
			m.lastKey++
			f.key = m.lastKey
			m.rewritten++
			m.packing.add(f)
			return
		}
	}
	m.newInFiles++
}

// largeFile is the size from which on a file gets blocks of the pool. Its last may be mostly unused.
const largeFile = 8 << 20

// layoutOfFrames returns nil if any free page will do.
func (o *Object) layoutOfFrames() *riscv.Layout {
	switch {
	case o.frames < fewFrames && (o.space == nil || !o.space.large):
		return nil
	case o.space != nil:
		return &o.space.View().Layout
	case o.layout == nil && max(o.size, int64(o.frames)*PageSize) >= largeFile:
		o.layout = o.memory.node.Core.NewLayout()
	}
	return o.layout
}

// mostSpareFrames is enough for a small process that ends to leave its records to the next.
const mostSpareFrames = 32

// frameRecord returns a frame with one reference, and no page yet.
func (m *Memory) frameRecord() *frame {
	last := len(m.spareFrames) - 1
	if last < 0 {
		return &frame{refs: 1}
	}
	f := m.spareFrames[last]
	m.spareFrames, f.refs, f.saved, f.key = m.spareFrames[:last], 1, false, 0
	return f
}

// frameOf returns a frame for a page that came in a message, or nil for an empty one.
func (o *Object) frameOf(index uint64, data []byte) *frame {
	if data == nil {
		return nil
	}
	if len(data) == PageSize {
		return o.newFrame(index, (*[PageSize]byte)(data))
	}
	f := o.newFrame(index, nil)
	copy(f.core.Bytes[:], data)
	return f
}

// data copies the frame for a message.
func (f *frame) data() []byte {
	if f == nil {
		return nil
	}
	return slices.Clone(significant(f.page()))
}

// significant leaves off the zeros at the end of a page, since every byte of a message goes into three logs.
// It keeps at least one byte, to tell the page from an empty one.
func significant(page *[PageSize]byte) []byte {
	end := PageSize
	for _, step := range [...]int{512, 32} {
		for end > step && bytes.Equal(page[end-step:end], zeros[:step]) {
			end -= step
		}
	}
	return page[:end]
}

func (m *Memory) release(f *frame) {
	if f.refs--; f.refs == 1 && f.merged != nil {
		m.unmerge(f)
	}
	if f.refs > 0 {
		return
	}
	if !f.saved {
		m.unsaved--
	}
	if f.file != nil && f.key == 0 {
		m.newInFiles--
	} else if f.file != nil && !f.saved {
		m.rewritten--
	}
	m.packing.forget(f)
	m.frames--
	if f.file = nil; f.core.Bytes != nil {
		m.node.Core.Free(&f.core)
	}
	if len(m.spareFrames) < mostSpareFrames {
		m.spareFrames = append(m.spareFrames, f)
	}
}

// dirty must be called before anything may write to f.
func (m *Memory) dirty(f *frame) {
	if f.packsBy != 0 || f.saved && f.file != nil && m.writes != 0 {
		m.packing.add(f)
	}
	if f.saved {
		f.saved = false
		m.unsaved++
		if f.file != nil {
			m.rewritten++
		}
	}
}

// Unsaved is how many bytes of frames have changed since the last checkpoint, with what has been newly kept.
func (m *Memory) Unsaved() int64 { return int64(m.unsaved)*PageSize - m.packing.gain + m.newKept }

// NewInFiles is how many of those count as files, and have been in no checkpoint.
func (m *Memory) NewInFiles() int64 { return int64(m.newInFiles)*PageSize + m.newKept }

// RewrittenInFiles is how many count as files, and had other contents in the last checkpoint.
func (m *Memory) RewrittenInFiles() int64 { return max(0, int64(m.rewritten)*PageSize-m.packing.gain) }

// Saving is the codec's context while a kernel is saved. Frames go to its Saver as blocks.
type Saving struct {
	shelf.Saving
	memory *Memory
	heaps  machine.HeapSaver // or nil
}

// Save begins a checkpoint.
func (m *Memory) Save(w machine.Saver, whole bool) *Saving {
	heaps, _ := w.(machine.HeapSaver)
	return &Saving{Saving: shelf.Saving{Saver: w, Whole: whole, LastKey: m.lastKey}, memory: m, heaps: heaps}
}

// Done ends the checkpoint. Stores are noticed when the core asks for the page, so it must ask again.
func (s *Saving) Done() {
	s.memory.unsaved, s.memory.newInFiles, s.memory.rewritten, s.memory.newKept, s.memory.lastKey = 0, 0, 0, 0, s.LastKey
	s.memory.packing = packing{}
	s.memory.node.Core.ProtectAll()
}

// Loading is the codec's context while a kernel is loaded.
type Loading struct {
	shelf.Loading
	Core *riscv.Core
	// Archive, if it is set, goes on reading the checkpoint's blocks. The pages of files are then left in it, and
	// the others are read all at once, at the end.
	Archive machine.Archive
	unread  []*frame
}

// Done ends the loading of m.
func (l *Loading) Done(m *Memory) {
	if l.Archive != nil {
		l.read(m)
	}
	l.Finish()
	m.lastKey, m.archive = l.LastKey, l.Archive
	for _, o := range m.files.Unordered() {
		o.memory = m
		o.adoptFrames()
	}
}

func (l *Loading) read(m *Memory) {
	if len(l.unread) >= leastLaidOut {
		for _, o := range m.arenaPages() {
			o.layOut()
		}
	}
	places := make([]machine.Place, len(l.unread))
	for i, f := range l.unread {
		if f.core.Bytes == nil {
			l.Core.Alloc(&f.core, false)
		}
		places[i] = machine.Place{Key: f.key, Into: f.core.Bytes[:]}
	}
	l.Archive.Read(places...)
}

// Sole implements codec.Sole. Most frames are, and a compiler has hundreds of thousands.
func (f *frame) Sole() bool { return f.refs == 1 && f.merged == nil }

// Encode names the frame's block, and writes the block if it has changed.
func (f *frame) Encode(e *codec.Encoder) {
	s := e.Context.(*Saving)
	if f.key == 0 {
		f.key = s.NewKey()
	}
	switch {
	case f.saved && !s.Whole:
		s.Keep(f.key)
	case f.core.Bytes == nil:
		page := make([]byte, PageSize)
		s.memory.archive.Read(machine.Place{Key: f.key, Into: page})
		s.Put(f.key, page)
	default:
		f.core.Verify()
		s.Put(f.key, f.core.Bytes[:])
	}
	if f.saved, f.packsBy = true, 0; f.file == nil && s.heaps != nil {
		s.heaps.Heap(f.key)
	}
	e.Uint(uint64(f.refs))
	e.Uint(f.key)
	e.Uint(f.mergeKey())
	e.Uint(f.kind())
}

const frameOfArena, frameOfFile = 0, 1

func (f *frame) kind() uint64 {
	if f.file != nil {
		return frameOfFile
	}
	return frameOfArena
}

// Decode is the reverse of Encode.
func (f *frame) Decode(d *codec.Decoder) {
	l, ok := d.Context.(*Loading)
	if !ok {
		d.Fail(errors.New("a frame outside a checkpoint"))
	}
	f.refs, f.key, f.saved = int32(d.Uint()), d.Uint(), true
	if key := d.Uint(); key != 0 {
		f.merged = &merging{key: key}
	}
	kind := d.Uint()
	if l.Archive != nil {
		if l.Name(f.key); kind == frameOfArena {
			l.unread = append(l.unread, f)
		}
		return
	}
	block := l.Block(f.key)
	if len(block) != PageSize {
		d.Fail(errors.New("the checkpoint lacks a page"))
	}
	l.Core.Alloc(&f.core, false)
	copy(f.core.Bytes[:], block)
}
