package vm

// A heap that grows takes a fault for each page, and if the core has a window the host takes one too. So
// a fault that ends a run of written pages brings the next few with it.
const (
	leastFrames  = 128 // that the arena must have: a small process is better left small
	aheadPerPage = 4
	mostAhead    = 32
	// A hash table fills in no order, and a stack backwards. So once an aligned range of mostAhead pages has
	// so many that are written, or lies beside one that is full, it gets all the rest.
	leastAround = 6
)

// growAhead follows a store that faulted at addr. It gives frames only to empty private pages that this kernel
// owns, so it needs no message.
func (x *Accessor) growAhead(addr uint64) {
	a := x.Space.arenaAt(addr)
	m := a.find(addr)
	if !m.written || m.Source != nil || a.pages.frames < leastFrames {
		return
	}
	index, ahead := addr>>pageShift, uint64(0)
	for behind := index; ahead < mostAhead && behind > m.Start>>pageShift && a.pages.pages.get(behind-1).frame != nil; behind-- {
		ahead += aheadPerPage
	}
	first := index &^ (mostAhead - 1)
	around := span{max(first, m.Start>>pageShift), min(first+mostAhead, m.End>>pageShift)}
	if !a.pages.isFilling(around) && !a.pages.besideUsed(span{first, first + mostAhead}) {
		around = span{index + 1, min(index+1+ahead, around.End)}
	}
	for index = around.First; index < around.End; index++ {
		if p := a.pages.pages.get(index); p.frame == nil && p.line == nil && a.pages.modeOf(p) == owned {
			a.pages.own(index, nil)
			x.task.Node.Charge(PageSize)
		}
	}
}

// isFilling reports whether so many pages of s have been written that the rest probably will be.
func (o *Object) isFilling(s span) bool {
	written := 0
	for _, p := range o.pages.each(s) {
		if p.frame != nil {
			written++
		}
	}
	return written >= leastAround
}
