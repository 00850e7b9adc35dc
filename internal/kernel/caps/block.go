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
	codec.Register((*blockGrant)(nil), (*closeHere)(nil), recallBlock{})
}

type block struct {
	span
	slots []slot
	// aside has a bit for each slot that is set aside.
	aside uint16
	// lockOwner is the table's, which does not change while a block is out.
	lockOwner int32
	// served counts the calls that it has saved a round trip.
	served int
	// Of a brief one:
	timer    *node.Task
	original int // of which it may have a duplicate
	spares   []Ticket
}

// A span is the descriptors from first up to end.
type span struct {
	first, end int
	kind       blockKind
}

type blockKind uint8

const (
	// A block that is anywhere serves only calls that may return any free descriptor.
	anywhere blockKind = iota
	// No descriptor below a lowest block is free, so it serves open too.
	lowest
	// A taken block is one descriptor that the home has set aside. Only the home frees it, and so an open passes over it with no recall.
	taken
	// A brief block has what one call has opened: see brief.go.
	brief
)

// holdsUpOpens reports whether the home must have the block back to know the lowest free descriptor.
func (s span) holdsUpOpens() bool { return s.kind == lowest || s.kind == brief }

func (s span) has(fd int) bool { return s.first <= fd && fd < s.end }

// blockGrant is a new block, with the tickets that are to be in its first slots. With none, the first is set aside.
type blockGrant struct {
	table       node.Name
	span        span
	lockOwner   int32
	tickets     []Ticket
	closeOnExec bool
	original    int
}

func (g *blockGrant) Install(n *node.Node) {
	b := &block{span: g.span, slots: make([]slot, g.span.end-g.span.first), lockOwner: g.lockOwner, original: g.original}
	if len(g.tickets) == 0 {
		b.aside = b.bit(b.first)
	}
	for i, ticket := range g.tickets {
		b.put(n, b.first+i, ticket, g.closeOnExec)
	}
	tb := part.Of(n).tables[g.table]
	if tb.blocks = append(tb.blocks, b); b.kind == brief {
		b.timer = n.Spawn(&briefTimer{tb, b, n.Now() + briefTime})
	}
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

func (b *block) bit(fd int) uint16 { return 1 << (fd - b.first) }

func (b *block) put(n *node.Node, fd int, ticket Ticket, closeOnExec bool) {
	ticket.Redeem(n)
	*b.slot(fd) = slot{cap: ticket.Cap, closeOnExec: closeOnExec}
}

// freeAtOnce returns the descriptor that an install can take with no message and no wait, and its block if it has one. Otherwise it returns -1.
func (tb *Table) freeAtOnce(limit int, anyFree bool) (*block, int) {
	if tb.atHome() && (tb.delegated == nil || anyFree) {
		if fd := tb.lowestUndelegated(); tb.admit(fd, limit) == nil {
			return nil, fd
		}
	}
	for _, b := range tb.blocks {
		if b.kind != lowest && (b.kind != anywhere || !anyFree) {
			continue
		}
		for fd := b.first; fd < min(b.end, limit); fd++ {
			if b.slot(fd).empty() && b.aside&b.bit(fd) == 0 {
				return b, fd
			}
		}
	}
	return nil, -1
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
			if !tb.closeSpare(b) {
				c.removal.release(t, s.cap, b.lockOwner)
			}
			*s, c.answer.count = slot{}, 1
		}
		tb.returnIfSpent(b)
	}
	if err := c.removal.wait(t); err != nil {
		return nil, err
	}
	return new(c.answer), nil
}

// giveUp ends the blocks that are picked. This step must go on to begin a request, which takes them home, or to sendReturns.
func (tb *Table) giveUp(picked func(*block) bool) {
	tb.blocks = slices.DeleteFunc(tb.blocks, func(b *block) bool {
		if !picked(b) {
			return false
		}
		if b.timer != nil {
			b.timer.Wake()
		}
		returned := blockReturned{table: tb.name, first: b.first, served: b.served, aside: b.aside, spares: b.spares}
		for i, s := range b.slots {
			if !s.empty() {
				returned.slots = append(returned.slots, movingSlot{fd: b.first + i, closeOnExec: s.closeOnExec, ticket: s.cap.take(tb.node)})
			}
		}
		tb.returning = append(tb.returning, returned)
		return true
	})
}

// shed is giveUp for blocks that nobody else is known to want. This kernel keeps copies of their slots.
func (tb *Table) shed(picked func(*block) bool) {
	before := len(tb.returning)
	tb.giveUp(picked)
	for i := before; i < len(tb.returning); i++ {
		tb.returning[i].copied = true
		for _, s := range tb.returning[i].slots {
			tb.copies[s.fd] = s.ticket.Cap
		}
	}
}

func (tb *Table) sendReturns() {
	for _, returned := range tb.returning {
		tb.node.Tell(tb.name.Home, returned)
	}
	tb.returning = nil
}

// recallBlock may cross the block, if that was given up unasked. It can meet a later grant of the same
// descriptors only if that has come with an escort, and the block is then given up unasked.
type recallBlock struct {
	table  node.Name
	first  int
	escort uint64 // with which the block was sent, or 0
}

func (r recallBlock) Deliver(n *node.Node, _ node.ID) {
	if tb := part.Of(n).tables[r.table]; tb != nil {
		if !tb.forgo(r) {
			tb.giveUp(func(b *block) bool { return b.first == r.first })
		}
		tb.sendReturns()
	}
}
