package ipc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(AwaitRoom{}, PutBack{}) }

// AwaitRoom is the Operation that waits until a write to a stream would not. A splice between
// two streams does that before it reads, and then writes with Overfill: so it never waits while it
// holds data.
type AwaitRoom struct{ Flags uint32 }

// Apply implements caps.Operation.
func (a AwaitRoom) Apply(t *node.Task, d *caps.Description) (any, error) {
	file, ok := d.File().(caps.Poller)
	if !ok {
		return nil, nil
	}
	switch events := file.Poll(t).Events; {
	case events&(abi.POLLERR|abi.POLLHUP) != 0:
		return nil, abi.EPIPE
	case events&abi.POLLOUT != 0:
		return nil, nil
	case (d.Flags|a.Flags)&abi.O_NONBLOCK != 0:
		return nil, abi.EAGAIN
	case t.Interrupted():
		return nil, abi.ERESTARTSYS
	}
	return nil, node.ErrWait
}

// PutBack is the Operation that returns bytes to the front of the stream that they were read from. A splice
// does that with what its destination has refused.
type PutBack struct{ Bytes []byte }

// A Rewinder is a stream that can take bytes back. It must take them however full it is.
type Rewinder interface {
	Rewind(n *node.Node, data []byte)
}

// Apply implements caps.Operation.
func (p PutBack) Apply(t *node.Task, d *caps.Description) (any, error) {
	if stream, ok := d.File().(Rewinder); ok {
		stream.Rewind(t.Node, p.Bytes)
	}
	return nil, nil
}
