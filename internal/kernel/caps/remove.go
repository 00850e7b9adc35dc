package caps

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

func init() { codec.Register((*closeRange)(nil), (*emptied)(nil)) }

// Close closes the descriptors from first to last, waits until that has had its effect, and says how
// many were open. first is not negative.
//
// From another kernel, closing one descriptor that was opened and used there takes one round trip.
// That kernel does not use the slot from now until the answer, so the home need not recall it. And the
// answer brings the reference back, so the home need not send it.
func (tb *Table) Close(t *node.Task, ask *node.Ask, first, last int) (int, error) {
	e, err := tb.empty(t, ask, first, last)
	if err != nil {
		return 0, err
	}
	return e.count, e.rest.Wait(t)
}

func (tb *Table) empty(t *node.Task, ask *node.Ask, first, last int) (*emptied, error) {
	if ask.Begun() {
		return atHome[*emptied](t, ask, tb, nil)
	}
	oneAfar := first == last && !tb.atHome()
	if oneAfar {
		if b := tb.blockOf(first); b != nil && b.kind != taken {
			return here[*emptied](t, ask, tb, closesHere.New(t, closeHere{fd: first}))
		}
	}
	excused := oneAfar && t.Node.Switches.Use(tuning.ExcusedCloses)
	if excused {
		tb.closing[first]++
	}
	tb.giveUp(func(b *block) bool { return first < b.end && (b.kind == lowest || b.first <= last) })
	return atHome[*emptied](t, ask, tb, closeRanges.New(t, closeRange{next: first, last: last, excused: excused}))
}

var closeRanges = node.NewScratch[closeRange]()

type closeRange struct {
	next, last int
	excused    bool
	removal    removal
	answer     emptied
}

func (c *closeRange) apply(t *node.Task, tb *Table) (any, error) {
	if c.next <= c.last {
		if err := tb.reclaimToFree(t, c.next, c.last); err != nil {
			return nil, err
		}
	}
	for ; c.next <= min(c.last, len(tb.slots)-1); c.next++ {
		if err := tb.lockSlot(t, c.next, c.excused); err != nil {
			return nil, err
		}
		if tb.has(c.next) {
			c.removal.remove(t, tb, c.next)
			if c.answer.count++; c.excused {
				tb.delegations().closing.streak++
			}
		}
		tb.unlockSlot(t, c.next)
	}
	c.next = c.last + 1
	if pending := &c.removal.closing.tickets; len(*pending) == 1 && (*pending)[0].Cap.Home == t.From {
		c.answer.tickets, *pending = *pending, nil
	}
	if err := c.removal.wait(t); err != nil {
		return nil, err
	}
	answer := c.answer
	if c.excused {
		answer.table, answer.fd = tb.name, c.last
	}
	return &answer, nil
}

// emptied answers a closeRange.
type emptied struct {
	count   int
	table   node.Name // and the slot that the asker has stopped using, if it has
	fd      int
	tickets []Ticket // that are homed where the asker is
	rest    Closing
}

func (e *emptied) Install(n *node.Node) {
	for _, ticket := range e.tickets {
		e.rest.Add(n, ticket)
	}
	if tb := part.Of(n).tables[e.table]; tb != nil && tb.closing[e.fd] > 0 {
		delete(tb.copies, e.fd)
		if tb.closing[e.fd]--; tb.closing[e.fd] == 0 {
			delete(tb.closing, e.fd)
			tb.closed.WakeAll()
		}
	}
}

// A removal empties slots, and waits for what comes of it.
type removal struct {
	unlocks node.Round
	closing Closing
	locked  []Cap // references that are kept until the record locks are gone
}

func (r *removal) remove(t *node.Task, tb *Table, fd int) {
	c := tb.slots[fd].cap
	tb.slots[fd], tb.filled = slot{}, min(tb.filled, fd)
	r.release(t, c, tb.lockOwner)
}

// release gives up the reference of a slot that has been emptied.
func (r *removal) release(t *node.Task, c Cap, lockOwner int32) {
	if lockOwner == 0 {
		r.closing.release(t.Node, c)
		return
	}
	r.unlocks.Ask(t, c.Where(t.Node), c.Route(t.Node, &unlock{cap: c, owner: lockOwner}))
	r.locked = append(r.locked, c)
}

func (r *removal) wait(t *node.Task) error {
	if err := r.unlocks.Wait(); err != nil {
		return err
	}
	for _, c := range r.locked {
		r.closing.release(t.Node, c)
	}
	r.locked = nil
	return r.closing.Wait(t)
}
