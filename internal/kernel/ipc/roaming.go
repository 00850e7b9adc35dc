package ipc

import (
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// These make pipes, eventfds and timerfds caps.Roamers.

// Leave takes the bytes out of this kernel's accounts, unless that has been done.
func (b *Buffer) Leave(n *node.Node) {
	if !b.travelling {
		b.travelling = true
		part.Of(n).buffered -= uint64(b.Len())
	}
}

// Arrive undoes Leave, and reports whether the kernel has room to spare.
func (b *Buffer) Arrive(n *node.Node) bool {
	if b.travelling {
		b.travelling = false
		part.Of(n).buffered += uint64(b.Len())
	}
	return Plentiful(n)
}

// A Counter is to be embedded in a caps.Roamer that has nothing on its kernel but those who wait for it.
type Counter struct{ Activity Activity }

// MayLeave implements caps.Roamer.
func (*Counter) MayLeave(*node.Node) bool { return true }

// Leave implements caps.Roamer.
func (c *Counter) Leave(*node.Node) { c.Activity.Wake() }

// Arrive implements caps.Roamer.
func (*Counter) Arrive(*node.Node, caps.Cap) bool { return true }

// NewRoamer is caps.NewRoot for a caps.Roamer that is a party by itself.
func NewRoamer(n *node.Node, file caps.File, flags uint32, path string) caps.Ticket {
	ticket := caps.NewRoot(n, file, flags, path)
	caps.Roam(n, &ticket)
	return ticket
}

// MayLeave keeps a timer with the kernel whose jumps of the date it has counted.
func (f *timerFD) MayLeave(*node.Node) bool { return !f.cancelOnSet }

func (e *pipeEnd) MayLeave(*node.Node) bool { return e.pipe.ahead.Settled() && !e.pipe.locks.Used() }

func (e *pipeEnd) Leave(n *node.Node) {
	p := e.pipe
	p.data.Leave(n)
	p.activity.Wake()
	p.ahead = caps.ReadAhead{}
}

func (e *pipeEnd) Arrive(n *node.Node, _ caps.Cap) bool { return e.pipe.data.Arrive(n) }
