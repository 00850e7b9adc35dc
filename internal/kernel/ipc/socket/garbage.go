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

func init() { codec.Register((*collector)(nil), inspect{}, inspection{}, purge{}) }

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
		if c.begin(); len(c.carriers) == 0 {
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

func (c *collector) begin() {
	c.listed = map[caps.Cap]bool{}
	for _, s := range c.carriers {
		if s.carrier = len(s.held()) > 0; s.carrier {
			c.suspect(s.cap)
		}
	}
	c.carriers = slices.DeleteFunc(c.carriers, func(s *socket) bool { return !s.carrier })
}

func (c *collector) suspect(name caps.Cap) {
	if !c.listed[name] {
		c.listed[name], c.suspects = true, append(c.suspects, name)
	}
}

// look makes the passes. The first goes on for as long as it finds more suspects.
func (c *collector) look(t *node.Task) error {
	for pass := range c.passes {
		for round := &c.passes[pass]; round.Len() < len(c.suspects) || round.Wait() != nil || c.followed < round.Len(); {
			for _, name := range c.suspects[round.Len():] {
				round.Ask(t, name.Home, name.Request(inspect{}))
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

func (c *collector) garbage() (garbage []caps.Cap) {
	parked, held := map[caps.Cap][]caps.Ticket{}, map[caps.Cap][]caps.Ticket{}
	for i, name := range c.suspects {
		if first, last := c.seen(0, i), c.seen(2, i); last.open && first.taken == last.taken {
			held[name] = first.held
			for _, ticket := range first.held {
				parked[ticket.Cap] = append(parked[ticket.Cap], ticket)
			}
		}
	}
	var reachable []caps.Cap
	for i, name := range c.suspects {
		if !c.seen(1, i).references.AreAll(parked[name]) {
			reachable = append(reachable, name)
		}
	}
	for i := 0; i < len(reachable); i++ {
		for _, ticket := range held[reachable[i]] {
			reachable = append(reachable, ticket.Cap)
		}
		delete(held, reachable[i])
	}
	return slices.DeleteFunc(c.suspects, func(name caps.Cap) bool { return len(held[name]) == 0 })
}

// inspect is the caps.Operation of a pass. Its answer is an inspection.
type inspect struct{}

type inspection struct {
	open       bool
	held       []caps.Ticket // only to be looked at
	taken      uint64
	references caps.References
}

func (inspect) Apply(_ *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, 0)
	if err != nil {
		return nil, err
	}
	return inspection{true, s.held(), s.inbox.taken, d.References()}, nil
}

// purge is the caps.Operation that gives up what a socket holds, after which counting does the rest.
type purge struct{}

func (purge) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, closing := d.File().(*socket), new(caps.Closing)
	s.stopListening(t.Node, closing)
	s.inbox.discard(t.Node, closing)
	t.Node.Spawn(closing)
	return nil, nil
}
