package vm

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(surrender{}) }

// surrender is the one way in which an owner gives a page up unasked. A recall that crosses it finds
// nothing, and its answer comes after this; a grant that crosses it says that it needs the old copy.
// If a handOver crosses it, the home keeps the bytes for that, which comes back behind this.
type surrender struct {
	returnedPage
	OwnerEpoch uint64
}

func (s surrender) Deliver(n *node.Node, from node.ID) {
	o := Of(n).object(s.Page.Object)
	if o == nil {
		return
	}
	s.Install(n)
	p := o.pages.at(s.Page.Index)
	if p.line.ownerEpoch != s.OwnerEpoch {
		return
	}
	o.strike(p.line, from)
	p.mode = owned
	if p.line.state != lineFenced {
		o.enter(s.Page.Index, p, lineLocal)
		o.tidy(p)
	}
}

// strike takes an owner that has surrendered a page off its line.
func (o *Object) strike(line *pageLine, owner node.ID) {
	line.Remove(owner)
	line.passers = nil
	o.former.Add(owner)
}

// surrender sends home a page that this kernel owns.
func (o *Object) surrender(index uint64, p *page) {
	returned := returnedPage{Page: pageKey{o.id, index}, StoredAt: o.storedAt}
	if p.frame != nil {
		returned.Data = significant(p.frame.page())
	}
	o.memory.node.Tell(o.id.home, surrender{returned, p.ownerEpoch})
	o.letGo(index, p)
}

// letGo drops this kernel's copy of a page that it has sent away unasked.
func (o *Object) letGo(index uint64, p *page) {
	o.demote(index, p, absent)
	p.clear(pageLost | pageMigratory) // not in a fight
}

// DropCopies forgets the pages that this kernel may only read, away from their homes, and that no access is waiting for.
// A reader need not tell the home. Frames that were given ahead in vain go too.
func (m *Memory) DropCopies() {
	for _, o := range m.objects() {
		o.dropCopies()
	}
}

// DropSpares frees the frames that a space was given ahead in vain.
func (s *Space) DropSpares() {
	for _, a := range s.arenas {
		a.dropSpares()
	}
}

// dropCopies leaves those that OwnLastingCopies is for.
func (o *Object) dropCopies() {
	if o.space != nil {
		o.arena().dropSpares()
	}
	if o.atHome() || o.frames == 0 {
		return
	}
	if o.id.isFile() {
		o.touch()
	}
	for index, p := range o.pages.each(everything) {
		if o.isIdleCopy(index, p) && !p.is(pageKept) && !o.isLasting(p) {
			o.letGo(index, p)
			p.setTo(pageLost, !o.id.isFile()) // a thread that keeps coming back for private pages is better off at their home
		}
	}
}

func (o *Object) isIdleCopy(index uint64, p *page) bool {
	return p.mode == shared && p.frame != nil && p.stay == notPassed && o.memory.holds.find(pageKey{o.id, index}) == nil
}

// isLasting reports whether a copy of a private page is the one that its pool should keep: it cannot be dropped, or
// its frame is a fork's too, so that nothing would be freed.
func (o *Object) isLasting(p *page) bool {
	n := o.memory.node
	return o.space != nil && (p.is(pageKept) || p.frame.refs > 1) && n.PoolOf(o.id.home) == n.PoolOf(n.ID)
}

// OwnLastingCopies asks for them in a round, as if to write. Only so does a home give up its own bytes of a page.
func (m *Memory) OwnLastingCopies(t *node.Task, round *node.Round) {
	for _, o := range m.objects() {
		if o.atHome() || o.space == nil {
			continue
		}
		for index, p := range o.pages.each(everything) {
			if o.isIdleCopy(index, p) && o.isLasting(p) {
				round.Ask(t, o.id.home, m.request(pageKey{o.id, index}, true, true))
			}
		}
	}
}
