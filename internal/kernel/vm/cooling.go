package vm

import (
	"cmp"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// Pages are stored (store.go) oldest file first, once a kernel's files have more than a few megabytes in frames. So a build's short-lived
// files never are. Files that are mapped or run would only fault their pages in again, and wait until the pool is dry.

func init() { codec.Register(cool{}) }

// A tier says when a file's pages are stored.
type tier uint8

const (
	// inMemory: never. That is for arenas, for copies away from the home, and for files that are no more than shared memory.
	inMemory tier = iota
	// written: as soon as newer ones push them out.
	written
	// mapped: only for want of memory, until the file is closed.
	mapped
	// resident: only for want of memory. It has been run, and probably will be again, or fallocate has given it frames, or it is a live folder's.
	resident
)

const mostWarm = 32 << 20

// cooling has the files that have frames which could be stored.
type cooling struct {
	written, mapped coolingQueue
	lastTicket      uint32
	running         bool
	programThawedAt int64
}

// A coolingQueue has the oldest first. An entry is stale unless its file still has its ticket.
type coolingQueue struct {
	entries       []coolingEntry
	files, frames int // of the entries that are not
}

type coolingEntry struct {
	Serial uint64
	Ticket uint32
}

// warmPages is how many frames written files may keep.
func (m *Memory) warmPages() int {
	return int(min(cmp.Or(m.node.Config.WarmFiles, mostWarm), m.node.Self().FirstAllowance()/4) / PageSize)
}

func chunkSizeFor(warm int) int { return min(mostInChunk, max(1, warm/2)) }

func (c *cooling) isOverdue(warm int) bool { return c.written.frames > warm }

// MayStore lets a file's pages go to the disk. It is for the home, before any is written.
func (o *Object) MayStore() { o.tier = written }

// MayStoreIfShort is MayStore for a file that has another place on a disk, so that only want of memory is a reason.
func (o *Object) MayStoreIfShort() { o.tier = resident }

// Closed says that the file is no longer open at its home, and so is not mapped there.
func (o *Object) Closed() {
	if o.tier == mapped {
		o.touch()
		o.moveTo(written)
	}
}

func (o *Object) queue() *coolingQueue {
	if o.tier == written {
		return &o.memory.cooling.written
	}
	return &o.memory.cooling.mapped
}

// moveTo is for a file that may be stored.
func (o *Object) moveTo(t tier) {
	if o.tier != t {
		o.dequeue()
		o.tier = t
		o.warm(0)
	}
}

// warm follows each change in the number of the file's frames, and each write.
func (o *Object) warm(more int) {
	m, q := o.memory, o.queue()
	c := &m.cooling
	if o.ticket != 0 {
		q.frames += more
	} else if more >= 0 && o.frames > 0 {
		if len(q.entries) > 2*q.files+64 {
			q.entries = slices.DeleteFunc(q.entries, func(e coolingEntry) bool { return m.fileOf(e) == nil })
		}
		c.lastTicket = max(1, c.lastTicket+1)
		o.ticket, o.cursor = c.lastTicket, 0
		q.entries, q.files, q.frames = append(q.entries, coolingEntry{o.id.name.Serial, o.ticket}), q.files+1, q.frames+o.frames
	}
	if more >= 0 && !c.running && c.isOverdue(m.warmPages()) && !m.DiskIsShort() {
		c.running = true
		m.node.Spawn(cool{})
	}
}

func (o *Object) dequeue() {
	if q := o.queue(); o.ticket != 0 {
		o.ticket, q.files, q.frames = 0, q.files-1, q.frames-o.frames
		if q.files == 0 {
			q.entries = q.entries[:0]
		}
	}
}

// fileOf returns nil for a stale entry.
func (m *Memory) fileOf(e coolingEntry) *Object {
	if o := m.files.Look(m.ownFile(e.Serial)); o != nil && o.ticket == e.Ticket {
		return o
	}
	return nil
}

// storeOldest frees up to a chunk's worth of frames, and returns how many.
func (m *Memory) storeOldest(q *coolingQueue) int {
	b := m.beginChunk(chunkSizeFor(m.warmPages()))
	var again []*Object
	for len(q.entries) > 0 && !b.isFull() {
		o := m.fileOf(q.entries[0])
		if o == nil {
			q.entries = q.entries[1:]
			continue
		}
		o.touch()
		if resumed := o.cursor > 0; b.take(o) {
			o.dequeue()
			if resumed { // it may have been written behind the cursor
				again = append(again, o)
			}
		}
	}
	b.finish(m)
	for _, o := range again {
		o.warm(0)
	}
	return b.freed
}

// dropThawed frees up to so many frames of mapped files whose bytes are stored already, and returns how many. It needs no room on the disk.
func (m *Memory) dropThawed(most int) int {
	b := m.beginChunk(most)
	b.thawedOnly = true
	for _, e := range slices.Clone(m.cooling.mapped.entries) {
		if o := m.fileOf(e); o != nil && o.HasStored() && !b.isFull() {
			o.touch()
			o.cursor = 0
			b.take(o)
			o.cursor = 0
		}
	}
	b.finish(m)
	return b.freed
}

// cool stores what written files may not keep.
type cool struct{}

func (cool) Serve(t *node.Task) (any, error) {
	m := Of(t.Node)
	for m.cooling.isOverdue(m.warmPages()) {
		m.storeOldest(&m.cooling.written)
	}
	m.cooling.running = false
	return nil, nil
}

// A thread that has faulted must get to use its pages. Mapped files keep a few, and a program has a moment to run.
const leastMapped, programGrace = 256, node.Second

// StoreFiles is for a pool that is dry. It frees about so many bytes if it can, and reports whether it has freed any.
func (m *Memory) StoreFiles(bytes uint64) bool {
	c, freed := &m.cooling, 0
	mayTakeMapped := func() bool { return c.mapped.frames > leastMapped && m.node.Now() >= c.programThawedAt+programGrace }
	if m.DiskIsFull() {
		return mayTakeMapped() && m.dropThawed(min(c.mapped.frames-leastMapped, int(bytes/PageSize)+leastMapped)) > 0
	}
	for uint64(freed)*PageSize < bytes {
		if c.written.files > 0 {
			freed += m.storeOldest(&c.written)
		} else if mayTakeMapped() {
			freed += m.storeOldest(&c.mapped)
		} else {
			break
		}
	}
	return freed > 0
}

// fault comes before a mapping uses a page of a file that may be stored, at its home.
func (o *Object) fault(through *Mapping, index uint64) {
	tier := mapped
	if through.isProgram() {
		tier = resident
	}
	o.moveTo(max(o.tier, tier))
	if o.pages.get(index).frame != nil || !o.extents.has(index) {
		return
	}
	if m := o.memory; tier == resident && m.hasRoomForProgram(through) { // the core wants all of it
		o.thaw(through.sourcePages())
		m.cooling.programThawedAt = m.node.Now()
	} else {
		o.thaw(alignedAround(index, fileReadAhead))
	}
}
