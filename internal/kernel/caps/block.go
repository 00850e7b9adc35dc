package caps

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// This is the holder's side of delegated descriptors, and delegate.go is the home's.
//
// A block is a run of descriptors that the table's home has delegated to this kernel. Its slots are here and nowhere
// else, and each is a reference. So this kernel fills, uses and closes them with no message, until it gives the block back.

func init() {
	codec.Register((*fillHere)(nil), (*closeHere)(nil), recallBlock{})
}

type block struct {
	span
	slots []slot
	// lockOwner is the table's, which does not change while a block is out.
	lockOwner int32
	// served counts the calls that it has saved a round trip.
	served int
}

// A span is the descriptors from first up to end.
type span struct {
	first, end int
	// lowest says that no descriptor below first is free, so that open may be served from the span.
	lowest bool
}

func (s span) has(fd int) bool { return s.first <= fd && fd < s.end }

// blockGrant is a new block, with the ticket that is to be in its first slot.
type blockGrant struct {
	table       node.Name
	span        span
	lockOwner   int32
	ticket      Ticket
	closeOnExec bool
}

func (g *blockGrant) Install(n *node.Node) {
	b := &block{span: g.span, slots: make([]slot, g.span.end-g.span.first), lockOwner: g.lockOwner}
	g.ticket.Redeem(n)
	b.slots[0] = slot{cap: g.ticket.Cap, closeOnExec: g.closeOnExec}
	tb := part.Of(n).tables[g.table]
	tb.blocks = append(tb.blocks, b)
}

// blockOf returns the block that has fd, if this kernel holds it.
func (tb *Table) blockOf(fd int) *block {
	for _, b := range tb.blocks {
		if b.has(fd) {
			return b
		}
	}
	return nil
}

func (b *block) slot(fd int) *slot { return &b.slots[fd-b.first] }

// freeHere returns a descriptor of this kernel's blocks that would do for an install, if there is one.
func (tb *Table) freeHere(limit int, anywhere bool) (int, bool) {
	for _, b := range tb.blocks {
		free := slices.IndexFunc(b.slots, slot.empty)
		if free >= 0 && b.first+free < limit && (b.lowest || anywhere) {
			return b.first + free, true
		}
	}
	return 0, false
}

// fillHere is an install into a block.
type fillHere struct {
	fd          int
	ticket      Ticket
	closeOnExec bool
}

var fillsHere = node.NewScratch[fillHere]()

func (f *fillHere) apply(t *node.Task, tb *Table) (any, error) {
	b := tb.blockOf(f.fd)
	b.served++
	f.ticket.Redeem(t.Node)
	*b.slot(f.fd) = slot{cap: f.ticket.Cap, closeOnExec: f.closeOnExec}
	return installed{fds: []int{f.fd}}, nil
}

// closeHere closes one descriptor of a block. It needs the block only in its first step.
type closeHere struct {
	fd      int
	begun   bool
	removal removal
	answer  emptied
}

var closesHere = node.NewScratch[closeHere]()

func (c *closeHere) apply(t *node.Task, tb *Table) (any, error) {
	if !c.begun {
		c.begun = true
		b := tb.blockOf(c.fd)
		b.served++
		if s := b.slot(c.fd); !s.empty() {
			c.removal.release(t, s.cap, b.lockOwner)
			*s, c.answer.count = slot{}, 1
		}
	}
	if err := c.removal.wait(t); err != nil {
		return nil, err
	}
	return new(c.answer), nil
}

// giveUp returns the blocks that are picked to the table's home, with what they hold.
func (tb *Table) giveUp(picked func(*block) bool) {
	tb.blocks = slices.DeleteFunc(tb.blocks, func(b *block) bool {
		if !picked(b) {
			return false
		}
		returned := blockReturned{table: tb.name, first: b.first, served: b.served}
		for i, s := range b.slots {
			if !s.empty() {
				returned.slots = append(returned.slots, movingSlot{fd: b.first + i, closeOnExec: s.closeOnExec, ticket: s.cap.take(tb.node)})
			}
		}
		tb.node.Tell(tb.name.Home, returned)
		return true
	})
}

// recallBlock may cross the block, if that was given up unasked. It cannot meet a later grant of the same
// descriptors, which would follow it on the same channel.
type recallBlock struct {
	table node.Name
	first int
}

func (r recallBlock) Deliver(n *node.Node, _ node.ID) {
	if tb := part.Of(n).tables[r.table]; tb != nil {
		tb.giveUp(func(b *block) bool { return b.first == r.first })
	}
}
