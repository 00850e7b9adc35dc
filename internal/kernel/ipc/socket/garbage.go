package socket

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// Sockets whose only references wait in each other's inboxes can never be read, and counting references does not free
// them. So while descriptors wait on a kernel, it looks now and then at all that they lead to, on whatever kernels.
//
// It makes three passes. The first lists what each socket holds, the second reads the counts of references, and the
// third checks that nothing was taken out of a socket meanwhile. So the counts were read while the lists were true.
// A socket whose references are all in the lists of such sockets is garbage, and stays so.
//
// A socket may have many capabilities, and its first may be closed. So the suspects are the capabilities that wait, which
// lead to every socket of a cycle, and a socket's references are those of its whole family.

func init() { codec.Register((*collector)(nil), (*inspect)(nil), inspection{}, purge{}) }

// The pause between collections doubles, until another descriptor is sent.
const (
	shortestPause = 100 * node.Millisecond
	longestPause  = 30 * node.Second
)

// A collector is the task that does this for one kernel.
type collector struct {
	carriers []*socket // that may hold descriptors
	pause    int64
	due      int64
	task     *node.Task

	name     node.Name // of the collection that is under way
	suspects []caps.Cap
	listed   map[caps.Cap]bool
	passes   [3]node.Round // each with a question for each suspect
	followed int           // suspects whose descriptors are suspects too
}

// watchCarrier is for a socket that has just been sent descriptors.
func (s *socket) watchCarrier(n *node.Node) {
	state := part.Of(n)
	if state.collector == nil {
		state.collector = &collector{due: n.Now() + shortestPause}
		state.collector.task = n.Spawn(state.collector)
	}
	c := state.collector
	if c.pause = shortestPause; c.due > n.Now()+shortestPause {
		c.due = n.Now() + shortestPause
		c.task.Wake()
	}
	if !s.carrier {
		s.carrier, c.carriers = true, append(c.carriers, s)
	}
}

// held are the references that a socket keeps: descriptors in its inbox, and connections that wait to be accepted.
func (s *socket) held() (tickets []caps.Ticket) {
	for _, m := range s.inbox.messages {
		tickets = append(tickets, m.rights...)
	}
	for _, a := range s.arrivals {
		tickets = append(tickets, a.Socket)
	}
	return tickets
}

func (c *collector) Serve(t *node.Task) (any, error) {
	n := t.Node
	if c.listed == nil {
		if n.Now() < c.due {
			return nil, t.WakeAt(c.due)
		}
		if c.begin(n); len(c.carriers) == 0 {
			part.Of(n).collector = nil
			return nil, nil
		}
	}
	if err := c.look(t); err != nil {
		return nil, err
	}
	for _, name := range c.garbage() {
		n.Post(name.Home, name.Request(purge{}))
	}
	*c = collector{carriers: c.carriers, task: c.task, pause: min(2*c.pause, longestPause), due: n.Now() + c.pause}
	return nil, t.WakeAt(c.due)
}

func (c *collector) begin(n *node.Node) {
	c.name, c.listed = n.NewName(), map[caps.Cap]bool{}
	for _, s := range c.carriers {
		held := s.held()
		s.carrier = len(held) > 0
		for _, ticket := range held {
			c.suspect(ticket.Cap)
		}
	}
	c.carriers = slices.DeleteFunc(c.carriers, func(s *socket) bool { return !s.carrier })
}

func (c *collector) suspect(name caps.Cap) {
	if !c.listed[name] && !name.Rights.Has(caps.MayMap) { // no socket can be mapped
		c.listed[name], c.suspects = true, append(c.suspects, name)
	}
}

// look makes the passes. The first goes on for as long as it finds more suspects.
func (c *collector) look(t *node.Task) error {
	for pass := range c.passes {
		if pass == 1 && c.passes[pass].Len() == 0 && len(c.sockets(0)) == 0 {
			c.suspects = nil
			break
		}
		for round := &c.passes[pass]; round.Len() < len(c.suspects) || round.Wait() != nil || c.followed < round.Len(); {
			for _, name := range c.suspects[round.Len():] {
				round.Ask(t, name.Home, name.Request(&inspect{visit: visit{c.name, pass}}))
			}
			if err := round.Wait(); err != nil {
				return err
			}
			for ; c.followed < round.Len(); c.followed++ {
				for _, ticket := range c.seen(0, c.followed).held {
					c.suspect(ticket.Cap)
				}
			}
		}
	}
	return nil
}

// seen is the zero inspection for what is no socket, or has been closed.
func (c *collector) seen(pass, suspect int) inspection {
	answer, _ := c.passes[pass].Answer(suspect)
	seen, _ := answer.(inspection)
	return seen
}

// sockets returns what a pass has seen of each, by its first capability.
func (c *collector) sockets(pass int) map[caps.Cap]inspection {
	all := map[caps.Cap]inspection{}
	for i := range c.suspects {
		if seen := c.seen(pass, i); seen.whole && !all[seen.socket].whole {
			all[seen.socket] = seen
		}
	}
	return all
}

// garbage returns a capability of each socket that is.
func (c *collector) garbage() (garbage []caps.Cap) {
	first, counted, last := c.sockets(0), c.sockets(1), c.sockets(2)
	socketOf := map[caps.Cap]caps.Cap{}
	parked, held := map[caps.Cap][]caps.Ticket{}, map[caps.Cap][]caps.Ticket{}
	var sockets, reachable []caps.Cap
	for i, name := range c.suspects {
		s := c.seen(0, i).socket
		socketOf[name] = s
		if _, listed := held[s]; !listed && first[s].whole && last[s].whole && first[s].taken == last[s].taken {
			held[s], sockets = first[s].held, append(sockets, s)
			for _, ticket := range held[s] {
				parked[ticket.Cap] = append(parked[ticket.Cap], ticket)
			}
		}
	}
	for _, s := range sockets {
		if !counted[s].references.AreAll(parked) {
			reachable = append(reachable, s)
		}
	}
	for i := 0; i < len(reachable); i++ {
		for _, ticket := range held[reachable[i]] {
			reachable = append(reachable, socketOf[ticket.Cap])
		}
		delete(held, reachable[i])
	}
	for _, name := range c.suspects {
		if s := socketOf[name]; len(held[s]) > 0 {
			garbage = append(garbage, name)
			delete(held, s)
		}
	}
	return garbage
}

// inspect is the caps.Operation of a pass. Its answer is an inspection.
type inspect struct {
	visit visit
	count node.Ask
}

type visit struct {
	collection node.Name
	pass       int
}

type inspection struct {
	socket caps.Cap // its first capability, as a name for it
	// whole says that the rest is there. It is left out if this pass has just been told it through another capability.
	whole      bool
	held       []caps.Ticket // only to be looked at
	taken      uint64
	references caps.References
}

func (i *inspect) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, 0)
	if err != nil {
		return nil, err
	} else if s.inspected == i.visit && !i.count.Begun() {
		return inspection{socket: s.cap}, nil
	}
	s.inspected = i.visit
	references, err := d.References(t, &i.count)
	return inspection{s.cap, true, s.held(), s.inbox.taken, references}, err
}

// purge is the caps.Operation that gives up what a socket holds, after which counting does the rest.
type purge struct{}

func (purge) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, closing := d.File().(*socket), new(caps.Closing)
	if err := s.ahead.Settle(t); err != nil {
		return nil, err
	}
	s.stopListening(t.Node, closing)
	s.inbox.discard(t.Node, closing)
	t.Node.Spawn(closing)
	return nil, nil
}
