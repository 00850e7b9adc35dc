package vm

import (
	"encoding/binary"
	"slices"

	"rookery/internal/kernel/node"
)

// Every thread reads a page of the C library's at each malloc, and some write other words of it. Each such store would recall all
// copies, and stop all threads until they had fetched the page again. So a kernel that keeps fetching a page back, only to find the same
// value there, asks for a lease: a copy that no store recalls. It reads that for as long as it has heard of nothing that came after a store.
//
// That is kept track of in logical time, as Tardis does (Yu and Devadas, 2015). Every message carries its sender's epoch, and raises
// the receiver's. A lease is for the home's epoch, and the home begins a new one before it lets anybody write the page.
//
// Invariant: a kernel has no leased copy of an earlier epoch than its own. So accesses, ordered by epoch and then by time, each read
// the last store: memory stays sequentially consistent (spec/leases). A range is recalled from lessees as from holders, which is promise 2.

func init() { node.OnNewEpoch = func(n *node.Node) { Of(n).ExpireLeases() } }

const (
	// A lease ends after so long in any case, so that a store is seen in the end.
	leaseTime  = 25 * node.Millisecond
	leaseTicks = 48 << 20
	// A home leases only a page that has had an owner within lately, since a lease must be renewed.
	lately = 20 * node.Millisecond
	// A kernel asks for one after leastRereads in a row. It keeps count for mostRereads pages.
	leastRereads, mostRereads = 3, 16
)

// leasing is what a page's home keeps of this.
type leasing struct {
	// lessees may have had a lease since the page's range was last recalled. The latest were for the epoch before ends.
	lessees node.Set
	ends    uint64
	// sharedAt is when it last ceased to have an owner.
	sharedAt int64
}

// A lease is good while the kernel's epoch is before ends.
type lease struct {
	page      pageKey
	ends      uint64
	untilTime int64
	untilTick uint64
}

// A reread is the word that a read fault was last for, and how often in a row that has been the same when the page came back.
type reread struct {
	page          pageKey
	offset, value uint64
	count         int
}

// lease reports whether a request is to be answered with one, and if so lists the asker.
func (l *pageLine) lease(t *node.Task, r acquire) bool {
	if !r.Lease || l.Holders().Has(t.From) || l.state == lineOffered || l.state == lineShared && t.Node.Now() > l.sharedAt+lately {
		return false
	}
	l.lessees.Add(t.From)
	l.ends = t.Node.Epoch() + 1
	return true
}

// outdateLeases goes before each grant to write a page that has been shared.
func (l *leasing) outdateLeases(n *node.Node) { n.RaiseEpoch(l.ends) }

// admitLease reports whether a leased copy that has just come is still good, and if so notes when it ends.
func (o *Object) admitLease(g pageGrant, p *page) bool {
	m := o.memory
	if p.mode != absent {
		return false
	} else if m.node.Epoch() >= g.LeaseEnds {
		m.distrustLeases(g.Page)
		return false
	}
	m.leases = slices.DeleteFunc(m.leases, func(l lease) bool { return l.page == g.Page })
	m.leases = append(m.leases, lease{g.Page, g.LeaseEnds, m.node.Now() + leaseTime, m.node.Ticks + leaseTicks})
	return true
}

// ExpireLeases drops the copies whose epoch or time is over.
func (m *Memory) ExpireLeases() {
	if n := m.node; len(m.leases) > 0 {
		m.endLeases(func(l lease) bool { return n.Epoch() >= l.ends || n.Now() >= l.untilTime || n.Ticks >= l.untilTick })
	}
}

// GiveUpLeases is for a thread that spins, and may be waiting for a store.
func (m *Memory) GiveUpLeases() {
	m.endLeases(func(l lease) bool {
		m.distrustLeases(l.page)
		return true
	})
}

// giveUpLease makes the next read of a page one of a copy that a store recalls.
func (m *Memory) giveUpLease(key pageKey) {
	m.distrustLeases(key)
	m.endLeases(func(l lease) bool { return l.page == key })
}

func (m *Memory) endLeases(over func(lease) bool) {
	m.leases = slices.DeleteFunc(m.leases, func(l lease) bool {
		if !over(l) {
			return false
		}
		if o := m.object(l.page.Object); o != nil && o.pages.get(l.page.Index).leased {
			o.demote(l.page.Index, o.pages.at(l.page.Index), absent)
		}
		if m.holds.find(l.page) != nil { // the access that asked for it may not have been made, and must get on next time
			m.distrustLeases(l.page)
		}
		return true
	})
}

func (m *Memory) rereadOf(key pageKey) *reread {
	if i := slices.IndexFunc(m.rereads, func(r reread) bool { return r.page == key }); i >= 0 {
		return &m.rereads[i]
	}
	return nil
}

func (m *Memory) wantsLease(key pageKey) bool {
	r := m.rereadOf(key)
	return r != nil && r.count >= leastRereads
}

// distrustLeases has the next request for a page be an ordinary one.
func (m *Memory) distrustLeases(key pageKey) {
	if r := m.rereadOf(key); r != nil {
		r.count = min(r.count, leastRereads-1)
	}
}

// noteReread follows a read fault at addr that has had to wait for a page of private memory.
func (m *Memory) noteReread(key pageKey, addr uint64, bytes *[PageSize]byte) {
	if o := m.object(key.Object); o.atHome() || !o.pages.get(key.Index).lost {
		return
	}
	word := func(offset uint64) uint64 { return uint64(binary.LittleEndian.Uint32(bytes[offset:])) }
	next := reread{page: key, offset: addr % PageSize &^ 3}
	next.value = word(next.offset)
	r := m.rereadOf(key)
	switch {
	case r != nil && word(r.offset) == r.value:
		next.count = min(r.count+1, leastRereads)
	case r == nil && len(m.rereads) < mostRereads:
		m.rereads = append(m.rereads, next)
		return
	case r == nil:
		r = m.rereadOf(slices.MinFunc(m.rereads, func(a, b reread) int { return a.count - b.count }).page)
	}
	*r = next
}
