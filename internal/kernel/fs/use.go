package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// What keeps an open file alive.

func init() { codec.Register(pin{}, stillOpen{}, askAlive{}) }

// A use is how often another kernel's file is open here.
//
// Invariant: while it is open, this kernel is among the holders of its line or among its users. The pin
// that makes it a user goes ahead of whatever ends the grant, on the same channel.
type use struct {
	opens  int32
	pinned bool
}

func (s *state) dropAttributes(n *node.Node, name node.Name) {
	if s.forgetAttributes(name) {
		n.Tell(name.Home, pin{name, true})
	}
}

// forgetAttributes ends a grant, and reports whether the home must now be sent a pin.
func (s *state) forgetAttributes(name node.Name) bool {
	delete(s.attributes, name)
	s.contentBytes -= len(s.contents[name])
	delete(s.contents, name)
	delete(s.excerpts, name)
	delete(s.streams, name)
	u, open := s.uses[name]
	if open {
		s.uses[name] = use{u.opens, true}
	}
	return open && !u.pinned
}

// hold keeps a file alive until letGo. Without a grant it may be too late for that, which the next
// request to its home will show: see Holding.
func (s *state) hold(n *node.Node, r Ref) {
	countOpen(n, &r, 1)
	switch {
	case !r.Volume.writable() || r.inBase():
	case r.Inode.Home == n.ID:
		if in := s.inodes.Get(r.Inode); in != nil {
			in.opens++
		}
	default:
		u := s.uses[r.Inode]
		u.opens++
		s.uses[r.Inode] = u
		if _, granted := s.attributes[r.Inode]; !granted {
			s.dropAttributes(n, r.Inode)
		}
	}
}

// isSafe follows hold. It reports whether the file is sure to live, even if a pin is still on its way.
func (s *state) isSafe(r Ref) bool {
	_, granted := s.attributes[r.Inode]
	return granted || !r.canCease() || s.inodes.Look(r.Inode) != nil
}

// canCease reports whether a file may cease to exist while its volume is in use.
func (r Ref) canCease() bool {
	return r.Volume.writable() && !r.inBase() && !r.isTop()
}

// A Holding keeps back a new reference to a file until the file is safe. Its zero value is ready.
//
// Invariant: no call returns while a pin that it relies on is on its way. News of the call could overtake the pin by way of
// a third kernel, and a removal from there would find the file unused.
type Holding struct {
	begun  bool
	ticket caps.Ticket
	alive  node.Ask
}

func (h *Holding) begin(t *node.Task, file Ref, ticket caps.Ticket) {
	if h.begun, h.ticket = true, ticket; !part.Of(t.Node).isSafe(file) {
		_ = h.alive.Do(t, file.Inode.Home, askAlive{file}) // wait has the answer
	}
}

// wait returns the reference. If that came too late, it is given up, and the error is ESTALE.
func (h *Holding) wait(t *node.Task) (caps.Ticket, error) {
	if !h.alive.Begun() {
		return h.ticket, nil
	}
	err := h.alive.Do(t, t.Node.ID, nil)
	if err == node.ErrWait {
		return caps.Ticket{}, err
	} else if err != nil {
		h.Drop(t.Node)
	}
	return h.ticket, err
}

// Drop gives up a reference that has found no use.
func (h *Holding) Drop(n *node.Node) {
	if h.ticket.Cap != (caps.Cap{}) {
		h.ticket.Drop(n)
		h.ticket = caps.Ticket{}
	}
}

// askAlive follows a pin on its channel, and fails if that has found no inode.
type askAlive struct{ File Ref }

func (r askAlive) Serve(t *node.Task) (any, error) {
	_, err := part.Of(t.Node).inode(t.Node, r.File)
	return nil, err
}

func (s *state) letGo(n *node.Node, r Ref) {
	countOpen(n, &r, -1)
	switch u := s.uses[r.Inode]; {
	case !r.Volume.writable():
	case r.inBase() && s.openOfBase[r.Inode] > 1:
		s.openOfBase[r.Inode]--
	case r.inBase():
		delete(s.openOfBase, r.Inode)
	case r.Inode.Home == n.ID:
		if in := s.inodes.Get(r.Inode); in != nil {
			in.opens--
			if in.opens == 0 && in.object != nil {
				in.object.Closed()
			}
			s.reap(n, r.Inode, in)
		}
	case u.opens > 1:
		s.uses[r.Inode] = use{u.opens - 1, u.pinned}
	default:
		delete(s.uses, r.Inode)
		delete(s.streams, r.Inode)
		if u.pinned {
			n.Tell(r.Inode.Home, pin{r.Inode, false})
		}
	}
}

// pin tells an inode that the sender has become one of its users, or has ceased to be.
type pin struct {
	Inode node.Name
	Open  bool
}

func (p pin) Deliver(n *node.Node, from node.ID) {
	s := part.Of(n)
	switch in := s.inodes.Get(p.Inode); {
	case in == nil:
	case p.Open:
		in.users.Add(from)
	default:
		in.users.Remove(from)
		in.writers.Remove(from)
		s.reap(n, p.Inode, in)
	}
}

// stillOpen is a pin that needs no message of its own, since it answers a recall.
type stillOpen struct {
	Inode node.Name
	User  node.ID
}

func (o stillOpen) Install(n *node.Node) { pin{o.Inode, true}.Deliver(n, o.User) }
