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

// NoteDisk takes what a window says.
func (m *Memory) NoteDisk(disk machine.Disk) {
	if m.disk == machine.DiskHasRoom && disk != machine.DiskHasRoom {
		m.DropCopies()
		m.mostOnDisk = m.FileBytes()
	}
	m.disk = disk
}

// DiskIsFull reports that writes are being refused for want of it.
func (m *Memory) DiskIsFull() bool { return m.disk >= machine.DiskIsFull }

// awaitDisk returns nil if files may take so many more bytes of the disk, or ErrWait, or ENOSPC.
func (m *Memory) awaitDisk(t *node.Task, bytes uint64) error {
	switch {
	case m.disk == machine.DiskHasRoom || m.FileBytes()+bytes <= m.mostOnDisk:
		return nil
	case m.DiskIsFull():
		return abi.ENOSPC
	}
	return t.WakeAt(m.node.Now() + diskRetry)
}
