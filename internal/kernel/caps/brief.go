package caps

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// Threads on many kernels may each open something and close it at once. The home then delegates those very descriptors as a brief
// block. Its holder closes them alone, and sends it back when it is empty or its time is up: three messages, in place of a round trip for each call.
//
// An open that needs to know about such a descriptor waits for it, with no recall. So that those who have waited are served together,
// a block counts as taken until the home has read its next message: all their calls began before the block was given, and take effect with it.

func init() { codec.Register((*briefTimer)(nil), ageBlocks{}) }

const (
	// briefTime is how long a holder may keep the other kernels' opens waiting.
	briefTime = node.Millisecond
	// leastCloses from afar make a habit of them.
	leastCloses = 4
	// So many blocks that come back empty pay for one that does not, and at most mostBriefCredit are counted.
	briefPrice, mostBriefCredit = 4, 32
)

// judgeBrief is for a block that has come back.
func (d *delegations) judgeBrief(empty, swept bool) {
	switch {
	case empty:
		d.briefCredit = min(d.briefCredit+1, mostBriefCredit)
		d.closing.judge(true)
	case swept:
	case d.briefCredit >= briefPrice:
		d.briefCredit -= briefPrice
	default:
		d.closing.judge(false)
	}
}

// briefSpan returns the block in which t's asker may have descriptors that it has claimed, or an empty span.
func (tb *Table) briefSpan(t *node.Task, fds ...int) span {
	first, end := fds[0], fds[len(fds)-1]+1
	if d := tb.delegated; d == nil || d.closing.streak < leastCloses+d.closing.wariness || end-first != len(fds) || len(fds) > openingBlock ||
		!tb.mayDelegate(t, end-1) || tb.vacantUntil(first, end) != end || !t.Node.Switches.Use(tuning.BriefBlocks) {
		return span{}
	}
	return span{first, end, brief}
}

// freshen has the descriptors of a new brief block passed over, by the tasks that are ready now.
func (tb *Table) freshen(s span) {
	d := tb.delegated
	if len(d.fresh) == 0 {
		tb.node.Spawn(ageBlocks{tb})
	}
	for fd := s.first; fd < s.end; fd++ {
		d.fresh = append(d.fresh, fd)
	}
}

func (tb *Table) isFresh(fd int) bool {
	return tb.delegated != nil && slices.Contains(tb.delegated.fresh, fd)
}

type ageBlocks struct{ table *Table }

func (a ageBlocks) Serve(*node.Task) (any, error) {
	if d := a.table.delegated; !failpoint.On(failpoint.StayFresh) {
		d.fresh = d.fresh[:0]
	}
	return nil, nil
}

// briefTimer sends a block back when its time is up. It is woken if that has gone before.
type briefTimer struct {
	table *Table
	block *block
	end   int64
}

func (r *briefTimer) Serve(t *node.Task) (any, error) {
	if !slices.Contains(r.table.blocks, r.block) {
		return nil, nil
	} else if t.Node.Now() < r.end {
		return nil, t.WakeAt(r.end)
	}
	r.table.shed(func(b *block) bool { return b == r.block })
	r.table.sendReturns()
	return nil, nil
}

// returnIfSpent follows a close in a block.
func (tb *Table) returnIfSpent(spent *block) {
	if spent.kind == brief && !slices.ContainsFunc(spent.slots, func(s slot) bool { return !s.empty() }) {
		tb.giveUp(func(b *block) bool { return b == spent })
		tb.sendReturns()
	}
}

// closeSpare has the reference of a duplicate go home with its block, if this kernel has a copy of the original. It reports whether so.
//
// Invariant: that reference is not the last, and the original is closed only when this kernel has given up its copy, behind the block.
func (tb *Table) closeSpare(b *block) bool {
	c := b.slots[0].cap
	if b.kind != brief || len(b.slots) > 1 || b.lockOwner != 0 || c.Home == tb.node.ID || tb.copies[b.original] != c || tb.closing[b.original] > 0 {
		return false
	}
	b.spares = append(b.spares, c.take(tb.node))
	return true
}
