package poll

import (
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// These make an Epoll a caps.Lister, which goes where it is waited for.

// mostMoved bounds the items of one that moves.
const mostMoved = 256

// MayLeave implements caps.Roamer.
func (e *Epoll) MayLeave(*node.Node) bool { return len(e.items) <= mostMoved }

// Leave implements caps.Roamer.
func (e *Epoll) Leave(n *node.Node) {
	caps.Unreserve(n, e.paid*itemCost)
	e.paid = 0
	e.compact()
	e.waiters.WakeAll()
}

// Arrive implements caps.Roamer.
func (e *Epoll) Arrive(n *node.Node, _ caps.Cap) bool {
	if caps.Reserve(n, len(e.items)*itemCost) {
		e.paid = len(e.items)
	}
	return e.paid == len(e.items)
}

// Rename implements caps.Lister.
func (e *Epoll) Rename(names map[caps.Cap]caps.Cap) {
	clear(e.items)
	for _, it := range e.order {
		if name, renamed := names[it.key.cap]; renamed {
			it.key.cap = name
		}
		e.items[it.key] = it
	}
}

// Use implements caps.User.
func (*collect) Use() caps.Use { return caps.Polling }

// Use implements caps.User.
func (*Control) Use() caps.Use { return caps.Writing }
