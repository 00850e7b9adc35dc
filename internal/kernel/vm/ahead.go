package vm

// A heap that grows takes a fault for each page, and if the core has a window the host takes one too. So
// a fault that ends a run of written pages brings the next few with it.
const (
	leastFrames  = 128 // that the arena must have: a small process is better left small
	aheadPerPage = 4
	mostAhead    = 32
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
	end := min(index+1+ahead, m.End>>pageShift, index&^(mostAhead-1)+mostAhead)
	for index++; index < end; index++ {
		if p := a.pages.pages.get(index); p.frame != nil || p.line != nil || a.pages.modeOf(p) != owned {
			return
		}
		a.pages.own(index, nil)
		x.task.Node.Charge(PageSize)
	}
}
