package fs

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// The bytes and attributes of a live folder's files are written behind. A file's home notes what has changed, and flushes that to the
// gateway's journal when the file is closed, when the gateway asks, and otherwise a few times a second.
//
// Invariant: a kernel that has changed a file is among the writers of its folder, from before the change until the gateway has
// the flush. So the gateway knows whom to ask, and a write sends no message.

func init() {
	codec.Register(enrol{}, (*flushFile)(nil), (*flushFolder)(nil), (*flusher)(nil), (*flushTimer)(nil), (*recordFlush)(nil), resign{})
}

// flushPeriod is how long a change to a file that stays open waits.
const flushPeriod = 200 * node.Millisecond

// A writer is a kernel's state as the home of live folders' files.
type writer struct {
	dirty map[node.Name]*dirtyFile
	// dirtyIn counts those of each folder.
	dirtyIn    map[folderKey]int
	enrolments map[folderKey]enrolment
	hasTimer   bool
	// naming counts the requests for new files' names that have not been answered.
	naming int
}

var writerPart = node.NewPart(func(*node.Node) *writer {
	return &writer{dirty: map[node.Name]*dirtyFile{}, dirtyIn: map[folderKey]int{}, enrolments: map[folderKey]enrolment{}}
})

// An enrolment makes a kernel one of a folder's writers. A later one has a greater serial.
type enrolment struct {
	serial    uint64
	confirmed bool
	// waitedFor says that a write has had to ask for it, and so the next is likely to.
	waitedFor bool
}

// enrol is the request for an enrolment, and its answer. It also rides on the request for a new file's name.
type enrol struct {
	Folder folderKey
	Serial uint64
}

func newEnrol(n *node.Node, key folderKey) enrol {
	w := writerPart.Of(n)
	if w.enrolments[key].serial == 0 {
		w.enrolments[key] = enrolment{serial: n.NewName().Serial}
	}
	return enrol{key, w.enrolments[key].serial}
}

func (e enrol) Serve(t *node.Task) (any, error) {
	if f := gatewayPart.Of(t.Node).folder(e.Folder.Number); f != nil {
		f.writers[t.From] = max(f.writers[t.From], e.Serial)
	}
	return e, nil
}

func (e enrol) Install(n *node.Node) {
	if w := writerPart.Of(n); w.enrolments[e.Folder].serial == e.Serial {
		w.enrolments[e.Folder] = enrolment{e.Serial, true, w.enrolments[e.Folder].waitedFor}
	}
}

// awaitEnrolment returns nil if this step may leave something to flush, and otherwise ErrWait.
func awaitEnrolment(t *node.Task, key folderKey) error {
	if writerPart.Of(t.Node).enrolments[key].confirmed {
		return nil
	}
	e := newEnrol(t.Node, key)
	writerPart.Of(t.Node).enrolments[key] = enrolment{serial: e.Serial, waitedFor: true}
	return t.Fetch(key.Gateway, e)
}

// resign ends an enrolment, at the gateway. Its zero value ends none.
type resign struct {
	Folder uint32
	Writer node.ID
	Serial uint64
}

// resignation gives up the kernel's enrolment.
func (w *writer) resignation(n *node.Node, key folderKey) resign {
	r := resign{key.Number, n.ID, w.enrolments[key].serial}
	delete(w.enrolments, key)
	return r
}

func (r resign) Install(n *node.Node) {
	if f := gatewayPart.Of(n).folder(r.Folder); f != nil && f.writers[r.Writer] <= r.Serial {
		delete(f.writers, r.Writer)
	}
}

// A dirtyFile is flushed in rounds, so that a writer that never rests holds up nobody who waits for its earlier writes.
type dirtyFile struct {
	// volume is the one through which it was last changed.
	volume Volume
	// next is for the next round, and mounts are all those that have a part in it.
	next   dirt
	mounts []uint32
	// appending has the chunks of an append that is under way. The host's own appends must not come between those.
	appending dirt
	// Rounds are counted.
	begun, ended, wanted uint64
	waiters              node.Queue
}

func (d *dirtyFile) isClean() bool { return d.next.isClean() && d.appending.isClean() }

// markDirty is given the Series of a change that is a chunk of a long append, and otherwise zero.
func markDirty(n *node.Node, file Ref, changed dirt, chunk caps.Series) {
	w := writerPart.Of(n)
	d := w.dirty[file.Inode]
	if d == nil {
		d = new(dirtyFile)
		w.dirty[file.Inode] = d
		w.dirtyIn[file.Volume.folder()]++
	}
	d.volume = file.Volume
	if chunk.Later && d.appending.isClean() {
		changed.resumed = []int64{changed.appendedAt()}
	}
	if chunk == (caps.Series{}) {
		d.next.add(changed)
	} else if d.appending.add(changed); d.appending.appended() >= foldermsg.MostAppended {
		d.endAppend()
	}
	d.mounts = withMount(d.mounts, file.Volume.Mount)
	w.flushLater(n)
}

func (w *writer) flushLater(n *node.Node) {
	if !w.hasTimer {
		w.hasTimer = true
		n.Spawn(&flushTimer{n.Now() + flushPeriod})
	}
}

// endAppend lets the next round have the chunks of a long append.
func (d *dirtyFile) endAppend() {
	d.next.add(d.appending)
	d.appending = dirt{}
}

// noteWriteEnded follows the last chunk of a long write.
func noteWriteEnded(n *node.Node, file node.Name) {
	if w := writerPart.Of(n); w.dirty[file] != nil {
		w.dirty[file].endAppend()
		w.flushLater(n)
	}
}

// withMount adds to a set of mounts.
func withMount(set []uint32, mount uint32) []uint32 {
	if slices.Contains(set, mount) {
		return set
	}
	return append(set, mount)
}

// forgetSums drops those of the pages that a round is to change other than for a mapping.
func (l *liveInode) forgetSums(changed *dirt) {
	if changed.cuts {
		l.pageSums = nil
	}
	for _, e := range changed.extents {
		if (e.end-e.start)/vm.PageSize > int64(len(l.pageSums)) {
			l.pageSums = nil
		}
		for page := e.start / vm.PageSize; l.pageSums != nil && page*vm.PageSize < e.end; page++ {
			delete(l.pageSums, page)
		}
	}
}

// noteSent keeps the sums true of what the host gets. Mappings may have changed a page since it was found to differ.
func (in *inode) noteSent(offset int64, data []byte) {
	end := offset + int64(len(data))
	for at := offset &^ (vm.PageSize - 1); at < end && in.live.pageSums != nil; at += vm.PageSize {
		if pageEnd := min(at+vm.PageSize, in.Size); offset <= at && pageEnd <= end {
			in.live.pageSums[at/vm.PageSize] = xxh3.Hash(data[at-offset : pageEnd-offset])
		} else {
			delete(in.live.pageSums, at/vm.PageSize)
		}
	}
}

// noteStored follows a look at a file's mappings that has found stores.
func noteStored(n *node.Node, file node.Name) {
	if d := writerPart.Of(n).dirty[file]; d != nil {
		d.next.stored = true
	}
}

// flush has all that is dirty now flushed, and returns the round that does it.
func (d *dirtyFile) flush(n *node.Node, file node.Name) uint64 {
	idle := d.wanted == d.ended
	if idle || !d.next.isClean() {
		d.wanted = d.begun + 1
	}
	if idle {
		n.Spawn(&flusher{file: file, dirty: d})
	}
	return d.wanted
}

type flushTimer struct{ at int64 }

func (r *flushTimer) Serve(t *node.Task) (any, error) {
	n, w := t.Node, writerPart.Of(t.Node)
	if n.Now() < r.at {
		return nil, t.WakeAt(r.at)
	}
	for _, file := range slices.SortedFunc(maps.Keys(w.dirty), compareInodes) {
		w.dirty[file].flush(n, file)
	}
	w.hasTimer = false
	return nil, nil
}

// flushFile is answered, by a file's home, once its earlier changes are in the journal.
type flushFile struct {
	File node.Name

	dirty *dirtyFile
	round uint64
}

func (r *flushFile) Serve(t *node.Task) (any, error) {
	if r.dirty == nil {
		if r.dirty = writerPart.Of(t.Node).dirty[r.File]; r.dirty == nil {
			return nil, nil
		}
		r.round = r.dirty.flush(t.Node, r.File)
	}
	if r.dirty.ended < r.round {
		return nil, r.dirty.waiters.Wait(t)
	}
	return nil, nil
}

// flushFolder is flushFile for all of a folder's files that a kernel is home to. Its answer is a resign.
type flushFolder struct {
	Folder folderKey
	// Last says that the folder is no more.
	Last bool

	begun bool
	round node.Round
}

func (r *flushFolder) Serve(t *node.Task) (any, error) {
	n, w := t.Node, writerPart.Of(t.Node)
	if !r.begun {
		r.begun = true
		for _, file := range slices.SortedFunc(maps.Keys(w.dirty), compareInodes) {
			if w.dirty[file].volume.folder() == r.Folder {
				r.round.Ask(t, n.ID, &flushFile{File: file})
			}
		}
	}
	if err := r.round.Wait(); err != nil {
		return nil, err
	}
	// One that had something to flush is likely to have more.
	if r.Last || r.round.Len() == 0 {
		return w.resignation(n, r.Folder), nil
	}
	return resign{}, nil
}

// A flusher does the rounds of one file. It has the inode's turn only while it reads a batch, and not while it sends one.
type flusher struct {
	file  node.Name
	dirty *dirtyFile

	// left is what the present round has yet to send, of a file that was size bytes long when it began.
	left dirt
	size int64
	// mounts are those that have a part in that round.
	mounts []uint32
	// scanned is how far the pages have been searched for stores.
	scanned int64
	// stored says that this round has found some.
	stored bool
	batch  []foldermsg.Change
	bytes  int
	// askAgainAt is set while it rests, because the journal is full and has no server.
	askAgainAt int64

	stores, send node.Ask
}

func (r *flusher) Serve(t *node.Task) (any, error) {
	n, w, d := t.Node, writerPart.Of(t.Node), r.dirty
	for d.ended < d.wanted {
		var request *recordFlush
		if !r.send.Begun() {
			if err := r.readBatch(t); err != nil {
				return nil, err
			}
			request = r.request(n)
		}
		if err := r.deliver(t, request); err != nil {
			return nil, err
		}
		if r.send = (node.Ask{}); r.left.isClean() {
			d.ended++
			d.waiters.WakeAll()
		}
	}
	if key := d.volume.folder(); d.isClean() {
		delete(w.dirty, r.file)
		if w.dirtyIn[key]--; w.dirtyIn[key] == 0 {
			delete(w.dirtyIn, key)
		}
		if in := part.Of(n).inodes.Get(r.file); in != nil {
			part.Of(n).reap(n, r.file, in)
		}
	}
	return nil, nil
}

// deliver returns nil once the journal has a batch, and may be given the next. Stores go on while a folder is out of reach, and are
// as safe in the file's pages. So a full journal then gets no more, unless somebody waits for that.
func (r *flusher) deliver(t *node.Task, request *recordFlush) error {
	for {
		isStuck, err := node.Do[bool](t, &r.send, r.dirty.volume.Anchor, request)
		if err == node.ErrWait {
			return err
		} else if !isStuck || r.dirty.waiters.Waiting() {
			r.askAgainAt = 0
			return nil
		}
		if r.askAgainAt = cmp.Or(r.askAgainAt, t.Node.Now()+flushPeriod); t.Node.Now() < r.askAgainAt {
			return t.WakeAt(r.askAgainAt)
		}
		r.askAgainAt, r.send, request = 0, node.Ask{}, &recordFlush{File: Ref{r.dirty.volume, r.file}, Recorded: true}
	}
}

// request takes the batch. The kernel resigns with it if it is not about to write more.
func (r *flusher) request(n *node.Node) *recordFlush {
	w, v := writerPart.Of(n), r.dirty.volume
	request := &recordFlush{File: Ref{v, r.file}, Changes: r.batch}
	for _, mount := range r.mounts {
		if mount != v.Mount {
			request.Others = append(request.Others, mount)
		}
	}
	if n.Config.ManyHosts {
		for i := range r.batch {
			r.batch[i].Pack()
		}
		n.Ticks += uint64(r.bytes)
	}
	r.batch, r.bytes = nil, 0
	if r.left.isClean() && r.dirty.isClean() && w.dirtyIn[v.folder()] == 1 && part.Of(n).volumeWriters[v.Name()] == 0 && v.Anchor != n.ID && !w.enrolments[v.folder()].waitedFor {
		request.Resign = w.resignation(n, v.folder())
	}
	return request
}

// readBatch returns ErrWait or nil.
func (r *flusher) readBatch(t *node.Task) error {
	s, d := part.Of(t.Node), r.dirty
	in := s.inodes.Get(r.file)
	if in == nil {
		r.left, d.next, d.appending, d.begun = dirt{}, dirt{}, dirt{}, d.ended+1
		return nil
	}
	if err := in.line.Lock(t); err != nil {
		return err
	}
	if d.begun == d.ended {
		if err := in.collectStores(t, r.file, &r.stores); err != nil {
			return err
		}
		if d.next.stored || d.next.overwrites { // so the round goes by offsets, up to the present end
			d.endAppend()
		}
		in.live.forgetSums(&d.next)
		r.left, d.next, r.size, r.scanned, r.stores = d.next, dirt{}, in.Size, 0, node.Ask{}
		if r.stored, r.mounts, d.mounts = false, d.mounts, nil; !d.appending.isClean() {
			d.mounts = []uint32{d.volume.Mount}
		}
		d.begun++
	}
	if in.live.released {
		r.left = dirt{}
	}
	if err := r.fill(t, in); err != nil {
		return err
	}
	in.live.flushes++
	s.endTurn(t, r.file, in)
	return nil
}

// fill moves what is left into the batch, until that is full.
func (r *flusher) fill(t *node.Task, in *inode) error {
	left := &r.left
	if err := r.findStores(t, in); err != nil {
		return err
	}
	if left.cuts {
		r.add(in, foldermsg.Change{Op: foldermsg.Truncate, Size: left.cut})
		left.cuts = false
	}
	for len(left.extents) > 0 {
		if r.bytes >= foldermsg.MostData {
			return nil
		}
		if err := r.addExtent(t, in); err != nil {
			return err
		}
	}
	if len(left.tail) > 0 {
		r.add(in, foldermsg.Change{Op: foldermsg.Append, Offset: left.tailAt, Data: left.tail})
	}
	if left.patch != nil {
		r.add(in, *left.patch)
	}
	if left.grows {
		r.add(in, foldermsg.Change{Op: foldermsg.Truncate, Size: r.size})
	}
	if left.sets != 0 {
		c := foldermsg.Change{Op: foldermsg.SetAttributes, Sets: left.sets, Atime: in.Atime, Ctime: in.Ctime}
		if left.sets&foldermsg.SetsXattrs != 0 {
			c.Xattrs, c.XattrNames = in.userXattrs(), left.xattrs
		}
		r.add(in, c)
	}
	*left = dirt{}
	return nil
}

func (r *flusher) add(in *inode, c foldermsg.Change) {
	const overhead = 256
	c.Mode, c.Mtime, c.Far = in.Mode, in.Mtime, in.Far
	c.Continues = c.Op == foldermsg.Append && slices.Contains(r.left.resumed, c.Offset)
	r.batch, r.bytes = append(r.batch, c), r.bytes+overhead+len(c.Data)
}

// addExtent takes the beginning of the first extent: a hole, or the data up to the next.
func (r *flusher) addExtent(t *node.Task, in *inode) error {
	e := &r.left.extents[0]
	if e.end = min(e.end, in.Size); e.start >= e.end { // if it has been cut since, the next round says so
		r.left.extents = r.left.extents[1:]
		return nil
	}
	end, op := min(e.end, e.start+foldermsg.MostData), foldermsg.Write
	if !r.left.overwrites {
		end, op = r.left.endOfAppend(*e), foldermsg.Append
	}
	if in.object != nil && op == foldermsg.Write {
		if data := min(in.object.NextData(e.start), e.end); data > e.start {
			r.add(in, foldermsg.Change{Op: foldermsg.Punch, Offset: e.start, Size: data - e.start})
			e.start, r.left.grows = data, r.left.grows || data == r.size
			return nil
		}
		end = in.object.NextHoleBefore(e.start, end)
	}
	data, err := part.Of(t.Node).readHere(t, &in.Attributes, in, e.start, int(end-e.start))
	if err == node.ErrWait {
		return err
	} else if err == nil { // or else the store has lost bytes that came from the host
		r.add(in, foldermsg.Change{Op: op, Offset: e.start, Stored: r.stored, Data: slices.Clone(data)})
		if r.stored {
			in.noteSent(e.start, data)
		}
	}
	t.Node.Charge(len(data))
	e.start = end
	return nil
}

// findStores adds the pages that mappings have changed to the extents. Nobody keeps a list of those, so it compares checksums.
func (r *flusher) findStores(t *node.Task, in *inode) error {
	const stride = 256 * vm.PageSize
	for r.left.stored && in.object != nil {
		start, end := in.object.NextTouched(r.scanned, stride)
		if start >= end {
			break
		}
		data, err := part.Of(t.Node).readHere(t, &in.Attributes, in, start, int(end-start))
		if err == node.ErrWait {
			return err
		}
		t.Node.Charge(len(data))
		if in.live.pageSums == nil {
			in.live.pageSums = map[int64]uint64{}
		}
		for page := range slices.Chunk(data, vm.PageSize) {
			if sum := xxh3.Hash(page); in.live.pageSums[start/vm.PageSize] != sum {
				in.live.pageSums[start/vm.PageSize], r.left.overwrites = sum, true
				r.stored = true
				r.left.addExtent(extent{start, start + int64(len(page))})
			}
			start += int64(len(page))
		}
		r.scanned = end
	}
	r.left.stored, r.left.mayStore = false, false
	return nil
}

// A journal is synced once it has syncFrom bytes, and flushes wait while it has mostKept.
const syncFrom, mostKept = 8 << 20, 24 << 20

// recordFlush puts a batch in the journal. It answers whether that is full, with no server to empty it.
type recordFlush struct {
	File    Ref
	Changes []foldermsg.Change
	// Others are the mounts, besides File's, that have a part in them.
	Others []uint32
	Resign resign
	// Recorded asks only for the answer.
	Recorded bool
}

func (r *recordFlush) Serve(t *node.Task) (any, error) {
	n, g := t.Node, gatewayPart.Of(t.Node)
	f := g.folderOf(r.File)
	if !r.Recorded {
		if !r.record(n, g, f) {
			return nil, g.changed.Wait(t)
		}
		r.Recorded, r.Changes = true, nil
		r.Resign.Install(n)
		g.crowd.note(n, t.From)
	}
	if f == nil {
		return false, nil
	}
	j := &f.journal
	if j.bytes >= syncFrom && j.syncWanted <= j.synced {
		f.askSync(n, j.last)
	}
	isFull := j.bytes >= mostKept
	if isFull && f.reachable() {
		return nil, g.changed.Wait(t)
	} else if !isFull && (j.bytes <= foldermsg.MostData || !f.reachable()) {
		return false, nil
	}
	if err := vm.Of(n).AwaitMemory(t, foldermsg.MostData); err == node.ErrWait {
		return nil, err
	} else if err != nil { // the next batch must wait for the server, or for room
		f.askSync(n, j.last)
		return nil, t.WakeAt(n.Now() + flushPeriod)
	}
	return isFull, nil
}

// record reports false while the file has no path.
func (r *recordFlush) record(n *node.Node, g *gateway, f *folder) bool {
	name := r.File.Inode
	file := g.files.Get(name)
	if file == nil || file.released || f == nil {
		return true
	}
	target, err := g.target(f, name)
	if err != nil {
		return false
	}
	if file.directory == nil {
		g.unretain(n, name)
	}
	before := f.journal.bytes
	for _, m := range r.Changes {
		if m.File = target; m.Sets&foldermsg.SetsMode != 0 {
			file.mode = m.Mode
		}
		g.record(n, f, &change{message: m, mount: r.File.Volume.Mount, others: slices.Clone(r.Others), files: [2]node.Name{name}, dispensable: file.removed})
	}
	if file.flushes++; !file.written {
		file.written, f.written = true, g.appendKnown(f.written, name)
	}
	g.afterChanges(n, f, name, file)
	g.sendSoon(n, f, f.journal.bytes-before)
	return true
}

// closeLive is Close for a file of a live folder that was open for writing. Whatever its writer does next reaches the host after its writes.
func (f *regular) closeLive(t *node.Task, c *caps.Call) error {
	if f.flush == nil {
		if err := f.close(t, c); err == node.ErrWait {
			return err
		}
		f.flush = new(node.Ask)
	}
	return f.flush.Do(t, f.opened.Inode.Home, &flushClosed{File: f.opened.Ref})
}
