package socket

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// The two ends of a unix connection are a party of caps.Roamers. They keep their names, by which they find each other on any
// kernel. A name also says where a socket was made, so none may leave that a binding or a listener knows by it.

func init() { codec.Register(closedAbroad{}) }

// closedAbroad tells the kernel that made a socket that List need no longer look for it.
type closedAbroad struct{ socket node.Name }

func (c closedAbroad) Deliver(n *node.Node, _ node.ID) { delete(part.Of(n).abroad, c.socket) }

// MayLeave implements caps.Roamer.
func (s *socket) MayLeave(*node.Node) bool {
	return s.connected && !s.connecting && !s.bound && !s.unused && s.ahead.Settled() && !s.locks.Used()
}

// Leave implements caps.Roamer.
func (s *socket) Leave(n *node.Node) {
	state := part.Of(n)
	delete(state.sockets, s.name)
	if s.name.Home == n.ID {
		state.abroad[s.name] = true
	}
	state.queued -= len(s.held())
	if s.carrier {
		s.carrier = false
		state.collector.carriers = slices.DeleteFunc(state.collector.carriers, func(other *socket) bool { return other == s })
	}
	s.inbox.data.Leave(n)
	s.activity.Wake()
	s.ahead = caps.ReadAhead{}
}

// Arrive implements caps.Roamer.
func (s *socket) Arrive(n *node.Node, root caps.Cap) bool {
	state, rights := part.Of(n), len(s.held())
	state.sockets[s.name], s.cap = s, root
	delete(state.abroad, s.name)
	if state.queued += rights; rights > 0 {
		s.watchCarrier(n)
	}
	return s.inbox.data.Arrive(n) && state.queued <= maxQueued/4
}

// Use implements caps.User. Nothing is sent ahead of it, so it costs as much as a write.
func (op *Receive) Use() caps.Use { return max(caps.Writing, caps.ReadUse(op.Hold)) }

// Use implements caps.User.
func (op *Send) Use() caps.Use { return caps.WriteUse(len(op.Bytes)) }
