package fs

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A FIFOName is the side of an open FIFO that is of the tree: what its watchers know it by. Package ipc has the pipe.
// Both stay at the inode's home.
type FIFOName struct{ handle handle }

// Hold keeps the inode until Close.
func (f *FIFOName) Hold(n *node.Node) { part.Of(n).hold(n, f.handle.opened.Ref) }

// Stat describes the inode.
func (f *FIFOName) Stat(t *node.Task, c *caps.Call) (abi.Stat, error) { return f.handle.Stat(t, c) }

// Close undoes Hold, and tells the watchers. It may return ErrWait, and then keeps its progress in c.
func (f *FIFOName) Close(t *node.Task, c *caps.Call, writes bool) error {
	return f.handle.closeHeld(t, c, closeEvent(writes))
}

// fifoOf returns nil for a file that is no FIFO.
func fifoOf(d *caps.Description) *FIFOName {
	if pipe, ok := d.File().(interface{ Name() *FIFOName }); ok {
		return pipe.Name()
	}
	return nil
}
