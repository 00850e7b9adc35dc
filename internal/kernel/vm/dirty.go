package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
)

// A store through a shared mapping moves its file's mtime. As on Linux, the first store to a clean page faults. It
// makes the page dirty and notes the time on the kernel where it happens, with no message. Whoever wants to see or
// set the file's times collects those notes, which cleans every page and write-protects the file. The next store must
// then ask the file's home to lift that, which recalls the times from those who have seen them.
//
// Invariant: a kernel that has a time of a store is the home or one of its storers. A page that leaves its owner
// takes the time along, so that a kernel may forget a file of which it has no page. spec/stores is the model.

func init() { codec.Register((*cleanPages)(nil), storeGrant{}, Stores{}) }

// noteStore goes before a store to a file's page that this kernel owns.
func (o *Object) noteStore(index uint64) {
	if p := o.pages.at(index); !p.is(pageDirty) {
		p.set(pageDirty)
		p.clear(pageReserved)
		o.storedAt = o.memory.node.ChangeTime()
	}
}

// unprotect returns nil unless a store to a page of o, which may be nil, must first ask the file's home. Once it
// has asked, the page is pinned, so that the store gets in ahead of the next look at the times.
func (x *Accessor) unprotect(o *Object, key pageKey, source *Source) error {
	if o == nil || !o.protected || source.Unprotect == nil || !o.memory.has(key, owned) {
		return nil
	}
	if x.task.Fetch(key.Object.home, source.Unprotect) != node.ErrWait {
		return ErrBeyondEnd
	}
	x.awaited, x.awaitedFrom = key, o.memory.node.Now()
	return node.ErrWait
}

// Unprotect lets stores go on, at the home. So may each kernel that is granted a page to write from now on.
func (o *Object) Unprotect() {
	o.touch()
	o.protected = false
}

// GrantStores is Unprotect, and the answer to a Source's request of that name.
func (o *Object) GrantStores(to node.ID) node.Installer {
	if o.Unprotect(); to != o.id.home && !failpoint.On(failpoint.UnlistedFileStorer) {
		o.storers.Add(to)
	}
	return storeGrant{o.id}
}

// admitStorer goes with the grant of a page to write, and reports whether a store must ask first all the same.
func (o *Object) admitStorer(to node.ID) (protected bool) {
	if o.id.isFile() && !o.protected {
		if !failpoint.Compiled || !failpoint.On(failpoint.UnlistedPageStorer) {
			o.storers.Add(to)
		}
	}
	return o.protected
}

type storeGrant struct{ Object ObjectID }

func (g storeGrant) Install(n *node.Node) {
	if o := Of(n).files.Get(g.Object); o != nil {
		o.protected = false
	}
}

// Stores are what the stores to a file have left.
type Stores struct {
	Last  int64 // the time of the last one since Protect was last called, or 0
	Holes int64 // as Object.Holes, with the empty pages that other kernels own
}

// Protect stops the stores to a file on every kernel.
// It is called at the home, and neither Unprotect nor GrantStores may be until it has returned that.
func (o *Object) Protect(t *node.Task, ask *node.Ask) (Stores, error) {
	return node.Do[Stores](t, ask, o.id.home, &cleanPages{Object: o.id, Pages: everything, Protect: true})
}

// TakeStoreTime is Protect for a file that is not Shared and is mapped nowhere.
func (o *Object) TakeStoreTime() int64 {
	o.touch()
	at := o.storedAt
	o.storedAt = 0
	return at
}

// cleanPages makes the next store to each of some pages fault. It is served at a file's home, which passes it on to
// the storers. With Protect it answers with Stores, of which only the home counts the holes.
type cleanPages struct {
	Object  ObjectID
	Pages   span
	Protect bool

	deadline int64
	cleaned  bool
	storers  node.Set
	round    node.Round
	count    holeCount
}

func (r *cleanPages) Serve(t *node.Task) (any, error) {
	m := Of(t.Node)
	o := m.files.Get(r.Object)
	if !r.cleaned && o != nil {
		if err := r.awaitPins(t, m); err != nil {
			return nil, err
		}
		o.clean(r.Pages)
		r.cleaned, r.storers = true, slices.Clone(o.storers)
		if r.Protect {
			o.protected, o.storers = true, nil
		}
	}
	for _, id := range r.storers[r.round.Len():] {
		r.round.Ask(t, id, &cleanPages{Object: r.Object, Pages: r.Pages, Protect: r.Protect})
	}
	if err := r.round.Wait(); err != nil || o == nil || !r.Protect {
		return nil, err
	}
	var stores Stores
	if o.atHome() {
		holes, err := r.count.step(t, o)
		if err != nil {
			return nil, err
		}
		stores.Holes = holes
	}
	stores.Last = o.TakeStoreTime()
	for i := range r.round.Len() {
		answer, _ := r.round.Answer(i)
		theirs, _ := answer.(Stores)
		stores.Last = max(stores.Last, theirs.Last)
	}
	return stores, nil
}

// awaitPins lets a store that has just been allowed happen first. Otherwise a loop of stat could starve it.
func (r *cleanPages) awaitPins(t *node.Task, m *Memory) error {
	if r.deadline == 0 {
		r.deadline = t.Node.Now() + patience
	}
	pinned := func(h *hold) bool { return h.pins > 0 && h.page.Object == r.Object }
	if !r.Protect || t.Node.Now() >= r.deadline || !slices.ContainsFunc(m.holds.held, pinned) {
		return nil
	}
	m.holds.released.Wait(t)
	return t.WakeAt(r.deadline)
}

// clean makes the next store to each page of s fault, on this kernel.
func (o *Object) clean(s span) {
	found := false
	for _, p := range o.pages.each(s) {
		found = found || p.is(pageDirty)
		p.clear(pageDirty)
	}
	if found {
		o.flush(s)
	}
}

// movesTimes reports whether a store through m moves a file's times.
func (m *Mapping) movesTimes() bool { return m.Shared && m.Source != nil && m.Source.Unprotect != nil }

// sourcePages are the pages of its source that m shows.
func (m *Mapping) sourcePages() span { return span{m.Offset >> pageShift, m.sourcePage(m.End).Index} }

// cleanFor makes the first store through a mapping that is new on this kernel count, whatever went before.
func (m *Memory) cleanFor(mapping *Mapping) {
	if !mapping.movesTimes() {
		return
	}
	if o := m.files.Get(mapping.Source.Object); o != nil {
		o.clean(mapping.sourcePages())
	}
}

// sync cleans the pages of files that a range shows, on every kernel.
func (a *arena) sync(t *node.Task, round *node.Round, start, end uint64) error {
	if round.Len() == 0 {
		for _, m := range a.within(start, end) {
			if m.movesTimes() {
				shown := m.part(max(m.Start, start), min(m.End, end))
				round.Ask(t, m.Source.Object.home, &cleanPages{Object: m.Source.Object, Pages: shown.sourcePages()})
			}
		}
	}
	return round.Wait()
}
