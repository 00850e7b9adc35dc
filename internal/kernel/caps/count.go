package caps

import (
	"cmp"
	"slices"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// References are counted by generation (Goldberg, 1989), with all those on one kernel standing as
// one. A ticket that the home makes is of generation 0, and one made from generation g is of g+1.
// Nobody tells the home of a copy. Instead, whoever gives up a reference reports "one fewer of
// generation g, and so many more of g+1", and the home adds the reports up.
//
// Invariant: the home's ledger is empty only if no reference is left elsewhere. For take the oldest
// generation that has one unreported: all its parents have reported, so its count is exact, and
// positive. Reports may thus come in any order, and may be held back and added together.

// A ledger has a count for each generation, oldest first. None is zero.
type ledger []tally

type tally struct {
	generation uint64
	count      int64
}

func (l *ledger) add(generation uint64, count int64) {
	i, found := slices.BinarySearchFunc(*l, generation, func(t tally, g uint64) int {
		return cmp.Compare(t.generation, g)
	})
	switch {
	case !found:
		*l = slices.Insert(*l, i, tally{generation, count})
	case (*l)[i].count == -count:
		*l = slices.Delete(*l, i, i+1)
	default:
		(*l)[i].count += count
	}
}

// settle adds the report that giving up a ticket makes.
func (l *ledger) settle(t Ticket) {
	l.add(t.generation, -1)
	for _, owed := range t.unreported {
		l.add(owed.generation, owed.count)
	}
}

// A Ticket is one reference to a capability, as plain data that can be kept or sent anywhere. It must
// be used up exactly once: by Table.Install, Drop, Closing.Add or Redeem.
type Ticket struct {
	Cap        Cap
	generation uint64
	unreported ledger
}

// A holding is all the references that one kernel has to a capability that is homed on another.
type holding struct {
	references int
	ticket     Ticket
	revoked    bool // see revoked.go
}

// Share makes a new reference.
func (d *Description) Share() Ticket {
	d.exported.add(0, 1)
	return Ticket{Cap: d.Cap}
}

// Copy makes another reference, of the next generation.
func (t *Ticket) Copy() Ticket {
	t.unreported.add(t.generation+1, 1)
	return Ticket{Cap: t.Cap, generation: t.generation + 1}
}

// Absorb uses up another reference to the same capability, with no message, and leaves that zero. It does nothing to any other.
func (t *Ticket) Absorb(other *Ticket) {
	if other.Cap == t.Cap && t.Cap != (Cap{}) {
		t.unreported.settle(*other)
		*other = Ticket{}
	}
}

// Drop gives the reference up, and does not wait for what comes of it.
func (t Ticket) Drop(n *node.Node) {
	var c Closing
	c.Add(n, t)
	c.abandon(n)
}

// Redeem makes it a reference that is held on n.
func (t Ticket) Redeem(n *node.Node) {
	s := part.Of(n)
	if t.Cap.Home == n.ID {
		d := s.descriptions.find(t.Cap.Serial)
		d.exported.settle(t)
		d.references++
		return
	}
	h := s.holdings[t.Cap]
	if h == nil {
		s.holdings[t.Cap] = &holding{references: 1, ticket: t}
		return
	}
	// The older generation stays, so that a process that goes back and forth adds nothing new.
	if t.generation < h.ticket.generation {
		t, h.ticket = h.ticket, t
	}
	h.ticket.unreported.settle(t)
	h.references++
}

// Retain adds a reference on a kernel that has one.
func (c Cap) Retain(n *node.Node) {
	if s := part.Of(n); c.Home == n.ID {
		s.descriptions.find(c.Serial).references++
	} else {
		s.holdings[c].references++
	}
}

// Release gives up a reference that is held on n, and does not wait for what comes of it.
func (c Cap) Release(n *node.Node) {
	var closing Closing
	closing.release(n, c)
	closing.abandon(n)
}

// LetGo is Release for a caller that waits: it must have the request served on n, unless that is nil.
func (c Cap) LetGo(n *node.Node) node.Request {
	var closing Closing
	if closing.release(n, c); closing.empty() {
		return nil
	}
	return new(closing)
}

// Export makes a ticket on a kernel that has a reference.
func (c Cap) Export(n *node.Node) vm.Ticket { return c.share(n) }

// Move is Export and Release, with no message.
func (c Cap) Move(n *node.Node) vm.Ticket { return c.take(n) }

func (c Cap) share(n *node.Node) Ticket {
	s := part.Of(n)
	if c.Home == n.ID {
		return s.descriptions.find(c.Serial).Share()
	}
	return s.holdings[c].ticket.Copy()
}

// take turns a reference that is held on n into a ticket. The last one takes the holding with it.
func (c Cap) take(n *node.Node) Ticket {
	s := part.Of(n)
	if c.Home == n.ID {
		s.descriptions.find(c.Serial).references--
		return c.share(n)
	}
	h := s.holdings[c]
	if h.references--; h.references > 0 {
		return c.share(n)
	}
	if delete(s.holdings, c); c.Roams {
		delete(s.guesses, c)
	}
	return h.ticket
}

// References is what an open file's home knows of the references to it, through all its capabilities, at one moment.
type References struct {
	// onlyTickets says that nothing at the home uses the file.
	onlyTickets bool
	exported    []exportedThrough
}

type exportedThrough struct {
	cap    Cap
	ledger ledger
}

// References returns a copy, for an Operation. It may return ErrWait.
//
// The references to a lodged root are counted first. If nobody could use it then, none has been derived from it since.
func (d *Description) References(t *node.Task, ask *node.Ask) (r References, err error) {
	members := d.object.family.members(d)
	r.onlyTickets = true
	if root := members[0]; ask.Begun() || root.Lodged(t.Node) {
		if r, err = node.Do[References](t, ask, root.Cap.Home, countAtHome{root.Cap}); err != nil {
			return r, err
		}
	}
	for _, member := range members {
		others := slices.ContainsFunc(member.calls, func(call *node.Task) bool { return call != t })
		if r.onlyTickets = r.onlyTickets && !others; member.Lodged(t.Node) {
			continue
		}
		r.onlyTickets = r.onlyTickets && member.references == 0
		r.exported = append(r.exported, exportedThrough{member.Cap, slices.Clone(member.exported)})
	}
	return r, nil
}

// countAtHome answers with the References to a root that is lodged.
type countAtHome struct{ cap Cap }

func (c countAtHome) Serve(t *node.Task) (any, error) {
	d := part.Of(t.Node).descriptions.find(c.cap.Serial)
	if d == nil {
		return References{}, nil
	}
	return References{d.references == 0, []exportedThrough{{c.cap, slices.Clone(d.exported)}}}, nil
}

// AreAll reports whether the file would be closed if these tickets, which existed at that moment, were given up.
func (r References) AreAll(tickets map[Cap][]Ticket) bool {
	return r.onlyTickets && !slices.ContainsFunc(r.exported, func(e exportedThrough) bool {
		left := slices.Clone(e.ledger)
		for _, t := range tickets[e.cap] {
			left.settle(t)
		}
		return len(left) > 0
	})
}
