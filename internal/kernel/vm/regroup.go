package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
)

// When kernels move between hosts, the pools are made anew. Each kernel starts again from its new share, and loans of
// the old pools are void. One that already uses more keeps that, as a debt, and collects it from what the others can spare. So a
// host that has taken in more than fits kills nothing for it, and has nothing to lend until enough has come free.
//
// What came free may be wanted again, by a guest that takes and gives back. So where a process is older than the change, the kernel
// may go back into debt, up to the allowance that it had. That is its last resort. It ends with those processes, or when the pool is
// again as good as any that they have known.
//
// What those processes held at the change counts against nobody. A victim is chosen by what has been taken since. And if it leaves the pool
// less than one share, each kernel may go into debt for its own.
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
	a, before := &m.allowance, presentPool(n)
	if !n.Pools.Away.Has(n.ID) {
		a.ownPool = before
		a.ownPool.kernels = slices.DeleteFunc(n.Pool(), n.Pools.Away.Has)
	}
	n.Pools = r.Pools
	share, after, files := n.ShareOf(n.ID), presentPool(n), map[ObjectID]bool{}
	for _, name := range m.spaceNames() {
		s := m.spaces[name]
		shared, _ := s.SharedWeight(files)
		s.assurance.regroup(before, after, a.bytes+2*a.margin, s.Proportional()+shared) // it may have been about to borrow
	}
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

// A pool is the kernels that share so many bytes.
type pool struct {
	kernels node.Set
	size    uint64
}

func presentPool(n *node.Node) pool { return pool{n.Pool(), n.PoolSize()} }

// An assurance is the allowance up to which a kernel may go into debt while it has some address space.
type assurance struct {
	bytes uint64
	// held is the most that the space has had at a change for the worse.
	held uint64
	// best has the kernels that were in every pool that the space has known, and the largest size. It is zero until one was worse.
	best pool
	// pardoned says that Pardon has raised the bytes.
	pardoned bool
}

func (a *assurance) regroup(before, after pool, allowance, held uint64) {
	if a.best.size != 0 {
		before = pool{common(before.kernels, a.best.kernels), max(before.size, a.best.size)}
	}
	if after.size >= before.size && len(common(after.kernels, before.kernels)) == len(after.kernels) {
		*a = assurance{}
	} else {
		a.bytes, a.held, a.best = max(a.bytes, allowance), max(a.held, held), pool{slices.Clone(before.kernels), before.size}
	}
}

// Excused is what the space held when its pool became worse.
func (s *Space) Excused() uint64 { return s.assurance.held }

// Excused is how much of that all the kernel's spaces still hold.
func (m *Memory) Excused() (bytes uint64) {
	for _, name := range m.spaceNames() {
		if s := m.spaces[name]; s.Excused() > 0 {
			bytes += min(s.Excused(), s.Weight())
		}
	}
	return bytes
}

func common(a, b node.Set) node.Set {
	return slices.DeleteFunc(slices.Clone(a), func(id node.ID) bool { return !b.Has(id) })
}

// IsStranger reports that a kernel of this one's pool would be in another, but for a fault.
func (m *Memory) IsStranger(id node.ID) bool {
	if n := m.node; !n.Pools.Away.Has(n.ID) {
		return n.Pools.Away.Has(id)
	}
	return !m.allowance.ownPool.kernels.Has(id)
}

// LeftBehind is by how much this kernel's own pool is larger than that of the host which stands in for it.
func (m *Memory) LeftBehind() uint64 {
	n, own := m.node, m.allowance.ownPool.size
	if !n.Pools.Away.Has(n.ID) {
		return 0
	}
	return own - min(own, n.PoolSize())
}

func (m *Memory) collect() {
	if a := &m.allowance; a.debt > 0 && !a.collecting {
		a.collecting = true
		m.node.Spawn(&collector{version: m.node.Pools.Version})
	}
}

// Overdraw takes as a debt what a kernel wants and its pool cannot lend. The allowance may come to what the kernel's
// processes are assured of, or to the limit if that is more. It reports whether it got anything.
func (m *Memory) Overdraw(limit uint64) bool {
	for _, name := range m.spaceNames() {
		limit = max(limit, m.spaces[name].assurance.bytes)
	}
	a := &m.allowance
	if limit <= a.bytes {
		return false
	}
	taken := min(m.Wanted(), limit-a.bytes)
	a.debt += taken
	m.Borrowed(taken)
	m.collect()
	return true
}

// Pardon is for a kernel that files have overdrawn: their pages can come from another pool, and no kill sends them back. If its processes hold
// less than is kept for programs, they are assured of that much, so that one can remove the files. That is done once for each, since
// it may be drawing the pages in.
func (m *Memory) Pardon(held uint64) {
	if held >= m.keptFromFiles() || m.FileBytes() <= m.Charged()/2 {
		return
	}
	enough := m.Charged() - held + m.keptFromFiles() + m.allowance.margin
	for _, name := range m.spaceNames() {
		if a := &m.spaces[name].assurance; !a.pardoned {
			a.bytes, a.pardoned = max(a.bytes, enough), true
		}
	}
}

// wouldDeepenDebt reports that a store would draw a file's page from another pool to a kernel that is in debt. It must then find room as
// a write does, or one small process after another would be pardoned for more.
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
