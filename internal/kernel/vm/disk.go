package vm

import (
	"cmp"
	"slices"

	"github.com/klauspost/compress/s2"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// Files are kept on the host's disk too, and each window says whether that has room. From the first that says not, they may
// take no more than they did then. So what is removed can be written again. Copies of other kernels' files go first.

// diskRetry is how often a write looks again while the disk is short.
const diskRetry = 20 * node.Millisecond

// mostEachWindow is about what one window may add to a small disk.
const mostEachWindow = 1 << 20

// NoteDisk takes what a window says.
func (m *Memory) NoteDisk(disk machine.Disk) {
	m.setBrake(disk&machine.DiskTakesNoPages != 0)
	before, saves := m.writes, disk&machine.DiskSaves != 0
	disk, m.writes = disk.Parts()
	if before == 0 && m.writes != 0 || m.writes == machine.DiskSlowsWrites && (saves || before != m.writes) {
		m.tally, m.trials, m.swollen = m.tally+1, nil, 0
		m.node.Core.ProtectAll()
	}
	if m.disk == machine.DiskHasRoom && disk != machine.DiskHasRoom {
		m.DropCopies()
		m.mostOnDisk = m.onDisk()
	}
	m.disk, m.keptBefore, m.onDiskBefore, m.overwritten = disk, m.kept, m.onDisk(), 0
	m.measureRewrites()
}

// Keep notes that another package holds so many more bytes, or fewer, which no kill would give back: names, attributes, or a job's output.
// Whoever adds to them asks AwaitKeep or DiskIsShort first.
func (m *Memory) Keep(bytes int64) {
	m.kept, m.newKept = m.kept+bytes, max(0, m.newKept+bytes)
}

// Kept is the sum of those.
func (m *Memory) Kept() int64 { return m.kept }

// NewlyKept is how much of that no checkpoint has had.
func (m *Memory) NewlyKept() int64 { return m.newKept }

// KeptMuch reports that no more should be kept until another window has told of the disk. One is long enough to fill a small one.
func (m *Memory) KeptMuch() bool {
	return m.kept-m.keptBefore >= mostEachWindow
}

func (m *Memory) onDisk() uint64 { return m.FileBytes() + m.StoredBytes() + uint64(m.kept) }

// NoteRoom takes a machine.Input.Room.
func (m *Memory) NoteRoom(bytes uint64) { m.room = cmp.Or(bytes, m.room) }

// Room is about how many more bytes of files the disk can take, or 0 if that has not been told.
func (m *Memory) Room() uint64 { return m.room }

// DiskIsShort reports that writes wait for room there, or are refused.
func (m *Memory) DiskIsShort() bool { return m.disk != machine.DiskHasRoom }

// DiskIsFull reports that writes are being refused for want of it.
func (m *Memory) DiskIsFull() bool { return m.disk >= machine.DiskIsFull }

// AwaitKeep is awaitDisk for what is to be kept. Little by little, no window could add much.
func (m *Memory) AwaitKeep(t *node.Task, bytes uint64) error {
	const little = 1 << 10
	if bytes > little && m.KeptMuch() {
		return t.WakeAt(m.node.Now() + node.Millisecond)
	}
	return m.awaitDisk(t, bytes)
}

// awaitDisk returns nil if files may take so many more bytes of the disk, or ErrWait, or ENOSPC.
func (m *Memory) awaitDisk(t *node.Task, bytes uint64) error {
	switch {
	case m.writes != 0 && m.onDisk() >= m.onDiskBefore+mostEachWindow:
		return t.WakeAt(m.node.Now() + node.Millisecond)
	case m.disk == machine.DiskHasRoom || m.onDisk()+bytes <= m.mostOnDisk:
		return nil
	case m.DiskIsFull():
		return abi.ENOSPC
	}
	return t.WakeAt(m.node.Now() + diskRetry)
}

// awaitRewrite returns nil if so many bytes of pages that files already have may be written over, or ErrWait, or ENOSPC. They may have compressed well.
func (m *Memory) awaitRewrite(t *node.Task, bytes uint64) error {
	switch {
	case m.writes == 0 || bytes == 0:
		return nil
	case m.writes == machine.DiskRefusesRewrites:
		return abi.ENOSPC
	case m.writes == machine.DiskHoldsRewrites:
		return t.WakeAt(m.node.Now() + diskRetry)
	case m.overwritten >= mostEachWindow:
		return t.WakeAt(m.node.Now() + node.Millisecond)
	}
	m.overwritten += bytes
	return nil
}

// A store through a mapping is a rewrite too, but takes no step of the kernel. So while writes are slowed, the first to each page faults and
// is counted. The page is then taken to have swollen until a checkpoint shows otherwise, and with that a new tally begins.
//
// Invariant: while windows say anything of writes, the core may store only to those pages of lasting files that are dirty in this tally.

// countsStores reports whether that holds for a mapping.
func (m *Memory) countsStores(mapping *Mapping) bool {
	return m.writes != 0 && !mapping.Source.Transient
}

// awaitStore is awaitRewrite for a store to a page that this kernel owns. A page that has no frame has been asked for as a new one.
// A refusal is a signal, so where writes are held on suspicion, stores are only once they have been seen to swell their file, or all files by more.
func (o *Object) awaitStore(t *node.Task, index uint64) error {
	const mostForOne, mostForAll = 256 << 10, 1 << 20
	m := o.memory
	if o.tally != m.tally {
		o.tally, o.swollen = m.tally, 0
		o.clean(everything)
	}
	switch p := o.pages.get(index); {
	case p.is(pageDirty) || p.frame == nil:
		return nil
	case m.writes != machine.DiskSlowsWrites && o.swollen <= mostForOne && m.swollen <= mostForAll:
		o.try(index)
		return nil
	}
	return m.awaitRewrite(t, PageSize)
}

// A trial is of a page that may be stored to while writes are held, and took size bytes of a checkpoint before.
type trial struct {
	page pageKey
	size int64
}

// try puts a page on trial, unless it is. There are only so many, and the oldest is judged to make way.
func (o *Object) try(index uint64) {
	const most = 32
	m, key := o.memory, pageKey{o.id, index}
	if slices.ContainsFunc(m.trials, func(t trial) bool { return t.page == key }) {
		return
	}
	if len(m.trials) == most {
		m.judge(m.trials[0])
		m.trials = slices.Delete(m.trials, 0, 1)
	}
	m.trials = append(m.trials, trial{key, o.packedSize(index)})
}

// judge notes by how much a page has swollen, if it is still here, and makes the next store to it fault.
func (m *Memory) judge(t trial) {
	o, index := m.files.Get(t.page.Object), t.page.Index
	if o == nil || o.pages.get(index).frame == nil {
		return
	}
	by := o.packedSize(index) - t.size
	o.swollen, m.swollen = o.swollen+by, m.swollen+by
	o.clean(span{index, index + 1})
}

// packedSize is about what a page takes of a checkpoint. It depends on nothing but the page and the build.
func (o *Object) packedSize(index uint64) int64 {
	return int64(len(s2.Encode(nil, o.bytes(index)[:])))
}

// seesStore reports whether a store to a page of o must fault, so that the kernel can note it or count it.
func (o *Object) seesStore(p page, mapping *Mapping) bool {
	if o.memory.countsStores(mapping) {
		return !p.is(pageDirty) || o.tally != o.memory.tally
	}
	return !p.is(pageDirty) && mapping.movesTimes()
}
