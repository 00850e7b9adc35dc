package caps

import (
	"cmp"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*Closing)(nil), (*giveBack)(nil)) }

// A Closing gives up references, and waits until that has had its whole effect: a pipe's reader can
// see the end, a lock is free. It sends one message to each home, and all are served side by side.
// Its zero value is ready for use.
type Closing struct {
	tickets []Ticket // to go to their homes
	lodgers []Cap    // that are homed here and away, and have no reference left
	freed   []Cap    // roots that are due to move, and have lost a descendant
	unlocks []*lastUnlock
	files   []*lastClose
	round   node.Round
}

type lastClose struct {
	file  File
	party *party
	call  Call
}

// Add uses a ticket up. Wait must follow.
func (c *Closing) Add(n *node.Node, t Ticket) {
	t.Redeem(n) // it need not go home if this kernel has another
	c.release(n, t.Cap)
}

// release gives up a reference that is held on n.
func (c *Closing) release(n *node.Node, name Cap) {
	s := part.Of(n)
	if name.Home == n.ID {
		d := s.descriptions.find(name.Serial)
		d.references--
		c.sweep(n, d)
	} else if h := s.holdings[name]; h.references > 1 {
		h.references--
	} else if h.revoked {
		n.TellAtLeisure(name.Home, dropRevoked{name.take(n)})
	} else {
		c.tickets = append(c.tickets, name.take(n))
	}
}

func (d *Description) needed() bool {
	return d.references > 0 || len(d.exported) > 0 || len(d.calls) > 0
}

// sweep closes a description if nothing needs it any more.
func (c *Closing) sweep(n *node.Node, d *Description) {
	if d.needed() {
		return
	}
	switch {
	case d.away:
		d.references, c.lodgers = 1, append(c.lodgers, d.Cap)
		return
	case d.Lodged(n):
		delete(part.Of(n).lodged, d.Cap)
		n.Tell(d.Cap.Home, vacated{d.Cap})
	default:
		part.Of(n).descriptions.remove(d)
	}
	if d.revoked != nil {
		return // the revoke does the rest
	}
	d.changed.WakeAll()
	for _, holder := range d.grants {
		n.Tell(holder, forgetGrant{d.Cap})
	}
	if p := d.object.party; d.Cap.Derived && p.due() && len(p.members) > 0 {
		c.freed = append(c.freed, p.members[0].Cap)
	}
	c.detach(n, d)
}

// detach parts a description from its object, which the last one closes.
func (c *Closing) detach(n *node.Node, d *Description) {
	o := d.object
	c.dropLocks(d)
	d.object = nil
	o.family.remove(d)
	if o.open--; o.party != nil {
		o.party.part(d, o.open == 0)
	}
	if o.open == 0 {
		c.files = append(c.files, &lastClose{file: o.file, party: o.party, call: Call{Flags: d.Flags}})
		return
	}
	if d.Cap.Rights.Has(MayRead) {
		o.readers--
		if file, ok := o.file.(ReadEnder); ok && o.readers == 0 {
			file.EndReading(n)
		}
	}
	if d.Cap.Rights.Has(MayWrite) {
		o.writers--
		if file, ok := o.file.(WriteEnder); ok && o.writers == 0 {
			file.EndWriting(n)
		}
	}
}

// Wait returns ErrWait until all that was added has had its effect, and then nil.
func (c *Closing) Wait(t *node.Task) error {
	for _, root := range c.freed {
		Tend(t.Node, root)
	}
	c.freed = nil
	c.send(t)
	c.unlocks = slices.DeleteFunc(c.unlocks, func(l *lastUnlock) bool {
		return l.file.Unlock(t, &l.call, 0, l.through) != node.ErrWait
	})
	if len(c.unlocks) > 0 {
		return node.ErrWait
	}
	c.files = slices.DeleteFunc(c.files, func(l *lastClose) bool {
		if l.file.Close(t, &l.call) == node.ErrWait {
			return false
		}
		l.party.closed()
		return true
	})
	if len(c.files) > 0 {
		return node.ErrWait
	}
	return c.round.Wait()
}

func (c *Closing) send(t *node.Task) {
	for _, name := range c.lodgers {
		c.round.Ask(t, name.Where(t.Node), name.Route(t.Node, &letGo{cap: name}))
	}
	c.lodgers = nil
	slices.SortStableFunc(c.tickets, func(a, b Ticket) int { return cmp.Compare(a.Cap.Home, b.Cap.Home) })
	for len(c.tickets) > 0 {
		home, count := c.tickets[0].Cap.Home, 1
		for count < len(c.tickets) && c.tickets[count].Cap.Home == home {
			count++
		}
		c.round.Ask(t, home, &giveBack{tickets: c.tickets[:count]})
		c.tickets = c.tickets[count:]
	}
}

// abandon stands in for Wait when there is no task to wait.
func (c *Closing) abandon(n *node.Node) {
	for _, t := range c.tickets {
		n.Post(t.Cap.Home, &giveBack{tickets: []Ticket{t}})
	}
	if len(c.lodgers)+len(c.unlocks)+len(c.files) > 0 {
		n.Spawn(&Closing{lodgers: c.lodgers, unlocks: c.unlocks, files: c.files})
	}
}

// Follow serves a request on n in the background, and holds up the system call on whose behalf the present step is taken
// until that is done (node/aftermath.go). Package proc, which has the calls, replaces it.
var Follow = func(n *node.Node, r node.Request) { n.Spawn(r) }

// leave stands in for Wait in a step whose answer cannot wait, but whose system call must.
func (c *Closing) leave(n *node.Node) {
	if !c.empty() {
		Follow(n, new(*c))
	}
}

func (c *Closing) empty() bool { return len(c.tickets)+len(c.lodgers)+len(c.unlocks)+len(c.files) == 0 }

// Discard gives up references that a guest has passed and that nobody is to have. They may be the last, so the system call
// that discards them returns only when that has had its effect.
func Discard(n *node.Node, tickets []Ticket) {
	var c Closing
	for _, ticket := range tickets {
		c.Add(n, ticket)
	}
	c.leave(n)
}

// Serve is Wait, for a task of its own.
func (c *Closing) Serve(t *node.Task) (any, error) { return nil, c.Wait(t) }

// giveBack brings tickets to their home.
type giveBack struct {
	tickets []Ticket
	closing Closing
}

func (g *giveBack) Serve(t *node.Task) (any, error) {
	for _, ticket := range g.tickets {
		g.closing.Add(t.Node, ticket)
	}
	g.tickets = nil
	return g.closing.Serve(t)
}
