package vm

import (
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(countEmpty{}) }

// NextData returns the first offset, from this one on, that is in a page which some kernel has or which shows the base. It
// is for a file at its home, and returns the size if there is none.
func (o *Object) NextData(offset int64) int64 {
	first := uint64(offset) >> pageShift
	if first < o.basePages {
		return offset
	}
	for index, p := range o.pages.each(span{first, everything.End}) {
		if p.frame != nil || p.line != nil {
			return min(max(int64(index<<pageShift), offset), o.size)
		}
	}
	return o.size
}

// NextHole is NextData for a page that is neither.
func (o *Object) NextHole(offset int64) int64 {
	next := max(uint64(offset)>>pageShift, o.basePages)
	for index, p := range o.pages.each(span{next, everything.End}) {
		if index != next || p.frame == nil && p.line == nil {
			break
		}
		next++
	}
	return min(max(int64(next<<pageShift), offset), o.size)
}

// filled reports, at the home, that a page has a frame, or an owner elsewhere that may have given it one.
func (p *page) filled() bool { return p.frame != nil || p.line != nil && p.mode == absent }

// Holes is at most the number of a file's pages that are neither filled nor of its base, less those that are filled beyond
// its end. It is for the home, when no other kernel owns a page.
func (o *Object) Holes() int64 { return o.holesBeside(int64(o.frames)) }

func (o *Object) holesBeside(filled int64) int64 {
	holes := int64(RoundUp(uint64(o.size))>>pageShift) - int64(o.basePages) - filled
	if o.basePages > 0 { // which may have been counted twice
		return max(0, holes)
	}
	return holes
}

// A holeCount is Holes for a file that is protected on every kernel, so that an empty page stays empty. The owners of
// pages are asked, since they fetch some ahead that they never write. A page that is between two owners counts as filled.
type holeCount struct {
	filled int64 // when they were asked, with all that they owned
	round  node.Round
}

func (c *holeCount) step(t *node.Task, o *Object) (int64, error) {
	if c.round.Len() == 0 {
		c.begin(t, o)
	}
	if err := c.round.Wait(); err != nil {
		return 0, err
	}
	filled := c.filled
	for i := range c.round.Len() {
		answer, _ := c.round.Answer(i)
		empty, _ := answer.(int64)
		filled -= empty
	}
	return o.holesBeside(filled), nil
}

func (c *holeCount) begin(t *node.Task, o *Object) {
	if c.filled = int64(o.frames); !o.Shared() {
		return
	}
	away := map[node.ID][]span{}
	for index, p := range o.pages.each(everything) {
		if p.frame != nil || !p.filled() {
			continue
		}
		if c.filled++; p.line.exclusive() {
			owner := p.line.Holders()[0]
			away[owner] = appendPage(away[owner], index)
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(away)) {
		c.round.Ask(t, owner, countEmpty{o.id, away[owner]})
	}
}

// countEmpty asks a kernel how many of some pages it holds with no frame.
type countEmpty struct {
	Object ObjectID
	Pages  []span
}

func (r countEmpty) Serve(t *node.Task) (any, error) {
	o, empty := Of(t.Node).files.Get(r.Object), int64(0)
	if o == nil {
		return empty, nil
	}
	for _, run := range r.Pages {
		for _, p := range o.pages.each(run) {
			if p.mode != absent && p.frame == nil {
				empty++
			}
		}
	}
	return empty, nil
}
