package vm

import "rookery/internal/kernel/node"

// An Advance borrows allowance for what is to come from another pool. Unlike the kernel's borrower, it takes only what
// is free, or holds copies: nothing is refused or killed for what could as well stay where it is.
type Advance struct {
	round    node.Round
	deadline int64 // for those asked so far
	passes   int
	forFiles bool
}

// LenderPatience is how long a kernel that borrows waits for some lenders before it asks more.
const LenderPatience = 20 * node.Millisecond

// mostPasses allows for two kernels that take from each other what they have gathered, and ends that if only one can have enough.
const mostPasses = 4

// Step reports whether more than so many bytes are Unused, or returns ErrWait. It gives up once the whole pool has had nothing to lend, or at the deadline.
func (a *Advance) Step(t *node.Task, bytes uint64, deadline int64) (enough bool, _ error) {
	n, m := t.Node, Of(t.Node)
	if m.Unused() > bytes || !m.Pooled() || bytes > n.PoolSize() || n.Now() >= deadline {
		return m.Unused() > bytes, nil
	}
	pool := n.Pool()
	pool.Remove(n.ID)
	if a.round.Len() >= len(pool) && a.round.Wait() == nil && a.passes+1 < mostPasses && (a.passes == 0 || a.gained()) {
		*a = Advance{passes: a.passes + 1, forFiles: a.forFiles}
		if m.DropCopies(); m.Unused() > bytes {
			return true, nil
		}
	}
	asked := a.round.Len()
	switch answered := a.round.Wait() == nil; {
	case asked >= len(pool) && answered:
		return false, nil
	case asked >= len(pool):
		return false, t.WakeAt(deadline)
	case answered || n.Now() >= a.deadline:
		lacking := m.Charged() + m.expected + 2*m.allowance.margin + bytes - m.Allowance()
		for _, id := range pool[asked:min(2*asked+1, len(pool))] {
			a.round.Ask(t, id, askSurplus{Version: n.Pools.Version, Bytes: lacking, ForFiles: a.forFiles, Drop: a.passes > 0})
		}
		a.deadline = n.Now() + LenderPatience
	}
	return false, t.WakeAt(a.deadline)
}

func (a *Advance) gained() bool {
	for i := range a.round.Len() {
		answer, _ := a.round.Answer(i)
		if lent, _ := answer.(surplus); lent.Bytes > 0 {
			return true
		}
	}
	return false
}
