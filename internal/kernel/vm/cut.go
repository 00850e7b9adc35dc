package vm

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A truncate also takes away the pages that private mappings have copied from beyond the new end. Those
// belong to arenas of which the file's home knows nothing, and may be on their way to another kernel. So
// they go lazily: the file keeps a history of its cuts, a mapping counts the cuts that it has been trimmed
// to, and a truncate recalls only the grants of the history.
//
// Invariant: a kernel uses a written private mapping of a file only while it has a grant of the file's
// history, and the mapping has been trimmed to all of it.

func init() { codec.Register(fetchCuts{}, cutsGrant{}, trim{}) }

// A cut is the Number-th truncate that shrank a file, and left it so many Pages.
type cut struct{ Number, Pages uint64 }

// cuts is a file's history. A cut is forgotten when a later one goes as deep, so both fields ascend.
type cuts []cut

func (h cuts) count() uint64 {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].Number
}

// cutCost is about what a cut takes of the host's memory, with its copies in checkpoints.
const cutCost = 64

// noteCut adds to the history, at the home. A cut that goes no deeper than the last matters only to a mapping that has been
// trimmed to that. So the history of a file that no mapping copies has one cut.
func (o *Object) noteCut(pages uint64) {
	next, kept := cut{o.cuts.count() + 1, pages}, len(o.cuts)
	if kept > 0 && !o.cutsSeen {
		next.Pages = min(pages, o.cuts[kept-1].Pages)
	}
	for kept > 0 && o.cuts[kept-1].Pages >= next.Pages {
		kept--
	}
	o.memory.cuts += kept + 1 - len(o.cuts)
	o.cuts, o.cutsSeen, o.copiers = append(o.cuts[:kept], next), false, nil
}

// survivors is how many pages have outlived all cuts after the first seen, of which there must be some.
func (h cuts) survivors(seen uint64) uint64 {
	return h[slices.IndexFunc(h, func(c cut) bool { return c.Number > seen })].Pages
}

// copiesFile reports whether the mapping may have its own copies of pages that a truncate can take.
func (m *Mapping) copiesFile() bool {
	return m.written && m.Source != nil && m.Source.Object != (ObjectID{})
}

// checkCuts returns nil if the invariant lets m be used. With a nil t it only looks.
func (s *Space) checkCuts(t *node.Task, m *Mapping) error {
	id := m.Source.Object
	o := s.memory.files.Get(id)
	known := o != nil && (o.atHome() || o.knowsCuts)
	switch {
	case known && o.cuts.count() == m.trimmed:
		s.memory.view(s, id)
		return nil
	case t == nil:
		return node.ErrWait
	case !known:
		return t.Fetch(id.home, fetchCuts{id})
	}
	a := s.arenaAt(m.Start)
	o.cutsSeen = true
	return t.Fetch(a.home(), trim{a.pages.id, m.Start, id, m.trimmed, cut{o.cuts.count(), o.cuts.survivors(m.trimmed)}})
}

type fetchCuts struct{ File ObjectID }

func (r fetchCuts) Serve(t *node.Task) (any, error) {
	o := Of(t.Node).files.Get(r.File)
	if o == nil {
		return nil, abi.EFAULT
	}
	if err := o.line.Pass(t); err != nil {
		return nil, err
	}
	o.copiers.Add(t.From)
	o.cutsSeen = true
	return cutsGrant{r.File, o.cuts}, nil
}

type cutsGrant struct {
	File ObjectID
	Cuts cuts
}

func (g cutsGrant) Install(n *node.Node) {
	o := Of(n).file(g.File)
	o.cuts, o.knowsCuts = g.Cuts, true
}

// trim brings the mapping at Addr up To a cut, unless it has changed since the asker saw it trimmed to From.
type trim struct {
	Arena ObjectID
	Addr  uint64
	File  ObjectID
	From  uint64
	To    cut
}

func (r trim) Serve(t *node.Task) (any, error) {
	a := Of(t.Node).arena(r.Arena)
	if a == nil {
		return nil, abi.EFAULT
	}
	if err := a.lockToChange(t); err != nil {
		return nil, err
	}
	if m := a.find(r.Addr); m != nil && m.copiesFile() && m.Source.Object == r.File && m.trimmed == r.From {
		whole, first := spanOf(m.Start, m.End), m.Offset>>pageShift
		doomed := span{min(whole.First+max(r.To.Pages, first)-first, whole.End), whole.End}
		recall := recallRange{Object: r.Arena, Spans: [2]span{whole}, Pages: returnPages, Doomed: doomed, Mappings: true}
		if err := a.pages.reclaim(t, recall, m.holders); err != nil {
			return nil, err
		}
		a.pages.drop(doomed)
		m.trimmed, m.holders = r.To.Number, nil
	}
	a.pages.line.Unlock(t)
	return nil, nil
}

// CutOverhead is about what the histories take of the host's memory.
func (m *Memory) CutOverhead() uint64 { return uint64(m.cuts) * cutCost }
