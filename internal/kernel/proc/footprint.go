package proc

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"rookery/internal/kernel/event"
	"rookery/internal/riscv"
)

// footprints makes a thread's event.Footprints. Now and then it watches a burst of consecutive windows.
//
// Invariant: windows begin and end by the thread's ticks alone.
type footprints struct {
	// due is the thread's Ticks at which the window ends, or else at which the next begins.
	due      uint64
	inWindow bool
	began    uint64
	stores   []uint64 // the first address that it has written in each page
	// poses are those at the ends of this burst's windows.
	poses [windowsInBurst]uint64

	// The rest is the footprint that is being made, and those that the next event will tell.
	windows, instructions uint64
	spinning              uint64
	// waits counts the windows that were spent on polling, which say nothing of the thread's work. polled is its count of that, when this one began.
	waits, polled uint64
	pages         []watchedPage
	index         map[event.Page]int
	mutexes       []event.MutexUse
	finished      []event.Footprint
}

type watchedPage struct {
	event.PageUse
	firstUsed, lastUsed, lastWritten uint64 // the numbers of those windows, from 1
}

// wasPassed reports whether the thread stayed on the page for a while in one burst, and used it in no other. It then goes through
// its data, and would have been found on another page at any other time. Hand-offs count what that costs.
func (p *watchedPage) wasPassed() bool {
	return p.Used > 2 && (p.firstUsed-1)/windowsInBurst == (p.lastUsed-1)/windowsInBurst
}

const (
	windowTicks, windowsInBurst, burstsInFootprint = 512, 32, 4
	// The gap between bursts is a part of the thread's life so far, so that a short one has enough and a long one pays little.
	gapsInLife, longestGap = 64, 1 << 21
	// After a burst the TLB must be filled again. So the gap is longer if the thread uses many pages.
	gapPerPage = 2048
	// An event has about mostFootprints at most, of mostFootprintPages each.
	mostFootprints, mostFootprintPages = 64, 64
)

// openWindow begins a window if one is due, and reports whether it has.
func (f *footprints) openWindow(ticks, polled uint64) bool {
	if f.inWindow || ticks < f.due {
		return false
	}
	f.inWindow, f.began, f.due, f.polled = true, ticks, ticks+windowTicks, polled
	f.windows++
	return true
}

// note counts a use of a page, once in each window.
func (f *footprints) note(page event.Page, addr uint64, access riscv.Access) {
	if !f.inWindow {
		return
	}
	i, known := f.index[page]
	if !known {
		if f.index == nil {
			f.index = map[event.Page]int{}
		}
		i = len(f.pages)
		f.index[page], f.pages = i, append(f.pages, watchedPage{PageUse: event.PageUse{Page: page, Address: addr}, firstUsed: f.windows})
	}
	p := &f.pages[i]
	if p.lastUsed != f.windows {
		p.Used, p.lastUsed = p.Used+1, f.windows
	}
	if access == riscv.Write && p.lastWritten != f.windows {
		p.Written, p.lastWritten, p.Address = p.Written+1, f.windows, addr
		f.stores = append(f.stores, addr)
	}
}

// noteHeld counts a mutex as held in this window.
func (f *footprints) noteHeld(page event.Page, addr uint64) {
	i := slices.IndexFunc(f.mutexes, func(m event.MutexUse) bool { return m.Address == addr })
	if i < 0 {
		i = len(f.mutexes)
		f.mutexes = append(f.mutexes, event.MutexUse{Page: page, Address: addr})
	}
	f.mutexes[i].Held++
}

func (f *footprints) windowIsOver(ticks uint64) bool { return f.inWindow && ticks >= f.due }

// forgetWindow comes before the end of one that is not to count.
func (f *footprints) forgetWindow(ticks uint64) {
	for i := range f.pages {
		p := &f.pages[i]
		if p.lastUsed == f.windows {
			p.Used--
		}
		if p.lastWritten == f.windows {
			p.Written--
		}
	}
	f.waits, f.began = f.waits+1, ticks
}

func (f *footprints) closeWindow(ticks uint64) {
	f.stores = f.stores[:0]
	f.inWindow, f.instructions = false, f.instructions+ticks-f.began
	if f.windows%windowsInBurst == 0 {
		// The gap varies, to keep the bursts out of step with a program's loops.
		gap := min(max(ticks/gapsInLife, uint64(len(f.pages))*gapPerPage), longestGap)
		f.due = ticks + gap/2 + xxh3.Hash(le.AppendUint64(nil, ticks))%gap
	}
	if f.windows%windowsInBurst == 0 && f.windows-f.waits >= windowsInBurst*burstsInFootprint {
		f.finish(ticks)
	}
}

// finish ends the footprint that is being made, if there is one.
func (f *footprints) finish(ticks uint64) {
	if f.windows == 0 {
		return
	} else if f.windows == f.waits {
		*f = footprints{due: f.due, finished: f.finished}
		return
	}
	footprint := event.Footprint{Until: ticks, Windows: f.windows - f.waits, Spinning: f.spinning, Instructions: f.instructions, Mutexes: f.mutexes}
	if f.inWindow {
		footprint.Instructions += ticks - f.began
	}
	for _, p := range f.pages {
		if p.Used > 0 && (footprint.Windows < windowsInBurst*burstsInFootprint || !p.wasPassed()) {
			footprint.Pages = append(footprint.Pages, p.PageUse)
		}
	}
	footprint.Pages = mostUsed(footprint.Pages)
	*f = footprints{due: f.due, finished: append(f.finished, footprint)}
	if len(f.finished) > mostFootprints {
		f.thin()
	}
}

// thin drops a footprint, and lets the next stand for both stretches. It picks the two that are shortest together.
func (f *footprints) thin() {
	length := func(i int) uint64 { return f.finished[i+1].Until - f.finished[i-1].Until }
	best := 1
	for i := 2; i < len(f.finished)-1; i++ {
		if length(i) < length(best) {
			best = i
		}
	}
	f.finished = slices.Delete(f.finished, best, best+1)
}

// mostUsed keeps the pages that were used most, where a store counts double. Among equals, all threads keep the same.
func mostUsed(pages []event.PageUse) []event.PageUse {
	slices.SortFunc(pages, func(a, b event.PageUse) int {
		return cmp.Or(cmp.Compare(b.Used+b.Written, a.Used+a.Written), cmp.Compare(a.Page.Index, b.Page.Index), cmp.Compare(a.Page.Object, b.Page.Object))
	})
	return slices.Clone(pages[:min(len(pages), mostFootprintPages)])
}
