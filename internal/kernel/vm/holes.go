package vm

import (
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(countEmpty{}, emptyPages{}) }

// NextData returns the first offset, from this one on, that is in a page which is filled or stored, or which shows the base. It
// is for a file at its home, and returns the size if there is none.
func (o *Object) NextData(offset int64) int64 {
	first := uint64(offset) >> pageShift
	if first < o.basePages {
		return offset
	}
	next := RoundUp(uint64(o.size)) >> pageShift
	if i := o.extents.search(first); i < len(o.extents) {
		next = o.extents[i].First
	}
	for index, p := range o.pages.each(span{first, max(first, next)}) {
		if p.filled() {
			next = index
			break
		}
	}
	return min(max(int64(next<<pageShift), offset), o.size)
}

// NextHole is NextData for a page that is neither.
func (o *Object) NextHole(offset int64) int64 { return o.NextHoleBefore(offset, o.size) }

// NextHoleBefore is NextHole, and returns end if there is none before that.
func (o *Object) NextHoleBefore(offset, end int64) int64 {
	next := max(uint64(offset)>>pageShift, o.basePages)
	for stored := o.extents[o.extents.search(next):]; next<<pageShift < uint64(end); {
		if len(stored) > 0 && stored[0].First <= next {
			next, stored = stored[0].span().End, stored[1:]
		} else if p := o.pages.get(next); p.filled() {
			next++
		} else {
			break
		}
	}
	return min(max(int64(next<<pageShift), offset), end)
}

// NextTouched returns the first run of at most so many bytes, from an offset on, that are in pages which some kernel has, or which are stored.
// It begins where a page does, and is empty if there is none.
func (o *Object) NextTouched(offset, most int64) (start, end int64) {
	rest := span{RoundUp(uint64(offset)) >> pageShift, everything.End}
	if i := o.extents.search(rest.First); i < len(o.extents) {
		rest.End = max(rest.First, o.extents[i].First)
	}
	first := rest.End
	for index, p := range o.pages.each(rest) {
		if p.isTouched() {
			first = index
			break
		}
	}
	if first == everything.End {
		return 0, 0
	}
	start = int64(first << pageShift)
	for end = start; end-start < most; end += PageSize {
		if p := o.pages.get(uint64(end) >> pageShift); !p.isTouched() && !o.extents.has(uint64(end)>>pageShift) {
			break
		}
	}
	return start, min(end, o.size)
}

func (p *page) isTouched() bool { return p.frame != nil || p.line != nil }

// filled reports, at the home, that a page has a frame, or an owner elsewhere that may have given it one.
func (p *page) filled() bool { return p.frame != nil || p.line != nil && p.mode == absent }

// Holes is at most the number of a file's pages that are neither filled nor of its base, less those that are filled beyond
// its end. It is for the home, when no other kernel owns a page.
func (o *Object) Holes() int64 { return o.holesBeside(int64(o.frames)) }

func (o *Object) holesBeside(filled int64) int64 {
	holes := int64(RoundUp(uint64(o.size))>>pageShift) - int64(o.basePages+o.storedPages) - filled
	if o.basePages+o.storedPages > 0 { // which may have been counted twice
		return max(0, holes)
	}
	return holes
}

// A holeCount is Holes for a file that is protected on every kernel, so that an empty page stays empty. The owners of
// pages are asked, since they fetch some ahead that they never write. A page that has left its owner meanwhile is looked for again.
type holeCount struct {
	begun  bool
	filled int64 // with those that are being asked about, or are unsure
	unsure []span
	round  node.Round
}

func (c *holeCount) step(t *node.Task, o *Object) (int64, error) {
	if !c.begun {
		c.begin(o)
	}
	for {
		if err := c.round.Wait(); err != nil {
			return 0, err
		}
		for i := range c.round.Len() {
			answer, _ := c.round.Answer(i)
			theirs := answer.(emptyPages)
			c.filled, c.unsure = c.filled-theirs.Count, append(c.unsure, theirs.Gone...)
		}
		if c.round = (node.Round{}); len(c.unsure) == 0 {
			return o.holesBeside(c.filled), nil
		}
		if c.ask(t, o); c.round.Len() == 0 && len(c.unsure) > 0 {
			return 0, o.unfenced.Wait(t)
		}
	}
}

func (c *holeCount) begin(o *Object) {
	if c.begun, c.filled = true, int64(o.frames); !o.Shared() {
		return
	}
	for index, p := range o.pages.each(everything) {
		if p.frame == nil && p.filled() {
			c.filled, c.unsure = c.filled+1, appendPage(c.unsure, index)
		}
	}
}

// ask leaves only those pages unsure that are on their way home behind a fence.
func (c *holeCount) ask(t *node.Task, o *Object) {
	away, runs := map[node.ID][]span{}, c.unsure
	c.unsure = nil
	for _, run := range runs {
		for index := run.First; index < run.End; index++ {
			switch p := o.pages.get(index); {
			case p.frame != nil:
			case !p.filled():
				c.filled--
			case p.line.exclusive():
				owner := p.line.Holders()[0]
				away[owner] = appendPage(away[owner], index)
			default:
				c.unsure = appendPage(c.unsure, index)
			}
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(away)) {
		c.round.Ask(t, owner, countEmpty{o.id, away[owner]})
	}
}

// countEmpty asks a kernel about some pages that it is listed as owning.
type countEmpty struct {
	Object ObjectID
	Pages  []span
}

// emptyPages says how many of them it holds with no frame, and which it does not hold.
type emptyPages struct {
	Count int64
	Gone  []span
}

func (r countEmpty) Serve(t *node.Task) (any, error) {
	o := Of(t.Node).files.Get(r.Object)
	if o == nil {
		return emptyPages{Gone: r.Pages}, nil
	}
	var answer emptyPages
	for _, run := range r.Pages {
		for index := run.First; index < run.End; index++ {
			if p := o.pages.get(index); p.mode == absent {
				answer.Gone = appendPage(answer.Gone, index)
			} else if p.frame == nil {
				answer.Count++
			}
		}
	}
	return answer, nil
}
