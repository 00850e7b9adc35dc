package vm

import (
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
	before, saves := m.writes, disk&machine.DiskSaves != 0
	disk, m.writes = disk.Parts()
	if before == 0 && m.writes != 0 || m.writes == machine.DiskSlowsWrites && (saves || before != m.writes) {
		m.tally, m.forgiven = m.tally+1, 0
		m.node.Core.ProtectAll()
	}
	if m.disk == machine.DiskHasRoom && disk != machine.DiskHasRoom {
		m.DropCopies()
		m.mostOnDisk = m.onDisk()
	}
	m.disk, m.keptBefore, m.onDiskBefore, m.overwritten = disk, m.kept, m.onDisk(), 0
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

func (m *Memory) onDisk() uint64 { return m.FileBytes() + uint64(m.kept) }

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

// awaitStore is awaitRewrite for a store to a page that this kernel owns. A refusal is a signal, so a few pages are forgiven:
// a process that only shares a lock or a counter is not to blame. A page that has no frame has been asked for as a new one.
func (o *Object) awaitStore(t *node.Task, index uint64) error {
	const mostForgiven = 64
	m := o.memory
	if o.tally != m.tally {
		o.tally = m.tally
		o.clean(everything)
	}
	switch p := o.pages.get(index); {
	case p.dirty || p.frame == nil:
		return nil
	case m.writes != machine.DiskSlowsWrites && m.forgiven < mostForgiven:
		m.forgiven++
		return nil
	}
	return m.awaitRewrite(t, PageSize)
}

// seesStore reports whether a store to a page of o must fault, so that the kernel can note it or count it.
func (o *Object) seesStore(p page, mapping *Mapping) bool {
	if o.memory.countsStores(mapping) {
		return !p.dirty || o.tally != o.memory.tally
	}
	return !p.dirty && mapping.movesTimes()
}
