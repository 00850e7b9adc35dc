package vm

import (
	"cmp"
	"slices"

	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
	"rookery/internal/tuning"
)

// An Accessor is how the kernel uses memory on behalf of one thread.
//
// An instruction or a call may need several pages that other kernels want too. Each page that it had
// to ask for is pinned until the thread has got on. While it waits for another, it keeps only the
// pins that come before that one in a fixed order: so no two can wait for each other, and each gets
// all its pages in the end.
type Accessor struct {
	Space  *Space
	Recent WorkingSet
	Waits  Waits
	Grower Grower // may be nil
	// PinnedFor is how many ticks the thread has run since the last of its pages was pinned.
	PinnedFor uint64
	// Filled is about how many pages the thread has written first on this kernel, and so would want after a move.
	Filled uint64
	// Faults are those that the thread has yet to be charged. Each private page that is made for it is one, as on Linux, even if that
	// is done in a call, or ahead of its use.
	Faults uint64
	// Fetches are the pages of other kernels that it has begun to use, if its space counts those (fetched.go).
	Fetches uint64
	// Copies are the pages that its calls have used in such a space, which the core does not see.
	Copies []Copy

	task          *node.Task
	pins          []pageKey
	carried       int           // faults that those have outlasted
	coming        []consignment // that were sent after it when it last moved
	inOrder       bool          // this step has asked for a page, keeping only the pins before it
	awaited       pageKey
	awaitedFrom   int64
	history       history
	retry         retry
	sharedLoad    sharedLoad
	remoteAtomics remoteAtomics
	elisions      elisions
	writes        []pendingWrite
	failed        bool
}

// Waits tells how a thread has waited for pages, so that threads that fight can be brought together.
type Waits struct {
	// Fights counts the waits for pages that this kernel had before and lost, and Cold the others.
	// Hot counts the fights over pages that it had kept writing for as long as it held them. A thread that
	// only takes a lock now and then may wait as long, but is better off where it is.
	Fights, Hot, Cold int
	FightTime         int64
	// Since is when the first fight began.
	Since int64
	// Home is the home of the page of the last fight.
	Home node.ID
	// ToWrite says that the last wait of any kind was to own its page.
	ToWrite bool
}

// NewAccessor returns one for the thread whose calls t carries.
func NewAccessor(s *Space, t *node.Task) *Accessor { return &Accessor{Space: s, task: t} }

// need returns a page of o, which may be nil, once this kernel holds it in the right mode. Pages within
// bounds may be asked for with it.
func (x *Accessor) need(o *Object, key pageKey, write bool, bounds span) (page, error) {
	var p page
	if o != nil {
		if o.beyondEnd(key.Index) {
			if o.awaitGrowth(x.task) {
				return p, node.ErrWait
			}
			return p, ErrBeyondEnd
		}
		if p = o.pages.get(key.Index); o.modeOf(p) >= modeFor(write) {
			x.use(o, key, p, write)
			x.countFetch(o, key.Index, p, write)
			return p, nil
		}
	}
	if err := x.awaitDelivery(key.Object.home); err != nil {
		return p, err
	}
	m := x.Space.memory
	x.unpinThose(func(pinned pageKey) bool { return !pinned.before(key) })
	var next history
	habitual := false
	if p.is(pageLost) && m.node.Switches.On(tuning.Habits) {
		next, habitual = x.history.habit(regained{page: key, write: write})
	}
	if habitual {
		bounds = span{} // to read ahead would take pages that have never been of use
	}
	// Readers that guess wrong get the page in turn, which between hosts can take seconds. So there shared memory goes by intents alone.
	if p.is(pageMigratory) && !write && !p.is(pageCentral|pageCounted) && !(m.node.Config.ManyHosts && key.Object.isFile()) {
		write = true
		o.pages.at(key.Index).set(pageGuessed)
	}
	if write = write || x.sharedLoad.faulting && x.sharedLoad.toStore; write {
		m.holds.want(m.node, key)
	}
	x.awaited, x.awaitedFrom, x.Waits.ToWrite = key, m.node.Now(), write
	if p.is(pageLost) && m.asks.share(x.task, key, modeFor(write)) != nil {
		x.inOrder = true
		return p, node.ErrWait
	}
	var near span
	if !p.is(pageLost) && !key.Object.isFile() {
		near = neighbourhood(o, key.Index, x.Waits.Cold)
	}
	if err := m.fetch(x.task, key, write, bounds, near); err != node.ErrWait {
		return p, ErrBeyondEnd
	}
	m.repeat(next)
	x.inOrder = true
	return p, node.ErrWait
}

// use keeps account of a page that is about to be used.
func (x *Accessor) use(o *Object, key pageKey, p page, write bool) {
	n := o.memory.node
	switch {
	case key == x.awaited:
		o.memory.holds.pin(n, key, write || p.is(pageGuessed))
		o.memory.asks.end(x.task)
		x.pins, x.awaited, x.PinnedFor = append(x.pins, key), pageKey{}, 0
		if w, waited := &x.Waits, n.Now()-x.awaitedFrom; p.is(pageLost) {
			w.Since = cmp.Or(w.Since, x.awaitedFrom)
			w.Fights, w.FightTime, w.Home = w.Fights+1, w.FightTime+waited, key.Object.home
			if o.memory.holds.wasBusy(key) {
				w.Hot++
			}
		} else {
			w.Cold++
		}
	case !p.is(pageUnproven):
		return
	}
	o.pages.at(key.Index).clear(pageUnproven)
	x.history.note(key, p, write, n.Ticks)
	// A page that came to be written still counts as written. But a file's home owns even those that may only be read.
	write = write || p.is(pageUnproven) && o.modeOf(p) == owned && !(key.Object.isFile() && o.atHome())
	x.Recent.add(key, write)
}

// Unpin lets go of the pages that were fetched, once the thread has got on or waits for something else.
func (x *Accessor) Unpin() {
	for _, key := range x.pins {
		x.Space.memory.unpin(key)
	}
	x.pins, x.PinnedFor, x.carried = x.pins[:0], 0, 0
}

// mostCarried is for how many faults in a row a thread may keep the pages of locks.
const mostCarried = 16

// UnpinAllButLocks is Unpin for a thread that has faulted again at once. If it has just written a lock's page, it is probably
// in a critical section, and others would only take that page to find the lock held. So the section counts as one access.
func (x *Accessor) UnpinAllButLocks() {
	x.unpinThose(func(key pageKey) bool {
		o := x.Space.memory.object(key.Object)
		if o == nil || key.Object.isFile() {
			return true
		}
		p := o.pages.get(key.Index)
		return o.modeOf(p) != owned || !p.hasLock()
	})
	if x.carried, x.PinnedFor = x.carried+1, 0; x.carried > mostCarried || !x.Pinning() {
		x.Unpin()
	}
}

func (x *Accessor) unpinThose(goes func(pageKey) bool) {
	x.pins = slices.DeleteFunc(x.pins, func(pinned pageKey) bool {
		if !goes(pinned) {
			return false
		}
		x.Space.memory.unpin(pinned)
		return true
	})
}

// Waiting must be called when the thread begins to wait. Any wait but for the next page in order might
// be part of a cycle, so it lets go of all pins, and reports whether there were any.
func (x *Accessor) Waiting() (unpinned bool) {
	if unpinned = !x.inOrder && x.Pinning(); unpinned {
		x.Unpin()
	}
	x.inOrder = false
	return unpinned
}

// Pinning reports whether any page is pinned.
func (x *Accessor) Pinning() bool { return len(x.pins) > 0 }

// countNew goes before a private page is owned for writing.
func (x *Accessor) countNew(p page) {
	if p.frame == nil || p.copiesOnWrite() {
		x.Faults++
	}
}

// Fault serves a page fault. It returns nil when the instruction can be tried again, ErrWait, or why
// the access can never succeed.
func (x *Accessor) Fault(addr uint64, access riscv.Access) error {
	if access == riscv.Execute {
		if err := x.fetchProgram(addr); err != nil {
			return err
		}
	}
	if access == riscv.Write {
		x.growHuge(addr)
	}
	_, f, err := x.locate(addr, access)
	if f != nil {
		x.growAhead(addr)
	}
	return err
}
