package proc

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// Threads on one kernel share pages at no cost, and the kernels gather those that fight over one. The model of time spreads
// them again, so it must know what they would then take from each other. A thread of a modelled job that can share memory is
// therefore watched, in two ways:
//
//   - A hand-off is its first use of a page since another thread on this kernel wrote it, or its first store since another
//     read it. All are counted. They show data that passes from thread to thread.
//   - Threads on one kernel take turns only every few million instructions, so hand-offs say little of a fight. For that,
//     footprints say how often each page is used (footprint.go).
//
// The core tells of a page only when it is missing from the TLB.
//
// Invariant: to be told again of what is in the TLB would change nothing. So whatever else changes these records also empties the TLB.

// sharing is what a thread's Stride keeps of that.
type sharing struct {
	// space names its private memory, once another thread has had a part in that. Until then it is zero.
	space uint64
	// bit stands for the thread in the pageHolders of kernel bitOn. Beyond 64 threads on a kernel, some have the same.
	bit   uint64
	bitOn node.ID
	// madeThread says that the child of the call that it is in shares that memory.
	madeThread bool
	// handOffs are those since the last event.
	handOffs uint64
	// sharers is how many other threads had pages of what its present call has unmapped.
	sharers    int
	footprints footprints
	mutexes    mutexes
}

// pageHolders has, for each page that a job's threads have written on this kernel, which of them would hold a copy if each had a core.
type pageHolders struct {
	byPage  map[event.Page]uint64
	threads uint64 // that have been given a bit
	// watched is the thread whose uses are in the TLB, if that is still good.
	watched *Thread `codec:"-"`
}

// mostHeldPages bounds pageHolders, which then begins anew.
const mostHeldPages = 1 << 17

// noteClone comes before a thread makes a child with these flags. A child of vfork does not run beside its parent.
func (t *Thread) noteClone(flags uint64) {
	if t.Stride == nil {
		return
	}
	s := &t.Stride.sharing
	s.madeThread = flags&(abi.CLONE_VM|abi.CLONE_VFORK) == abi.CLONE_VM
	if s.madeThread && s.space == 0 {
		holders := &t.diary().holders
		s.space, holders.watched = newToken(t.Task.Node), nil
		for index := range t.Process.Space.WrittenPages { // which are all its own, since it has been alone
			if len(holders.byPage) >= mostHeldPages*3/4 {
				break
			}
			holders.take(t, event.Page{Object: s.space, Index: index}, riscv.Write)
		}
	}
}

func (s *sharing) inherit() sharing {
	if s.madeThread {
		return sharing{space: s.space}
	}
	return sharing{}
}

// tell moves what has been gathered into an event.
func (s *sharing) tell(e *event.Event) {
	if name := e.Name(); e.Kind == event.End || e.Kind == event.Call && (name == "exit" || name == "exit_group") {
		s.footprints.finish(e.Instructions)
	}
	s.mutexes.noteCall(e)
	e.HandOffs, e.Footprints, e.MadeThread = s.handOffs, s.footprints.finished, s.madeThread
	s.handOffs, s.footprints.finished, s.madeThread = 0, nil, false
	e.Sharers, s.sharers = s.sharers, 0
}

// newToken returns a number that nothing else on the chip has, but for chance.
func newToken(n *node.Node) uint64 {
	name := n.NewName()
	return xxh3.Hash(le.AppendUint64(le.AppendUint64(nil, uint64(name.Home)), name.Serial))
}

// exec forgets the old program's memory.
func (s *Stride) exec(program string, ticks uint64) {
	if s != nil {
		s.started, s.sharing.space, s.sharing.mutexes = program, 0, nil
		s.sharing.footprints.finish(ticks)
		s.sampler = s.sampler.inherit(ticks)
	}
}

// canShare reports whether a thread with a Stride has memory that another may use.
func (t *Thread) canShare() bool {
	return t.Stride.sharing.space != 0 || t.Process.Space.SharesObjects()
}

// watchPages returns what the core is to tell of the pages that the thread uses next, or nil.
func (t *Thread) watchPages() func(addr uint64, access riscv.Access) {
	holders, space := &t.diary().holders, t.Process.Space
	if t.Stride == nil || !t.canShare() {
		holders.watched = nil
		return nil
	}
	s := &t.Stride.sharing
	opened := s.footprints.openWindow(t.Ticks, t.Stride.polls.all)
	if opened || holders.watched != t {
		space.View().ForgetTouches()
		holders.watched = t
	}
	return func(addr uint64, access riscv.Access) {
		page, shared := t.pageAt(addr)
		if !shared {
			return
		}
		s.footprints.note(page, addr, access)
		handedOff := holders.take(t, page, access)
		if handedOff {
			s.handOffs++
		}
	}
}

// pageAt names the page at an address, and reports whether another thread can use it.
func (t *Thread) pageAt(addr uint64) (_ event.Page, shared bool) {
	if object, index := t.Process.Space.SharedPage(addr); object != 0 {
		return event.Page{Object: object, Index: index}, true
	}
	space := t.Stride.sharing.space
	return event.Page{Object: space, Index: addr / riscv.PageSize}, space != 0
}

// take gives a thread a page, and reports whether another had to give it up or copy it.
func (h *pageHolders) take(t *Thread, page event.Page, access riscv.Access) (handedOff bool) {
	s, here := &t.Stride.sharing, t.Task.Node.ID
	if s.bit == 0 || s.bitOn != here {
		s.bit, s.bitOn = 1<<(h.threads%64), here
		h.threads++
	}
	switch holders := h.byPage[page]; {
	case access == riscv.Write && holders != s.bit:
		if h.byPage == nil {
			h.byPage = map[event.Page]uint64{}
		}
		h.byPage[page] = s.bit
		return holders != 0
	case holders != 0 && holders&s.bit == 0:
		h.byPage[page] |= s.bit
		return true
	}
	return false
}

// NoteFetch is for a page that has come from another kernel. That is counted by itself, and is no hand-off.
func (t *Thread) NoteFetch(addr uint64, access riscv.Access) {
	if t.Stride == nil {
		return
	}
	if page, shared := t.pageAt(addr); shared {
		holders := &t.diary().holders
		holders.take(t, page, access)
		holders.watched = nil
	}
}

// noteCopies does for the pages that a call has used what watchPages does for the core's.
func (t *Thread) noteCopies() {
	holders := &t.diary().holders
	for _, c := range t.Mem.Copies {
		if page, shared := t.pageAt(c.Addr); shared {
			before := holders.byPage[page]
			if holders.take(t, page, c.Access) && !c.Fetched {
				t.Stride.sharing.handOffs++
			}
			if holders.byPage[page] != before {
				holders.watched = nil
			}
		}
	}
	t.Mem.Copies = nil
}

// NoteUnmapping forgets private pages, so that whoever maps their addresses next is not charged for them.
func (t *Thread) NoteUnmapping(addr, size uint64) {
	if t.Stride == nil || t.Stride.sharing.space == 0 {
		return
	}
	h, space := &t.diary().holders, t.Stride.sharing.space
	first, count := addr/riscv.PageSize, (size+riscv.PageSize-1)/riscv.PageSize
	h.watched = nil
	// A vast range is a reservation, and is used from its start.
	var holders uint64
	for i := range min(count, mostHeldPages) {
		page := event.Page{Object: space, Index: first + i}
		holders |= h.byPage[page]
		delete(h.byPage, page)
	}
	if s := &t.Stride.sharing; s.bitOn == t.Task.Node.ID {
		holders &^= s.bit
	}
	t.Stride.sharing.sharers = bits.OnesCount64(holders)
}

// trim keeps the holders within their bound.
func (h *pageHolders) trim() {
	if len(h.byPage) > mostHeldPages {
		h.byPage, h.watched = nil, nil
	}
}
