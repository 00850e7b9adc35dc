package vm

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// When kernels move between hosts, the pools are made anew. Each kernel starts again from its new share, and loans of
// the old pools are void. One that already uses more keeps that, as a debt, and collects it from what the others can spare. So a
// host that has taken in more than fits kills nothing for it, and has nothing to lend until enough has come free.
//
// Invariant: in each version, the allowances of a pool less its debts, with what is on its way, add up to its shares.
// Nothing passes between kernels of different versions. spec/allowance is the model.

func init() { codec.Register(Regroup{}, (*collector)(nil), askRepayment{}, repayment{}) }

// Regroup tells a kernel of new pools.
type Regroup struct{ Pools node.Pools }

// Deliver implements node.Notice.
func (r Regroup) Deliver(n *node.Node, _ node.ID) {
	m := Of(n)
	if !m.Pooled() {
		return
	}
	n.Pools = r.Pools
	a, share := &m.allowance, n.ShareOf(n.ID)
	a.bytes = max(share, m.Charged()+m.expected+2*a.margin)
	a.debt, a.dryUntil, a.latecomer = a.bytes-share, 0, true // a pass that is under way proves nothing
	m.setMark()
	n.Core.TrimTo(a.bytes)
	a.wake()
	if a.debt > 0 {
		n.Spawn(&collector{version: r.Pools.Version})
	}
}

// Debt is how much of the allowance the pool has yet to cover.
func (m *Memory) Debt() uint64 { return m.allowance.debt }

// A collector asks one kernel of the pool after another, its own too, until the debt is paid.
type collector struct {
	version int
	unasked node.Set
	ask     node.Ask
	asking  bool
	restsTo int64
}

func (c *collector) Serve(t *node.Task) (any, error) {
	n, m := t.Node, Of(t.Node)
	for c.asking || c.version == n.Pools.Version && m.Debt() > 0 {
		if n.Now() < c.restsTo {
			return nil, t.WakeAt(c.restsTo)
		}
		if len(c.unasked) == 0 {
			c.unasked = n.Pool()
		}
		err := c.ask.Do(t, c.unasked[0], askRepayment{c.version, m.Debt()})
		c.asking = err == node.ErrWait
		if c.asking {
			return nil, err
		}
		c.ask, c.unasked = node.Ask{}, c.unasked[1:]
		if len(c.unasked) == 0 {
			c.restsTo = n.Now() + dryFor
		}
	}
	return nil, nil
}

type askRepayment struct {
	Version int
	Bytes   uint64
}

func (r askRepayment) Serve(t *node.Task) (any, error) {
	if r.Version != t.Node.Pools.Version {
		return nil, nil
	}
	return repayment{r.Version, Of(t.Node).Lend(r.Bytes, true)}, nil
}

type repayment askRepayment

func (r repayment) Install(n *node.Node) {
	if m := Of(n); r.Version == n.Pools.Version && r.Bytes > 0 {
		m.Borrowed(r.Bytes - m.allowance.repay(r.Bytes))
	}
}

// repay returns how much of so many bytes the debt has taken.
func (a *allowance) repay(bytes uint64) uint64 {
	paid := min(bytes, a.debt)
	a.debt -= paid
	return paid
}
