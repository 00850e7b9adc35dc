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
	Tenure uint64
}

func (s surrender) Deliver(n *node.Node, from node.ID) {
	o := Of(n).object(s.Page.Object)
	if o == nil {
		return
	}
	s.Install(n)
	p := o.pages.at(s.Page.Index)
	if p.line.tenure != s.Tenure {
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
	o.memory.node.Tell(o.id.home, surrender{returned, p.tenure})
	o.letGo(index, p)
}

// letGo drops this kernel's copy of a page that it has sent away unasked.
func (o *Object) letGo(index uint64, p *page) {
	o.demote(index, p, absent)
	p.lost, p.migratory = false, false // not in a fight
}

// DropCopies forgets the pages that this kernel may only read, away from their homes, and that no access is waiting for.
// A reader need not tell the home. Frames that were given ahead in vain go too.
func (m *Memory) DropCopies() {
	for _, o := range m.objects() {
		o.dropCopies()
	}
}

// DropCopies is the same for the private pages of one space.
func (s *Space) DropCopies() {
	for _, a := range s.arenas {
		a.pages.dropCopies()
	}
}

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
		if p.mode == shared && p.frame != nil && !p.kept && p.stay == notPassed && o.memory.holds.find(pageKey{o.id, index}) == nil {
			o.letGo(index, p)
			p.lost = !o.id.isFile() // a thread that keeps coming back for private pages is better off at their home
		}
	}
}
