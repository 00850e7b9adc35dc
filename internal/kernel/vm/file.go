package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

func init() { codec.Register(bringHome{}, destroyFile{}, wakeLater{}) }

// NewObject makes the pages of a file, homed on n. They start as the immutable content base, if that
// is not the zero Hash, and as zeros beyond it.
func NewObject(n *node.Node, base image.Hash, size int64) *Object {
	m := Of(n)
	o := &Object{memory: m, id: ObjectID{name: n.NewName(), home: n.ID}, size: size, base: base, pages: table{spares: &m.spareRows}}
	if base != (image.Hash{}) {
		o.basePages = RoundUp(uint64(size)) >> pageShift
	}
	m.files.Set(o.id, o)
	return o
}

// StartAt is for a new object whose bytes begin at a later page of its base.
func (o *Object) StartAt(page uint32) { o.baseStart = page }

// File returns the pages of a file that is homed on n.
func File(n *node.Node, id ObjectID) *Object { return Of(n).files.Look(id) }

// touch must begin each change that comes by a pointer which was kept from an earlier step.
func (o *Object) touch() { o.memory.files.Get(o.id) }

// Settled implements shelf.Record, for a file.
func (o *Object) Settled() bool {
	return o.lines == 0 && !o.line.Busy() && o.fence == nil && !o.unfenced.Waiting() && !o.arrivals.Waiting()
}

// Untie implements shelf.Tied.
func (o *Object) Untie() func() {
	m := o.memory
	o.memory = nil
	return func() { o.memory = m }
}

// ID names the object.
func (o *Object) ID() ObjectID { return o.id }

// Size is the file's length, at its home.
func (o *Object) Size() int64 { return o.size }

// SetOverdue says that the file may be longer than its pages are yet. An access beyond them then has the home serve a request, which
// must be a comparable value, and tries again. Nil ends that.
func (o *Object) SetOverdue(r node.Request) {
	o.touch()
	o.overdue = r
}

// awaitGrowth is for an access beyond the end, and reports whether that must wait.
func (o *Object) awaitGrowth(t *node.Task) bool {
	return o != nil && o.overdue != nil && t.Fetch(o.id.home, o.overdue) == node.ErrWait
}

// Shared reports whether any page is granted to another kernel.
func (o *Object) Shared() bool { return o.lines > 0 }

// Whole reports whether the home has every page, and is recalling none.
func (o *Object) Whole() bool { return o.away == 0 && !o.line.Busy() }

// Touched is how many bytes of the file are in pages that some kernel has, at its home.
func (o *Object) Touched() (bytes uint64) {
	for _, p := range o.pages.each(everything) {
		if p.frame != nil || p.line != nil {
			bytes += PageSize
		}
	}
	return bytes
}

// beneath is what an empty page of a file holds. Away from the home it is always zeros, because a
// grant brings the base content with it.
func (o *Object) beneath(index uint64) *[PageSize]byte {
	if o.extents.has(index) {
		bytes := new([PageSize]byte)
		o.readStored(index, bytes)
		return bytes
	}
	if index < o.basePages {
		if o.mappedBase == nil {
			o.mappedBase = o.memory.node.Disk.Map(o.base)
		}
		if content := o.mappedBase.Bytes; (index+uint64(o.baseStart))<<pageShift < uint64(len(content)) { // only a client has vouched for its size
			return pageOf(content, index+uint64(o.baseStart))
		}
	}
	return &zeros
}

// hasBeneath reports whether that is anything but a hole.
func (o *Object) hasBeneath(index uint64) bool { return index < o.basePages || o.extents.has(index) }

// pageOf returns a page of an immutable file.
func pageOf(content []byte, index uint64) *[PageSize]byte {
	return (*[PageSize]byte)(content[index<<pageShift : (index+1)<<pageShift])
}

// bytes returns a file's page that this kernel may read.
func (o *Object) bytes(index uint64) *[PageSize]byte {
	if f := o.pages.get(index).frame; f != nil {
		return f.page()
	}
	return o.beneath(index)
}

// ReadAt reads at the home, all in one step. It may return ErrWait first.
func (o *Object) ReadAt(t *node.Task, buf []byte, offset int64) (int, error) {
	buf = buf[:max(0, min(int64(len(buf)), o.size-offset))]
	at := uint64(offset)
	if err := o.gather(t, spanOf(at, at+uint64(len(buf))), shared); err != nil {
		return 0, err
	}
	for rest := buf; len(rest) > 0; {
		n, index := PageSize, at>>pageShift
		inPlace := o.HasStored() && at%PageSize == 0 && len(rest) >= PageSize && o.pages.get(index).frame == nil
		if !inPlace || !o.readStored(index, (*[PageSize]byte)(rest)) {
			n = copy(rest, o.bytes(index)[at%PageSize:])
		}
		rest, at = rest[n:], at+uint64(n)
	}
	return len(buf), nil
}

// WriteAt writes at the home, all in one step, and grows the file to fit. It may return ErrWait first.
func (o *Object) WriteAt(t *node.Task, data []byte, offset int64) error {
	if len(data) == 0 {
		return nil
	}
	o.touch()
	at := uint64(offset)
	if err := o.gatherWithRoom(t, spanOf(at, at+uint64(len(data)))); err != nil {
		return err
	}
	if err := o.memory.awaitRewrite(t, uint64(max(0, min(int64(len(data)), o.size-offset)))); err != nil {
		return err
	}
	o.put(data, at)
	if o.tier != inMemory {
		o.warm(0)
	}
	return nil
}

func (o *Object) put(data []byte, at uint64) {
	for len(data) > 0 {
		n := copy(o.writable(at >> pageShift)[at%PageSize:], data)
		data, at = data[n:], at+uint64(n)
	}
	o.size = max(o.size, int64(at))
}

// Zero clears [start, end), which lies within the file, at the home and all in one step. It may return ErrWait first.
// Whole pages are freed, but those that have the base beneath them need memory.
func (o *Object) Zero(t *node.Task, start, end uint64) error {
	o.touch()
	if bytes := o.baseShowing(spanOf(start, end)); bytes > 0 {
		if err := o.memory.AwaitRoom(t, bytes); err != nil {
			return err
		}
	}
	if err := o.gather(t, spanOf(start, end), owned); err != nil {
		return err
	}
	whole := span{max(RoundUp(start)>>pageShift, o.basePages), end >> pageShift}
	for at := start; at < end; at = RoundDown(at) + PageSize {
		if whole.has(at >> pageShift) {
			o.drop(whole)
			o.unstore(whole)
			at = (whole.End - 1) << pageShift
		} else if o.bytes(at>>pageShift) != &zeros {
			clear(o.writable(at >> pageShift)[at%PageSize : min(end-RoundDown(at), PageSize)])
		}
	}
	return nil
}

// baseShowing is how many bytes of s are pages of the base that have no frame here.
func (o *Object) baseShowing(s span) (bytes uint64) {
	for index := s.First; index < min(s.End, o.basePages); index++ {
		if o.pages.get(index).frame == nil {
			bytes += PageSize
		}
	}
	return bytes
}

// A Packed is the pages of a file on their way to another kernel. Its holes stay holes.
type Packed struct {
	size     int64
	Pieces   []Piece
	bindings Bindings
}

// A Piece is whole pages of a file, but for zeros at the end of the last.
type Piece struct {
	Offset uint64
	Bytes  []byte
}

// Pack is for a file that is Whole, and has nothing beneath it. It includes the pages that are reserved beyond the end.
func (o *Object) Pack() Packed {
	packed := Packed{size: o.size, bindings: o.Bindings()}
	for index, p := range o.pages.each(everything) {
		if p.frame != nil {
			packed.Pieces = append(packed.Pieces, Piece{index << pageShift, slices.Clone(beforeZeros(p.frame.page()))})
		}
	}
	return packed
}

// beforeZeros returns a start of a page that is not empty, and that only zeros follow. Most files that move are far less than a page.
func beforeZeros(page *[PageSize]byte) []byte {
	const step = 128
	end := PageSize
	for end > step && [step]byte(page[end-step:]) == [step]byte{} {
		end -= step
	}
	return page[:end]
}

// Unpack makes the pages at their new home, which cannot refuse them.
func (p Packed) Unpack(n *node.Node) *Object {
	o := NewObject(n, image.Hash{}, 0)
	for _, piece := range p.Pieces {
		o.put(piece.Bytes, piece.Offset)
	}
	o.size = p.size
	o.SetBindings(p.bindings)
	return o
}

// writable returns a file's page that this kernel owns, for the kernel itself to write.
func (o *Object) writable(index uint64) *[PageSize]byte {
	o.pages.at(index).clear(pageReserved)
	return o.memory.modify(o.own(index, o.beneath(index)))
}

func (m *Memory) modify(f *frame) *[PageSize]byte {
	bytes := f.page()
	m.dirty(f)
	m.node.Core.Modify(&f.core)
	return bytes
}

// Truncate sets the size, at the home. When it returns nil, no kernel has a page beyond it. If the file
// shrinks, others serve also, which shares its messages with the recall of the pages.
// After ErrWait, every step must come back to it.
func (o *Object) Truncate(t *node.Task, size int64, others node.Set, also node.Request) error {
	if o.touch(); size >= o.size {
		o.size = size
		return nil
	}
	last, within := uint64(size)>>pageShift, size%PageSize
	doomed := span{RoundUp(uint64(size)) >> pageShift, everything.End}
	recall := recallRange{Object: o.id, Spans: [2]span{{last, everything.End}}, Pages: returnPages, Doomed: doomed, Cuts: true, Also: also}
	others = slices.Clone(others)
	others.AddAll(o.copiers)
	if err := o.reclaimInTurn(t, recall, others); err != nil {
		return err
	}
	if within != 0 {
		clear(o.writable(last)[within:])
	}
	o.drop(doomed)
	o.unstore(doomed)
	o.noteCut(doomed.First)
	o.flush(everything)
	o.size, o.basePages = size, min(o.basePages, last)
	return nil
}

// gather returns nil if the home has all of s in the given mode, and otherwise has it brought home.
func (o *Object) gather(t *node.Task, s span, need mode) error {
	if o.lines == 0 {
		return nil
	}
	for _, p := range o.pages.each(s) {
		if p.line != nil && (need == owned || p.mode == absent) {
			return t.Fetch(o.id.home, bringHome{o.id, s})
		}
	}
	return nil
}

// bringHome takes a range of a file back from all who hold it.
type bringHome struct {
	Object ObjectID
	Pages  span
}

func (r bringHome) Serve(t *node.Task) (any, error) {
	return nil, Of(t.Node).reclaimFile(t, r.Object, r.Pages, returnPages)
}

func (m *Memory) reclaimFile(t *node.Task, id ObjectID, s span, fate fate) error {
	o := m.files.Get(id)
	if o == nil {
		return nil
	}
	return o.reclaimInTurn(t, recallRange{Object: id, Spans: [2]span{s}, Pages: fate, Patient: fate == returnPages}, nil)
}

func (o *Object) reclaimInTurn(t *node.Task, recall recallRange, others node.Set) error {
	if err := o.line.Lock(t); err != nil {
		return err
	}
	if err := o.reclaim(t, recall, others); err != nil {
		return err
	}
	o.line.Unlock(t)
	return nil
}

// Destroy frees a file's pages, on every kernel that has any.
func (o *Object) Destroy() {
	if o.touch(); o.lines == 0 && !o.line.Busy() {
		o.free()
		return
	}
	o.memory.allowance.destroying++
	o.memory.node.Spawn(destroyFile{o.id})
}

func (o *Object) free() {
	o.dequeue()
	o.tier = inMemory
	o.blankOut(everything)
	o.unstore(everything)
	o.pages.end()
	o.line.Abandon()
	o.SetBindings(nil)
	o.memory.forgetFile(o.id)
	o.memory.cuts -= len(o.cuts)
	o.former.AddAll(o.copiers)
	for _, id := range o.former {
		o.memory.node.Post(id, &recallRange{Object: o.id, Spans: [2]span{everything}, Pages: discardPages, Cuts: true})
	}
}

type destroyFile struct{ Object ObjectID }

func (r destroyFile) Serve(t *node.Task) (any, error) {
	m := Of(t.Node)
	if err := m.reclaimFile(t, r.Object, everything, discardPages); err != nil {
		return nil, err
	}
	m.files.Get(r.Object).free()
	m.allowance.destroying--
	return nil, nil
}

// ReadObject reads a file on any kernel, through grants of its pages. It reads at least one byte, or
// fails. The caller must stay within size, as reading ahead does; EFAULT says that it has shrunk since.
func ReadObject(t *node.Task, id ObjectID, size int64, buf []byte, offset int64) (int, error) {
	m, done := Of(t.Node), 0
	for done < len(buf) {
		at := uint64(offset) + uint64(done)
		key := pageKey{id, at >> pageShift}
		if !m.has(key, shared) {
			if done > 0 {
				break
			}
			return 0, FetchCopy(t, id, size, int64(at))
		}
		done += copy(buf[done:], m.files.Get(id).bytes(key.Index)[at%PageSize:])
	}
	return done, nil
}

// FirstMissing returns the first offset in [start, end) of a file whose page this kernel may not read.
func FirstMissing(n *node.Node, id ObjectID, start, end int64) (offset int64, found bool) {
	for at := uint64(start); at < uint64(end); at = RoundDown(at) + PageSize {
		if !Of(n).has(pageKey{id, at >> pageShift}, shared) {
			return int64(at), true
		}
	}
	return 0, false
}

// FetchCopy asks for the page at an offset in a file of this size, and some after it. It returns ErrWait or EFAULT.
func FetchCopy(t *node.Task, id ObjectID, size, offset int64) error {
	return Of(t.Node).fetch(t, pageKey{id, uint64(offset) >> pageShift}, false, spanOf(0, uint64(size)), span{})
}
