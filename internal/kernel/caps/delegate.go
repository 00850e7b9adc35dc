package caps

import (
	"slices"
	"sort"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A table's home delegates blocks of free descriptors to kernels that keep asking for new ones (block.go).
//
// cap_derive may return any free descriptor, so many kernels can each have a block for it, far above those in use.
// open must return the lowest. So one kernel at a time can have the block that begins there, while nothing below is closed.
// Any other that sets a descriptor aside (aside.go) is delegated that one, and so is one that is likely to close it at once (brief.go).
//
// Invariant: a delegated descriptor has no slot, line or usable copy but its holder's. To the home it looks free or set aside, and the home
// recalls it before it relies on that: for a lookup, a change, a listing or a fork, and before it gives the number out.
//
// Nothing is delegated while a recall is out. A task that waits for one is stepped before the next message is read,
// so it finds all that it has recalled still at home.

func init() { codec.Register(blockReturned{}) }

const (
	// derivingBlock is small, so that a thread on each of some hundreds of kernels can have one among the ordinarySlots.
	derivingBlock = 4
	openingBlock  = 16
	// worthwhile is how many calls a block for open must serve to pay for its recall, which holds up others.
	worthwhile = 4
	// mostWary is the longest that a habit need last.
	mostWary = 1 << 10
)

// delegations is what a home knows of its table's blocks. Most tables never have any.
type delegations struct {
	out       []delegation // in order
	lowest    span         // the one of that kind, if there is any
	recalling int
	returned  node.Queue

	// See brief.go.
	fresh       []int
	briefCredit int

	deriving, opening, closing habit
	opener                     node.ID // whose opens those were
}

type delegation struct {
	span
	holder   node.ID
	escort   uint64 // see recallBlock
	recalled bool
	// swept says that it was recalled with all the others, as for a fork, and not because anybody wanted it.
	swept bool
}

// A habit counts requests that a block would have saved. The more blocks come back unused, the more it takes.
type habit struct{ streak, wariness int }

// confirmed counts one more, and reports whether that is enough.
func (h *habit) confirmed(least int) bool {
	h.streak++
	return h.streak >= least+h.wariness
}

func (h *habit) judge(paid bool) {
	if paid {
		h.wariness /= 2
	} else {
		h.streak, h.wariness = 0, min(2*h.wariness+1, mostWary)
	}
}

func (tb *Table) delegations() *delegations {
	if tb.delegated == nil {
		tb.delegated = new(delegations)
	}
	return tb.delegated
}

// from returns the blocks that are out, from the first that ends above fd on.
func (d *delegations) from(fd int) []delegation {
	return d.out[sort.Search(len(d.out), func(i int) bool { return d.out[i].end > fd }):]
}

// reclaim returns nil if none of the descriptors from first to last is delegated. If not, it recalls them, and returns ErrWait.
func (tb *Table) reclaim(t *node.Task, first, last int) error {
	d := tb.delegated
	if d == nil {
		return nil
	}
	var err error
	blocks := d.from(first)
	for i := 0; i < len(blocks) && blocks[i].first <= last; i++ {
		if b := &blocks[i]; !b.recalled {
			b.recalled, b.swept = true, first == 0 && last == MaxDescriptors
			d.recalling++
			t.Node.Tell(b.holder, recallBlock{tb.name, b.first, b.escort})
		}
		err = node.ErrWait
	}
	if err == nil {
		return nil
	}
	t.Crossed = true
	return d.returned.Wait(t)
}

func (tb *Table) reclaimAll(t *node.Task) error { return tb.reclaim(t, 0, MaxDescriptors) }

// reclaimToFree is reclaim for descriptors that are about to be free, and so lower than the block that open is served from.
func (tb *Table) reclaimToFree(t *node.Task, first, last int) error {
	err := tb.reclaim(t, first, last)
	if d := tb.delegated; d != nil && d.lowest.first > last && !failpoint.On(failpoint.CloseBelowBlock) {
		err = tb.reclaim(t, d.lowest.first, d.lowest.first)
	}
	return err
}

// claimLowest is the first free descriptor from least on, once it is sure to be free. It may return ErrWait.
func (tb *Table) claimLowest(t *node.Task, least int) (int, error) {
	fd := tb.lowestFree(least)
	if failpoint.On(failpoint.ReuseDelegatedDescriptor) {
		return fd, nil
	}
	if d := tb.delegated; d != nil && len(d.from(fd)) > 0 && d.from(fd)[0].has(fd) && d.from(fd)[0].kind == brief {
		t.Crossed = true
		return fd, d.returned.Wait(t)
	}
	return fd, tb.reclaim(t, fd, fd)
}

// lowestUndelegated is the first descriptor that the home knows to be free.
func (tb *Table) lowestUndelegated() int {
	fd := tb.lowestFree(0)
	for d := tb.delegated; d != nil && len(d.from(fd)) > 0 && d.from(fd)[0].has(fd); {
		fd = tb.lowestFree(d.from(fd)[0].end)
	}
	return fd
}

// Pin has all the slots of a table that is homed here brought home, as Fork needs. Once it has returned nil, they stay until Unpin.
func (tb *Table) Pin(t *node.Task) error {
	if err := tb.reclaimAll(t); err != nil {
		return err
	}
	tb.pins++
	return nil
}

// Unpin ends what Pin began.
func (tb *Table) Unpin() { tb.pins-- }

// delegate answers an install with a new block, if the asker is likely to use one. If not, it returns nil.
// It may return ErrWait.
func (tb *Table) delegate(t *node.Task, i *install) (*blockGrant, error) {
	if !tb.judgeHabit(t, &i.habit, i.anywhere, len(i.tickets) == 1) || !tb.mayDelegate(t, 0) {
		return nil, nil
	}
	var s span
	if i.anywhere {
		s = tb.highSpan(min(i.limit, ordinarySlots))
	} else {
		first, err := tb.claimLowest(t, 0)
		if err != nil {
			return nil, err
		}
		s = tb.lowSpan(first, i.limit)
	}
	if s.end == s.first {
		return nil, nil
	}
	return tb.grantBlock(t, s, i.closeOnExec, i.tickets...), nil
}

// A verdict says whether a request's asker is to have a block. It is given once, in the request's first step.
type verdict struct{ habitual, given bool }

// judgeHabit counts a request for a descriptor, and reports whether it is one of a habit that a block would serve.
func (tb *Table) judgeHabit(t *node.Task, v *verdict, anyFree, single bool) bool {
	afar := t.From != t.Node.ID
	if (afar || tb.delegated != nil) && !v.given {
		*v = verdict{tb.delegations().count(t.From, anyFree) && afar && single && t.Node.Switches.Use(tuning.Blocks), true}
	}
	return v.habitual
}

// mayDelegate reports whether t's asker may have a block from first on. A block stays among the ordinarySlots, so that the table
// always has room to take it back.
func (tb *Table) mayDelegate(t *node.Task, first int) bool {
	return t.From != t.Node.ID && tb.delegated.recalling == 0 && tb.pins == 0 && first < ordinarySlots
}

func (tb *Table) grantBlock(t *node.Task, s span, closeOnExec bool, tickets ...Ticket) *blockGrant {
	d := tb.delegated
	if d.out = slices.Insert(d.out, len(d.out)-len(d.from(s.first)), delegation{span: s, holder: t.From}); s.kind == lowest {
		d.lowest = s
	} else if s.kind == brief {
		tb.freshen(s)
	}
	return &blockGrant{table: tb.name, span: s, lockOwner: tb.lockOwner, tickets: tickets, closeOnExec: closeOnExec}
}

// lowSpan returns the vacant block that begins at the lowest free descriptor. It may be empty.
func (tb *Table) lowSpan(first, limit int) span {
	if len(tb.delegated.fresh) > 0 { // they are below, and are closed with no word
		return span{}
	}
	return span{first, tb.vacantUntil(first, min(first+openingBlock, limit, ordinarySlots)), lowest}
}

// count notes an install, and reports whether such have become a habit.
func (d *delegations) count(from node.ID, anyFree bool) bool {
	const leastDerives, leastOpens = 2, 3
	if anyFree {
		return d.deriving.confirmed(leastDerives)
	}
	if from != d.opener {
		d.opener, d.opening.streak = from, 0
	}
	return d.opening.confirmed(leastOpens)
}

// highSpan returns the highest vacant block below limit, or an empty span. It leaves some room for open.
func (tb *Table) highSpan(limit int) span {
	floor := tb.lowestFree(0) + openingBlock
	for first := limit - derivingBlock; first >= floor; first -= derivingBlock {
		if end := first + derivingBlock; tb.vacantUntil(first, end) == end {
			return span{first: first, end: end}
		}
	}
	return span{}
}

// vacantUntil returns the first descriptor from first on that anybody has to do with, or else end.
func (tb *Table) vacantUntil(first, end int) int {
	if above := tb.delegated.from(first); len(above) > 0 {
		end = min(end, above[0].first)
	}
	fd := first
	for fd < end && !tb.has(fd) && tb.lines[fd] == nil && !slices.Contains(tb.aside, fd) {
		fd++
	}
	return fd
}

// blockReturned ends a delegation. It comes before its sender's answer to being dismissed, so the table is still there.
type blockReturned struct {
	table  node.Name
	first  int
	served int
	slots  []movingSlot
	aside  uint16
	// spares are references that the sender has closed, and that another slot also has: see closeSpare.
	spares []Ticket
	// copied says that the sender keeps copies of the slots.
	copied bool
}

func (r blockReturned) Deliver(n *node.Node, from node.ID) {
	part.Of(n).tables[r.table].takeBack(r, from)
}

// takeBack reports whether any task may be waiting for the block.
func (tb *Table) takeBack(r blockReturned, from node.ID) bool {
	d := tb.delegated
	i := len(d.out) - len(d.from(r.first))
	ended := d.out[i]
	if ended.first != r.first {
		panic("a block came back that was not delegated")
	}
	d.out = slices.Delete(d.out, i, i+1)
	switch ended.kind {
	case anywhere:
		d.deriving.judge(r.served > 0 || ended.swept)
	case lowest:
		d.lowest = span{}
		d.opening.judge(r.served >= worthwhile)
	case taken:
		tb.unsetAside(r.first)
	case brief:
		d.judgeBrief(len(r.slots) == 0, ended.swept)
	}
	for fd := ended.first; fd < ended.end; fd++ {
		if r.aside>>(fd-ended.first)&1 != 0 && !failpoint.On(failpoint.ForgetAside) {
			tb.aside = append(tb.aside, fd)
		}
	}
	for _, s := range r.slots {
		if tb.has(s.fd) {
			panic("a descriptor was filled while it was delegated")
		}
		if tb.arrive(s); r.copied {
			tb.lineOf(s.fd).Add(from)
		}
	}
	for _, spare := range r.spares {
		spare.Redeem(tb.node)
		spare.Cap.Release(tb.node)
	}
	if ended.recalled {
		d.recalling--
	}
	awaited := d.returned.Waiting()
	d.returned.WakeAll()
	return awaited
}
