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
	disk, m.writes = disk.Parts()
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
