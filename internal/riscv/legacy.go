package riscv

import (
	"maps"
	"slices"
)

// A build runs one compiler after another on a core, and each uses the same addresses as the last and jumps to the same places.
// To get memory from the host and to find entries again was a sixth of a short compile. So the view of a large program
// leaves both to the next. See journal/a-builds-path.md.
//
// Invariant: the blocks of a legacy are empty and are not spare. Its space has no view, and its window shows nothing.

const (
	// mostBequeathed is how many blocks are kept, which is what a C compiler needs.
	mostBequeathed = 24
	// A legacy that nobody takes up lapses after legacyRuns of the core. One that has nothing to run is trimmed.
	legacyRuns = 20_000
)

type legacy struct {
	space  *space
	lapses uint64 // in runs of the core, or 0 if there is nothing
}

// SetLarge says that the view is of a large program, such as a compiler. Its frames are all laid out, and End bequeaths what it has.
func (v *View) SetLarge() { v.large, v.frames = true, fewFrames }

// End is Close for a view that will not run again.
func (v *View) End() {
	c, s := v.core, v.space
	if v.large {
		c.legacy.lapses = c.runs + legacyRuns
	}
	if !v.large || s == nil || s.window == nil {
		v.Close()
		return
	}
	c.dropBequeathedSpace()
	s.hideAll()
	c.legacy.space = s
	v.leaveSpace(windowing{window: s.window})
}

// inherit returns the space of the legacy if v has its large text, or else nil.
func (c *Core) inherit(v *View) *space {
	s := c.legacy.space
	if s == nil || s.wear > maxWear || !slices.ContainsFunc(s.texts, func(t mappedText) bool { return t.isHuge() && t.isIn(v.memory) }) {
		return nil
	}
	c.legacy.space, s.credit = nil, maxCredit
	s.keepTextsOf(v.memory)
	return s
}

func (c *Core) dropBequeathedSpace() {
	if s := c.legacy.space; s != nil {
		s.closeWindow()
		c.legacy.space = nil
	}
}

// lapseLegacy leaves it to an heir that is running, which will want the rest of the blocks as it grows.
func (c *Core) lapseLegacy() {
	if c.legacy.lapses == 0 || c.runs < c.legacy.lapses {
		return
	}
	if slices.ContainsFunc(c.spaces, func(s *space) bool { return s.view != nil && s.view.large }) {
		c.legacy.lapses = c.runs + legacyRuns
		return
	}
	c.dropBequeathedSpace()
	c.legacy.lapses = 0
	p := &c.frames
	for _, at := range slices.Sorted(maps.Keys(p.bequeathed)) {
		p.wipe(p.bequeathed[at])
		p.spare = append(p.spare, p.bequeathed[at])
	}
	clear(p.bequeathed)
}

// bequeath reports whether it has kept a block that has just become empty.
func (p *framePool) bequeath(b *block) bool {
	if !b.layout.large || len(p.bequeathed) == mostBequeathed || p.bequeathed[b.at] != nil {
		return false
	}
	if p.bequeathed == nil {
		p.bequeathed = map[uint64]*block{}
	}
	p.bequeathed[b.at] = b
	return true
}

// inheritBlock returns the one that was at the same addresses, of which the host backs the very pages that will be wanted, or nil.
func (l *Layout) inheritBlock(at uint64) *block {
	b := l.pool.bequeathed[at]
	if b == nil || !l.large {
		return nil
	}
	delete(l.pool.bequeathed, at)
	return l.pool.reuse(b)
}
