package ipc

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// Messages in queues, and semaphores, outlive every process. No kill would give them back, so they count as files on the host's disk.

// littleLasting is how much of them a kernel may have whatever the disk says.
const littleLasting = 256 << 10

// AwaitHold returns nil if the disk has room for so many more bytes of them, or ErrWait, or ENOMEM.
func AwaitHold(t *node.Task, bytes int) error {
	if part.Of(t.Node).lasting+bytes <= littleLasting {
		return nil
	}
	err := vm.Of(t.Node).AwaitKeep(t, uint64(bytes))
	if err == abi.ENOSPC {
		return abi.ENOMEM
	}
	return err
}

// Hold is caps.Reserve for them, and follows AwaitHold.
func Hold(n *node.Node, bytes int) bool {
	if !caps.Reserve(n, bytes) {
		return false
	}
	part.Of(n).lasting += bytes
	vm.Of(n).Keep(int64(bytes))
	return true
}

// Release gives back what Hold took.
func Release(n *node.Node, bytes int) {
	caps.Unreserve(n, bytes)
	part.Of(n).lasting -= bytes
	vm.Of(n).Keep(int64(-bytes))
}

// Lasting is what Hold has taken and Release not given back.
func Lasting(n *node.Node) int64 { return int64(part.Of(n).lasting) }
