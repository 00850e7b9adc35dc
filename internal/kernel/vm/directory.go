package vm

import (
	"fmt"

	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/node"
)

// pageLine is a page's entry in its home's directory. A page with none is Local, and nobody wants it.
//
// Invariant: either one holder owns the page and the home's copy is absent, or all holders and the
// home have equal copies that none may write. An owner says when it gives a page up. A reader
// need not, so it is sent the bytes again unless it has promised to keep them.
type pageLine struct {
	// Line lists the holders, and has the queue of requests. While the first of those waits for a recall,
	// the state stays what it was.
	coherence.Line
	state  lineState
	throng throng
	// ownerEpoch is the last that was granted. The page may still be with the passers, who had earlier ones.
	ownerEpoch uint64
	passers    node.Set
	// A request to sleep that was made with a copy older than soundFrom may have missed its wake (futex.go).
	soundFrom uint64
	// trims is how many had begun at its last transition (trim.go).
	trims uint64
}

// lineState is what a page's home knows of its copies. Only enter changes it. spec/pages checks what that asserts.
type lineState uint8

const (
	// Local: the home has the only copy.
	lineLocal lineState = iota
	// Shared: the home and the holders, if there are any left, have copies to read.
	lineShared
	// Offered is Shared, but kernels that are not listed may have copies too (offer.go).
	lineOffered
	// Modified: the one holder owns the page.
	lineModified
	// Forwarding is Modified, but the page may still be on its way to the holder, through the passers (handover.go).
	lineForwarding
	// Fenced: the page's range is being recalled from the holders that the fence lists, and then the line is dropped (reclaim.go).
	lineFenced
)

func (s lineState) String() string {
	return [...]string{"Local", "Shared", "Offered", "Modified", "Forwarding", "Fenced"}[s]
}

// mayFollow has, for each state, a bit for each that may come next.
var mayFollow = [...]uint8{
	lineLocal:      1<<lineLocal | 1<<lineShared | 1<<lineOffered | 1<<lineModified | 1<<lineFenced,
	lineShared:     1<<lineLocal | 1<<lineShared | 1<<lineOffered | 1<<lineModified | 1<<lineFenced,
	lineOffered:    1<<lineShared | 1<<lineOffered,
	lineModified:   1<<lineLocal | 1<<lineShared | 1<<lineModified | 1<<lineForwarding | 1<<lineFenced,
	lineForwarding: 1<<lineLocal | 1<<lineShared | 1<<lineModified | 1<<lineForwarding | 1<<lineFenced,
	lineFenced:     1 << lineFenced,
}

// exclusive reports whether another kernel owns the page, or is about to.
func (l *pageLine) exclusive() bool { return l.state == lineModified || l.state == lineForwarding }

// enter ends each transition of a page at its home, once the holders and the home's own copy have been changed.
// No guest can make it panic. If a bug does, the kernel halts before anyone has used a wrong copy.
func (o *Object) enter(index uint64, p *page, next lineState) {
	line := p.line
	holders, sound := len(line.Holders()), false
	switch next {
	case lineLocal:
		sound = holders == 0 && p.mode == owned
	case lineShared, lineOffered:
		sound = p.mode == shared
	case lineModified, lineForwarding:
		sound = holders == 1 && p.mode == absent && line.ownerEpoch <= o.ownerEpochs
	case lineFenced:
		sound = holders == 0
	}
	sound = sound && (next == lineFenced) == o.fenced(index) && (next == lineFenced || (next == lineForwarding) == (len(line.passers) > 0))
	if !sound || mayFollow[line.state]&(1<<next) == 0 {
		panic(fmt.Sprintf("page %#x of %v cannot go from %v to %v: holders %v, passers %v, the home's mode %d",
			index, o.id, line.state, next, line.Holders(), line.passers, p.mode))
	}
	wasAway := line.exclusive()
	line.state, line.trims = next, o.memory.fileLines.trims
	if line.exclusive() != wasAway {
		o.noteAway(index, !wasAway)
	}
}

// lined returns a page's record at the home, with a line.
func (o *Object) lined(index uint64) *page {
	p := o.pages.at(index)
	if p.line == nil {
		p.line, p.mode = &pageLine{soundFrom: o.ownerEpochs}, owned
		if o.countLines(1); o.lines%256 == 0 && o.space != nil {
			o.space.recount()
		}
	}
	return p
}

// tidy drops a page's line if the home has the only copy, and nobody wants one.
func (o *Object) tidy(p *page) {
	if p.line.Unused() && p.line.state != lineOffered && !p.line.throng.central(o.memory.node) {
		p.line, p.mode = nil, absent
		o.countLines(-1)
	}
}
