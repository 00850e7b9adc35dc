package caps

import (
	"math/bits"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(summons{}, summoned{}) }

// leastUses is how often a root is used from afar before it is first summoned. It is summoned again
// each time that the count has grown fourfold, so a file that cannot come costs little.
const leastUses = 4

// A summoning has taken the reference out of one slot, and left only a name there, which may be about to change.
// Another process that looks into the table must wait for its end.
type summoning struct {
	ask   node.Ask
	ended node.Queue
}

// awaitSummons returns nil if every slot has its reference, and otherwise ErrWait.
func (tb *Table) awaitSummons(t *node.Task) error {
	if tb.summoning != nil {
		return tb.summoning.ended.Wait(t)
	}
	return nil
}

// Summon goes before a use of a descriptor by a process that has one thread. Now and then it asks for
// the file to be moved here, which it is if the descriptor has become its only reference. Otherwise a
// file that a child shared at the moment of a move would stay behind for good.
//
// After ErrWait it must be called again, before anything else is done with the table.
func (tb *Table) Summon(t *node.Task, fd int) error {
	if tb.summoning == nil {
		if !tb.worthSummoning(fd) {
			return nil
		}
		c := tb.slots[fd].cap
		tb.summoning = new(summoning)
		return tb.summoning.ask.Do(t, c.Home, summons{c.take(t.Node)})
	}
	answer, err := node.Do[summoned](t, &tb.summoning.ask, 0, nil)
	if err != nil {
		return err
	}
	tb.summoning.ended.WakeAll()
	tb.summoning = nil
	if answer.family == nil {
		answer.ticket.Redeem(t.Node)
		return nil
	}
	answer.family.arrive(t.Node)
	root := answer.family.members[0]
	root.references, tb.slots[fd].cap, tb.slots[fd].uses = 1, root.Cap, 0
	return nil
}

func (tb *Table) worthSummoning(fd int) bool {
	if !tb.has(fd) || len(tb.lines) > 0 {
		return false
	}
	s := &tb.slots[fd]
	if s.cap.Home == tb.node.ID || s.cap.Derived || s.cap.Roams || !s.cap.Rights.Has(MayMap) {
		return false
	}
	s.uses++
	return s.uses >= leastUses && bits.OnesCount32(s.uses) == 1 && bits.TrailingZeros32(s.uses)%2 == 0 && part.Of(tb.node).holdings[s.cap].references == 1
}

// summons brings a root's home what may be its last reference.
type summons struct{ ticket Ticket }

// summoned is the family, or else a reference in place of the one that was sent.
type summoned struct {
	family *movingFamily
	ticket Ticket
}

func (s summons) Serve(t *node.Task) (any, error) {
	d := part.Of(t.Node).descriptions.find(s.ticket.Cap.Serial)
	d.exported.settle(s.ticket)
	if d.references == 0 && d.unshared() && d.object.open == 1 {
		if family, ok := pack(t.Node, d.object, []*Description{d}); ok {
			return summoned{family: &family}, nil
		}
	}
	return summoned{ticket: d.Share()}, nil
}
