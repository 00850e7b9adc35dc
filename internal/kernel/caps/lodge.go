package caps

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A pipe, a connection or an eventfd is often used far from where it was made. It may then be lodged with a kernel that uses
// it (party.go), where all its Operations are served. Its capabilities keep their names, and their home goes on counting the
// references, for all of which the lodged description has one. journal/objects-that-follow.md has the reasons, and spec/lodging the model.
//
// Invariant: a file moves only to or from its home, and only while no call waits on it. So the home always knows whom it
// last sent the file to, and a request that is passed on by those same channels cannot overtake it.
// Only the kernel on which a request starts may guess.

func init() {
	codec.Register(lodging{}, leaving{}, vacated{}, sighting{}, (*routed)(nil), (*letGo)(nil), countAtHome{}, References{})
}

// ErrElsewhere is the error of Find for a description that another kernel has.
const ErrElsewhere = elsewhere(0)

type elsewhere uint8

func (elsewhere) Error() string { return "the open file is on another kernel" }

// mostGuesses bounds what a kernel remembers of files that are neither homed nor lodged on it.
const mostGuesses = 4096

// Where returns n if that has the capability's description, and otherwise the kernel that is most likely to.
func (c Cap) Where(n *node.Node) node.ID {
	next := c.Onward(n)
	if !c.Roams || next == n.ID || c.Home == n.ID {
		return next
	}
	if guess, has := part.Of(n).guesses[c]; has {
		return guess
	}
	return next
}

// Onward is Where for a request that another kernel has sent to n.
func (c Cap) Onward(n *node.Node) node.ID {
	switch {
	case !c.Roams:
	case c.Home == n.ID:
		if d := part.Of(n).descriptions.find(c.Serial); d != nil && d.away {
			return d.keeper
		}
	case part.Of(n).lodged[c] != nil:
		return n.ID
	}
	return c.Home
}

// guess notes where a description is thought to be.
func (c Cap) guess(n *node.Node, at node.ID) {
	guesses := part.Of(n).guesses
	if at == c.Home || at == n.ID || c.Home == n.ID {
		delete(guesses, c)
		return
	}
	if len(guesses) == mostGuesses {
		clear(guesses)
	}
	guesses[c] = at
}

// Correct is for a kernel that has been sent a request for a capability. If it is the home, it tells the kernel on which the
// request started where to send the next, unless that has guessed right.
func (c Cap) Correct(t *node.Task, origin node.ID) {
	if n := t.Node; c.Roams && c.Home == n.ID && origin != n.ID {
		if at := c.Onward(n); at != origin && (at != n.ID || t.From != origin) {
			n.Tell(origin, sighting{c, at})
		}
	}
}

type sighting struct {
	cap Cap
	at  node.ID
}

func (s sighting) Deliver(n *node.Node, _ node.ID) { s.cap.guess(n, s.at) }

// Route has a request served where a capability's description is, or else at its home. It is to be sent to c.Where(n).
func (c Cap) Route(n *node.Node, r node.Request) node.Request {
	if !c.Roams {
		return r
	}
	return &routed{cap: c, origin: n.ID, request: r}
}

// A routed request is passed on by asking, and not by Forward, so that an interruption and a probe follow it.
type routed struct {
	cap     Cap
	origin  node.ID
	request node.Request
	arrived bool
	onward  node.Ask
}

func (r *routed) Serve(t *node.Task) (any, error) {
	if r.onward.Begun() {
		return r.passOn(t, 0, nil)
	}
	if !r.arrived {
		r.cap.Correct(t, r.origin)
		if next := r.cap.Onward(t.Node); next != t.Node.ID {
			further := &routed{cap: r.cap, origin: r.origin, request: r.request}
			r.request = nil
			return r.passOn(t, next, further)
		}
		r.arrived = true
	}
	from := t.From
	t.From = r.origin
	answer, err := r.request.Serve(t)
	t.From = from
	return answer, err
}

// passOn asks the next kernel. An answer is installed wherever it passes, so a reference that it has brought must leave with it again.
func (r *routed) passOn(t *node.Task, next node.ID, further node.Request) (any, error) {
	answer, err := node.Do[any](t, &r.onward, next, further)
	if m, ok := answer.(mapped); ok && m.source.Right != nil {
		m.ticket = m.ticket.Cap.take(t.Node)
		return m, err
	}
	return answer, err
}

// send moves a party that is free to go.
func (p *party) send(n *node.Node, to node.ID) {
	s, home := part.Of(n), p.members[0].Cap.Home
	p.leave(n)
	for i, d := range p.members {
		if home == n.ID {
			p.members[i] = d.standIn(to)
		} else {
			delete(s.lodged, d.Cap)
			d.Cap.guess(n, to)
		}
	}
	if home == n.ID {
		n.Tell(to, lodging{p})
	} else {
		n.Tell(home, leaving{p, to})
	}
}

// standIn leaves only the count of references in a description, and returns the rest.
func (d *Description) standIn(keeper node.ID) *Description {
	rest := *d
	rest.references, rest.exported = 1, nil
	*d = Description{Cap: d.Cap, references: d.references, exported: d.exported, away: true, keeper: keeper}
	return &rest
}

// lodging brings a party from its home.
type lodging struct{ party *party }

func (l lodging) Deliver(n *node.Node, home node.ID) {
	s := part.Of(n)
	for _, d := range l.party.members {
		s.lodged[d.Cap] = d
		delete(s.guesses, d.Cap)
	}
	if !l.party.arrive(n) {
		l.party.doublings = mostMoveDoublings
		l.party.send(n, home)
	}
}

// leaving brings a party to its home, on the way to next.
type leaving struct {
	party *party
	next  node.ID
}

func (l leaving) Deliver(n *node.Node, _ node.ID) {
	for i, d := range l.party.members {
		counted := part.Of(n).descriptions.find(d.Cap.Serial)
		if l.next != n.ID {
			counted.keeper = l.next
			continue
		}
		d.references, d.exported = counted.references, counted.exported
		*counted, l.party.members[i] = *d, counted
	}
	if l.next == n.ID {
		l.party.arrive(n)
	} else {
		n.Tell(l.next, lodging{l.party})
	}
}

// letGo gives up the last reference to a description that was lodged. That counts as one at the home, in case it comes back.
type letGo struct {
	cap     Cap
	begun   bool
	closing Closing
}

func (l *letGo) Serve(t *node.Task) (any, error) {
	if !l.begun {
		d := part.Of(t.Node).description(l.cap)
		l.begun = true
		d.references--
		l.closing.sweep(t.Node, d)
	}
	return l.closing.Serve(t)
}

// vacated tells the home that a lodged description has been closed.
type vacated struct{ cap Cap }

func (v vacated) Deliver(n *node.Node, _ node.ID) {
	r := &part.Of(n).descriptions
	r.remove(r.find(v.cap.Serial))
}

// description returns what this kernel has of a capability that is homed or lodged here, or nil.
func (s *state) description(c Cap) *Description {
	if c.Roams && len(s.lodged) > 0 {
		if d := s.lodged[c]; d != nil {
			return d
		}
	}
	return s.descriptions.find(c.Serial)
}
