package sim

import (
	"slices"
	"time"

	"rookery/internal/replication/replica"
)

// host is one machine of a chip with Options.Hosts. The hosts' agreement is not simulated: a change is simply made, and each
// host learns of it in its own time. Until then it runs what it ran before, so an instance may be on two hosts at once.
type host struct {
	occupied  int64 // see Occupy
	layout    replica.Layout
	memo      replica.MemoName
	instances map[int]*instance // all that it has ever run
	off, cut  bool
}

// Layout is the latest version of where the instances are, and which logs they keep.
func (c *Chip) Layout() replica.Layout { return c.layout }

func (c *Chip) hostAt(h int) *host {
	for len(c.hosts) <= h {
		c.hosts = append(c.hosts, &host{layout: c.layout, memo: replica.FirstMemo, instances: map[int]*instance{}})
	}
	return c.hosts[h]
}

// instanceOn returns an instance as it is on one host, where it may never have run.
func (c *Chip) instanceOn(h, id int) *instance {
	all := c.hostAt(h).instances
	if all[id] == nil {
		all[id] = &instance{id: id, host: h, disk: newDisk()}
	}
	return all[id]
}

func (c *Chip) eachOn(h int, f func(*instance)) {
	for id := range c.instances {
		if in := c.hosts[h].instances[id]; in != nil {
			f(in)
		}
	}
}

func (c *Chip) place() {
	c.instances = c.instances[:0]
	for id := range c.layout.Instances() {
		c.instances = append(c.instances, c.instanceOn(c.layout.HostOf(id), id))
	}
}

func belongs(l replica.Layout, in *instance) bool {
	return l.Exists(in.id) && l.HostOf(in.id) == in.host
}

// Census asks the instances that can answer.
func (c *Chip) Census() replica.Census {
	census := replica.Census{}
	for id, in := range c.instances {
		if p := in.process; p != nil && !p.paused && !c.hosts[in.host].cut {
			census[id] = p.node.Status()
		}
	}
	return census
}

// Change changes the hosts, if the census permits it.
func (c *Chip) Change(change replica.Change) bool { return c.ChangeAfter(c.Census(), change) }

// ChangeAfter is Change with a census that was taken some time ago.
func (c *Chip) ChangeAfter(census replica.Census, change replica.Change) bool {
	if !census.Permits(c.layout, change) {
		return false
	}
	if change.Kind == replica.Finish {
		change = census.Finish(c.layout, func(h int) replica.MemoName { return c.hostAt(h).memo })
	}
	c.logf("change: %v", change)
	c.hostAt(change.Host)
	c.layout = c.layout.Apply(change)
	c.place()
	for _, cl := range c.clients {
		cl.end.SetLayout(c.layout)
	}
	for h := range c.hosts {
		c.After(c.soonOrLate(), func() { c.learn(h) })
	}
	return true
}

func (c *Chip) soonOrLate() time.Duration { return c.between(0, time.Second>>c.rand.IntN(14)) }

// learn brings a host up to the latest version, and then its instances.
func (c *Chip) learn(h int) {
	host, latest := c.hosts[h], c.layout
	old := host.layout
	if host.off || host.cut || old.Version() == latest.Version() {
		return
	}
	host.layout = latest
	c.eachOn(h, func(in *instance) {
		switch p := in.process; {
		case !belongs(latest, in):
			c.kill(in)
		case p != nil:
			p.do(c.now+int64(c.soonOrLate()), func() {
				p.node.SetLayout(latest)
				p.stepSoon()
			})
		case !belongs(old, in):
			c.start(in, false, old.Version()+1)
		}
	})
}

// LoseHost ends all of a host's processes with no word to anybody, and its memos with them. If it is for good, its disks are emptied too.
func (c *Chip) LoseHost(h int, forGood bool) {
	c.memos++
	c.hosts[h].off, c.hosts[h].memo = true, replica.NewMemoName(c.memos)
	c.eachOn(h, func(in *instance) {
		c.end(in)
		in.memo = nil
		if forGood {
			in.disk = newDisk()
		}
	})
}

// CutHost keeps a host from all frames, and from news of changes.
func (c *Chip) CutHost(h int) { c.hosts[h].cut = true }

// MendHost undoes both. The host runs by its old version for a while.
func (c *Chip) MendHost(h int) {
	c.hosts[h].off, c.hosts[h].cut = false, false
	c.eachOn(h, c.restart)
	c.After(c.soonOrLate(), func() { c.learn(h) })
}

// SetAiling tells every instance which hosts should run no kernels.
func (c *Chip) SetAiling(hosts ...int) {
	c.ailing = hosts
	for _, in := range c.instances {
		if p := in.process; p != nil {
			p.do(c.now+int64(c.soonOrLate()), func() {
				p.node.SetAiling(c.ailing)
				p.stepSoon()
			})
		}
	}
}

// allSound reports whether every seat is known to have a good disk. Then any one host may be lost for good.
func (c *Chip) allSound() bool {
	census := c.Census()
	for kernel := range c.layout.Kernels {
		for _, id := range c.layout.Seats(kernel) {
			if s := census[id].Seating; s.Version != c.layout.Version() || !slices.Contains(s.Sound, kernel) {
				return false
			}
		}
	}
	return true
}

// strikeHosts changes the hosts at random, as far as the census permits, and has them fail meanwhile. It is no wiser than
// that: it also removes hosts that are well, and cancels plans that could be finished.
func (m *monkey) strikeHosts() {
	const spareHosts = 2
	if m.now >= m.until {
		return
	}
	m.After(m.between(0, 600*time.Millisecond>>m.rand.IntN(6)), m.strikeHosts)
	h := m.rand.IntN(m.opts.Hosts + spareHosts)
	host := m.hostAt(h)
	if m.opts.Failures > 1 && m.rand.IntN(3) == 0 {
		m.strikePair(h, m.rand.IntN(len(m.hosts)))
		return
	}
	switch m.rand.IntN(16) {
	case 0:
		m.logf("fault: cut host %d off", h)
		m.CutHost(h)
		m.later("a host's cut", func() { m.MendHost(h) })
	case 1, 2:
		m.loseHost(h, m.bearsABadHost())
	case 3:
		m.SetAiling([]int{h}[:m.rand.IntN(2)]...)
	case 4:
		m.Change(replica.Change{Kind: replica.Cancel})
	case 5, 6, 7, 8:
		if (host.off || host.cut || m.rand.IntN(4) == 0) && (!m.hidesAnOldDisk() || m.aged == host) {
			m.Change(replica.Change{Kind: replica.Lose, Host: h})
		}
	default:
		_ = m.Change(replica.Change{Kind: replica.Finish}) || m.Change(replica.Change{Kind: replica.PlanLevel}) ||
			m.Change(replica.Change{Kind: replica.PlanAdd, Host: h}) || m.Change(replica.Change{Kind: replica.PlanRemove, Host: h})
	}
}

func (m *monkey) loseHost(h int, forGood bool) {
	m.logf("fault: lose host %d (for good: %v)", h, forGood)
	m.LoseHost(h, forGood)
	m.later("a host's loss", func() { m.MendHost(h) })
}

// strikePair does what only a chip that is to bear two failures is put through. The hosts may be the same.
func (m *monkey) strikePair(a, b int) {
	switch m.rand.IntN(8) {
	case 0:
		forGood := m.bearsABadHost()
		m.loseHost(a, forGood)
		m.loseHost(b, forGood && m.layout.Bears() > 1 && !m.layout.Planning())
	case 1, 2:
		m.Change(replica.Change{Kind: replica.PlanNarrow, Host: a, Second: b})
	case 3:
		m.Change(replica.Change{Kind: replica.PlanLevel, Weights: replica.WeightsOf(m.rand.Perm(len(m.hosts)))})
	default:
		m.Change(replica.Change{Kind: replica.PlanWiden})
	}
}

func (m *monkey) mendHosts() {
	m.Change(replica.Change{Kind: replica.Cancel})
	m.SetAiling()
	for h := range m.hosts {
		m.eachOn(h, func(in *instance) { in.disk.fuse, in.disk.full = 0, in.disk.full && in == m.instances[in.id] })
		m.MendHost(h)
	}
}
