package vm

// A heap that grows takes a fault for each page, and if the core has a window the host takes one too. So
// a fault that ends a run of written pages brings the next few with it.
const (
	leastBehind = 8
	mostAhead   = 16
)

// growAhead follows a store that faulted at addr. It gives frames only to empty private pages that no other
// kernel has asked for, so it needs no message.
func (x *Accessor) growAhead(addr uint64) {
	a := x.Space.arenaAt(addr)
	m := a.find(addr)
	if !m.written || m.Source != nil || !a.pages.atHome() || addr-m.Start < leastBehind*PageSize {
		return
	}
	index := addr >> pageShift
	for behind := index - leastBehind; behind < index; behind++ {
		if a.pages.pages.get(behind).frame == nil {
			return
		}
	}
	for index++; index%mostAhead != 0 && index < m.End>>pageShift; index++ {
		if p := a.pages.pages.get(index); p.frame != nil || p.line != nil {
			return
		}
		a.pages.own(index, nil)
		x.task.Node.Charge(PageSize)
	}
}
