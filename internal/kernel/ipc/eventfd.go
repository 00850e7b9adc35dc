package ipc

import (
	"encoding/binary"
	"fmt"
	"math"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*eventFD)(nil)) }

const (
	countSize = 8
	maxCount  = math.MaxUint64 - 1
)

type eventFD struct {
	caps.Notifier
	fs.AnonymousInode
	Counter
	count     uint64
	semaphore bool
	id        uint32
}

// NewEventFD makes an eventfd on n.
func NewEventFD(n *node.Node, count uint64, flags uint32) caps.Ticket {
	e := &eventFD{count: count, semaphore: flags&abi.EFD_SEMAPHORE != 0}
	e.id = (uint32(n.NewName().Serial)*uint32(n.Kernels()) + uint32(n.ID)) & math.MaxInt32
	return NewRoamer(n, e, flags&abi.O_NONBLOCK|abi.O_RDWR, "anon_inode:[eventfd]")
}

func (e *eventFD) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	if size < countSize {
		return nil, abi.EINVAL
	}
	if e.count == 0 {
		return nil, e.Activity.Wait(t, c.Nonblocking())
	}
	taken := e.count
	if e.semaphore {
		taken = 1
	}
	e.count -= taken
	e.Activity.Onsets.Note(t.Node, abi.POLLOUT)
	e.Activity.Departed()
	return binary.LittleEndian.AppendUint64(nil, taken), nil
}

func (e *eventFD) Write(t *node.Task, c *caps.Call, data []byte) (int, error) {
	if len(data) != countSize {
		return 0, abi.EINVAL
	}
	added := binary.LittleEndian.Uint64(data)
	if added > maxCount {
		return 0, abi.EINVAL
	}
	if added > maxCount-e.count {
		return 0, e.Activity.Wait(t, c.Nonblocking())
	}
	e.count += added
	e.Activity.Onsets.Note(t.Node, abi.POLLIN)
	e.Activity.Arrived()
	return countSize, nil
}

// WriteUnseen implements caps.Blind.
func (*eventFD) WriteUnseen(size int) (int, error) {
	if size != countSize {
		return 0, abi.EINVAL
	}
	return 0, abi.EFAULT
}

func (e *eventFD) Facts(*node.Node) string {
	return fmt.Sprintf("eventfd-count: %16x\neventfd-id: %d\neventfd-semaphore: %d\n", e.count, e.id, If(e.semaphore, 1))
}

func (e *eventFD) Poll(t *node.Task) caps.Readiness {
	return e.Activity.Report(t, If(e.count > 0, abi.POLLIN)|If(e.count < maxCount, abi.POLLOUT))
}
