package vm

import (
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
)

// When kernels move between hosts, the pools are made anew. Each kernel starts again from its new share, and loans of
// the old pools are void. One that already uses more keeps that, as a debt, and collects it from what the others can spare. So a
// host that has taken in more than fits kills nothing for it, and has nothing to lend until enough has come free.
//
// A kernel also goes into debt when its pool is dry and nobody is beyond a promise (../promise.go).
//
// Invariant: in each version, the allowances of a pool less its debts, with what is on its way, add up to its shares.
// Nothing passes between kernels of different versions. spec/allowance is the model.

func init() { codec.Register(Regroup{}, (*collector)(nil), askSurplus{}, surplus{}) }

// Regroup tells a kernel of new pools.
type Regroup struct{ Pools node.Pools }

// Deliver implements node.Notice.
func (r Regroup) Deliver(n *node.Node, _ node.ID) {
	m := Of(n)
	if !m.Pooled() {
		return
	}
	n.SetPools(r.Pools)
	a, share := &m.allowance, n.ShareOf(n.ID)
	a.margin = marginFor(share)
	a.bytes = max(share, m.Charged()+m.expected+2*a.margin)
	a.debt, a.dryUntil, a.latecomer = a.bytes-share, 0, true // a pass that is under way proves nothing
	if failpoint.On(failpoint.ForgetShareDebt) {
		a.debt = 0
	}
	m.setMark()
	n.Core.TrimTo(a.bytes)
	a.wake()
	a.collecting = false
	m.collect()
}

func (m *Memory) collect() {
	if a := &m.allowance; a.debt > 0 && !a.collecting {
		a.collecting = true
		m.node.Spawn(&collector{version: m.node.Pools.Version})
	}
}

// Overdraw takes as a debt what the kernel lacks, and one more margin. So it is judged again before it has grown by more.
func (m *Memory) Overdraw() {
	a := &m.allowance
	enough := m.Charged() + a.demand + 2*a.margin
	taken := enough - min(enough, a.bytes)
	a.debt += taken
	m.Borrowed(taken)
	m.collect()
}

// wouldDeepenDebt reports that a store would draw a file's page from another pool to a kernel that is in debt. It must then find room as
// a write does, or one small process after another would take the pool deeper.
func (m *Memory) wouldDeepenDebt(key pageKey) bool {
	n := m.node
	return m.Debt() > 0 && n.PoolOf(key.Object.home) != n.PoolOf(n.ID) && !m.has(key, owned)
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
		err := c.ask.Do(t, c.unasked[0], askSurplus{Version: c.version, Bytes: m.Debt(), ForFiles: true})
		c.asking = err == node.ErrWait
		if c.asking {
			return nil, err
		}
		c.ask, c.unasked = node.Ask{}, c.unasked[1:]
		if len(c.unasked) == 0 {
			c.restsTo = n.Now() + dryFor
		}
	}
	if c.version == n.Pools.Version {
		m.allowance.collecting = false
	}
	return nil, nil
}

// askSurplus asks for allowance that a kernel can spare, and leaves it what Lend does. It goes to the asker's debt first.
type askSurplus struct {
	Version        int
	Bytes          uint64
	ForFiles, Drop bool
}

func (r askSurplus) Serve(t *node.Task) (any, error) {
	if r.Version != t.Node.Pools.Version {
		return nil, nil
	}
	if r.Drop {
		Of(t.Node).DropCopies()
	}
	return surplus{r.Version, Of(t.Node).Lend(r.Bytes, r.ForFiles)}, nil
}

type surplus struct {
	Version int
	Bytes   uint64
}

func (r surplus) Install(n *node.Node) {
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
