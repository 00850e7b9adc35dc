package caps

import (
	"math/bits"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(readExtent{}) }

// RLIMIT_NOFILE is a guest's own to raise, so it does not bound a kernel's memory. Every table may have
// ordinarySlots. What tables have beyond that comes out of one allowance for the kernel, so that those
// which use it up harm no ordinary process.
const (
	ordinarySlots = 1024
	// memoryPerSlot is how much of the core's memory earns one slot of the allowance. A slot and its
	// description take about a sixth of it.
	memoryPerSlot = 2048
	// A slot that a fork has copied has no description of its own, so copiesPerSlot of those count as one.
	copiesPerSlot = 8
)

func allows(n *node.Node, more int) bool {
	return more <= 0 || part.Of(n).extraSlots+more <= int(n.Self().Memory/memoryPerSlot)
}

// fits reports whether the table may grow to have this descriptor.
func (tb *Table) fits(fd int) bool { return allows(tb.node, fd+1-ordinarySlots-tb.extra) }

// Forkable reports whether the kernel has room for a copy of the table.
func (tb *Table) Forkable() bool {
	return allows(tb.node, (len(tb.used())-ordinarySlots)/copiesPerSlot)
}

// Movable reports whether every kernel has room for the table, so that none need be asked.
func (tb *Table) Movable() bool { return tb.Span() <= ordinarySlots }

// Span is one more than the highest descriptor, at the table's home.
func (tb *Table) Span() int { return len(tb.used()) }

// Extent is how far select looks, from any kernel. As on Linux it is a power of two, above every descriptor that the table
// has had here. It may return ErrWait.
func (tb *Table) Extent(t *node.Task, ask *node.Ask) (int, error) {
	return atHome[int](t, ask, tb, readExtent{})
}

// LeastExtent is that of an ordinary table.
const LeastExtent = ordinarySlots

type readExtent struct{}

func (readExtent) apply(_ *node.Task, tb *Table) (any, error) {
	return 1 << bits.Len(uint(ordinarySlots+tb.extra-1)), nil
}

// charge has the table's slots paid for. It keeps the most that it has ever had, as their memory does.
func (tb *Table) charge() {
	if more := len(tb.slots) - ordinarySlots - tb.extra; more > 0 {
		tb.extra += more
		part.Of(tb.node).extraSlots += more
	}
}

// chargeCopy is charge for a table that a fork has just made.
func (tb *Table) chargeCopy() {
	tb.charge()
	tb.rebate = tb.extra - tb.extra/copiesPerSlot
	part.Of(tb.node).extraSlots -= tb.rebate
}

// chargeRefill has a copied slot paid for in full, when it is given another capability.
func (tb *Table) chargeRefill(fd int) {
	if fd >= ordinarySlots && tb.rebate > 0 {
		tb.rebate--
		part.Of(tb.node).extraSlots++
	}
}

func (tb *Table) refund() {
	part.Of(tb.node).extraSlots -= tb.extra - tb.rebate
	tb.extra, tb.rebate = 0, 0
}

// Reserve pays for bytes that an open file keeps at a guest's wish, and reports whether there was room. All such
// files share a part of the kernel's memory: each may bound its own, but a guest can open many.
func Reserve(n *node.Node, bytes int) bool {
	s := part.Of(n)
	if limit := int(n.Self().MostBuffered()); limit > 0 && s.reserved+bytes > limit {
		return false
	}
	s.reserved += bytes
	return true
}

// Unreserve gives back what Reserve took.
func Unreserve(n *node.Node, bytes int) { part.Of(n).reserved -= bytes }

// Overhead is about what open files and large descriptor tables take of the host's memory.
func Overhead(n *node.Node) uint64 {
	return uint64(part.Of(n).reserved + part.Of(n).extraSlots*slotOverhead)
}

const slotOverhead = memoryPerSlot / 4

// Costs say what an open file keeps on average, by its home. The bytes of a pipe belong to no process, so when one
// must be killed for memory they are laid to the charge of those who have descriptors there.
type Costs []uint64

// Cost is this kernel's entry in Costs, if its streams hold so many bytes.
func Cost(n *node.Node, buffered uint64) uint64 {
	s := part.Of(n)
	return (buffered + uint64(s.reserved)) / uint64(max(1, s.descriptions.count()+len(s.lodged)))
}

// Of is what a table's open files keep, or 0 if there are no Costs.
func (c Costs) Of(tb *Table) (bytes uint64) {
	if c == nil || tb == nil {
		return 0
	}
	for _, s := range tb.slots {
		if !s.empty() {
			bytes += c[s.cap.Where(tb.node)]
		}
	}
	return bytes + uint64((tb.extra-tb.rebate)*slotOverhead)
}

// A Holder is a File that knows how many bytes of its kernel's streams it keeps there.
type Holder interface{ Holds() int }

// Charges say that more exactly than Costs, for one kernel: for the capabilities that keep much.
type Charges map[Cap]uint64

// Charge returns this kernel's Charges, and their sum.
func Charge(n *node.Node) (charges Charges, sum uint64) {
	const much = 4 << 10
	charges = Charges{}
	Some(n, func(d *Description) bool {
		if holder, ok := d.File().(Holder); ok && holder.Holds() >= much {
			bytes := uint64(holder.Holds() / max(1, d.object.open))
			charges[d.Cap], sum = bytes, sum+bytes
		}
		return false
	})
	return charges, sum
}

// Of is what a table's open files keep at the kernel whose Charges these are. A dup keeps no more.
func (c Charges) Of(tb *Table) (bytes uint64) {
	if tb == nil {
		return 0
	}
	counted := map[Cap]bool{}
	for _, s := range tb.slots {
		if c[s.cap] > 0 && !counted[s.cap] {
			bytes, counted[s.cap] = bytes+c[s.cap], true
		}
	}
	return bytes
}

// A Bill is what one holder has reserved. Its zero value is ready.
type Bill struct{ bytes int }

// Cover has at least so many bytes reserved, and reports whether there was room.
func (b *Bill) Cover(n *node.Node, bytes int) bool {
	if bytes > b.bytes && Reserve(n, bytes-b.bytes) {
		b.bytes = bytes
	}
	return bytes <= b.bytes
}

// OrdinaryCall is how many bytes a waiting call may keep on a kernel without paying.
const OrdinaryCall = 64 << 10

// Keep is for a request that is about to wait with so many bytes, and reports whether it may. Its caller has paid for them
// on its own kernel only.
func (b *Bill) Keep(t *node.Task, bytes int) bool {
	return t.From == t.Node.ID || b.Cover(t.Node, bytes-OrdinaryCall)
}

// Refund gives all of it back.
func (b *Bill) Refund(n *node.Node) {
	if b.bytes > 0 {
		Unreserve(n, b.bytes)
		b.bytes = 0
	}
}
